// Which node takes over, and when a leader that still runs gives up its lease.
#include <set>

#include "common/test_hooks.h"
#include "protocol/topology.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

class SuccessorTest : public Scenario {
 protected:
  static constexpr std::size_t kValueBytes = 300;
  // A third of what the load needs.
  static constexpr double kSlowBytesPerSecond = 500e3;

  void start_nodes(int node_count, std::size_t replay_tail_bytes = LeaderOptions().replay_tail_bytes) {
    ClusterOptions options = get_default_options();
    options.node_count = node_count;
    options.node.leader.replay_tail_bytes = replay_tail_bytes;
    options.node.leader.conflict_retention = 10s;
    start_cluster(options, /*has_workload=*/false);
    database_ = connect_client(get_follower());
    run_for(1s);
  }

  // Starts `count` commits in each `interval`.
  void run_load(Duration duration, int count = 20, Duration interval = 5ms) {
    for (const Duration end_time = get_time() + duration; get_time() < end_time; run_for(interval)) {
      for (int index = 0; index < count; ++index, ++*pending_count_) {
        set_value(*database_, fmt::format("row/{}", index), std::string(kValueBytes, 'v'))
            .then([pending_count = pending_count_](const Result<Version>&) { --*pending_count; });
      }
    }
  }

  void limit_bandwidth(const Machine& node, double bytes_per_second) {
    for (const Machine& table : get_cluster().get_tables())
      get_network().set_bandwidth(node.address, table.address, bytes_per_second);
  }

  void cut_from_nodes_and_clients(const Machine& node) {
    get_network().set_partitioned(node.address, std::string(kClientAddress), true);
    for (const Machine& other : get_cluster().get_nodes())
      get_network().set_partitioned(node.address, other.address, true);
  }

  bool is_standby(const Machine& node) { return contains_name(get_node_status(get_leader()).standbys(), node.address); }
  std::uint64_t get_epoch() { return get_monitor().get_leader_epoch(); }

  std::optional<Database> database_;
  std::shared_ptr<std::int64_t> pending_count_ = std::make_shared<std::int64_t>();
};

