// A busy cached session, a tenth of whose calls read rows that other clients write constantly.
#include <gtest/gtest-spi.h>

#include "tests/simulation/scenarios/cached_session_fixture.h"

namespace tillerkv::simulation {
namespace {

constexpr int kCallCount = 2000;

enum class Contention : std::uint8_t {
  adds,             // The others add to a row that the actor copies.
  read_only_calls,  // The same, but those calls of the actor write nothing.
  scans,            // The others insert and delete rows in a range that the actor scans.
  updates,          // Both read and write one row.
};

// The parameters are the contention, and the one-way delay of the network in microseconds.
class PopularActorTest : public CachedSessionFixture, public testing::WithParamInterface<std::tuple<Contention, int>> {
 protected:
  static Contention get_contention() { return std::get<0>(GetParam()); }

  static Future<void> increment_row(Transaction& transaction, std::string key) {
    const auto value = co_await transaction.get(key);
    if (!value) co_return std::unexpected(value.error());
    co_return transaction.set(key, std::to_string(std::stoi(value->value_or("0")) + 1));
  }

  static Future<void> execute_actor_call(Transaction& transaction, int index) {
    if (index % 10 != 0) co_return co_await increment_row(transaction, "own/state");
    if (get_contention() == Contention::updates) co_return co_await increment_row(transaction, "own/gold");
    ReadSet reads;
    get_contention() == Contention::scans ? reads.add_range("own/mail/", "own/mail0") : reads.add_key("own/gold");
    if (const auto rows = co_await transaction.read(std::move(reads)); !rows) co_return std::unexpected(rows.error());
    co_return get_contention() == Contention::read_only_calls ? Result<void>() : transaction.set("own/copy", "");
  }

  static Future<void> execute_foreign_call(Transaction& transaction, int index) {
    if (get_contention() == Contention::updates) co_return co_await increment_row(transaction, "own/gold");
    if (get_contention() != Contention::scans) co_return transaction.add("own/gold", 1);
    const std::string key = fmt::format("own/mail/{}", index % 7);
    co_return index % 2 == 0 ? transaction.set(key, "") : transaction.clear(key);
  }

  static Duration get_p99(std::vector<Duration>& latencies) {
    std::ranges::sort(latencies);
    return latencies.at(latencies.size() * 99 / 100);
  }

  Future<void> measure_call(Future<void> call, std::vector<Duration>& latencies) {
    const Duration start_time = get_time();
    const Result<void> result = co_await std::move(call);
    latencies.push_back(get_time() - start_time);
    co_return result;
  }

  // Checks the results of all calls, and the actor's latency.
  void run_calls(std::int64_t& foreign_p99_ms);
};

void PopularActorTest::run_calls(std::int64_t& foreign_p99_ms) {
  ClusterOptions options = get_default_options();
  const Duration delay = std::chrono::microseconds(std::get<1>(GetParam()));
  options.network_latency = {.minimum = delay * 3 / 4, .maximum = delay * 5 / 4};
  start_session({.cache_ranges = {{"own/", "own0"}}}, options);
  // Each update of one row takes a read and a commit, which limits their rate.
  const int foreign_period = get_contention() == Contention::updates ? 25 : 1;
  std::vector<Duration> actor_latencies;
  std::vector<Duration> foreign_latencies;
  std::vector<Future<void>> calls;
  for (int index = 0; index < kCallCount; ++index) {
    calls.push_back(
        measure_call(session->run([index](Transaction& transaction) { return execute_actor_call(transaction, index); }),
                     actor_latencies));
    if (index % foreign_period == 0) {
      calls.push_back(measure_call(
          outside->run([index](Transaction& transaction) { return execute_foreign_call(transaction, index); }),
          foreign_latencies));
    }
    run_for(1ms);
  }
  for (Future<void>& call : calls) ASSERT_TRUE(is_success(wait_for(std::move(call))));
  EXPECT_LE(get_p99(actor_latencies) / 1ms, 50);
  foreign_p99_ms = get_p99(foreign_latencies) / 1ms;
  EXPECT_EQ(get_value(*outside, "own/state"), std::to_string(kCallCount - kCallCount / 10));
  if (get_contention() == Contention::updates) {
    EXPECT_EQ(get_value(*outside, "own/gold"), std::to_string(kCallCount / 10 + foreign_latencies.size()));
  }
}

TEST_P(PopularActorTest, ActorAndOtherWritersKeepUp) {
  std::int64_t foreign_p99_ms = 0;
  run_calls(foreign_p99_ms);
  EXPECT_LE(foreign_p99_ms, 50);
}

INSTANTIATE_TEST_SUITE_P(BlindWrites, PopularActorTest,
                         testing::Combine(testing::Values(Contention::adds, Contention::read_only_calls,
                                                          Contention::scans),
                                          testing::Values(150, 650, 1250)));
INSTANTIATE_TEST_SUITE_P(Updates, PopularActorTest,
                         testing::Combine(testing::Values(Contention::updates), testing::Values(150, 650)));

using DistantPopularActorTest = PopularActorTest;

// Expected to fail: each foreign update needs a turn of its own; see journal/popular-actors.md.
TEST_P(DistantPopularActorTest, ExpectedFailureOtherWritersKeepUp) {
  std::int64_t foreign_p99_ms = 0;
  run_calls(foreign_p99_ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(foreign_p99_ms, 50), "foreign_p99_ms");
}

INSTANTIATE_TEST_SUITE_P(Updates, DistantPopularActorTest, testing::Values(std::tuple(Contention::updates, 1250)));

}  // namespace
}  // namespace tillerkv::simulation
