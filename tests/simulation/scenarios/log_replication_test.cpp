#include <set>

#include "common/test_hooks.h"
#include "protocol/topology.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

constexpr double kQuorumBytesPerSecond = 1'000'000;
constexpr std::size_t kValueBytes = 4'000;

class LogReplicationTest : public Scenario {
 protected:
  struct BulkLoad {
    Database database;
    std::size_t commit_count = 0;
    bool is_stopped = false;
  };

  void TearDown() override {
    if (load_) load_->is_stopped = true;
    Scenario::TearDown();
  }

  static void commit_repeatedly(const std::shared_ptr<BulkLoad>& load, int key_index) {
    if (load->is_stopped) return;
    const Transaction transaction = load->database.begin(10s);
    require_value(transaction.set(fmt::format("bulk/{}", key_index), std::string(kValueBytes, 'x')));
    transaction.commit().then([load, key_index](const Result<Version>& result) {
      load->commit_count += result.has_value();
      commit_repeatedly(load, key_index);
    });
  }

  // Saturates the leader's links. The link to table 2 has `bandwidth_ratio` times the bandwidth of the others.
  void start_bulk_load(double bandwidth_ratio) {
    ClusterOptions options = get_default_options();
    options.node.store.retained_log_bytes = 256'000;
    options.node.store.replica_window_bytes = 64'000;
    options.node.store.catch_up_window_bytes = 4'000;
    options.node.leader.max_batch_bytes = kValueBytes;
    start_cluster(options, /*has_workload=*/false);
    for (int index = 0; index < 3; ++index) {
      get_network().set_bandwidth(get_leader().address, get_table(index).address,
                                  (index == 2 ? bandwidth_ratio : 1) * kQuorumBytesPerSecond);
    }
    start_clients(16);
  }

  void start_clients(int concurrency) {
    load_ = std::make_shared<BulkLoad>(connect_client(get_follower()));
    for (int key_index = 0; key_index < concurrency; ++key_index) commit_repeatedly(load_, key_index);
  }

  // Keeps the leader's links full, so that each of its messages waits for about `queue_duration`.
  void start_queued_load(Duration queue_duration) {
    constexpr int kConcurrency = 64;
    ClusterOptions options = get_default_options();
    options.node.leader.max_batch_bytes = 4 * kValueBytes;
    start_cluster(options, /*has_workload=*/false);
    const double bytes_per_second = kConcurrency * kValueBytes / std::chrono::duration<double>(queue_duration).count();
    for (const Machine& table : get_cluster().get_tables()) {
      get_network().set_bandwidth(get_leader().address, table.address, bytes_per_second);
    }
    start_clients(kConcurrency);
  }

  // Returns the number of table servers that have received records from each source, in `duration`.
  std::map<std::string, std::size_t> count_followers(Duration duration) {
    std::map<std::string, std::set<std::string>> followers;
    intercept_frames(FrameAction::drop, [&](const SimulatedFrame& frame) {
      if (frame.get_type() == proto::Message::kFollowBatch && frame.target_address.starts_with("table")) {
        followers[frame.source_address].insert(frame.target_address);
      }
      return false;
    });
    run_for(duration);
    release_frames();
    std::map<std::string, std::size_t> counts;
    for (const auto& [source, targets] : followers) counts[source] = targets.size();
    return counts;
  }

  // Returns the committed value bytes, as a fraction of what the quorum's links carry in `duration`.
  double measure_throughput_ratio(Duration duration) {
    const std::size_t start_count = load_->commit_count;
    run_for(duration);
    return static_cast<double>((load_->commit_count - start_count) * kValueBytes) /
           (kQuorumBytesPerSecond * std::chrono::duration<double>(duration).count());
  }

  proto::LogStatus get_log_status(int index) { return get_monitor().get_log_status(get_table(index)); }

  std::uint64_t count_missing_records() {
    const std::uint64_t commit_index = get_log_status(0).commit_index();
    return commit_index - std::min(commit_index, get_log_status(2).last_index());
  }

 private:
  std::shared_ptr<BulkLoad> load_;
};

TEST_F(LogReplicationTest, SlowerReplicaKeepsUpWithSaturatingLoad) {
  start_bulk_load(0.7);
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  run_for(5s);
  for (int round = 0; round < 5; ++round) {
    EXPECT_GT(measure_throughput_ratio(2s), 0.55);
    EXPECT_LT(count_missing_records(), 100);
  }
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);
}

TEST_F(LogReplicationTest, ReplicaWithEqualBandwidthCatchesUpAfterPause) {
  start_bulk_load(1);
  run_for(1s);
  get_table(2).host->set_paused(true);
  EXPECT_GT(measure_throughput_ratio(2s), 0.85);
  get_table(2).host->set_paused(false);
  EXPECT_GT(measure_throughput_ratio(12s), 0.7);
  EXPECT_LT(count_missing_records(), 100);
  run_for(3s);
  EXPECT_GT(measure_throughput_ratio(2s), 0.85);
  EXPECT_EQ(get_node_status(get_leader()).throttle_reason(), "");
}

TEST_F(LogReplicationTest, PauseOfLimitingReplicaRemovesLimit) {
  start_bulk_load(0.7);
  wait_until([] { return probe_counts["commits_paced"] > 0; });
  ASSERT_THAT(get_node_status(get_leader()).throttle_reason(), testing::HasSubstr(get_table(2).name));
  get_table(2).host->set_paused(true);
  for (int step = 0; step < 10; ++step) EXPECT_GT(measure_throughput_ratio(100ms), 0.4);
  EXPECT_GT(measure_throughput_ratio(1s), 0.85);
}

