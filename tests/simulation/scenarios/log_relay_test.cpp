#include <map>
#include <set>

#include "common/test_hooks.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

constexpr Duration kCommitInterval = 1ms;
constexpr Duration kOneWayDelay = 1ms;
constexpr Duration kMaxResendDelay = 20ms;

class LogRelayTest : public Scenario {
 protected:
  void start_load(int member_count = 3) {
    options.table_count = options.log_member_count = member_count;
    options.network_latency = {.minimum = kOneWayDelay, .maximum = kOneWayDelay};
    options.node.store.min_relay_bytes_per_second = 500'000;
    start_cluster(options, /*has_workload=*/false);
    database_ = connect_client(get_follower());
    intercept_frames(FrameAction::hold, [this](const SimulatedFrame& frame) {
      if (has_records(frame)) sent_bytes_[frame.source_address] += frame.payload.size();
      return false;
    });
  }

  // Commits `value_bytes` in each kCommitInterval, and returns the highest latency.
  Duration run_load(Duration duration, std::size_t value_bytes = 1000) {
    Duration max_latency{};
    int pending_count = 0;
    sent_bytes_.clear();
    for (const Duration end_time = get_time() + duration; get_time() < end_time; run_for(kCommitInterval)) {
      const Transaction transaction = database_->begin(10s);
      require_value(transaction.set("row", std::string(value_bytes, 'x')));
      ++pending_count;
      transaction.commit().then([&, start_time = get_time()](const Result<Version>& result) {
        EXPECT_TRUE(is_success(result));
        max_latency = std::max(max_latency, get_time() - start_time);
        --pending_count;
      });
    }
    wait_until([&] { return pending_count == 0; }, 20s);
    return max_latency;
  }

  // Returns how often the leader sends each record.
  long count_leader_copies(std::size_t value_bytes = 4000) {
    constexpr Duration kDuration = 100ms;
    run_load(700ms, value_bytes);
    run_load(kDuration, value_bytes);
    double total_bytes = 0;
    for (const auto& [address, bytes] : sent_bytes_) total_bytes += static_cast<double>(bytes);
    const auto member_count = static_cast<double>(get_cluster().get_tables().size());
    // No member receives a record twice.
    EXPECT_LT(total_bytes, member_count * (kDuration / kCommitInterval) * static_cast<double>(value_bytes + 300));
    return std::lround(static_cast<double>(sent_bytes_[get_leader().address]) / total_bytes * member_count);
  }

  ClusterOptions options = get_default_options();
  std::optional<Database> database_;
  std::map<std::string, std::size_t> sent_bytes_;  // Of appends with records, by sender.
};

// Compares highest latencies. Random syncs make two samples differ by up to their spread, which would hide a part of a
// network hop, so each test also runs with syncs of a fixed duration.
class LogRelayLatencyTest : public LogRelayTest, public testing::WithParamInterface<bool> {
 protected:
  LogRelayLatencyTest() {
    if (!GetParam()) options.sync_latency = {.minimum = 500us, .maximum = 500us};
  }

  Duration get_sync_spread() const { return options.sync_latency.maximum - options.sync_latency.minimum; }
};

