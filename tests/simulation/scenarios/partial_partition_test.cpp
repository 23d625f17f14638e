#include "common/test_hooks.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using testing::HasSubstr;

class PartialPartitionTest : public Scenario {
 protected:
  // Without the preload, the leader reads the row of each new client ID.
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.node_count = 4;
    options.node.leader.client_preload_delay = 1h;
    start_cluster(options, /*has_workload=*/false);
  }

  void hold_shard_reads(const Machine& node) {
    intercept_frames(FrameAction::postpone, [&node](const SimulatedFrame& frame) {
      return frame.source_address == node.address && frame.get_type() == proto::Message::kReadRequest;
    });
  }
};

TEST_F(PartialPartitionTest, LeaderThatCannotReadClientRowsHandsOverToNodeThatCan) {
  const Machine& connected_node = get_follower(2);
  for (const Machine& node : get_cluster().get_nodes()) {
    if (&node != &connected_node) hold_shard_reads(node);
  }
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  const Database database = connect_client(connected_node);
  EXPECT_TRUE(is_success(wait_for(set_value(database, "row", "value"))));
  EXPECT_EQ(get_leader().name, connected_node.name);
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch + 1);
}

TEST_F(PartialPartitionTest, LeaderThatCannotReadClientRowsHandsOverToSilentNodeWhichStays) {
  const Machine& connected_node = get_follower(2);
  for (const Machine& node : get_cluster().get_nodes()) {
    if (&node == &connected_node) continue;
    hold_shard_reads(node);
    get_network().set_partitioned(node.address, connected_node.address, true);
  }
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  const Duration start_time = get_time();
  EXPECT_TRUE(is_success(wait_for(set_value(connect_client(connected_node, true), "row", "value"))));
  EXPECT_LT(get_time() - start_time, 10s);
  run_for(25s);
  EXPECT_EQ(get_leader().name, connected_node.name);
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch + 1);
}

TEST_F(PartialPartitionTest, LeaderReportsUnreadableClientRowsAndStaysIfNoNodeCanReadThem) {
  for (const Machine& node : get_cluster().get_nodes()) hold_shard_reads(node);
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  const Database database = connect_client(get_follower());
  EXPECT_FALSE(wait_for(set_value(database, "row", "value")));
  EXPECT_THAT(get_node_status(get_leader()).throttle_reason(), HasSubstr("cannot read"));
  release_frames();
  expect_commit();
  run_for(3s);
  EXPECT_EQ(get_node_status(get_leader()).throttle_reason(), "");
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);
}

TEST_F(PartialPartitionTest, NodeThatReachesOnlyTableServersCommits) {
  const Machine& isolated_node = get_follower();
  for (const Machine& node : get_cluster().get_nodes()) {
    if (&node == &isolated_node) continue;
    get_network().set_partitioned(node.address, isolated_node.address, true);
    get_network().set_partitioned(node.address, std::string(kClientAddress), true);
  }
  const Database database = connect_client(isolated_node);
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  EXPECT_TRUE(is_success(wait_for(set_value(database, "row", "value"))));
  EXPECT_TRUE(get_node_status(isolated_node).is_relayed());

  for (Machine& table : get_cluster().get_tables()) {
    table.host->set_paused(true);
    EXPECT_TRUE(is_success(wait_for(set_value(database, "row", "paused"))));
    table.host->set_paused(false);
    run_for(2s);
    get_network().set_partitioned(get_leader().address, table.address, true);
    EXPECT_TRUE(is_success(wait_for(set_value(database, "row", table.name))));
    EXPECT_EQ(get_value(database, "row"), table.name);
    get_network().set_partitioned(get_leader().address, table.address, false);
    run_for(2s);
  }
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);

  Machine& old_leader = get_leader();
  get_cluster().kill_process(old_leader);
  get_cluster().start_process(old_leader);
  EXPECT_TRUE(is_success(wait_for(set_value(database, "row", "after failover"))));
  get_network().heal_partitions();
  run_for(3s);
  EXPECT_FALSE(get_node_status(isolated_node).is_relayed());
}

TEST_F(PartialPartitionTest, HandoversEndWhileAllNodesAreCutOffFromEachOther) {
  for (const Machine& first : get_cluster().get_nodes()) {
    for (const Machine& second : get_cluster().get_nodes()) {
      get_network().set_partitioned(first.address, second.address, true);
    }
  }
  run_for(30s);
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  run_for(70s);
  for (const Machine& node : get_cluster().get_nodes()) {
    EXPECT_FALSE(require_value(wait_for(request_confirmation(node))).commit_reply().has_error()) << node.name;
  }
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);

  // Without its tunnels, the leader serves no other node.
  const Machine& leader = get_leader();
  intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
    return frame.service == Service::peer && frame.source_address == leader.address &&
           frame.target_address != leader.address;
  });
  wait_until([&] { return get_monitor().get_leader_epoch() > epoch; });
}