TEST_F(SuccessorTest, LeaderThatReachesOnlyTablesIsReplaced) {
  start_nodes(3);
  run_load(300ms, 1);
  const Machine& old_leader = get_leader();
  cut_from_nodes_and_clients(old_leader);
  const Duration start_time = get_time();

  require_value(wait_for(set_value(*database_, "item", "value")));
  EXPECT_LT(get_time() - start_time, 1s);
  const std::uint64_t epoch = get_epoch();
  run_load(10s, 1, 100ms);
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_F(SuccessorTest, LeaderThatHearsNodesButReachesNoneIsReplaced) {
  start_nodes(5);
  run_load(300ms, 1);
  const std::string leader_address = get_leader().address;
  get_network().set_blocked(leader_address, std::string(kClientAddress), true);
  for (const Machine& node : get_cluster().get_nodes()) get_network().set_blocked(leader_address, node.address, true);
  const Duration start_time = get_time();

  require_value(wait_for(set_value(*database_, "item", "value")));
  EXPECT_LT(to_milliseconds(get_time() - start_time), 1000);
}

TEST_F(SuccessorTest, RequestsOfOwnClientsDoNotKeepLeaderThatNoNodeHears) {
  start_nodes(5);
  const Database remote_database = *std::exchange(database_, connect_client(get_leader()));
  require_value(wait_for(set_value(remote_database, "item", "before")));
  run_load(300ms, 1);
  for (const Machine& node : get_cluster().get_nodes())
    get_network().set_blocked(get_leader().address, node.address, true);

  Future<Version> commit = set_value(remote_database, "item", "value");
  run_load(1s, 1);
  EXPECT_EQ(probe_counts["leader_isolated"], 1);
  require_value(wait_for(std::move(commit)));
}

TEST_F(SuccessorTest, LeaderOfTwoNodesThatReachesOnlyTablesIsReplaced) {
  start_nodes(2);
  cut_from_nodes_and_clients(get_leader());
  require_value(wait_for(set_value(*database_, "item", "value")));
  const std::uint64_t epoch = get_epoch();
  run_load(10s, 1, 100ms);
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_F(SuccessorTest, LeaseLeavesMinorityThatHoldsLeaderAndStandbys) {
  start_nodes(7);
  std::set<std::string> minority{get_leader().address};
  const proto::NodeStatus status = get_node_status(get_leader());
  minority.insert(status.standbys().begin(), status.standbys().end());
  for (const Machine& node : get_cluster().get_nodes()) {
    if (minority.contains(node.address)) continue;
    for (const std::string& address : minority) get_network().set_partitioned(node.address, address, true);
  }
  for (const std::string& address : minority) get_network().set_partitioned(std::string(kClientAddress), address, true);

  require_value(wait_for(set_value(*database_, "item", "value")));
  EXPECT_FALSE(minority.contains(get_leader().address));
}

TEST_F(SuccessorTest, BusyLeaderKeepsLeaseWhenAllOtherNodesDisappear) {
  start_nodes(3);
  database_ = connect_client(get_leader());
  run_load(300ms, 1);
  const std::uint64_t epoch = get_epoch();
  for (const int index : {0, 1}) get_cluster().cut_power(get_follower(index));
  run_load(10s, 1, 50ms);
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_F(SuccessorTest, LeaderWithSlowLinkIsReplacedWithinOneSecondAndIsNoStandby) {
  start_nodes(7);
  run_load(1500ms);
  // More than the handovers that an overloaded cluster gets.
  for (int round = 0; probe_counts["leader_fell_behind"] < 4; ++round) {
    ASSERT_LT(round, 8);
    const Machine& slow_node = get_leader();
    const auto handover_count = probe_counts["leader_fell_behind"];
    limit_bandwidth(slow_node, kSlowBytesPerSecond);
    run_load(1s);
    EXPECT_NE(&get_leader(), &slow_node) << round;
    run_load(1s);
    EXPECT_LT(*pending_count_, 50) << round;
    // Otherwise the log replicas have suspected it first, which says nothing about its machine.
    if (probe_counts["leader_fell_behind"] > handover_count) EXPECT_FALSE(is_standby(slow_node)) << round;
    limit_bandwidth(slow_node, 0);
    run_load(500ms);
  }
}

TEST_F(SuccessorTest, OverloadedClusterKeepsLeader) {
  start_nodes(5);
  run_load(1500ms);
  const std::uint64_t epoch = get_epoch();
  for (const Machine& node : get_cluster().get_nodes()) limit_bandwidth(node, 2 * kSlowBytesPerSecond);
  run_load(12s);
  EXPECT_GT(*pending_count_, 4096);
  EXPECT_EQ(get_epoch(), epoch);
  EXPECT_GT(probe_counts["link_test_failed"], 0);
  for (const Machine& node : get_cluster().get_nodes()) limit_bandwidth(node, 0);
}

// Every leader's thread is occupied in long iterations, as it is while very many sessions open.
TEST_F(SuccessorTest, BusyLeaderKeepsLease) {
  start_nodes(5);
  run_load(1500ms, 60);
  const std::uint64_t epoch = get_epoch();
  for (int step = 0; step < 150; ++step, run_for(30ms)) {
    for (int index = 0; index < 500; ++index) {
      database_->open_session(fmt::format("actor/{}/{}", step, index)).then([](const auto& /*session*/) {});
    }
    for (const auto& loop : get_leader().host->get_loops()) {
      if (loop->get_name() == "lease") loop->post_computation(29ms);
    }
  }
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_F(SuccessorTest, LeaderWithModerateLatencyIsReplacedWithinThreeSeconds) {
  ClusterOptions options = get_default_options();
  // Otherwise the log replicas suspect the leader first.
  options.table.log.min_suspicion = 200ms;
  start_cluster(options, /*has_workload=*/false);
  run_for(3s);
  const Machine& slow_node = get_leader();
  slow_node.host->set_loop_delay({15ms, 20ms});
  run_for(3s);
  EXPECT_NE(&get_leader(), &slow_node);
  EXPECT_EQ(probe_counts["leader_fell_behind"], 1);
}

TEST_F(SuccessorTest, LeaderAndStandbysAreInThreeZonesAfterEachFailover) {
  ClusterOptions options = get_default_options();
  options.node_count = 9;
  options.zone_count = 3;
  start_cluster(options);
  for (int round = 0; round < 6; ++round) {
    run_for(1s);
    std::set<std::string> zones{get_leader().zone};
    const proto::NodeStatus status = get_node_status(get_leader());
    for (const std::string& address : status.standbys()) zones.insert(get_cluster().find_machine(address)->zone);
    EXPECT_EQ(zones.size(), 3) << round;
    Machine& leader = get_leader();
    get_cluster().kill_process(leader);
    expect_commit();
    get_cluster().start_process(leader);
  }
}

TEST_F(SuccessorTest, BacklogBehindFrozenDisksCausesNoHandover) {
  start_nodes(3);
  run_load(1500ms);
  const std::uint64_t epoch = get_epoch();
  for (Machine& table : get_cluster().get_tables()) table.disk.get_faults().is_stalled = true;
  run_load(1500ms);
  for (Machine& table : get_cluster().get_tables()) table.disk.get_faults() = {};
  run_load(1s);
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_F(SuccessorTest, DelayedMachinesStopBeingStandbys) {
  start_nodes(6);
  Machine& slow_node = *get_cluster().find_machine(get_node_status(get_leader()).standbys(0));
  slow_node.host->set_loop_delay({.minimum = 5ms, .maximum = 15ms});
  run_load(4s, 1, 50ms);
  EXPECT_FALSE(is_standby(slow_node));
  for (int round = 0; round < 3; ++round) {
    get_cluster().kill_process(get_leader());
    run_load(500ms, 1, 50ms);
    EXPECT_NE(&get_leader(), &slow_node);
  }
}

TEST_F(SuccessorTest, RollingRestartThatWaitsForHistoryKeepsOpenTransactions) {
  start_nodes(3, /*replay_tail_bytes=*/2048);
  // One transaction starts in each step, and commits when it is 6 s old.
  std::deque<Transaction> transactions;
  const auto run_step = [&] {
    transactions.push_back(database_->begin(60s));
    require_value(wait_for(transactions.back().get("item")));
    run_load(200ms, 2, 50ms);
    if (transactions.size() < 30) return;
    require_value(transactions.front().set("other", "value"));
    EXPECT_TRUE(is_success(wait_for(transactions.front().commit())));
    transactions.pop_front();
  };
  for (int step = 0; step < 30; ++step) run_step();
  // The standbys come first, so that only restarted nodes remain when the leader stops.
  for (Machine* node : {&get_follower(0), &get_follower(1), &get_leader()}) {
    get_cluster().terminate_node(*node);
    run_step();
    get_cluster().kill_process(*node);
    get_cluster().start_process(*node);
    const Duration deadline = get_time() + 11s;
    for (int step = 0; step < 3 || get_node_status(get_leader()).missing_history_ms() != 0; ++step) {
      ASSERT_LT(get_time(), deadline);
      run_step();
    }
  }
}

TEST_F(SuccessorTest, StandbysWithShorterRetentionLackNoHistory) {
  start_nodes(3);
  get_cluster().get_node_options().leader.conflict_retention = 3s;
  for (Machine* node : {&get_follower(0), &get_follower(1)}) {
    get_cluster().kill_process(*node);
    get_cluster().start_process(*node);
  }
  run_load(12s, 2, 50ms);
  EXPECT_EQ(get_node_status(get_leader()).missing_history_ms(), 0);
}

TEST_F(SuccessorTest, LossOfLeaderAndStandbysStallsForLessThan150Milliseconds) {
  start_nodes(12);
  for (const bool is_silent : {false, true}) {
    run_load(1500ms, 1);
    const proto::NodeStatus status = get_node_status(get_leader());
    std::vector<Machine*> machines{&get_leader()};
    for (const std::string& address : status.standbys()) machines.push_back(get_cluster().find_machine(address));
    for (Machine* machine : machines)
      get_cluster().kill_process(*machine, is_silent ? CrashMode::silent : CrashMode::reset);
    const Duration start_time = get_time();
    require_value(wait_for(set_value(*database_, "item", "value")));
    EXPECT_LT(to_milliseconds(get_time() - start_time), 150) << is_silent;
  }
}

TEST_F(SuccessorTest, DrainAfterOutageCausesNoHandover) {
  start_nodes(5);
  // The cluster has once been much faster than its drain is.
  run_load(1200ms, 60);
  run_load(1500ms, 10);
  for (const Machine& node : get_cluster().get_nodes()) limit_bandwidth(node, 3 * kSlowBytesPerSecond);
  const std::uint64_t epoch = get_epoch();
  // 2,000 actions arrive in each second. The outage delays 10,000 of them, and at most 1,000 are in flight.
  const Duration start_time = get_time();
  run_for(5s);
  int started_count = 0;
  while (started_count < 2 * to_milliseconds(get_time() - start_time)) {
    ASSERT_LT(get_time() - start_time, 20s);
    const int count = static_cast<int>(1000 - *pending_count_);
    run_load(5ms, count);
    started_count += count;
  }
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_F(SuccessorTest, TakeoverDoesNotWaitForErasedLogReplica) {
  start_nodes(12, /*replay_tail_bytes=*/100'000);
  for (int count = 0; count < 400; ++count) {
    require_value(wait_for(set_value(*database_, "item", std::string(30'000, 'v'))));
  }
  get_cluster().replace_disk(get_table(0), {});
  get_cluster().start_process(get_table(0));
  intercept_frames(FrameAction::hold, [this, frame_count = 0](const SimulatedFrame& frame) mutable {
    // The erased replica receives only the start of the log.
    return frame.target_address == get_table(0).address && has_records(frame) && ++frame_count > 1;
  });
  run_load(1s, 1);
  ASSERT_GT(get_monitor().get_log_status(get_table(0)).last_index(), 0);
  for (const Machine& node : get_cluster().get_nodes()) {
    for (const Machine& table : get_cluster().get_tables())
      get_network().set_bandwidth(table.address, node.address, 25e6);
  }
  for (int round = 0; round < 12; ++round) {
    const std::uint64_t epoch = get_epoch();
    // In every other round no standby survives, so the successor chooses a source for the tail of the log.
    std::vector<Machine*> machines{&get_leader()};
    const proto::NodeStatus status = get_node_status(get_leader());
    for (const std::string& address : status.standbys()) {
      if (round % 2 == 1) machines.push_back(get_cluster().find_machine(address));
    }
    for (Machine* machine : machines) get_cluster().kill_process(*machine);
    const Duration start_time = get_time();
    require_value(wait_for(set_value(*database_, "item", "value")));
    EXPECT_LT(to_milliseconds(get_time() - start_time), 150) << round;
    for (Machine* machine : machines) get_cluster().start_process(*machine);
    run_load(500ms, 1);
    EXPECT_EQ(get_epoch(), epoch + 1) << round;
  }
  EXPECT_FALSE(get_monitor().get_log_status(get_table(0)).is_verified());
}

}  // namespace
}  // namespace tillerkv::simulation