INSTANTIATE_TEST_SUITE_P(Syncs, LogRelayLatencyTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Random" : "Fixed"; });

TEST_F(LogRelayTest, MemberCatchesUpIfRelayedRecordsFollowLostDirectOne) {
  start_load();
  run_load(700ms);
  intercept_frames(FrameAction::drop, [this, has_dropped = false](const SimulatedFrame& frame) mutable {
    return frame.source_address == get_leader().address && frame.target_address == get_table(2).address &&
           has_records(frame) && !std::exchange(has_dropped, true);
  });
  run_load(200ms);
  const std::uint64_t index = get_monitor().get_commit_index();
  wait_until([&] { return get_monitor().has_log_caught_up(get_table(2), index); });
}

TEST_P(LogRelayLatencyTest, LeaderSendsEachRecordOnceWhileLoadIsHigh) {
  start_load();
  EXPECT_EQ(count_leader_copies(10), 3);
  const Duration direct_latency = run_load(200ms, 10);
  EXPECT_EQ(count_leader_copies(), 1);
  for (const Machine& table : get_cluster().get_tables()) {
    EXPECT_LT(sent_bytes_[table.address], sent_bytes_[get_leader().address] * 3 / 4);
  }
  EXPECT_LT(run_load(200ms), direct_latency + 1.5 * kOneWayDelay + get_sync_spread());
  EXPECT_EQ(count_leader_copies(10), 3);
  EXPECT_EQ(sent_bytes_.size(), 1);
  EXPECT_EQ(probe_counts["log_relay_lagged"], 0);
  EXPECT_EQ(probe_counts["append_refused"], 0);
}

TEST_F(LogRelayTest, LeaderSendsEachRecordOnceForFiveMembers) {
  start_load(5);
  EXPECT_EQ(count_leader_copies(), 1);
}

TEST_P(LogRelayLatencyTest, PauseOfAnyMemberCostsOneResend) {
  start_load();
  for (const Machine& table : get_cluster().get_tables()) {
    run_load(1s);
    ASSERT_EQ(count_leader_copies(), 1);
    const Duration usual_latency = run_load(200ms);
    table.host->set_paused(true);
    EXPECT_LT(run_load(50ms), usual_latency + kMaxResendDelay);
    EXPECT_LT(run_load(600ms), usual_latency + 1.5 * kOneWayDelay + get_sync_spread());
    table.host->set_paused(false);
  }
}

TEST_P(LogRelayLatencyTest, LostRecordWithoutSuccessorIsResent) {
  start_load();
  ASSERT_EQ(count_leader_copies(), 1);
  const Duration usual_latency = run_load(200ms);
  get_table(0).host->set_paused(true);
  for (int count = 0; count < 3; ++count) EXPECT_LT(run_load(kCommitInterval), usual_latency + kMaxResendDelay);
  EXPECT_EQ(probe_counts["log_relay_lagged"], 1);
}

TEST_P(LogRelayLatencyTest, MembersThatCannotReachEachOtherAreSentToDirectly) {
  start_load();
  ASSERT_EQ(count_leader_copies(), 1);
  const Duration usual_latency = run_load(200ms);
  for (const int index : {0, 1, 2}) {
    get_network().set_partitioned(get_table(index).address, get_table((index + 1) % 3).address, true);
  }
  EXPECT_LT(run_load(4s), usual_latency + kMaxResendDelay);
  // Each source fails at most four times: at once, and after backoffs of 0.25, 0.5 and 1 s. Then its links time out.
  EXPECT_LE(probe_counts["log_relay_lagged"], 3 * 4);
  EXPECT_LT(run_load(5s), usual_latency + 1.5 * kOneWayDelay + get_sync_spread());
  EXPECT_EQ(count_leader_copies(), 3);
  for (const int index : {0, 1, 2}) EXPECT_EQ(get_monitor().get_log_status(get_table(index)).lag_ms(), 0);
}

// See journal/bugs/rewind-behind-catch-up.md.
TEST_F(LogRelayTest, GapIsFilledAfterLeaderHasEvictedItsRecords) {
  options.node.store.retained_log_bytes = 1;
  options.node.store.catch_up_window_bytes = 8000;
  start_load();
  ASSERT_EQ(count_leader_copies(), 1);
  for (const int index : {0, 1}) get_network().set_partitioned(get_table(index).address, get_table(2).address, true);
  run_load(1s);
  run_for(1s);
  EXPECT_EQ(get_monitor().get_log_status(get_table(2)).lag_ms(), 0);
  EXPECT_GT(probe_counts["log_catch_up_started"], 0);
}

TEST_F(LogRelayTest, RelayStartsAlthoughItOvertakesLeadersOwnAppends) {
  start_load();
  get_network().set_bandwidth(get_leader().address, get_table(2).address, 1'150'000);
  EXPECT_EQ(count_leader_copies(1000), 1);
  EXPECT_EQ(probe_counts["append_refused"], 0);
  EXPECT_EQ(probe_counts["log_relay_lagged"], 0);
}

// The log's rate, the links and the windows are 1/30 of those at 300,000 commits/s.
class LoadedLogRelayTest : public LogRelayTest {
 protected:
  static constexpr std::size_t kValueBytes = 4000;
  static constexpr double kLinkBytesPerSecond = 9.3e6;
  static constexpr Duration kDuration = 4s;

  void SetUp() override {
    StoreOptions& store = options.node.store;
    for (std::size_t* bytes : {&store.retained_log_bytes, &store.replica_window_bytes, &store.catch_up_window_bytes,
                               &options.table.log.relayed_chunk_bytes})
      *bytes /= 30;
    options.table.log.min_suspicion = 200ms;
    start_load();
    get_network().set_bandwidth(get_leader().address, "", kLinkBytesPerSecond);
    for (const Machine& table : get_cluster().get_tables()) {
      get_network().set_bandwidth(table.address, "", kLinkBytesPerSecond);
    }
  }

  // Each member stalls about three times in a second.
  void schedule_stalls(Duration max_stall) {
    SimulatedScheduler& scheduler = get_network().get_scheduler();
    for (Machine& table : get_cluster().get_tables()) {
      SimulatedRandom& random = scheduler.get_random();
      for (Duration time{}; (time += random.draw_duration(100ms, 500ms)) < 1s + kDuration;) {
        scheduler.schedule_task(time, [&table] { table.host->set_paused(true); });
        time += random.draw_logarithmic(max_stall / 8, max_stall);
        scheduler.schedule_task(time, [&table] { table.host->set_paused(false); });
      }
    }
  }

  // Returns how often the leader sends each byte of the log.
  double measure_leader_copies() {
    run_load(1s, kValueBytes);
    const std::uint64_t epoch = get_monitor().get_leader_epoch();
    max_latency_ = run_load(kDuration, kValueBytes);
    EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);
    missing_count_ = count_missing_records();
    const double copy_count = static_cast<double>(sent_bytes_[get_leader().address]) /
                              static_cast<double>(kDuration / kCommitInterval * kValueBytes);
    run_for(1s);
    return copy_count;
  }

  // Of table 0. The load makes 1,000 records in a second.
  std::int64_t count_missing_records() {
    return static_cast<std::int64_t>(get_monitor().get_commit_index() -
                                     get_monitor().get_log_status(get_table(0)).last_index());
  }

  // At the end of measure_leader_copies.
  Duration max_latency_{};
  std::int64_t missing_count_ = 0;
};

