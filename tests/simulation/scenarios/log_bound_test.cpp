// The log while a shard has fewer than two running replicas, and the log members all run.
#include "tests/simulation/scenarios/identity_fixture.h"

namespace tillerkv::simulation {
namespace {

class LogBoundTest : public IdentityTest {
 protected:
  static constexpr std::size_t kValueBytes = 10'000;

  // Tables 0 to 2 hold the only shard, and tables 3 to 5 the log. Disconnected replicas permit 64 values.
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.table_count = 6;
    options.table.shard.version_retention = 500ms;
    options.table.shard.pin_duration = 1s;
    options.table.log.retention_bytes = 0;
    options.node.store.management.max_apply_lag_bytes = kValueBytes;
    options.node.store.management.dead_server_timeout = 20s;
    start_cluster(options, /*has_workload=*/false);
    skip_final_checks();
    for (const int index : {0, 1, 2}) {
      replace_log_member(get_table(index), get_table(index + 3));
      run_for(500ms);
    }
    ASSERT_THAT(get_monitor().get_topology().shards(0).replicas(), testing::ElementsAre("table0", "table1", "table2"));
    database_ = connect_client(get_node());
  }

  // Returns the commit that waits.
  Future<Version> write_until_throttled(int min_commit_count = 60) {
    SimulatedRandom& random = get_network().get_scheduler().get_random();
    std::string value(kValueBytes, '\0');
    for (int count = 0; count < 80; ++count) {
      std::ranges::generate(value, [&] { return static_cast<char>(random.draw_integer(0, 255)); });
      const Transaction transaction = database_->begin(60s);
      require_value(transaction.set("item", value));
      Future<Version> commit = transaction.commit();
      run_for(100ms);
      if (count >= min_commit_count && !commit.await_ready()) return commit;
      require_value(wait_for(std::move(commit)));
      ++commit_count_;
    }
    throw std::runtime_error("80 commits were not throttled");
  }

  int get_commit_count() const { return commit_count_; }

 private:
  std::optional<Database> database_;
  int commit_count_ = 0;
};

TEST_F(LogBoundTest, CommitsResumeAfterRebuildOfTwoReplicas) {
  kill_tables({0, 1});
  Future<Version> commit = write_until_throttled();
  run_for(2s);
  ASSERT_FALSE(commit.await_ready());
  EXPECT_THAT(get_node_status(get_leader()).throttle_reason(), testing::HasSubstr("it is down"));
  wait_until([&] { return commit.await_ready(); }, 40s);
  require_value(wait_for(std::move(commit)));
}

TEST_F(LogBoundTest, BoundHoldsAcrossElectionsUntilSecondReplicaReturns) {
  kill_tables({0, 1});
  std::ignore = write_until_throttled();
  run_for(1s);
  for (int count = 0; count < 3; ++count) {
    Machine& leader = get_leader();
    get_cluster().kill_process(leader);
    get_cluster().start_process(leader);
    run_for(1s);
  }
  Future<Version> commit = write_until_throttled(/*min_commit_count=*/0);
  EXPECT_LE(get_commit_count(), 70);

  start_tables({0});
  wait_until([&] { return commit.await_ready(); }, 5s);
  require_value(wait_for(std::move(commit)));
  run_for(2s);
  EXPECT_EQ(find_server(get_monitor().get_topology(), "table0")->unapplied_log_bytes(), 0);
}

TEST_F(LogBoundTest, CommitsResumeOnceSecondReplicaReturns) {
  kill_tables({0, 1});
  Future<Version> commit = write_until_throttled();
  start_tables({0});
  wait_until([&] { return commit.await_ready(); }, 5s);
  require_value(wait_for(std::move(commit)));
}

}  // namespace
}  // namespace tillerkv::simulation
