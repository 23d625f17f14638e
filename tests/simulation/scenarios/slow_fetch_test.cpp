// Elections in which a voter lacks a record whose transfer takes longer than the lease.
#include "tests/simulation/scenarios/identity_fixture.h"

namespace tillerkv::simulation {
namespace {

class SlowFetchTest : public IdentityTest {
 protected:
  // Table 2 misses a record of 2 MB. Then table 1 and the leader fail, and the record takes `duration` on each link.
  void start_election_with_lagging_voter(Duration duration, bool has_standbys) {
    ClusterOptions options = get_default_options();
    options.table.log.storage.segment_bytes = 4 << 20;
    start_cluster(options, /*has_workload=*/false);
    kill_tables({2});
    const Database database = connect_client(get_leader());
    Transaction transaction = database.begin();
    for (const char* key : {"first", "second"}) require_value(transaction.set(key, std::string(1'000'000, 'x')));
    require_value(transaction.set("item", "confirmed"));
    require_value(wait_for(transaction.commit()));
    database.close();
    has_standbys ? get_cluster().kill_process(get_leader()) : kill_nodes();
    kill_tables({1});
    set_bandwidths(2e6 / std::chrono::duration<double>(duration).count());
    start_tables({2});
    start_nodes();
  }

  void set_bandwidths(double bytes_per_second) {
    for (const Machine& node : get_cluster().get_nodes()) {
      for (const Machine& table : get_cluster().get_tables()) {
        get_network().set_bandwidth(table.address, node.address, bytes_per_second);
        get_network().set_bandwidth(node.address, table.address, bytes_per_second);
      }
    }
  }

  void expect_commit_within(Duration timeout) {
    const std::uint64_t commit_index = get_monitor().get_log_status(get_table(0)).last_index() + 1;
    wait_until([&] { return get_monitor().get_commit_index() > commit_index; }, timeout);
    set_bandwidths(0);
    EXPECT_EQ(read_item(), "confirmed");
  }
};

TEST_F(SlowFetchTest, StandbyCommitsWithinPromisedTime) {
  start_election_with_lagging_voter(1500ms, /*has_standbys=*/true);
  expect_commit_within(10s);
}

TEST_F(SlowFetchTest, RestartedNodeCommitsWithinPromisedTime) {
  start_election_with_lagging_voter(1500ms, /*has_standbys=*/false);
  expect_commit_within(10s);
}

TEST_F(SlowFetchTest, TransferOutlastsEveryTimeoutOfElection) {
  start_election_with_lagging_voter(12s, /*has_standbys=*/false);
  expect_commit_within(40s);
}

TEST_F(SlowFetchTest, StandbysDoNotKeepHandingOverDuringTransfer) {
  start_election_with_lagging_voter(12s, /*has_standbys=*/true);
  expect_commit_within(40s);
}

}  // namespace
}  // namespace tillerkv::simulation
