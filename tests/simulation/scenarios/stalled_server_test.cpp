// Servers that answer requests but make no progress.
#include <gtest/gtest-spi.h>

#include <set>

#include "common/test_hooks.h"
#include "protocol/topology.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using testing::HasSubstr;

constexpr Duration kDeadServerTimeout = 10s;

class StalledServerTest : public Scenario {
 protected:
  static ClusterOptions create_options(int table_count, int node_count = 3) {
    ClusterOptions options = get_default_options();
    options.table_count = table_count;
    options.node_count = node_count;
    options.node.store.management.dead_server_timeout = kDeadServerTimeout;
    return options;
  }

  void write_values(int count, std::size_t value_bytes, int key_count = 1) {
    const Database database = connect_client(get_leader());
    for (int index = 0; index < count; ++index) {
      const std::string key = fmt::format("row/{}", index % key_count);
      require_value(wait_for(set_value(database, key, std::string(value_bytes, 'x'))));
    }
    database.close();
  }

  void restart_leader() {
    Machine& leader = get_leader();
    get_cluster().kill_process(leader);
    get_cluster().start_process(leader);
  }

  // No lease lasts for kDeadServerTimeout.
  void run_short_leases(int count) {
    for (int index = 0; index < count; ++index, run_for(kDeadServerTimeout / 2)) restart_leader();
  }

  bool is_log_member(const Machine& table) {
    return contains_name(get_monitor().get_topology().log_members(), table.name);
  }
  bool has_shard(const Machine& table) {
    return std::ranges::any_of(get_monitor().get_topology().shards(),
                               [&](const proto::Shard& shard) { return contains_name(shard.replicas(), table.name); });
  }
  std::uint64_t get_epoch() { return get_monitor().get_leader_epoch(); }
};