TEST_F(PartialPartitionTest, NodeReportsShardThatItDoesNotReach) {
  const Machine& node = get_follower();
  const auto get_unreachable_seconds = [&](const Machine& target) {
    return (*get_node_status(target).mutable_counters())["shard_unreachable_seconds"];
  };
  EXPECT_EQ(get_value(connect_client(node), "row"), std::nullopt);
  intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
    return frame.service == Service::shard && frame.target_address == node.address;
  });
  run_for(15s);
  EXPECT_GE(get_unreachable_seconds(node), 3);
  EXPECT_EQ(get_unreachable_seconds(get_leader()), 0);
  release_frames();
  run_for(3s);
  EXPECT_EQ(get_unreachable_seconds(node), 0);
}

TEST_F(PartialPartitionTest, LeaderStaysIfEveryNodeMissesOneLogMember) {
  int table_index = 0;
  for (const Machine& node : get_cluster().get_nodes()) {
    get_network().set_partitioned(node.address, get_table(table_index++ % 3).address, true);
  }
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  run_for(20s);
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);
}

TEST_F(PartialPartitionTest, LeaderStaysIfUnreachedLogMemberBlocksNoShard) {
  const Machine& slow_node = get_follower();
  for (const Machine& node : get_cluster().get_nodes()) {
    if (&node != &slow_node) get_network().set_partitioned(node.address, get_table(0).address, true);
  }
  slow_node.host->set_loop_delay({30ms, 40ms});
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  run_for(300s);
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);
}

