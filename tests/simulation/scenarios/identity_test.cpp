// Operator procedures after which a name no longer identifies a disk, a cluster or a history (invariant I5a).
#include "common/test_hooks.h"
#include "protocol/topology.h"
#include "tests/simulation/scenarios/identity_fixture.h"

namespace tillerkv::simulation {
namespace {

using testing::HasSubstr;

class DiskIdentityTest : public IdentityTest {
 protected:
  void SetUp() override { start_idle_cluster(3, 0); }

  Machine& replace_paused_table(const DiskCopy& copy) {
    get_table(0).host->set_paused(true);
    Machine& replacement = get_cluster().add_duplicate(get_table(0));
    get_cluster().replace_disk(replacement, copy);
    get_cluster().start_process(replacement);
    run_for(6s);
    return replacement;
  }

  // Only the replacement and table 1 hold the commit. Then only the paused original and table 2 run.
  void expect_no_quorum_with_original(Machine& replacement) {
    get_cluster().kill_process(get_table(2));
    write_item("confirmed");
    kill_nodes();
    get_cluster().kill_process(replacement);
    get_cluster().kill_process(get_table(1));
    run_for(4s);
    get_table(0).host->set_paused(false);
    start_tables({2});
    start_nodes();

    ASSERT_EQ(read_item(), "no_leader");
    EXPECT_THAT(get_node_status(get_node()).election_failure_reason(),
                HasSubstr("table0 runs on an old or replaced disk"));
    start_tables({1});
    EXPECT_EQ(read_item(), "confirmed");
  }
};

TEST_F(DiskIdentityTest, DiskStaysBoundThroughManyRebootsWithoutItsBindingRecord) {
  write_item("confirmed");
  const auto get_bound_id = [&] { return find_server(get_monitor().get_topology(), get_table(0).name)->disk_id(); };
  const std::uint64_t first_id = get_bound_id();
  intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
    return frame.target_address == get_table(0).address && has_records(frame);
  });
  get_cluster().cut_power(get_table(0));
  start_tables({0});
  wait_until([&] { return get_bound_id() != first_id; });

  cut_all_power();
  get_cluster().replace_disk(get_table(2), {});
  for (int count = 0; count < 40; ++count) {
    start_tables({0});
    run_for(50ms);
    get_cluster().cut_power(get_table(0));
  }
  release_frames();
  start_tables({0, 1, 2});
  start_nodes();
  trust_intact_tables({0, 1});
  EXPECT_EQ(read_item(), "confirmed");
}

TEST_F(DiskIdentityTest, ReplacedDiskFormsNoQuorum) { expect_no_quorum_with_original(replace_paused_table({})); }

TEST_F(DiskIdentityTest, OriginalOfCopiedDiskFormsNoQuorum) {
  expect_no_quorum_with_original(replace_paused_table(SimulatedCluster::copy_disk(get_table(0))));
}

TEST_F(DiskIdentityTest, ReplacementKeepsNameWhileOriginalRuns) {
  Machine& replacement = replace_paused_table({});
  const std::uint64_t disk_id = get_monitor().get_topology().servers(0).disk_id();
  get_table(0).host->set_paused(false);
  kill_nodes();
  start_nodes();
  run_for(3s);
  get_cluster().kill_process(get_table(2));

  write_item("confirmed");

  const proto::NodeStatus status = get_node_status(get_node());
  EXPECT_EQ(status.topology().servers(0).disk_id(), disk_id);
  EXPECT_EQ(status.topology().servers(0).address(), replacement.address);
  ASSERT_EQ(status.ignored_servers_size(), 1);
  EXPECT_EQ(status.ignored_servers(0).address(), get_table(0).address);
  // The original then catches up and is bound like any other disk.
  start_tables({2});
  get_cluster().kill_process(replacement);
  wait_until([&] { return get_monitor().get_topology().servers(0).disk_id() != disk_id; });
  run_for(1s);
  get_cluster().kill_process(get_table(1));
  EXPECT_EQ(read_item(), "confirmed");
}

