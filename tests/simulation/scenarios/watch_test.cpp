#include <stop_token>

#include "common/test_hooks.h"
#include "protocol/topology.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using proto::Message;

constexpr Timeout kWatchTimeout = 1h;

class WatchTest : public Scenario {
 protected:
  // Records which table servers receive registrations, and counts the reads of clients.
  void observe_frames() {
    intercept_frames(FrameAction::drop, [this](const SimulatedFrame& frame) {
      if (frame.get_type() == Message::kWatchRequest && frame.target_address.starts_with("table") &&
          !frame.decode_message().watch_request().end().empty()) {
        watched_table_ = get_cluster().find_machine(frame.target_address);
      }
      read_count_ += frame.get_type() == Message::kReadRequest && frame.target_address.starts_with("node");
      return false;
    });
  }

  // Returns once the watch is registered.
  Future<Version> start_watch(const Database& database, std::string_view key, std::stop_token stop_token = {}) {
    Future<Version> watch =
        require_value(wait_for(database.snapshot())).watch(key, {kWatchTimeout, std::move(stop_token)});
    run_for(200ms);
    return watch;
  }

  // Requires that `watch` is pending, and that it reports a write to `key`.
  void expect_notification(Future<Version> watch, std::string_view key) {
    EXPECT_FALSE(watch.await_ready());
    const Database writer = connect_client(get_leader());
    const Version version = require_value(wait_for(set_value(writer, key, "changed")));
    wait_until([&] { return watch.await_ready(); });
    EXPECT_GE(require_value(watch.await_resume()), version);
  }

  std::uint64_t count_watches(const Machine& node) { return get_node_status(node).counters().at("watches"); }

  // Cuts `node` and watched_table_ off from all other servers, except `node` from the nodes if `keeps_peers`.
  void isolate_with_table(const Machine& node, bool keeps_peers = false) {
    for (const Machine* other : get_cluster().get_machines()) {
      if (other == &node || other == watched_table_) continue;
      get_network().set_partitioned(watched_table_->address, other->address, true);
      get_network().set_partitioned(node.address, other->address, !keeps_peers || other->address.starts_with("table"));
    }
  }

  void start_sharded_cluster(int table_count) {
    ClusterOptions options = get_default_options();
    options.table_count = table_count;
    options.table.shard.version_retention = 500ms;
    options.table.shard.pin_duration = 1s;
    options.node.store.management.min_split_bytes = 500;
    options.node.store.management.max_shard_bytes = 2'000;
    start_cluster(options, /*has_workload=*/false);
    const Database database = connect_client(get_leader());
    for (int index = 100; index < 200; ++index) {
      require_value(wait_for(set_value(database, fmt::format("watched/{}", index), std::string(400, 'v'))));
    }
    run_for(60s);
  }

  Machine* watched_table_ = nullptr;
  int read_count_ = 0;
};

TEST_F(WatchTest, IdleWatchSendsNoRead) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  observe_frames();
  const Database database = connect_client(get_follower());
  Future<Version> watch = start_watch(database, "watched");
  read_count_ = 0;
  require_value(wait_for(set_value(database, "watched-neighbor", "")));
  run_for(20s);
  EXPECT_EQ(read_count_, 0);
  expect_notification(std::move(watch), "watched");
}

TEST_F(WatchTest, ReportsWriteBeforeRegistration) {
  start_cluster();
  const Database database = connect_client(get_follower());
  intercept_frames(FrameAction::hold,
                   [](const SimulatedFrame& frame) { return frame.get_type() == Message::kWatchRequest; });
  Future<Version> watch = require_value(wait_for(database.snapshot())).watch("watched");
  const Version version = require_value(wait_for(set_value(connect_client(get_leader()), "watched", "")));
  release_frames();
  EXPECT_GE(require_value(wait_for(std::move(watch))), version);
}

TEST_F(WatchTest, FirstReadOutlastsTimeoutOfSnapshot) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  std::optional snapshot = require_value(wait_for(database.snapshot({.timeout = 1s})));
  run_for(500ms);
  intercept_frames(FrameAction::drop, [](const SimulatedFrame& frame) {
    return frame.get_type() == Message::kReadRequest && !frame.decode_message().read_request().keys().empty();
  });
  Future<Version> watch = snapshot->watch("watched", {.timeout = kWatchTimeout});
  Future<Version> expiring = snapshot->watch("watched", {.timeout = 35s});
  snapshot.reset();
  run_for(34s);
  ASSERT_FALSE(expiring.await_ready());
  EXPECT_EQ(get_result_name(wait_for(std::move(expiring))), "timeout");
  release_frames();
  run_for(kDefaultTimeout);
  expect_notification(std::move(watch), "watched");
}

