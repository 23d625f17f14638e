#include <gtest/gtest-spi.h>

#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

Future<bool> increment_counter(Transaction transaction, Database database, Duration delay) {
  const auto value = co_await transaction.get("hot");
  if (!value) co_return std::unexpected(value.error());
  co_await database.sleep_for(delay);
  require_value(transaction.set("hot", std::to_string(std::stoi(value->value_or("0")) + 1)));
  co_return true;
}

// Yields the number of commits.
Future<int> repeat_increments(Database database, Duration delay, std::function<bool(int)> is_done) {
  int commit_count = 0;
  for (; !is_done(commit_count); ++commit_count) {
    const auto function = [&](Transaction& transaction) { return increment_counter(transaction, database, delay); };
    if (const auto result = co_await database.run(function, 5s); !result) co_return std::unexpected(result.error());
  }
  co_return commit_count;
}

class HotKeyTest : public Scenario {
 protected:
  void start_fast_clients() {
    start_cluster(get_default_options(), /*has_workload=*/false);
    for (int index = 0; index < 2; ++index) {
      fast_clients_.push_back(
          repeat_increments(connect_client(get_follower(index)), 0ms, [this](int) { return is_stopped_; }));
    }
  }

  int stop_fast_clients() {
    is_stopped_ = true;
    int commit_count = 0;
    for (Future<int>& client : fast_clients_) commit_count += require_value(wait_for(std::move(client)));
    return commit_count;
  }

  bool is_stopped_ = false;
  std::vector<Future<int>> fast_clients_;
};

TEST_F(HotKeyTest, SlowClientCommitsWithinFewAttemptsAgainstFastClients) {
  start_fast_clients();
  const Database database = connect_client(get_follower());
  EXPECT_EQ(require_value(wait_for(repeat_increments(database, 100ms, [](int count) { return count == 5; }))), 5);
  EXPECT_LE(database.get_statistics().commit_attempt_count, 5 * 4);
  const int fast_count = stop_fast_clients();
  EXPECT_GT(fast_count, 5);
  EXPECT_EQ(get_value(database, "hot"), std::to_string(fast_count + 5));
}

TEST_F(HotKeyTest, AbandonedReservationExpires) {
  start_fast_clients();
  const Database database = connect_client(get_follower());
  Future<int> slow_client = repeat_increments(database, 100ms, [](int) { return false; });
  wait_until([&] { return database.get_statistics().abort_count == 3; });
  database.close();
  EXPECT_EQ(get_result_name(wait_for(std::move(slow_client))), "closed");
  const int fast_count = stop_fast_clients();
  EXPECT_EQ(get_value(connect_client(get_follower()), "hot"), std::to_string(fast_count));
}

// Expected to fail: a function that takes over 400 ms reserves nothing.
TEST_F(HotKeyTest, FunctionThatOutlastsReservationCommitsAgainstFastClients) {
  start_fast_clients();
  const bool is_committed = wait_for(repeat_increments(connect_client(get_follower()), 600ms, [](int count) {
                              return count == 1;
                            })).has_value();
  stop_fast_clients();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_committed), "is_committed");
}

}  // namespace
}  // namespace tillerkv::simulation
