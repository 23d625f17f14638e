// The cost of a takeover, in simulated time.
#include <set>

#include "common/test_hooks.h"
#include "protocol/topology.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using proto::Message;

// Every message takes kDelay, and nothing else takes a noticeable time.
class TakeoverTest : public Scenario {
 protected:
  static constexpr Duration kDelay = 2ms;
  // Four round trips.
  static constexpr Duration kSuspicion = 8 * kDelay;
  // Eight delays: notice, grant (2), recheck (2), append (2) and reply. One more precedes them, until the replicas have
  // the leader's last message, and one follows, from the node to the client.
  static constexpr Duration kTakeover = 10 * kDelay + kDelay / 10;

  struct Load {
    Database database;
    const SimulatedScheduler* scheduler;
    Duration last_commit_time{};
    Duration longest_stall{};
    Duration stall_end_time{};
    std::int64_t commit_count = 0;
    std::int64_t pending_count = 0;
  };

  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.node_count = 6;
    options.network_latency = {kDelay, kDelay};
    options.sync_latency = {10us, 10us};
    options.loop_delay = {1us, 1us};
    start_cluster(options, /*has_workload=*/false);
    for (Machine& table : get_cluster().get_tables()) table.disk.get_faults().access_latency = {1us, 1us};
    // The standbys preload their outcome caches.
    run_for(1s);
  }

  Machine& get_standby(int rank) { return *get_cluster().find_machine(get_node_status(get_leader()).standbys(rank)); }

  // Returns a node that is neither the leader nor a standby.
  Machine& get_plain_node() {
    const proto::NodeStatus status = get_node_status(get_leader());
    for (int index = 0;; ++index) {
      if (!contains_name(status.standbys(), get_follower(index).address)) return get_follower(index);
    }
  }

  // Starts one increment through `node` every quarter of kDelay, for `duration`.
  void run_load(const Machine& node, Duration duration) {
    if (!load_) load_ = std::make_shared<Load>(connect_client(node), &get_network().get_scheduler());
    for (const Duration end_time = get_time() + duration; get_time() < end_time; run_for(kDelay / 4)) {
      const Transaction transaction = load_->database.begin(60s);
      require_value(transaction.add("counter", 1));
      ++load_->pending_count;
      transaction.commit().then([load = load_](const Result<Version>& result) {
        EXPECT_TRUE(is_success(result));
        const Duration now = load->scheduler->get_time();
        if (const Duration stall = now - std::exchange(load->last_commit_time, now); stall > load->longest_stall) {
          load->longest_stall = stall;
          load->stall_end_time = now;
        }
        ++load->commit_count;
        --load->pending_count;
      });
    }
  }

  // Returns the time from the fault to the end of the longest interval without a commit. Checks that each increment
  // applied once.
  Duration measure_outage(absl::FunctionRef<void()> inject_fault) {
    const Machine& node = get_plain_node();
    run_load(node, 100ms);
    load_->longest_stall = {};
    const Duration fault_time = get_time();
    inject_fault();
    run_load(node, 400ms);
    wait_until([&] { return load_->pending_count == 0; });
    const Duration outage = load_->stall_end_time - fault_time;
    EXPECT_EQ(get_counter(load_->database, "counter"), load_->commit_count);
    return outage;
  }

  // Also requires exactly one election, and 8 delays from the vacancy at a quorum to the arrival of the first reply.
  void expect_takeover(Duration max_outage, absl::FunctionRef<void()> inject_fault) {
    const std::uint64_t epoch = get_monitor().get_leader_epoch();
    const std::string successor = get_standby(0).address;
    std::set<std::string> vacant_replicas;
    std::optional<Duration> vacancy_time;
    std::optional<Duration> reply_time;
    intercept_frames(FrameAction::deliver, [&](const SimulatedFrame& frame) {
      const Message message = frame.decode_message();
      if (frame.target_address == successor && message.log_notice().is_vacant()) {
        vacant_replicas.insert(frame.source_address);
        if (!vacancy_time && vacant_replicas.size() == 2) vacancy_time = get_time();
      }
      if (!reply_time && frame.source_address == successor && message.has_commit_reply()) reply_time = get_time();
      return false;
    });
    EXPECT_LT(measure_outage(inject_fault), max_outage);
    release_frames();
    ASSERT_TRUE(vacancy_time && reply_time);
    // Both times are those of an arrival, so the delay of the notice precedes them.
    EXPECT_LT((kDelay + *reply_time - *vacancy_time) / 1us, (8 * kDelay + kDelay / 10) / 1us);
    EXPECT_GE((kDelay + *reply_time - *vacancy_time) / 1us, 8 * kDelay / 1us);
    EXPECT_EQ(get_monitor().get_leader_epoch(), epoch + 1);
  }

  void pause_leader(Duration duration) {
    Machine& leader = get_leader();
    leader.host->set_paused(true);
    run_for(duration);
    leader.host->set_paused(false);
  }

 private:
  std::shared_ptr<Load> load_;
};

TEST_F(TakeoverTest, KilledLeaderCostsEightDelays) {
  expect_takeover(kTakeover, [&] { get_cluster().kill_process(get_leader()); });
  EXPECT_GT(probe_counts["adopted_tail_replayed"], 0);
}

TEST_F(TakeoverTest, PausedLeaderCostsSuspicionAndEightDelays) {
  expect_takeover(kSuspicion + kTakeover, [&] { get_leader().host->set_paused(true); });
}

TEST_F(TakeoverTest, LostMachineCostsSuspicionAndEightDelays) {
  expect_takeover(kSuspicion + kTakeover, [&] { get_cluster().cut_power(get_leader()); });
}