// The election after the power loss cannot verify table 0, whose disk is revoked. Its binding needs table 1, whose
// verification needs a commit. Only another election with all three members ends that cycle.
TEST_F(DiskIdentityTest, RecoversFromPowerLossOfMemberWhileBindingIsUncommitted) {
  write_item("confirmed");
  const auto revocation_count = probe_counts["log_disk_revoked"];
  get_cluster().replace_disk(get_table(0), {});
  start_tables({0});
  wait_until([&] { return probe_counts["log_disk_revoked"] > revocation_count; });
  get_cluster().kill_process(get_table(0));
  run_for(500ms);
  ASSERT_TRUE(get_monitor().get_topology().servers(0).is_disk_revoked());
  cut_all_power();
  get_table(1).disk.get_faults().sync_latency = {.minimum = 100ms, .maximum = 100ms};
  start_tables({0, 1, 2});
  start_nodes();
  wait_until([&] {
    const proto::Topology topology = get_monitor().get_log_status(get_table(2)).topology();
    return !topology.servers().empty() && !topology.servers(0).is_disk_revoked();
  });
  ASSERT_TRUE(get_monitor().get_topology().servers(0).is_disk_revoked());

  get_cluster().cut_power(get_table(1));
  get_table(1).disk.get_faults().sync_latency = get_cluster().get_options().sync_latency;
  start_tables({1});

  expect_commit();
  EXPECT_EQ(read_item(), "confirmed");
}

TEST_F(IdentityTest, ShardServerIsBoundToOneDisk) {
  start_idle_cluster(4, 0);
  const auto get_server = [&] { return get_monitor().get_topology().servers(3); };
  const std::uint64_t disk_id = get_server().disk_id();
  Machine& duplicate = get_cluster().add_duplicate(get_table(3));
  get_cluster().start_process(duplicate);
  run_for(3s);
  EXPECT_NE(disk_id, 0);
  EXPECT_EQ(get_server().disk_id(), disk_id);

  get_cluster().kill_process(get_table(3));
  wait_until([&] { return get_server().address() == duplicate.address; });

  EXPECT_NE(get_server().disk_id(), disk_id);
  get_cluster().kill_process(duplicate);
}

class ClusterIdentityTest : public IdentityTest {
 protected:
  // Table 3 holds no log, and is not erased.
  void recreate_cluster() {
    skip_final_checks();
    for (const int index : {0, 1, 2}) get_cluster().replace_disk(get_table(index), {});
    run_for(1s);
    get_cluster().advance_instance_id();
    start_tables({0, 1, 2});
    for (const int index : {0, 1, 2}) get_monitor().reconnect_table(get_table(index));
    get_monitor().initialize_cluster();
    wait_until([&] { return get_monitor().is_initialized(); });
  }
};

TEST_F(ClusterIdentityTest, ClientOfEarlierClusterCommitsNothingInLaterOne) {
  start_idle_cluster(3, 0);
  const Database database = connect_client(get_node());
  require_value(wait_for(set_value(database, "item", "earlier")));
  const Transaction open_transaction = database.begin(30s);
  require_value(wait_for(open_transaction.get("item")));
  require_value(open_transaction.set("item", "open transaction"));
  kill_nodes();
  Future<Version> resent_commit = set_value(database, "item", "resent commit");
  // The nodes start first, so that the commit reaches them before they know their cluster.
  for (Machine& table : get_cluster().get_tables()) get_cluster().kill_process(table);
  start_nodes();
  recreate_cluster();
  for (int count = 0; count < 10; ++count) expect_commit();

  EXPECT_FALSE(wait_for(std::move(resent_commit)));
  EXPECT_FALSE(wait_for(open_transaction.commit()));
  EXPECT_EQ(read_item(), "absent");
  EXPECT_EQ(read_item(database), "wrong_cluster");
}

TEST_F(ClusterIdentityTest, NodeAndTableServerOfEarlierClusterStayOut) {
  start_idle_cluster(3, 1);
  start_tables({3});
  write_item("earlier");
  run_for(2s);
  get_cluster().kill_process(get_node(0));
  recreate_cluster();
  get_cluster().start_process(get_node(0));
  run_for(2s);
  get_cluster().kill_process(get_table(3));
  start_tables({3});
  run_for(3s);

  EXPECT_EQ(read_item(), "absent");
  const proto::NodeStatus status = get_node_status(get_node(0));
  EXPECT_EQ(status.topology().servers_size(), 3);
  EXPECT_THAT(status.node_addresses(), testing::ElementsAre(get_node(0).address));
  EXPECT_THAT([&] { get_node_status(get_node(1)); },
              testing::ThrowsMessage<std::exception>(HasSubstr("belong to another cluster")));
}

TEST_F(ClusterIdentityTest, RowsOfEarlierClusterAreNeitherServedNorErased) {
  start_idle_cluster(3, 0);
  write_item("earlier");
  run_for(2s);
  const DiskCopy copy = SimulatedCluster::copy_disk(get_table(0));
  kill_nodes();
  recreate_cluster();
  start_nodes();
  expect_commit();
  get_cluster().kill_process(get_table(0));
  get_table(0).rows = copy.rows;
  start_tables({0});
  run_for(2s);

  EXPECT_THAT(get_monitor().get_shard_status(get_table(0)).error().message(), HasSubstr("cluster instance"));
  EXPECT_EQ(probe_counts["shard_store_erased"], 0);
  EXPECT_EQ(read_item(), "absent");
}