TEST_F(WatchTest, LeavesPausedReplicaBeforeIdleTimeout) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  observe_frames();
  const Database database = connect_client(get_follower());
  Future<Version> watch = start_watch(database, "key");
  run_for(3s);
  const Duration pause_time = get_time();

  watched_table_->host->set_paused(true);
  expect_notification(std::move(watch), "key");

  EXPECT_LT(get_time() - pause_time, 500ms);
}

TEST_F(WatchTest, FailsAtExpiredSnapshot) {
  ClusterOptions options = get_default_options();
  options.table.shard.version_retention = 1s;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  intercept_frames(FrameAction::drop,
                   [](const SimulatedFrame& frame) { return frame.get_type() == Message::kPinRequest; });
  const Snapshot snapshot = require_value(wait_for(database.snapshot()));
  for (int count = 0; count < 10; ++count) {
    run_for(1s);
    require_value(wait_for(set_value(database, "other", "")));
  }
  Future<Version> watch = snapshot.watch("watched", {.timeout = kWatchTimeout});
  EXPECT_EQ(get_result_name(wait_for(std::move(watch))), "transaction_too_old");
}

TEST_F(WatchTest, SurvivesLossOfLeaderThatIsItsNode) {
  start_cluster();
  Machine& old_leader = get_leader();
  const Database database = connect_client(old_leader);
  run_for(500ms);
  Future<Version> watch = start_watch(database, "watched");
  get_cluster().kill_process(old_leader);
  run_for(3s);
  EXPECT_GT(probe_counts["client_registers_watch_again"], 0);
  expect_notification(std::move(watch), "watched");
}

TEST_F(WatchTest, LeavesNodeThatReachesNoTableServer) {
  start_cluster();
  const Machine& node = get_follower();
  const Database database = connect_client(node);
  run_for(500ms);
  Future<Version> watch = start_watch(database, "watched");
  for (const Machine& table : get_cluster().get_tables()) get_network().set_blocked(node.address, table.address, true);
  expect_notification(std::move(watch), "watched");
}

TEST_F(WatchTest, LeavesNodeThatIsCutOffWithOneTableServer) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  observe_frames();
  const Machine& node = get_follower();
  const Database database = connect_client(node);
  run_for(500ms);
  Future<Version> watch = start_watch(database, "watched");
  isolate_with_table(node);
  run_for(100ms);
  expect_notification(std::move(watch), "watched");
}

TEST_F(WatchTest, LeavesNodeThatReachesLeaderAndOnlyStaleTableServer) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  observe_frames();
  const Machine& node = get_follower();
  const Database database = connect_client(node);
  run_for(500ms);
  Future<Version> watch = start_watch(database, "watched");
  isolate_with_table(node, /*keeps_peers=*/true);
  run_for(100ms);
  expect_notification(std::move(watch), "watched");
}

TEST_F(WatchTest, LeavesFormerNodeThatIsCutOffWithOneTableServer) {
  ClusterOptions options = get_default_options();
  options.node_count = 2;
  start_cluster(options, /*has_workload=*/false);
  observe_frames();
  Machine& first_node = get_follower();
  const Machine& former_node = get_leader();
  const Database database = connect_client(first_node);
  run_for(500ms);
  get_cluster().kill_process(first_node);
  Future<Version> watch = start_watch(database, "watched");
  get_cluster().start_process(first_node);
  // The client returns to its first address, and the watch stays registered where it is.
  run_for(15s);
  ASSERT_EQ(count_watches(former_node), 1);
  isolate_with_table(former_node);
  require_value(wait_for(set_value(database, "watched", "changed")));
  wait_until([&] { return watch.await_ready(); });
  require_value(watch.await_resume());
}

TEST_F(WatchTest, LeavesBusyNodeThatHasLostOneShard) {
  start_sharded_cluster(6);
  const proto::Topology topology = get_monitor().get_topology();
  const proto::Shard& lost_shard = topology.shards(find_shard_index(topology, "watched/"));
  const auto other_shard = std::ranges::find_if(topology.shards(), [&](const proto::Shard& shard) {
    return shard.begin().starts_with("watched/") &&
           !std::ranges::is_permutation(shard.replicas(), lost_shard.replicas());
  });
  ASSERT_NE(other_shard, topology.shards().end());
  const Machine& node = get_follower();
  const Database database = connect_client(node);
  const Database other_database = connect_client(node);
  run_for(500ms);
  Future<Version> watch = start_watch(database, "watched/");
  // The node keeps its log quorum, wherever the log is.
  intercept_frames(FrameAction::hold, [this, &node, lost_shard](const SimulatedFrame& frame) {
    return frame.service == Service::watch && frame.target_address == node.address &&
           contains_name(lost_shard.replicas(), get_cluster().find_machine(frame.source_address)->name);
  });
  require_value(wait_for(set_value(connect_client(get_leader()), "watched/", "changed")));
  for (int count = 0; count < 50; ++count) std::ignore = start_watch(other_database, other_shard->begin());
  ASSERT_TRUE(watch.await_ready());
  require_value(watch.await_resume());
}