TEST_F(TakeoverTest, LeaderThatCannotReceiveCostsSuspicionAndEightDelays) {
  expect_takeover(kSuspicion + kTakeover, [&] {
    for (const Machine* machine : get_cluster().get_machines()) {
      get_network().set_blocked(machine->address, get_leader().address, true);
    }
  });
}

// The parameter is the number of delays after the successor's grant request. Its first reply would leave after 6.
class SuccessorLossTest : public TakeoverTest, public testing::WithParamInterface<int> {};

TEST_P(SuccessorLossTest, CostsSecondTakeover) {
  Machine& successor = get_standby(0);
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  probe_counts.clear();
  const Duration outage = measure_outage([&] {
    get_leader().host->set_paused(true);
    wait_until([] { return probe_counts["pre_vote_skipped"] > 0; });
    run_for(GetParam() * kDelay + kDelay / 4);
    successor.host->set_paused(true);
  });
  // The second standby waits 15 ms for the first.
  EXPECT_LT(outage / 1us, (2 * kSuspicion + (std::max(1, GetParam()) + 1) * kDelay + kTakeover + 15ms) / 1us);
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch + 2);
}

INSTANTIATE_TEST_SUITE_P(EachStep, SuccessorLossTest, testing::Range(0, 6));

TEST_F(TakeoverTest, CandidateThatCannotSendReturnsNodesToLeader) {
  const Machine& leader = get_leader();
  for (int rank = 0; rank < 2; ++rank) {
    intercept_frames(FrameAction::postpone, [address = get_standby(rank).address](const SimulatedFrame& frame) {
      return frame.source_address == address && frame.get_type() == Message::kVoteRequest;
    });
  }
  EXPECT_LT(measure_outage([&] { pause_leader(kSuspicion + kDelay); }), 150ms);
  EXPECT_EQ(&get_leader(), &leader);
  EXPECT_GT(probe_counts["pre_vote_skipped"], 0);
}

TEST_F(TakeoverTest, SuccessorReleasesNoOutcomeOfAdoptedRecordBeforeItsCommit) {
  const Database database = connect_client(get_plain_node());
  require_value(wait_for(set_value(database, "other", "")));
  const Machine& leader = get_leader();
  // One replica receives the record. The successor adopts it, and reaches no quorum with `epoch_start`.
  intercept_frames(FrameAction::drop, [&](const SimulatedFrame& frame) {
    return has_records(frame) &&
           (frame.source_address != leader.address || frame.target_address != get_table(0).address);
  });
  intercept_frames(FrameAction::postpone, [&](const SimulatedFrame& frame) {
    return frame.get_type() == Message::kVoteRequest && frame.target_address == get_table(2).address;
  });
  Future<Version> commit = set_value(database, "item", "value");
  run_for(4 * kDelay);
  get_cluster().kill_process(get_leader());
  run_for(200ms);

  ASSERT_GT(probe_counts["adopted_tail_replayed"], 0);
  EXPECT_EQ(commit.await_ready(), false);
  release_frames();
  require_value(wait_for(std::move(commit)));
}

TEST_F(TakeoverTest, WrongSuspicionsBackOffAndLeaveLeaderWithHistory) {
  const Machine& node = get_plain_node();
  const Database database = connect_client(node);
  const Transaction transaction = database.begin(60s);
  require_value(wait_for(transaction.get("item")));
  // A node that starts to follow the log replays only its last 8 MiB.
  for (int count = 0; count < 12; ++count) {
    require_value(wait_for(set_value(database, "other", std::string(1'000'000, 'v'))));
  }
  const std::uint64_t first_epoch = get_monitor().get_leader_epoch();

  for (const Duration pause : {25ms, 50ms, 100ms, 200ms}) {
    run_load(node, 500ms);
    pause_leader(pause);
  }
  run_load(node, 500ms);

  const std::uint64_t last_epoch = get_monitor().get_leader_epoch();
  EXPECT_EQ(last_epoch, first_epoch + 4);
  require_value(transaction.set("item", "value"));
  EXPECT_TRUE(is_success(wait_for(transaction.commit())));
  pause_leader(100ms);
  run_load(node, 100ms);
  EXPECT_EQ(get_monitor().get_leader_epoch(), last_epoch);
}

TEST_F(TakeoverTest, LongFailureCausesNoBackoff) {
  for (int count = 0; count < 3; ++count) {
    pause_leader(1500ms);
    run_for(3s);
  }
  expect_takeover(kSuspicion + kTakeover, [&] { get_leader().host->set_paused(true); });
}

TEST_F(TakeoverTest, ElectionSucceedsWithVerySlowSyncs) {
  for (Machine& table : get_cluster().get_tables()) table.disk.get_faults().sync_latency = {3s, 3s};
  const Database database = connect_client(get_plain_node());
  require_value(wait_for(set_value(database, "item", "before")));
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  get_cluster().kill_process(get_leader());

  const Transaction transaction = database.begin(45s);
  require_value(transaction.set("item", "after"));
  EXPECT_TRUE(is_success(wait_for(transaction.commit())));
  EXPECT_LE(get_monitor().get_leader_epoch(), epoch + 3);
}

using LeaseDurationTest = Scenario;

TEST_F(LeaseDurationTest, LongerLeaseOnNodesCausesNoElection) {
  ClusterOptions options = get_default_options();
  options.node.store.lease_duration = 5s;
  start_cluster(options, /*has_workload=*/false);
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  run_for(30s);
  expect_commit();
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);
}

}  // namespace
}  // namespace tillerkv::simulation