TEST_F(StalledServerTest, ReplicasWithoutLogSourceDoNotThrottleAndAreReplaced) {
  ClusterOptions options = create_options(5);
  options.table.shard.version_retention = options.table.shard.pin_duration = 1s;
  options.node.store.management.max_apply_lag_bytes = 100'000;
  options.node.store.management.min_split_bytes = 2000;
  start_cluster(options, /*has_workload=*/false);
  write_values(200, 500, /*key_count=*/200);
  run_for(20s);
  ASSERT_TRUE(std::ranges::any_of(get_monitor().get_topology().shards(), [&](const proto::Shard& shard) {
    return contains_name(shard.replicas(), get_table(3).name) && contains_name(shard.replicas(), get_table(4).name);
  }));

  // Table 3 reaches no log member, and table 4 only one that receives no records.
  for (const int index : {0, 1, 2}) get_network().set_partitioned(get_table(3).address, get_table(index).address, true);
  for (const int index : {1, 2}) get_network().set_partitioned(get_table(4).address, get_table(index).address, true);
  intercept_frames(FrameAction::postpone, [this](const SimulatedFrame& frame) {
    return frame.target_address == get_table(0).address && has_records(frame);
  });
  write_values(100, 10'000);

  release_frames();
  get_network().set_partitioned(get_table(0).address, get_table(4).address, true);
  wait_until([&] { return !has_shard(get_table(3)) && !has_shard(get_table(4)); }, 4 * kDeadServerTimeout);
  get_network().heal_partitions();
  wait_until([&] { return has_shard(get_table(3)) && has_shard(get_table(4)); }, 30s);
}

TEST_F(StalledServerTest, RebuildReplacesTargetsThatReachNoSource) {
  start_cluster(create_options(6), /*has_workload=*/false);
  write_values(10, 100, /*key_count=*/10);
  // Tables 3 and 4 follow the log, and are healthy.
  intercept_frames(FrameAction::postpone, [this](const SimulatedFrame& frame) {
    return frame.get_type() == proto::Message::kCopyRequest &&
           (frame.source_address == get_table(3).address || frame.source_address == get_table(4).address);
  });
  get_cluster().kill_process(get_table(0));
  run_for(90s);
  EXPECT_FALSE(has_shard(get_table(0)));
  EXPECT_TRUE(has_shard(get_table(5)));
  release_frames();
}

TEST_F(StalledServerTest, OutageAccumulatesOverLeases) {
  start_cluster(create_options(4), /*has_workload=*/false);
  get_cluster().kill_process(get_table(0));
  run_short_leases(4);
  EXPECT_FALSE(has_shard(get_table(0)));
  EXPECT_FALSE(is_log_member(get_table(0)));
}

TEST_F(StalledServerTest, SeparateOutagesDoNotAccumulate) {
  start_cluster(create_options(4), /*has_workload=*/false);
  for (int count = 0; count < 5; ++count) {
    get_cluster().kill_process(get_table(0));
    run_short_leases(1);
    get_cluster().start_process(get_table(0));
    run_for(2s);
  }
  EXPECT_TRUE(has_shard(get_table(0)));
  EXPECT_TRUE(is_log_member(get_table(0)));
}

// Each topology record takes three syncs, during which commits wait.
TEST_F(StalledServerTest, OutageRecordsDoNotSaturateSlowLogDisks) {
  ClusterOptions options = create_options(3, 1);
  options.node.store.management.dead_server_timeout = 60s;
  start_cluster(options, /*has_workload=*/false);
  expect_commit();
  for (const int index : {1, 2}) get_table(index).disk.get_faults().sync_latency = {.minimum = 3s, .maximum = 3s};
  get_cluster().kill_process(get_table(0));
  std::set<std::uint64_t> topology_indexes;
  for (int count = 0; count < 55; ++count, run_for(1s)) topology_indexes.insert(get_monitor().get_topology().index());
  EXPECT_LE(topology_indexes.size(), 3);
  EXPECT_GE(find_server(get_monitor().get_topology(), get_table(0).name)->outage_ms(), 30'000);
  for (const int index : {1, 2}) get_table(index).disk.get_faults() = {};
  run_for(3s);
}

TEST_F(StalledServerTest, OnlyPauseWithinLeaseDurationCountsAsWrongSuspicion) {
  start_cluster();
  for (const auto& [pause, expected_count] : {std::pair(100ms, 1), std::pair(1000ms, 0)}) {
    const Machine& leader = get_leader();
    const auto count_suspicions = [&] {
      return (*get_node_status(leader).mutable_counters())["wrong_suspicions_total"];
    };
    const std::uint64_t previous_count = count_suspicions();
    leader.host->set_paused(true);
    run_for(pause);
    leader.host->set_paused(false);
    run_for(2s);
    ASSERT_NE(&get_leader(), &leader);
    EXPECT_EQ(count_suspicions() - previous_count, expected_count);
  }
}

TEST_F(StalledServerTest, WinnerWithoutHistoryTakesTailFromCurrentReplica) {
  ClusterOptions options = create_options(3, 1);
  options.node.leader.replay_tail_bytes = options.node.store.replica_window_bytes = 20'000;
  start_cluster(options, /*has_workload=*/false);
  get_table(0).disk.get_faults().is_stalled = true;
  write_values(100, 10'000);
  run_for(1s);
  const auto stale_request_count = std::make_shared<int>();
  intercept_frames(FrameAction::deliver, [this, stale_request_count](const SimulatedFrame& frame) {
    *stale_request_count += frame.target_address == get_table(0).address &&
                            frame.get_type() == proto::Message::kFollowRequest &&
                            frame.decode_message().follow_request().next_index() == 0;
    return false;
  });
  for (int count = 0; count < 20; ++count) {
    restart_leader();
    expect_commit();
  }
  EXPECT_EQ(*stale_request_count, 0);
}

// Each failed append retires its segment, however few records that holds.
TEST_F(StalledServerTest, IntermittentWriteErrorsDoNotAccumulateSegments) {
  start_cluster(create_options(3), /*has_workload=*/false);
  for (int count = 0; count < 40; ++count, run_for(500ms)) {
    get_table(0).disk.get_faults().sync_error_count = 1;
    expect_commit();
  }
  ASSERT_GT(probe_counts["log_append_failed"], 30);
  EXPECT_LT(std::ranges::count_if(get_table(0).disk.copy_image(),
                                  [](const auto& file) { return file.first.contains("segment-"); }),
            10);
}

TEST_F(StalledServerTest, CommitsResumeAfterRestartOfFullLogMember) {
  ClusterOptions options = create_options(3);
  // The log must be kept for table 2 until its return.
  options.node.store.management.dead_server_timeout = 60s;
  start_cluster(options, /*has_workload=*/false);
  get_cluster().kill_process(get_table(2));
  write_values(200, 10'000);
  for (const int index : {0, 1}) {
    get_table(index).row_faults.has_own_disk = true;
    get_table(index).disk.get_faults().is_full = true;
  }
  const Database database = connect_client(get_leader());
  for (int count = 0; count < 300 && wait_for(set_value(database, "filler", std::string(10'000, 'x')));) ++count;
  // The first member that needs a new segment stops the commits.
  Machine& full_table = get_table(get_monitor().get_log_status(get_table(0)).has_disk_error() ? 0 : 1);
  ASSERT_TRUE(get_monitor().get_log_status(full_table).has_disk_error());
  get_cluster().kill_process(full_table);
  run_for(2s);
  get_cluster().start_process(full_table);
  run_for(10s);
  get_cluster().start_process(get_table(2));
  run_for(5s);
  expect_commit();
}

// The parameter is the number of full disks. They stay full, so only the reuse of trimmed segments ends the errors.
class FullLogDiskTest : public StalledServerTest, public testing::WithParamInterface<int> {
 protected:
  // Fills the disks while the log is kept for table 3.
  void SetUp() override {
    ClusterOptions options = create_options(4);
    options.table.log.cache_bytes = options.node.store.replica_window_bytes = 50'000;
    options.table.shard.version_retention = options.table.shard.pin_duration = 1s;
    options.node.store.retained_log_bytes = 100'000;
    options.node.store.management.min_split_bytes = 2000;
    options.node.store.management.dead_server_timeout = 60s;
    start_cluster(options, /*has_workload=*/false);
    write_values(200, 500, /*key_count=*/200);
    run_for(20s);
    ASSERT_TRUE(has_shard(get_table(3)));
    get_cluster().kill_process(get_table(3));
    write_values(200, 10'000);
    for (int index = 0; index < GetParam(); ++index) {
      get_table(index).row_faults.has_own_disk = true;
      get_table(index).disk.get_faults().is_full = true;
    }
    const Database database = connect_client(get_leader());
    for (int count = 0; count < 300 && wait_for(set_value(database, "filler", std::string(10'000, 'x')));) ++count;
    run_for(10s);
    ASSERT_TRUE(get_monitor().get_log_status(get_table(0)).has_disk_error());
  }
};

INSTANTIATE_TEST_SUITE_P(Counts, FullLogDiskTest, testing::Values(1, 3));

TEST_P(FullLogDiskTest, IsTrimmedWhenAbsentServerHasReturned) {
  get_cluster().start_process(get_table(3));

  run_for(5s);
  expect_commit();
  run_for(1s);
  for (const Machine& table : get_cluster().get_tables()) {
    EXPECT_FALSE(get_monitor().get_log_status(table).has_disk_error()) << table.name;
    EXPECT_TRUE(get_monitor().has_log_caught_up(table, get_monitor().get_commit_index())) << table.name;
  }
  get_cluster().cut_power(get_table(0), PowerLossMode::drop_all);
  get_cluster().start_process(get_table(0));
  run_for(1s);
  EXPECT_EQ(probe_counts["log_recovery_found_damage"], 0);
}

TEST_P(FullLogDiskTest, CommitsResumeAfterLossOfLeader) {
  restart_leader();
  get_cluster().start_process(get_table(3));
  run_for(5s);
  EXPECT_TRUE(is_success(wait_for(set_value(connect_client(get_leader()), "row", "value"))));
}

// A restarted replica reports no disk error before its first append, and therefore grants an epoch.
TEST_P(FullLogDiskTest, CommitsResumeAfterRestartOfAllProcesses) {
  for (Machine& node : get_cluster().get_nodes()) get_cluster().kill_process(node);
  for (const int index : {0, 1, 2}) get_cluster().kill_process(get_table(index));
  for (const int index : {0, 1, 2}) get_cluster().start_process(get_table(index));
  for (Machine& node : get_cluster().get_nodes()) get_cluster().start_process(node);
  run_for(20s);
  get_cluster().start_process(get_table(3));
  run_for(5s);
  EXPECT_TRUE(is_success(wait_for(set_value(connect_client(get_leader()), "row", "value"))));
}

TEST_P(FullLogDiskTest, LogIsKeptForAbsentServerAfterLossOfLeader) {
  const std::uint64_t base_index = get_monitor().get_log_status(get_table(0)).base_index();
  restart_leader();
  run_for(5s);
  EXPECT_EQ(get_monitor().get_log_status(get_table(0)).base_index(), base_index);
}

TEST_P(FullLogDiskTest, CommitsResumeWithoutDeadServer) {
  run_for(60s);
  expect_commit();
}

TEST_P(FullLogDiskTest, CommitsResumeWithoutDeadServerAfterLossOfLeader) {
  restart_leader();
  run_for(70s);
  EXPECT_TRUE(is_success(wait_for(set_value(connect_client(get_cluster().get_nodes().at(0)), "row", "value"))));
}

// Table 2 is dead, its shards cannot move, and the log that is kept for it has filled the other two disks.
class UnreplacedServerTest : public StalledServerTest {
 protected:
  void SetUp() override {
    ClusterOptions options = create_options(3);
    options.table.log.cache_bytes = options.node.store.replica_window_bytes = 50'000;
    options.node.store.retained_log_bytes = 100'000;
    start_cluster(options, /*has_workload=*/false);
    get_cluster().kill_process(get_table(2));
    write_values(80, 10'000);
    run_for(2 * kDeadServerTimeout);
    for (const int index : {0, 1}) {
      get_table(index).row_faults.has_own_disk = true;
      get_table(index).disk.get_faults().is_full = true;
    }
  }

  // Writes more than the disks hold, and calls `handle_write` after each value. Returns the last result.
  bool write_paced_values(const std::function<void()>& handle_write = [] {}) {
    const Database database = connect_client(get_leader());
    bool is_committed = false;
    for (int count = 0; count < 200; ++count) {
      const Transaction transaction = database.begin(1s);
      require_value(transaction.set("filler", std::string(10'000, 'x')));
      is_committed = wait_for(transaction.commit()).has_value();
      run_for(100ms);
      handle_write();
    }
    database.close();
    return is_committed;
  }
};

TEST_F(UnreplacedServerTest, LogDisksFillOnlyOnce) {
  ASSERT_TRUE(write_paced_values());
  ASSERT_GT(std::exchange(probe_counts["log_write_failed"], 0), 0);
  EXPECT_TRUE(write_paced_values());
  EXPECT_EQ(probe_counts["log_write_failed"], 0);
}

// The rows can flush once the log has deleted a file.
TEST_F(UnreplacedServerTest, TrimmedLogLeavesSpaceForRowsOnSharedDisk) {
  const auto count_files = [&](int index) { return get_table(index).disk.list_directory("/data/log").value().size(); };
  const std::array full_counts{count_files(0), count_files(1)};
  const bool is_committed = write_paced_values([&] {
    for (const int index : {0, 1}) get_table(index).row_faults.is_disk_full = count_files(index) >= full_counts[index];
  });
  EXPECT_TRUE(is_committed);
}

// The parameter is true for a disk that hangs, and false for one that returns errors.
class FailedLogDiskTest : public StalledServerTest, public testing::WithParamInterface<bool> {
 protected:
  static void fail_disk(Machine& table) {
    table.disk.get_faults().is_stalled = GetParam();
    table.disk.get_faults().sync_error_count = GetParam() ? 0 : INT_MAX;
  }
};

INSTANTIATE_TEST_SUITE_P(Faults, FailedLogDiskTest, testing::Bool());

TEST_P(FailedLogDiskTest, LeaderWithoutWritableQuorumHandsOverToNodeWithOne) {
  start_cluster(create_options(3, 5), /*has_workload=*/false);
  fail_disk(get_table(0));
  expect_commit();
  const Machine& connected_node = get_follower(3);
  for (const Machine& node : get_cluster().get_nodes()) {
    get_network().set_partitioned(node.address, get_table(1).address, &node != &connected_node);
  }
  wait_until([&] { return &get_leader() == &connected_node; }, 5s);
  const std::uint64_t epoch = get_epoch();
  run_for(10s);
  expect_commit();
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_P(FailedLogDiskTest, LeaderWithoutWritableQuorumHandsOverToUnreachableNode) {
  start_cluster(create_options(3), /*has_workload=*/false);
  fail_disk(get_table(0));
  expect_commit();
  const Machine& connected_node = get_follower(1);
  for (const Machine* node : {&get_leader(), &get_follower()}) {
    get_network().set_partitioned(node->address, get_table(1).address, true);
    get_network().set_partitioned(node->address, connected_node.address, true);
  }
  wait_until([&] { return &get_leader() == &connected_node; }, 8s);
  run_for(100ms);
  EXPECT_TRUE(is_success(wait_for(set_value(connect_client(connected_node), "row", "value"))));
}

TEST_P(FailedLogDiskTest, LeaderReportsMissingWritableQuorumAndStaysIfNoNodeHasOne) {
  start_cluster(create_options(3), /*has_workload=*/false);
  fail_disk(get_table(0));
  expect_commit();
  const std::uint64_t epoch = get_epoch();
  get_cluster().kill_process(get_table(1));
  run_for(20s);
  EXPECT_THAT(get_node_status(get_leader()).throttle_reason(), HasSubstr("no quorum of log replicas that can write"));
  get_table(0).disk.get_faults() = {};
  run_for(2s);
  expect_commit();
  EXPECT_EQ(get_node_status(get_leader()).throttle_reason(), "");
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_P(FailedLogDiskTest, ElectionEndsSoonAfterQuorumReturns) {
  start_cluster(create_options(3), /*has_workload=*/false);
  for (const Duration outage : {500ms, 42'000ms}) {
    run_for(3s);
    fail_disk(get_table(0));
    get_cluster().kill_process(get_table(1));
    restart_leader();
    run_for(outage);
    get_cluster().start_process(get_table(1));
    const Duration start_time = get_time();
    expect_commit();
    EXPECT_LT(get_time() - start_time, 2s);
    get_table(0).disk.get_faults() = {};
  }
}

TEST_P(FailedLogDiskTest, MemberIsReplaced) {
  start_cluster(create_options(4), /*has_workload=*/false);
  fail_disk(get_table(0));
  expect_commit();
  run_for(kDeadServerTimeout - 1s);
  EXPECT_TRUE(is_log_member(get_table(0)));
  wait_until([&] { return !is_log_member(get_table(0)); });
}

TEST_P(FailedLogDiskTest, LearnerIsReplacedAlthoughLeaderChanges) {
  start_cluster(create_options(6), /*has_workload=*/false);
  for (const int index : {3, 4}) fail_disk(get_table(index));
  get_cluster().kill_process(get_table(0));
  run_short_leases(12);
  EXPECT_THAT(get_monitor().get_topology().log_members(),
              testing::UnorderedElementsAre(get_table(1).name, get_table(2).name, get_table(5).name));
}

}  // namespace
}  // namespace tillerkv::simulation