TEST_F(WatchTest, WatchCountsOnceForEachShard) {
  start_sharded_cluster(3);
  const int shard_count = find_shard_index(get_monitor().get_topology(), "x") + 1;
  const Database database = connect_client(get_follower());
  SimulatedHost host(get_network(), "watcher:1");
  EventLoop& loop = host.create_loop("watcher");
  int refusal_count = 0;
  Channel channel(loop, loop.connect(get_follower().address, Service::client), {}, 10s, Role::server,
                  {.handle_message = [&](Message& reply) -> Result<void> {
                     refusal_count += reply.watch_reply().has_error();
                     return {};
                   },
                   .handle_close = [](const Error& error) { ADD_FAILURE() << error.message; }});
  const int watch_count = 150'000 / shard_count;
  Message request;
  request.mutable_watch_request()->set_end("x");
  for (int id = 1; id <= watch_count; ++id) {
    request.mutable_watch_request()->set_id(id);
    channel.send_message(request);
  }
  run_for(200ms);
  EXPECT_THAT(refusal_count, testing::AllOf(testing::Gt(0), testing::Lt(watch_count / 2)));
  expect_notification(start_watch(database, "y"), "y");
}

TEST_F(WatchTest, SurvivesCrashedPausedAndStalledReplica) {
  start_cluster();
  observe_frames();
  const Database database = connect_client(get_follower());

  Future<Version> watch = start_watch(database, "watched/crashed");
  Machine* table = watched_table_;
  get_cluster().kill_process(*table);
  expect_notification(std::move(watch), "watched/crashed");
  get_cluster().start_process(*table);
  run_for(3s);

  watch = start_watch(database, "watched/paused");
  table = watched_table_;
  table->host->set_paused(true);
  expect_notification(std::move(watch), "watched/paused");
  table->host->set_paused(false);
  run_for(3s);

  watch = start_watch(database, "watched/stalled");
  watched_table_->row_faults.is_write_stalled = true;
  expect_notification(std::move(watch), "watched/stalled");
  EXPECT_GT(probe_counts["watch_replica_stalled"], 0);
}

// Simulated processors are infinitely fast, so these tests count the frames that a commit would queue behind.
class ManyWatchesTest : public WatchTest {
 protected:
  static constexpr int kWatchCount = 5'000;

  void start_watches() {
    start_cluster(get_default_options(), /*has_workload=*/false);
    observe_frames();
    node_ = &get_follower();
    database_ = connect_client(*node_);
    const Snapshot snapshot = require_value(wait_for(database_->snapshot()));
    for (int index = 0; index < kWatchCount; ++index) {
      snapshot.watch(fmt::format("watched/{}", index), {kWatchTimeout})
          .then([count = change_count_](const auto& result) { *count += result.has_value(); });
    }
    run_for(1s);
    ASSERT_EQ(count_watches(*node_), kWatchCount);
    intercept_frames(FrameAction::drop, [this](const SimulatedFrame& frame) {
      const bool is_request = frame.get_type() == Message::kWatchRequest && frame.target_address.starts_with("node");
      const bool is_reply = frame.get_type() == Message::kWatchReply && frame.source_address.starts_with("node");
      if (is_request || is_reply) ++frame_count_by_time_[get_time()];
      return false;
    });
  }

  void expect_paced_notifications() {
    EXPECT_EQ(*change_count_, 0);
    const Database writer = connect_client(get_leader());
    const Transaction transaction = writer.begin();
    for (int index = 0; index < kWatchCount; ++index)
      require_value(transaction.set(fmt::format("watched/{}", index), ""));
    require_value(wait_for(transaction.commit()));
    wait_until([&] { return *change_count_ == kWatchCount; });
    for (const auto& [time, count] : frame_count_by_time_) ASSERT_LE(count, 1'000) << "at " << time.count() << " ns";
  }

  Machine* node_ = nullptr;
  std::optional<Database> database_;
  std::shared_ptr<int> change_count_ = std::make_shared<int>(0);
  std::map<Duration, int> frame_count_by_time_;
};

TEST_F(ManyWatchesTest, LossOfReplicaIsReportedAndRepairedInSlices) {
  start_watches();
  get_cluster().kill_process(*watched_table_);
  run_for(3s);
  EXPECT_EQ(count_watches(*node_), kWatchCount);
  expect_paced_notifications();
}

TEST_F(ManyWatchesTest, RecoveryFromLossOfNodeKeepsFewRegistrationsInFlight) {
  start_watches();
  int request_count = 0;
  intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
    request_count += frame.get_type() == Message::kWatchRequest && frame.target_address.starts_with("node");
    return frame.get_type() == Message::kWatchReply && frame.source_address.starts_with("table");
  });
  get_cluster().kill_process(*node_);
  run_for(50ms);
  EXPECT_THAT(request_count, testing::AllOf(testing::Gt(0), testing::Lt(300)));
  // Requests that get no reply do not hold their slots forever.
  run_for(500ms);
  EXPECT_GT(request_count, 500);
  release_frames();
  run_for(3s);
  expect_paced_notifications();
}

