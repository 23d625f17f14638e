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
Future<int> repeat_increments(Database database, Duration delay, std::function<bool(int)> is_done,
                              Duration timeout = 5s) {
  int commit_count = 0;
  for (; !is_done(commit_count); ++commit_count) {
    const auto function = [&](Transaction& transaction) { return increment_counter(transaction, database, delay); };
    if (const auto result = co_await database.run(function, timeout); !result)
      co_return std::unexpected(result.error());
  }
  co_return commit_count;
}

// Starts one increment a second after the previous one has ended, until `is_stopped`. Yields the number of commits.
Future<int> repeat_paced_increments(Database database, const bool& is_stopped) {
  const auto function = [&](Transaction& transaction) { return increment_counter(transaction, database, 0ms); };
  int commit_count = 0;
  while (!is_stopped) {
    if (const auto result = co_await database.run(function, 10s); !result) co_return std::unexpected(result.error());
    ++commit_count;
    co_await database.sleep_for(1s);
  }
  co_return commit_count;
}

// Overwrites `key` about every 10 ms until `is_stopped`. Yields the number of commits.
Future<int> repeat_writes(Database database, std::string key, const bool& is_stopped) {
  const auto function = [&](Transaction& transaction) -> Future<void> { co_return transaction.set(key, "busy"); };
  int commit_count = 0;
  while (!is_stopped) {
    if (const auto result = co_await database.run(function, 5s); !result) co_return std::unexpected(result.error());
    ++commit_count;
    co_await database.sleep_for(10ms);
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

  // Returns whether a function of 50 ms commits that reads `reads` and 20 busy rows, the first `scan_count` by a scan.
  bool run_against_busy_rows(ReadSet reads, int scan_count) {
    start_cluster(get_default_options(), /*has_workload=*/false);
    const Database writer = connect_client(get_follower());
    for (int index = 0; index < 20; ++index) {
      const std::string key = fmt::format("player/{:02}", index);
      fast_clients_.push_back(repeat_writes(writer, key, is_stopped_));
      index < scan_count ? reads.add_range(key, key + "/") : reads.add_key(key);
    }
    const Database database = connect_client(get_follower());
    const auto function = [&](Transaction& transaction) -> Future<void> {
      co_await transaction.read(reads);
      co_await database.sleep_for(50ms);
      co_return transaction.set("reward", "1");
    };
    const bool is_committed = wait_for(database.run(function, 1s)).has_value();
    stop_fast_clients();
    return is_committed;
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

TEST_F(HotKeyTest, FunctionOfUpTo1800MillisecondsCommitsAgainstFastClients) {
  start_fast_clients();
  const Database database = connect_client(get_follower());
  const auto is_done = [](int count) { return count == 1; };
  EXPECT_TRUE(is_success(wait_for(repeat_increments(database, 600ms, is_done))));
  EXPECT_TRUE(is_success(wait_for(repeat_increments(database, 1750ms, is_done, 10s))));
  const int fast_count = stop_fast_clients();
  EXPECT_EQ(get_value(database, "hot"), std::to_string(fast_count + 2));
}

TEST_F(HotKeyTest, ConcurrentSlowFunctionsCommitAndStarveNoFastClient) {
  start_fast_clients();
  std::vector<Future<int>> slow_clients;
  for (const Duration delay : {500ms, 600ms, 700ms}) {
    slow_clients.push_back(repeat_increments(
        connect_client(get_follower()), delay, [](int count) { return count == 3; }, kDefaultTimeout));
  }
  for (Future<int>& client : slow_clients) EXPECT_TRUE(is_success(wait_for(std::move(client))));
  EXPECT_GT(stop_fast_clients(), 9);
}

// The parameter is the duration of the slow function in milliseconds.
class SlowFunctionTest : public HotKeyTest, public testing::WithParamInterface<int> {};

TEST_P(SlowFunctionTest, ConsecutiveReservationsStarveNoQueueOfFastCalls) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  for (int count = 0; count < 60; ++count) {
    fast_clients_.push_back(repeat_paced_increments(database, is_stopped_));
    run_for(16ms);
  }
  std::vector<Future<int>> slow_clients;
  while (slow_clients.size() < 6) {
    slow_clients.push_back(repeat_increments(
        connect_client(get_follower()), GetParam() * 1ms, [this](int) { return is_stopped_; }, kDefaultTimeout));
    run_for(GetParam() * 1ms / 6);
  }
  run_for(35s);
  EXPECT_GT(stop_fast_clients(), 600);
  for (Future<int>& client : slow_clients) EXPECT_TRUE(is_success(wait_for(std::move(client))));
}

INSTANTIATE_TEST_SUITE_P(Durations, SlowFunctionTest, testing::Values(350, 800, 1500));

TEST_F(HotKeyTest, ManySlowFunctionsAllCommit) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  std::vector<Future<int>> slow_clients;
  while (slow_clients.size() < 10) {
    slow_clients.push_back(repeat_increments(
        connect_client(get_follower()), 1500ms, [this](int) { return is_stopped_; }, kDefaultTimeout));
    run_for(150ms);
  }
  run_for(120s);
  is_stopped_ = true;
  int failure_count = 0;
  for (Future<int>& client : slow_clients) failure_count += !wait_for(std::move(client));
  EXPECT_EQ(failure_count, 0);
}

TEST_F(HotKeyTest, CooldownsStarveNoneOfTenSlowFunctions) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  std::vector<Future<int>> slow_clients;
  while (slow_clients.size() < 10) {
    slow_clients.push_back(
        repeat_increments(connect_client(get_follower()), 300ms, [this](int) { return is_stopped_; }, 10s));
    run_for(30ms);
  }
  run_for(60s);
  is_stopped_ = true;
  for (Future<int>& client : slow_clients) EXPECT_TRUE(is_success(wait_for(std::move(client))));
}