// The log moves from tables {0, 1, 2} to {2, 3, 4}, and the first three restart from copies of their earlier disks.
class OldCopiesTest : public IdentityTest {
 protected:
  // With a `table_count` of 3, neither the copies nor any configuration names tables 3 and 4.
  void restore_earlier_membership(int table_count, const std::function<void()>& run_before_power_loss = [] {}) {
    start_idle_cluster(table_count, 5 - table_count);
    write_item("old");
    run_for(1s);
    std::vector<DiskCopy> copies;
    for (const int index : {0, 1, 2}) copies.push_back(SimulatedCluster::copy_disk(get_table(index)));
    start_tables({3, 4});
    run_for(1s);
    for (const int index : {0, 1}) {
      replace_log_member(get_table(index), get_table(index + 3));
      run_for(500ms);
    }
    write_item("confirmed");
    run_before_power_loss();
    cut_all_power();
    for (const int index : {0, 1, 2}) get_cluster().replace_disk(get_table(index), copies[index]);
    start_tables({0, 1, 2});
    start_nodes();
  }

  void expect_stopped_service() {
    skip_final_checks();
    run_for(2s);
    ASSERT_EQ(read_item(), "wrong_cluster");
    EXPECT_THAT(get_node_status(get_node()).fork_reason(), HasSubstr("has forked"));
    EXPECT_THAT(get_monitor().get_log_status(get_table(0)).fork_reason(), HasSubstr("has forked"));
  }
};

TEST_F(OldCopiesTest, OldCopiesWaitForMembersThatStartLater) {
  restore_earlier_membership(3);
  run_for(200ms);
  start_tables({3, 4});
  EXPECT_EQ(read_item(), "confirmed");
}

TEST_F(OldCopiesTest, OldCopiesWaitIndefinitelyForKnownServersThatCanHaveReplacedThem) {
  restore_earlier_membership(5);
  run_for(20s);
  EXPECT_EQ(read_item(), "no_leader");
  EXPECT_THAT(get_node_status(get_node()).election_failure_reason(), HasSubstr("table3, table4"));
  start_tables({3, 4});
  EXPECT_EQ(read_item(), "confirmed");
}

TEST_F(OldCopiesTest, RunningClientPreventsElectionByOldCopies) {
  std::optional<Database> database;
  restore_earlier_membership(3, [&] {
    database = connect_client(get_node());
    ASSERT_EQ(read_item(*database), "confirmed");
  });
  run_for(10s);
  EXPECT_EQ(read_item(), "no_leader");
  start_tables({3, 4});
  EXPECT_EQ(read_item(*database), "confirmed");
}

TEST_F(OldCopiesTest, ReturningMembersStopForkedCluster) {
  restore_earlier_membership(3);
  for (int count = 0; count < 100; ++count) write_item("forked");
  start_tables({3, 4});
  expect_stopped_service();

  // The replicas remember the fork without the servers that proved it.
  cut_all_power();
  start_tables({0, 1, 2});
  start_nodes();
  expect_stopped_service();
}

TEST_F(OldCopiesTest, ReturningClientStopsForkedCluster) {
  std::optional<Database> database;
  restore_earlier_membership(3, [&] {
    database = connect_client(get_node());
    ASSERT_EQ(read_item(*database), "confirmed");
    get_network().set_isolated(std::string(kClientAddress), true);
  });
  run_for(5s);
  get_network().heal_partitions();
  EXPECT_EQ(read_item(*database), "wrong_cluster");
  expect_stopped_service();
}

TEST_F(IdentityTest, PowerLossRecoveryDoesNotNeedOneAbsentShardServer) {
  start_idle_cluster(4, 0);
  write_item("confirmed");
  cut_all_power();
  start_tables({0, 1, 2});
  start_nodes();
  EXPECT_EQ(read_item(), "confirmed");
}

// Every process is configured with tables 0 to 2.
TEST_F(IdentityTest, ServersWithReplacedSeedsRejoin) {
  start_idle_cluster(3, 3);
  skip_final_checks();
  start_tables({3, 4, 5});
  write_item("confirmed");
  run_for(1s);
  for (const int index : {0, 1, 2}) drain_table(index);

  get_cluster().replace_disk(get_table(3), {});
  start_tables({3});
  run_for(5s);
  EXPECT_EQ(get_monitor().get_shard_status(get_table(3)).applied_point().index(), get_monitor().get_commit_index());

  cut_all_power();
  start_tables({3, 4, 5});
  start_nodes();
  run_for(3s);
  EXPECT_EQ(read_item(), "confirmed");
}

}  // namespace
}  // namespace tillerkv::simulation