class RackPartitionTest : public Scenario {
 protected:
  // The shard is on tables 0 to 2, and the log on tables 2 to 4.
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.table_count = 5;
    options.node.store.management.max_apply_lag_bytes = 100'000;
    start_cluster(options, /*has_workload=*/false);
    replace_log_member(get_table(0), get_table(3));
    replace_log_member(get_table(1), get_table(4));
  }

  // Stalls the rows of table 0, and cuts the leader's link to `table`. Returns whether all of 30 commits succeed.
  bool commit_beyond_apply_lag(const Machine& table) {
    const Database database = connect_client(get_follower());
    get_table(0).row_faults.is_write_stalled = true;
    get_network().set_partitioned(get_leader().address, table.address, true);
    for (int count = 0; count < 30; ++count, run_for(50ms)) {
      const auto function = [](Transaction& transaction) -> Future<void> {
        co_return transaction.set("row", std::string(10'000, 'x'));
      };
      if (!wait_for(database.run(function, 10s))) return false;
    }
    return true;
  }

  // Limits the rate at which table `index` receives the log. 0 removes the limit.
  void limit_log_bandwidth(int index, double bytes_per_second) {
    for (const int member_index : {2, 3, 4})
      get_network().set_bandwidth(get_table(member_index).address, get_table(index).address, bytes_per_second);
  }

  // Returns the duration of 600 commits of 10 kB.
  Duration measure_commit_duration() {
    const Database database = connect_client(get_follower());
    const Duration start_time = get_time();
    for (int count = 0; count < 600; ++count, run_for(10ms))
      require_value(wait_for(set_value(database, "row", std::string(10'000, 'x'))));
    return get_time() - start_time;
  }

  // Cuts the links of the shard's replicas to `nodes`, and to the other log members.
  void isolate_shard(std::vector<const Machine*> nodes) {
    nodes.insert(nodes.end(), {&get_table(3), &get_table(4)});
    for (const Machine* machine : nodes) {
      for (int index = 0; index < 3; ++index)
        get_network().set_partitioned(machine->address, get_table(index).address, true);
    }
  }

  std::vector<const Machine*> list_other_nodes(const Machine& excluded_node) {
    std::vector<const Machine*> nodes;
    for (const Machine& node : get_cluster().get_nodes()) {
      if (&node != &excluded_node) nodes.push_back(&node);
    }
    return nodes;
  }
};

TEST_F(RackPartitionTest, CommitsWithStalledReplicaAndUnreachedLogMember) {
  EXPECT_TRUE(commit_beyond_apply_lag(get_table(2)));
}

TEST_F(RackPartitionTest, CommitsWithStalledReplicaAndUnreachedReplicaWithoutLog) {
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  EXPECT_TRUE(commit_beyond_apply_lag(get_table(1)));
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);
}

TEST_F(RackPartitionTest, HandsOverIfOnlyUnreachedReplicaApplies) {
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  get_table(2).row_faults.is_write_stalled = true;
  EXPECT_TRUE(commit_beyond_apply_lag(get_table(1)));
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch + 1);
}

TEST_F(RackPartitionTest, LeaderStaysWithStalledReplicaAndDeadReplica) {
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  get_table(1).host->set_paused(true);
  EXPECT_TRUE(commit_beyond_apply_lag(get_table(1)));
  get_table(2).row_faults.is_write_stalled = true;
  EXPECT_FALSE(commit_beyond_apply_lag(get_table(1)));
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);
}

TEST_F(RackPartitionTest, ReplicasWithHungFlushAndNoLogSourceThrottleNothing) {
  const Database database = connect_client(get_follower());
  for (const int index : {0, 1}) get_table(index).row_faults.is_flush_stalled = true;
  for (int count = 0; count < 100; ++count, run_for(1s)) require_value(wait_for(set_value(database, "row", "value")));
  for (const int index : {0, 1}) {
    for (const int member_index : {2, 3, 4})
      get_network().set_partitioned(get_table(index).address, get_table(member_index).address, true);
  }
  for (int count = 0; count < 30; ++count, run_for(50ms))
    ASSERT_TRUE(is_success(wait_for(set_value(database, "row", std::string(10'000, 'x'))))) << "count=" << count;
}

TEST_F(RackPartitionTest, HandoversToSlowNodeThatReachesMoreLogMembersBackOff) {
  const Machine& slow_node = get_follower();
  isolate_shard(list_other_nodes(slow_node));
  slow_node.host->set_loop_delay({30ms, 40ms});
  run_for(300s);
  EXPECT_THAT(probe_counts["leader_misses_table_server"], testing::AllOf(testing::Ge(1), testing::Le(20)));
  EXPECT_EQ(&get_leader(), &slow_node);
}

TEST_F(RackPartitionTest, HandoversToNodeThatKeepsLosingLeaseBackOff) {
  const Machine& unstable_node = get_follower();
  isolate_shard(list_other_nodes(unstable_node));
  for (int second = 0; second < 300; ++second, run_for(1s)) {
    unstable_node.host->set_paused(&get_leader() == &unstable_node);
  }
  EXPECT_THAT(probe_counts["leader_misses_table_server"], testing::AllOf(testing::Gt(1), testing::Le(20)));
}

TEST_F(RackPartitionTest, SlowNodeLeadsIfOnlyItReachesShard) {
  const Machine& slow_node = get_follower();
  isolate_shard(list_other_nodes(slow_node));
  slow_node.host->set_loop_delay({30ms, 40ms});
  run_for(30s);
  EXPECT_EQ(&get_leader(), &slow_node);
}

TEST_F(RackPartitionTest, SlowReplicaKeepsCommitRate) {
  limit_log_bandwidth(0, 200'000);
  EXPECT_LT(to_seconds(measure_commit_duration()), 15);
  limit_log_bandwidth(0, 0);
}

TEST_F(RackPartitionTest, SlowAndUnreachedReplicasKeepCommitRate) {
  limit_log_bandwidth(0, 200'000);
  get_network().set_partitioned(get_leader().address, get_table(1).address, true);
  EXPECT_LT(to_seconds(measure_commit_duration()), 15);
  limit_log_bandwidth(0, 0);
}

TEST_F(RackPartitionTest, ShardAdvancesIfOtherNodesMissAnotherLogMember) {
  const Database database = connect_client(get_follower());
  require_value(wait_for(set_value(database, "row", "old")));
  for (const Machine* node : list_other_nodes(get_leader()))
    get_network().set_partitioned(node->address, get_table(4).address, true);
  isolate_shard({&get_leader()});
  require_value(wait_for(set_value(database, "row", "new")));
  run_for(10s);
  EXPECT_EQ(get_value(database, "row"), "new");
}

TEST_F(RackPartitionTest, ShardBehindUnreachedLogMemberAdvances) {
  const Database database = connect_client(get_follower());
  require_value(wait_for(set_value(database, "row", "old")));
  isolate_shard({&get_leader()});
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  require_value(wait_for(set_value(database, "row", "new")));
  run_for(10s);
  EXPECT_EQ(get_value(database, "row"), "new");
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch + 1);
}

}  // namespace
}  // namespace tillerkv::simulation