TEST_F(HotKeyTest, CooldownsStarveNoneOf24SlowFunctions) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  std::vector<Future<int>> slow_clients;
  while (slow_clients.size() < 24) {
    slow_clients.push_back(
        repeat_increments(connect_client(get_follower()), 150ms, [this](int) { return is_stopped_; }, 10s));
    run_for(6ms);
  }
  run_for(40s);
  is_stopped_ = true;
  for (Future<int>& client : slow_clients) EXPECT_TRUE(is_success(wait_for(std::move(client))));
}

TEST_F(HotKeyTest, ShortReservationsStarveNoQueueOfFastCalls) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  while (fast_clients_.size() < 300) {
    fast_clients_.push_back(repeat_paced_increments(database, is_stopped_));
    run_for(3ms);
  }
  std::vector<Future<int>> slow_clients;
  while (slow_clients.size() < 6) {
    slow_clients.push_back(
        repeat_increments(connect_client(get_follower()), 80ms, [this](int) { return is_stopped_; }, kDefaultTimeout));
    run_for(13ms);
  }
  run_for(20s);
  is_stopped_ = true;
  int failure_count = 0;
  for (Future<int>& client : fast_clients_) failure_count += !wait_for(std::move(client));
  for (Future<int>& client : slow_clients) EXPECT_TRUE(is_success(wait_for(std::move(client))));
  EXPECT_EQ(failure_count, 0);
}

TEST_F(HotKeyTest, ExpiredSlowCallsStarveNoFastCall) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database fast_database = connect_client(get_follower());
  while (fast_clients_.size() < 60) {
    fast_clients_.push_back(repeat_paced_increments(fast_database, is_stopped_));
    run_for(16ms);
  }
  const auto repeat_slow_calls = [this](Database database) -> Future<int> {
    while (!is_stopped_) (void)co_await repeat_increments(database, 800ms, [this](int) { return is_stopped_; });
    co_return 0;
  };
  for (int count = 0; count < 6; ++count) {
    fast_clients_.push_back(repeat_slow_calls(connect_client(get_follower())));
    run_for(130ms);
  }
  run_for(40s);
  is_stopped_ = true;
  int failure_count = 0;
  for (Future<int>& client : fast_clients_) failure_count += !wait_for(std::move(client));
  EXPECT_EQ(failure_count, 0);
}