TEST_F(LogReplicationTest, MuchSlowerReplicaSetsNoLimitAndReportsLag) {
  start_bulk_load(0.25);
  EXPECT_GT(measure_throughput_ratio(5s), 0.85);
  EXPECT_EQ(probe_counts["commits_paced"], 0);
  EXPECT_LT(get_log_status(0).lag_ms(), 200);
  EXPECT_GE(get_log_status(2).lag_ms(), kMaxLogLagMs);
}

TEST_F(LogReplicationTest, ReplicaWithoutRouteToLeaderReportsLag) {
  start_cluster();
  get_network().set_partitioned(get_leader().address, get_table(2).address, true);
  run_for(3s);
  EXPECT_GE(get_log_status(2).lag_ms(), kMaxLogLagMs);
  get_network().heal_partitions();
  wait_until([&] { return get_log_status(2).lag_ms() == 0; });
}

TEST_F(LogReplicationTest, CatchUpTransfersSeveralMebibytesPerRoundTrip) {
  constexpr Duration kRoundTrip = 40ms;
  ClusterOptions options = get_default_options();
  options.node.store.retained_log_bytes = 100'000;
  options.node.store.catch_up_window_bytes = options.node.store.replica_window_bytes;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  get_table(2).row_faults.is_write_stalled = true;
  get_network().set_partitioned(get_leader().address, get_table(2).address, true);
  for (int count = 0; count < 160; ++count)
    require_value(wait_for(set_value(database, "item", std::string(200'000, 'x'))));
  get_network().get_options().latency = {kRoundTrip / 2, kRoundTrip / 2};
  const std::uint64_t last_index = get_log_status(0).last_index();
  get_network().heal_partitions();
  wait_until([&] { return get_log_status(2).last_index() > last_index - 110; });
  const Duration start_time = get_time();
  wait_until([&] { return get_log_status(2).last_index() >= last_index; });
  // 21 MiB.
  EXPECT_LT(get_time() - start_time, 10 * kRoundTrip);
  get_network().get_options().latency = options.network_latency;
}

TEST_F(LogReplicationTest, LeaderKeepsLeaseWhileItsOwnAppendsDelayItsPings) {
  start_queued_load(350ms);
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  for (int round = 0; round < 100; ++round, run_for(100ms)) ASSERT_EQ(get_monitor().get_leader_epoch(), epoch);
  EXPECT_GT(measure_throughput_ratio(3s), 0.6);
}

TEST_F(LogReplicationTest, LeaderWithTooLittleBandwidthIsReplaced) {
  start_queued_load(1s);
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  wait_until([&] { return get_monitor().get_leader_epoch() > epoch; });
}

TEST_F(LogReplicationTest, LoadedLeaderWithSlowLoopIsReplaced) {
  start_queued_load(50ms);
  const Machine& leader = get_leader();
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  for (int round = 0; round < 50 && get_monitor().get_leader_epoch() == epoch; ++round, run_for(5ms)) {
    leader.host->set_paused(true);
    run_for(240ms);
    leader.host->set_paused(false);
  }
  EXPECT_GT(get_monitor().get_leader_epoch(), epoch);
}

TEST_F(LogReplicationTest, PauseOfAllReplicasCausesNoElection) {
  start_cluster();
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  // The network stops with the machines, and delivers the waiting renewals only after they run again.
  for (const Machine& table : get_cluster().get_tables()) {
    table.host->set_paused(true);
    get_network().set_blocked(get_leader().address, table.address, true);
  }
  run_for(450ms);
  for (const Machine& table : get_cluster().get_tables()) table.host->set_paused(false);
  run_for(20ms);
  get_network().heal_partitions();
  expect_commit();
  run_for(1s);
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);
}

TEST_F(LogReplicationTest, FollowersSpreadOverMembersAgainAfterPauses) {
  ClusterOptions options = get_default_options();
  options.table_count = 9;
  start_cluster(options);
  for (const int index : {0, 1}) {
    get_table(index).host->set_paused(true);
    run_for(500ms);
    get_table(index).host->set_paused(false);
    run_for(100ms);
  }
  run_for(3s);
  const auto counts = count_followers(200ms);
  EXPECT_EQ(counts.size(), 3);
  EXPECT_THAT(counts, testing::Each(testing::Pair(testing::_, 3)));
}

TEST_F(LogReplicationTest, FollowerWithWaitingReadLeavesPausedRemoteSourceWithin35Milliseconds) {
  ClusterOptions options = get_default_options();
  options.table_count = 4;
  start_cluster(options, /*has_workload=*/false);
  replace_log_member(get_table(0), get_table(3));
  std::vector<Database> databases;
  for (const Machine& node : get_cluster().get_nodes()) databases.push_back(connect_client(node));
  run_for(3s);
  std::string source_address;
  intercept_frames(FrameAction::drop, [&](const SimulatedFrame& frame) {
    if (frame.get_type() == proto::Message::kFollowBatch && frame.target_address == get_table(0).address) {
      source_address = frame.source_address;
    }
    return false;
  });
  expect_commit();
  run_for(5ms);
  const Machine& source = *get_cluster().find_machine(source_address);
  source.host->set_paused(true);
  const Duration start_time = get_time();

  require_value(wait_for(set_value(databases.front(), "item", "value")));
  // Each node prefers another replica.
  for (const Database& database : databases) EXPECT_EQ(get_value(database, "item"), "value");
  wait_until([&] { return source_address != source.address; });

  EXPECT_LT(get_time() - start_time, 35ms);
  release_frames();
}

}  // namespace
}  // namespace tillerkv::simulation
