#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

constexpr int kSessionCount = 40;
constexpr int kCommitsPerSession = 10;

Future<void> increment_balance(Transaction& transaction) {
  const auto value = co_await transaction.get("guild/balance");
  if (!value) co_return std::unexpected(value.error());
  co_return transaction.set("guild/balance", std::to_string(std::stoi(value->value_or("0")) + 1));
}

// The parameters are the prefix of the cached range, and the number of concurrent calls of each session.
class CachedHotKeyTest : public Scenario, public testing::WithParamInterface<std::tuple<std::string, int>> {
 protected:
  Future<void> repeat_increments(Session session, int index) {
    for (; total_count < kSessionCount * kCommitsPerSession; ++total_count, ++commit_counts[index]) {
      if (Result<void> result = co_await session.run(increment_balance); !result) co_return result;
      if (std::exchange(last_session_index, index) != index) ++turn_count;
    }
    co_return {};
  }

  std::array<int, kSessionCount> commit_counts{};
  int total_count = 0;
  int turn_count = 0;
  int last_session_index = -1;
};

using CachedHotKeyPipelineTest = CachedHotKeyTest;

INSTANTIATE_TEST_SUITE_P(Loads, CachedHotKeyTest,
                         testing::Combine(testing::Values("own/", "guild/"), testing::Values(1, 4)));

TEST_P(CachedHotKeyTest, SessionsOfOneDatabaseTakeTurns) {
  const auto& [prefix, call_count] = GetParam();
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  const SessionOptions options{.cache_ranges = {{prefix, get_prefix_end(prefix)}}};
  std::vector<Session> sessions;
  sessions.reserve(kSessionCount);
  for (int index = 0; index < kSessionCount; ++index) {
    sessions.push_back(require_value(wait_for(database.open_session(std::to_string(index), options))));
  }
  std::vector<Future<void>> callers;
  for (int index = 0; index < kSessionCount; ++index) {
    for (int count = 0; count < call_count; ++count) callers.push_back(repeat_increments(sessions[index], index));
  }
  for (Future<void>& caller : callers) EXPECT_TRUE(is_success(wait_for(std::move(caller))));
  EXPECT_THAT(commit_counts, testing::Each(testing::Ge(kCommitsPerSession - 2)));
  EXPECT_LT(database.get_statistics().commit_attempt_count, 5 * total_count);
  EXPECT_EQ(get_value(database, "guild/balance"), std::to_string(total_count));
}

TEST_F(CachedHotKeyPipelineTest, TurnIncludesPipelinedCommits) {
  constexpr int kCallCount = 16;
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  const SessionOptions options{.cache_ranges = {{"guild/", "guild0"}}};
  const std::array sessions{require_value(wait_for(database.open_session("0", options))),
                            require_value(wait_for(database.open_session("1", options)))};
  std::vector<Future<void>> callers;
  for (int index = 0; index < 2; ++index) {
    for (int count = 0; count < kCallCount; ++count) callers.push_back(repeat_increments(sessions[index], index));
  }
  for (Future<void>& caller : callers) EXPECT_TRUE(is_success(wait_for(std::move(caller))));
  EXPECT_GT(std::min(commit_counts[0], commit_counts[1]), total_count / 4);
  EXPECT_LT(turn_count, total_count / 4);
  EXPECT_EQ(get_value(database, "guild/balance"), std::to_string(total_count));
}

}  // namespace
}  // namespace tillerkv::simulation