TEST_F(HotKeyTest, UnrelatedSessionCommitIsHeldOnlyBriefly) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  while (fast_clients_.size() < 8) {
    fast_clients_.push_back(
        repeat_increments(connect_client(get_follower()), 800ms, [this](int) { return is_stopped_; }, kDefaultTimeout));
    run_for(130ms);
  }
  const Database database = connect_client(get_follower());
  const Session session = require_value(wait_for(database.open_session("actor")));
  const auto repeat_slow_calls = [&]() -> Future<int> {
    const auto function = [&](Transaction& transaction) { return increment_counter(transaction, database, 150ms); };
    while (!is_stopped_) (void)co_await session.run(function);
    co_return 0;
  };
  for (int count = 0; count < 4; ++count) fast_clients_.push_back(repeat_slow_calls());
  const auto add_to_other_key = [](Transaction& transaction) -> Future<void> { co_return transaction.add("other", 1); };
  Duration max_latency{};
  for (const Duration end_time = get_time() + 40s; get_time() < end_time; run_for(100ms)) {
    const Duration start_time = get_time();
    require_value(wait_for(session.run(add_to_other_key)));
    max_latency = std::max(max_latency, get_time() - start_time);
  }
  is_stopped_ = true;
  for (Future<int>& client : fast_clients_) std::ignore = wait_for(std::move(client));
  EXPECT_LT(to_milliseconds(max_latency), 3000);
}

TEST_F(HotKeyTest, FunctionThatReadsManyBusyRowsCommits) { EXPECT_TRUE(run_against_busy_rows({}, 10)); }

TEST_F(HotKeyTest, ScanFromCursorCommitsAgainstAppends) {
  start_cluster(get_default_options(), /*has_workload=*/false);
  const Database sender = connect_client(get_follower());
  const auto append_mail = [](Transaction& transaction) -> Future<void> {
    co_return transaction.append_row("mail/", "");
  };
  const auto repeat_appends = [&]() -> Future<int> {
    while (!is_stopped_) require_value(co_await sender.run(append_mail));
    co_return 0;
  };
  fast_clients_.push_back(repeat_appends());
  const Database database = connect_client(get_follower());
  const std::string cursor = "mail/" + std::string(sizeof(Version) - 1, '\0') + '\1';
  const auto read_mail = [&](Transaction& transaction) -> Future<void> {
    co_await transaction.get_range(cursor, "mail0");
    co_await database.sleep_for(50ms);
    co_return transaction.set("cursor", cursor);
  };
  EXPECT_TRUE(is_success(wait_for(database.run(read_mail, 1s))));
  stop_fast_clients();
}

TEST_F(HotKeyTest, FunctionWithBusyRowsAfterManyIdleRowsCommits) {
  ReadSet reads;
  for (int index = 0; index < 256; ++index) reads.add_key(fmt::format("idle/{:03}", index));
  const bool is_committed = run_against_busy_rows(reads, 0);
  EXPECT_TRUE(is_committed);
}

TEST_F(HotKeyTest, FunctionOfTwoSecondsCommitsAgainstFastClients) {
  start_fast_clients();
  const auto is_done = [](int count) { return count == 1; };
  const bool is_committed = wait_for(repeat_increments(connect_client(get_follower()), 2s, is_done, 10s)).has_value();
  stop_fast_clients();
  EXPECT_TRUE(is_committed);
}

// Expected to fail: the attempts of a caller's own retry loop share no reservation token.
TEST_F(HotKeyTest, ExpectedFailureRetryLoopWithoutRunCommitsAgainstFastClients) {
  start_fast_clients();
  const Database database = connect_client(get_follower());
  bool is_committed = false;
  for (int attempt_count = 0; attempt_count < 20 && !is_committed; ++attempt_count) {
    const Transaction transaction = database.begin();
    require_value(wait_for(increment_counter(transaction, database, 100ms)));
    is_committed = wait_for(transaction.commit()).has_value();
  }
  stop_fast_clients();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_committed), "is_committed");
}

}  // namespace
}  // namespace tillerkv::simulation
