
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

enum class Outage { partition, pause, restart };

Future<void> rewrite_row(Transaction& transaction, std::string key) {
  if (const auto value = co_await transaction.get(key); !value) co_return std::unexpected(value.error());
  co_return transaction.set(key, std::string(1000, 'v'));
}

// The latency that the clients of an unaffected node see after other servers return.
class ReturningServerTest : public Scenario, public testing::WithParamInterface<Outage> {
 protected:
  // The log needs a fifth of it.
  static constexpr double kLinkBytesPerSecond = 1e6;

  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.node_count = options.table_count = 6;
    options.zone_count = 3;
    options.network_latency = {.minimum = 500us, .maximum = 800us};
    start_cluster(options, /*has_workload=*/false);
    for (const Machine* source : get_cluster().get_machines()) {
      for (const Machine* target : get_cluster().get_machines()) {
        if (source != target) get_network().set_bandwidth(source->address, target->address, kLinkBytesPerSecond);
      }
    }
  }

  // Starts a transaction every 5 ms. Returns their ascending latencies.
  std::vector<Duration> measure_latencies(const Database& database, Duration duration) {
    const auto latencies = std::make_shared<std::vector<Duration>>();
    const std::size_t count = duration / 5ms;
    for (std::size_t index = 0; index < count; ++index, run_for(5ms)) {
      database
          .run([index](Transaction& transaction) {
            return rewrite_row(transaction, fmt::format("row/{}", index % 500));
          })
          .then([this, latencies, start_time = get_time()](const Result<void>& result) {
            EXPECT_TRUE(is_success(result));
            latencies->push_back(get_time() - start_time);
          });
    }
    wait_until([&] { return latencies->size() == count; });
    std::ranges::sort(*latencies);
    return *latencies;
  }

  void set_absent(Machine& machine, bool is_absent) {
    switch (GetParam()) {
      case Outage::partition:
        return get_network().set_isolated(machine.address, is_absent);
      case Outage::pause:
        return machine.host->set_paused(is_absent);
      case Outage::restart:
        return is_absent ? get_cluster().kill_process(machine) : get_cluster().start_process(machine);
    }
  }

  void expect_harmless_return(const std::function<std::vector<Machine*>()>& select_machines) {
    for (const Duration outage : {200ms, 800ms, 4000ms}) {
      const std::vector<Machine*> machines = select_machines();
      // Reads prefer the reader's zone.
      const Machine& node = *std::ranges::min_element(get_cluster().get_nodes(), {}, [&](Machine& candidate) {
        return std::pair(std::ranges::count(machines, &candidate), candidate.zone != machines.front()->zone);
      });
      const Database database = connect_client(node);
      const std::vector<Duration> before = measure_latencies(database, 1s);
      for (Machine* machine : machines) set_absent(*machine, true);
      measure_latencies(database, outage);
      const std::uint64_t epoch = get_monitor().get_leader_epoch();
      for (Machine* machine : machines) set_absent(*machine, false);
      const std::vector<Duration> after = measure_latencies(database, 3s);
      SCOPED_TRACE(fmt::format("after an outage of {} ms", to_milliseconds(outage)));
      const Duration median = before[before.size() / 2];
      EXPECT_LT(after[after.size() / 2] / 1us, median * 5 / 4 / 1us);
      EXPECT_LT(after.back() / 1us, 3 * median / 1us);
      EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);
      database.close();
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Outages, ReturningServerTest,
                         testing::Values(Outage::partition, Outage::pause, Outage::restart));

TEST_P(ReturningServerTest, FormerLeader) {
  expect_harmless_return([&] { return std::vector{&get_leader()}; });
}

TEST_P(ReturningServerTest, Standby) {
  expect_harmless_return(
      [&] { return std::vector{get_cluster().find_machine(get_node_status(get_leader()).standbys(0))}; });
}

TEST_P(ReturningServerTest, LogMember) {
  expect_harmless_return([&] { return std::vector{&get_table(0)}; });
}

TEST_P(ReturningServerTest, ZoneOfFormerLeader) {
  expect_harmless_return([&] { return get_cluster().list_zone_machines(get_leader().zone); });
}

}  // namespace
}  // namespace tillerkv::simulation