TEST_F(LoadedLogRelayTest, LeaderSendsOneCopyDespiteStallsOf20Milliseconds) {
  schedule_stalls(20ms);
  EXPECT_LT(measure_leader_copies(), 1.2);
}

TEST_F(LoadedLogRelayTest, LeaderSendsOneCopyDespiteStallsOf40Milliseconds) {
  schedule_stalls(40ms);
  EXPECT_LT(measure_leader_copies(), 1.2);
}

// A member that lacks CPU time reads each of its connections slowly.
TEST_F(LoadedLogRelayTest, SlowMemberCostsNoFurtherCopyAndDelaysNoCommit) {
  const auto limit_input = [this](double bytes_per_second) {
    for (const Machine* machine : {&get_leader(), &get_table(1), &get_table(2)}) {
      get_network().set_bandwidth(machine->address, get_table(0).address, bytes_per_second);
    }
  };
  // It stands for a log-only server. Its rows would follow another member, and fill these links.
  intercept_frames(FrameAction::drop, [this](const SimulatedFrame& frame) {
    return frame.get_type() == proto::Message::kFollowRequest && frame.source_address == get_table(0).address &&
           frame.target_address != frame.source_address;
  });
  run_load(500ms, kValueBytes);
  limit_input(1.1e6);
  EXPECT_LT(measure_leader_copies(), 1.2);
  EXPECT_LT(to_milliseconds(max_latency_), 100);
  limit_input(0);
}

TEST_F(LoadedLogRelayTest, ReturnedMemberCatchesUpFromItsPeers) {
  run_load(500ms, kValueBytes);
  get_table(0).host->set_paused(true);
  run_load(1s, kValueBytes);
  get_network().get_scheduler().schedule_task(1s, [this] { get_table(0).host->set_paused(false); });
  EXPECT_LT(measure_leader_copies(), 1.2);
  EXPECT_GT(probe_counts["log_feed_started"], 0);
  // It lacked 2,000 records when it returned.
  EXPECT_LT(missing_count_, 1000);
}

TEST_F(LoadedLogRelayTest, MemberThatItsPeersDoNotReachCatchesUpFromLeader) {
  run_load(500ms, kValueBytes / 4);
  get_table(0).host->set_paused(true);
  run_load(1s, kValueBytes / 4);
  for (const int index : {1, 2}) get_network().set_blocked(get_table(index).address, get_table(0).address, true);
  get_table(0).host->set_paused(false);
  run_load(4s, kValueBytes / 4);
  EXPECT_LT(count_missing_records(), 100);
}

TEST_F(LogRelayTest, LargeClusterGetsOneWritePerMillisecond) {
  options.node_count = 61;
  options.node.leader.total_node_batch_count = 6100;
  start_cluster(options, /*has_workload=*/false);
  std::vector<Database> databases;
  databases.reserve(8);
  for (int index = 0; index < 8; ++index) databases.push_back(connect_client(get_follower(index)));
  std::set<Duration> arrival_times;
  intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
    if (frame.target_address == get_table(0).address && has_records(frame)) arrival_times.insert(get_time());
    return false;
  });
  std::vector<Future<Version>> commits;
  for (std::size_t index = 0; index < 2000; ++index, run_for(100us)) {
    commits.push_back(set_value(databases[index % databases.size()], "row", "value"));
  }
  release_frames();
  for (Future<Version>& commit : commits) require_value(wait_for(std::move(commit)));
  EXPECT_THAT(arrival_times.size(), testing::AllOf(testing::Gt(100), testing::Le(201)));
}

}  // namespace
}  // namespace tillerkv::simulation