TEST_F(ManyWatchesTest, ReplicaReportsOneRecordInSlices) {
  start_watches();
  const auto reply_count_by_time = std::make_shared<std::map<Duration, int>>();
  intercept_frames(FrameAction::drop, [this, reply_count_by_time](const SimulatedFrame& frame) {
    (*reply_count_by_time)[get_time()] += frame.get_type() == Message::kWatchReply && frame.service == Service::watch;
    return false;
  });
  expect_paced_notifications();
  for (const auto& [time, count] : *reply_count_by_time) ASSERT_LT(count, kWatchCount);
}

TEST_F(ManyWatchesTest, ClosedClientLosesItsRegistrationsInSlices) {
  start_watches();
  std::map<Duration, int> cancellation_count_by_time;
  intercept_frames(FrameAction::drop, [&](const SimulatedFrame& frame) {
    if (frame.get_type() == Message::kWatchRequest) ++cancellation_count_by_time[get_time()];
    return false;
  });
  database_->close();
  run_for(1s);
  release_frames();
  EXPECT_EQ(count_watches(*node_), 0);
  for (const auto& [time, count] : cancellation_count_by_time) ASSERT_LE(count, 1'000);
}

TEST_F(WatchTest, SurvivesShardSplitsAndMove) {
  ClusterOptions options = get_default_options();
  options.table_count = 4;
  options.table.shard.version_retention = 500ms;
  options.table.shard.pin_duration = 1s;
  options.node.store.management.min_split_bytes = 500;
  options.node.store.management.shards_per_server = 2;
  start_cluster(options);
  observe_frames();
  const Database database = connect_client(get_follower());
  Future<Version> watch = start_watch(database, "watched");
  const std::string drained_name = watched_table_->name;
  proto::AdminRequest request;
  request.set_drain_server(drained_name);
  get_monitor().send_admin_request(get_follower(), request, [](const Result<void>& reply) { require_value(reply); });
  wait_until([&] { return !find_server(get_monitor().get_topology(), drained_name); }, 120s);
  EXPECT_GT(probe_counts["watch_revoked"], 0);
  EXPECT_NE(watched_table_->name, drained_name);
  expect_notification(std::move(watch), "watched");
}

TEST_F(WatchTest, RangeWatchCoversEveryShard) {
  ClusterOptions options = get_default_options();
  options.table_count = 5;
  options.node.store.management.min_split_bytes = 500;
  options.node.store.management.max_shard_bytes = 2'000;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  for (int index = 100; index < 200; ++index) {
    require_value(wait_for(set_value(database, fmt::format("watched/{}", index), std::string(100, 'v'))));
  }
  wait_until([&] { return get_monitor().get_topology().shards_size() > 3; }, 120s);
  for (const char* key : {"watched/", "watched/150", "watched/999"}) {
    Future<Version> watch = require_value(wait_for(database.snapshot())).watch_range("watched/", "watched0");
    run_for(1s);
    expect_notification(std::move(watch), key);
  }
  run_for(100ms);
  EXPECT_EQ(count_watches(get_follower()), 0);
}

TEST_F(WatchTest, CancellationTimeoutAndCloseFreeTheRegistration) {
  start_cluster();
  const Machine& node = get_follower();
  const Database database = connect_client(node);
  const std::stop_source stop_source;
  Future<Version> expiring = require_value(wait_for(database.snapshot())).watch("watched", {.timeout = 5s});
  Future<Version> cancelled = start_watch(database, "watched", stop_source.get_token());
  Future<Version> closed = start_watch(database, "watched");
  EXPECT_EQ(count_watches(node), 3);
  stop_source.request_stop();
  EXPECT_EQ(get_result_name(wait_for(std::move(cancelled))), "cancelled");
  EXPECT_EQ(get_result_name(wait_for(std::move(expiring))), "timeout");
  run_for(100ms);
  EXPECT_EQ(count_watches(node), 1);
  database.close();
  EXPECT_EQ(get_result_name(wait_for(std::move(closed))), "closed");
  run_for(100ms);
  EXPECT_EQ(count_watches(node), 0);
}

}  // namespace
}  // namespace tillerkv::simulation
