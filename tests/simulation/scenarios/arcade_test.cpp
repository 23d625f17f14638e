// The benchmark's actors with cached sessions, and on actor hosts.
#include "bench/arcade/host_engine.h"
#include "bench/arcade/loader.h"
#include "bench/arcade/totals.h"
#include "bench/arcade/worker.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

constexpr const char* kBenchAddress = "bench:1";

class ArcadeTest : public Scenario {
 protected:
  void load_data(std::uint32_t actor_count, double rate, double duration_seconds) {
    start_cluster(get_default_options(), /*has_workload=*/false);
    options_ = {.addresses = {}, .actor_count = actor_count, .rate = rate, .duration_seconds = duration_seconds};
    options_.thread_count = 1;
    for (const Machine& node : get_cluster().get_nodes()) options_.addresses.push_back(node.address);
    const Database loader = connect_client(get_leader());
    for (std::uint32_t guild = 0; guild < bench::get_guild_count(options_.get_data_set()); ++guild) {
      require_value(wait_for(bench::load_guild(loader, options_.get_data_set(), guild)));
    }
  }

  // Loads the data, opens the sessions, and starts the traffic.
  void start_traffic(std::uint32_t actor_count, double rate, double duration_seconds) {
    load_data(actor_count, rate, duration_seconds);
    options_.uses_sessions = options_.caches_sessions = true;
    const std::vector<double> probabilities = bench::compute_actor_probabilities(actor_count, options_.zipf_exponent);
    all_actors_.emplace(probabilities);
    host_.emplace(get_network(), kBenchAddress);
    EventLoop& loop = host_->create_loop("bench");
    worker_.emplace(loop, options_, 0, probabilities, *all_actors_, /*seed=*/1);
    require_value(wait_for(worker_->prepare()));
    traffic_ = worker_->run_traffic(loop.get_time());
  }

  bool has_traffic_ended() const { return traffic_->await_ready(); }

  // Waits for the end of the traffic, and checks the workload's invariants.
  bench::Observations finish_traffic() {
    bench::Observations observed = require_value(wait_for(std::move(*traffic_)));
    verify_data(observed);
    return observed;
  }

  void verify_data(const bench::Observations& observed) {
    EXPECT_EQ(observed.first_failure, "");
    EXPECT_EQ(observed.abandoned_count, 0);
    EXPECT_GT(observed.commit_count, 0.9 * options_.rate * options_.duration_seconds);
    const Database verifier = connect_client(get_leader());
    const Snapshot snapshot = require_value(wait_for(verifier.snapshot()));
    bench::Totals totals(options_.get_data_set());
    for (const char* prefix : {"actor/", "guild/"}) {
      for (const KeyValue& row : require_value(wait_for(snapshot.get_range(prefix, get_prefix_end(prefix))))) {
        totals.add_row(row.key, row.value);
      }
    }
    const std::uint64_t checksum = get_counter(verifier, bench::kChecksumKey) + observed.checksum_change;
    EXPECT_THAT(totals.find_violations(observed.increment_count, checksum), testing::IsEmpty());
  }

  const bench::BenchOptions& get_options() const { return options_; }

  void TearDown() override {
    worker_.reset();
    host_.reset();
    Scenario::TearDown();
  }

 private:
  bench::BenchOptions options_;
  std::optional<bench::ActorDistribution> all_actors_;
  std::optional<SimulatedHost> host_;
  std::optional<bench::Worker> worker_;
  std::optional<Future<bench::Observations>> traffic_;
};

// An action meets a recent write of another actor in proportion to the rate times the sum of the actors' squared
// shares. That product is the same here as for 2,000,000 actors at 60,000/s.
TEST_F(ArcadeTest, AbortsStayBelowOnePercentWithDelayedNotifications) {
  start_traffic(/*actor_count=*/4000, /*rate=*/452, /*duration_seconds=*/10);
  // Notifications are 200 ms late on average.
  while (!has_traffic_ended()) {
    intercept_frames(FrameAction::postpone, [](const SimulatedFrame& frame) {
      return frame.target_address == kBenchAddress && frame.get_type() == proto::Message::kSubscriptionReply;
    });
    run_for(400ms);
    release_frames();
    run_for(2ms);
  }
  const bench::Observations observed = finish_traffic();
  std::cout << observed.abort_count << " of " << observed.attempt_count << " attempts were rejected\n";
  EXPECT_LT(100 * observed.abort_count, observed.attempt_count);
}

TEST_F(ArcadeTest, SurvivingHostRunsTheArrivalsOfAPausedOne) {
  struct Part {
    bench::BenchOptions options;
    std::optional<SimulatedHost> machine;
    std::optional<bench::HostEngine> engine;
    EventLoop* loop = nullptr;
  };
  load_data(/*actor_count=*/600, /*rate=*/500, /*duration_seconds=*/2.5);
  std::array<Part, 2> parts;
  for (std::uint32_t index = 0; Part & part : parts) {
    part.options = get_options();
    part.options.part_index = index++;
    part.options.part_count = parts.size();
    part.options.churn_rate = 50;
    part.loop = &part.machine.emplace(get_network(), fmt::format("bench-{}:1", index)).create_loop("bench");
    part.engine.emplace(*part.loop, part.machine->create_loop("renew"), part.options, /*seed=*/1);
    require_value(wait_for(part.engine->prepare()));
  }
  run_for(100ms);
  auto survivor = parts[0].engine->run_traffic(parts[0].loop->get_time());
  auto paused = parts[1].engine->run_traffic(parts[1].loop->get_time());
  run_for(500ms);
  parts[1].machine->set_paused(true);
  run_for(1s);
  parts[1].machine->set_paused(false);

  bench::Observations observed = require_value(wait_for(std::move(survivor)));
  ASSERT_EQ(observed.takeovers.size(), 1U);
  EXPECT_NEAR(observed.takeovers[0].group_count, 8192, 400);
  const Duration player_wait = observed.latencies.compute_quantiles({1}, 500ms, 2s, /*excluded_nodes=*/{0}).front();
  EXPECT_GT(player_wait, 350ms);
  EXPECT_LT(player_wait, 750ms);
  EXPECT_GT(observed.hosts.deactivation_count, 0);
  observed.merge(require_value(wait_for(std::move(paused))));
  EXPECT_EQ(observed.lost_lease_count, 1);
  EXPECT_GT(observed.hosts.at_end.group_count, 0U);
  verify_data(observed);
  EXPECT_LT(observed.commit_count, 1.1 * 500 * 2.5);
}

TEST_F(ArcadeTest, ActorsOfKilledLeaderReopenTheirSessions) {
  start_traffic(/*actor_count=*/600, /*rate=*/1000, /*duration_seconds=*/2);
  run_for(500ms);
  get_cluster().kill_process(get_leader());
  const bench::Observations observed = finish_traffic();
  EXPECT_EQ(observed.reopened_session_count, 600 / get_cluster().get_nodes().size());
  EXPECT_GT(observed.longest_reopening, Duration::zero());
}

}  // namespace
}  // namespace tillerkv::simulation
