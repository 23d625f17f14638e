// An auction and a guild bank that clients on three nodes write at Poisson arrival times. Each test logs its figures.
#include <cmath>
#include <random>

#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

constexpr int kClientCount = 24;

struct Workload {
  const char* name;
  double calls_per_second;
  int key_count;  // A tenth of the calls update two of these keys.
  // This share of the calls waits for slow_duration between its reads and its commit.
  double slow_share = 0;
  Duration slow_duration{};
};

class ContentionWorkloadTest : public Scenario, public testing::WithParamInterface<Workload> {
 protected:
  Future<void> run_call(Database database, std::vector<std::string> keys, Duration delay,
                        std::vector<Duration>& latencies) {
    const auto function = [&](Transaction& transaction) -> Future<void> {
      const auto values = co_await transaction.get_many(keys);
      if (!values) co_return std::unexpected(values.error());
      if (delay > 0ms) co_await database.sleep_for(delay);
      for (const std::string& key : keys) require_value(transaction.set(key, "value"));
      co_return {};
    };
    const Duration start_time = get_time();
    failure_count += (co_await database.run(function, 10s)) ? 0 : 1;
    latencies.push_back(get_time() - start_time);
    co_return {};
  }

  static std::int64_t get_percentile_ms(std::vector<Duration> latencies, std::size_t percent) {
    std::ranges::sort(latencies);
    return latencies.empty() ? 0 : latencies[latencies.size() * percent / 100] / 1ms;
  }

  int failure_count = 0;
};

TEST_P(ContentionWorkloadTest, NoCallFailsAndNoNodeIsMuchSlower) {
  const Workload& workload = GetParam();
  ClusterOptions options = get_default_options();
  options.network_latency = {.minimum = 300us, .maximum = 700us};
  start_cluster(options, /*has_workload=*/false);
  const std::array<const Machine*, 3> nodes{&get_leader(), &get_follower(0), &get_follower(1)};
  std::vector<Database> clients;
  while (clients.size() < kClientCount) clients.push_back(connect_client(*nodes[clients.size() % nodes.size()]));
  std::mt19937 random(1);
  const auto draw_fraction = [&] { return (static_cast<double>(random()) + 1) / 0x1p32; };
  std::array<std::vector<Duration>, 3> node_latencies;
  std::vector<Duration> slow_latencies;
  std::vector<Future<void>> calls;
  for (const Duration end_time = get_time() + 30s; get_time() < end_time;) {
    const std::size_t client_index = random() % kClientCount;
    const std::size_t node_index = client_index % nodes.size();
    std::vector<std::string> keys{fmt::format("wallet/{}", random() % 10'000)};
    for (int count = random() % 10 == 0 ? 2 : 1; count > 0; --count) {
      keys.push_back(fmt::format("shared/{}", random() % workload.key_count));
    }
    const bool is_slow = draw_fraction() < workload.slow_share;
    // The functions of the last node take longer, as on a busy machine.
    const Duration delay = is_slow ? workload.slow_duration : node_index == 2 ? 3ms : 0ms;
    calls.push_back(
        run_call(clients[client_index], keys, delay, is_slow ? slow_latencies : node_latencies[node_index]));
    run_for(std::chrono::duration_cast<Duration>(-std::log(draw_fraction()) / workload.calls_per_second * 1s));
  }
  for (Future<void>& call : calls) require_value(wait_for(std::move(call)));

  std::uint64_t attempt_count = 0;
  for (const Database& client : clients) attempt_count += client.get_statistics().commit_attempt_count;
  std::array<std::int64_t, 3> p99s{};
  for (std::size_t index = 0; index < p99s.size(); ++index) p99s[index] = get_percentile_ms(node_latencies[index], 99);
  std::ranges::sort(p99s);
  fmt::print("RESULT {}: {} calls, {} attempts, {} failures; p50 {} ms, p99 by node {} {} {} ms; slow p99 {} ms\n",
             workload.name, calls.size(), attempt_count, failure_count, get_percentile_ms(node_latencies[1], 50),
             p99s[0], p99s[1], p99s[2], get_percentile_ms(slow_latencies, 99));
  EXPECT_EQ(failure_count, 0);
  EXPECT_LE(p99s[2], 3 * p99s[1]);
}

INSTANTIATE_TEST_SUITE_P(Workloads, ContentionWorkloadTest,
                         testing::Values(Workload{"Auction", 90, 1}, Workload{"AuctionNearCapacity", 120, 1},
                                         Workload{"AuctionWithPayments", 60, 1, 0.02, 200ms},
                                         Workload{"GuildBank", 280, 4},
                                         Workload{"GuildBankWithAudits", 160, 4, 0.01, 500ms}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace tillerkv::simulation
