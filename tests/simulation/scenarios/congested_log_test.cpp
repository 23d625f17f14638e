// Links to the log members that are slower than the lease, for every node.
#include "common/test_hooks.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

class CongestedLogTest : public Scenario {
 protected:
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.node_count = 5;
    start_cluster(options, /*has_workload=*/false);
  }

  // Commits one value after the other for 30 s, and calls `handle_step` every 10 ms. Kills the leader after 15 s.
  void expect_steady_commits(absl::FunctionRef<void()> handle_step) {
    const Database database = connect_client(get_follower());
    const std::uint64_t first_epoch = get_monitor().get_leader_epoch();
    const Duration start_time = get_time();
    Duration max_latency{};
    bool is_leader_killed = false;
    while (get_time() < start_time + 30s) {
      if (get_time() >= start_time + 15s && !std::exchange(is_leader_killed, true)) {
        get_cluster().kill_process(get_leader());
      }
      const Duration commit_time = get_time();
      Future<Version> commit = set_value(database, "row", "value");
      for (; !commit.await_ready(); run_for(10ms)) handle_step();
      ASSERT_TRUE(is_success(wait_for(std::move(commit))));
      max_latency = std::max(max_latency, get_time() - commit_time);
    }
    // The 10 s of an election, and a few round trips of up to 1.8 s for the commit itself.
    EXPECT_LT(to_milliseconds(max_latency), 15'000);
    EXPECT_LT(get_monitor().get_leader_epoch() - first_epoch, 15U);
  }

  // Returns the number of epochs in the 40 s after a kill of the leader, during which every link has `latency`.
  std::uint64_t count_epochs_after_kill(DelayDistribution latency) {
    expect_commit();
    const Database database = connect_client(get_follower());
    require_value(wait_for(set_value(database, "row", "value")));
    const std::uint64_t first_epoch = get_monitor().get_leader_epoch();
    std::swap(get_network().get_options().latency, latency);
    get_cluster().kill_process(get_leader());
    run_for(20s);
    Future<Version> commit = set_value(database, "row", "value");
    run_for(20s);
    EXPECT_TRUE(commit.await_ready() && commit.await_resume().has_value());
    std::swap(get_network().get_options().latency, latency);
    return get_monitor().get_leader_epoch() - first_epoch;
  }

  // Each link to or from a table server delivers its frames in bursts that are 200 to 900 ms apart.
  void expect_steady_commits_over_stalling_links() {
    SimulatedRandom& random = get_network().get_scheduler().get_random();
    std::map<std::pair<std::string, std::string>, Duration> delivery_times;
    intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
      if (!frame.source_address.starts_with("table") && !frame.target_address.starts_with("table")) return false;
      return get_time() < delivery_times[{std::string(frame.source_address), std::string(frame.target_address)}];
    });
    expect_steady_commits([&] {
      for (auto& [link, time] : delivery_times) {
        if (get_time() >= time + 10ms) time = get_time() + random.draw_duration(200ms, 900ms);
      }
      get_network().retry_held_frames();
    });
    release_frames();
  }
};

TEST_F(CongestedLogTest, ElectionsEndWhileLinksStallAndArePromptAfterwards) {
  expect_steady_commits_over_stalling_links();
  run_for(12s);
  expect_commit();
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  Machine& leader = get_leader();

  leader.host->set_paused(true);

  wait_until([&] { return get_monitor().get_leader_epoch() > epoch; }, 600ms);
  leader.host->set_paused(false);
}

TEST_F(CongestedLogTest, ElectionsEndWhenRoundTripExceedsSuspicionTimeout) {
  EXPECT_LT(count_epochs_after_kill({.minimum = 150ms, .maximum = 200ms}), 14U);
}

TEST_F(CongestedLogTest, LeaderKeepsLeaseAtRoundTripOfOneSecond) {
  EXPECT_LT(count_epochs_after_kill({.minimum = 400ms, .maximum = 600ms}), 3U);
}

TEST_F(CongestedLogTest, LeaderThatKeepsPausingIsReplacedDespiteExtension) {
  const auto pause_process = [&](Machine& node, Duration pause_duration, Duration run_duration) {
    node.host->set_paused(true);
    run_for(pause_duration);
    node.host->set_paused(false);
    run_for(run_duration);
  };
  expect_commit();
  probe_counts.clear();
  for (int index = 0; index < 5; ++index) pause_process(get_leader(), 900ms, 300ms);
  ASSERT_GT(probe_counts["lease_extended"], 0);
  Machine& leader = get_leader();
  const std::uint64_t epoch = get_monitor().get_leader_epoch();

  for (int index = 0; index < 6; ++index) pause_process(leader, 2s, 50ms);

  EXPECT_GT(get_monitor().get_leader_epoch(), epoch);
  EXPECT_NE(&get_leader(), &leader);
}

}  // namespace
}  // namespace tillerkv::simulation
