// One client with slow, large or expensive transactions must not delay the small commits of the others.
#include "common/test_hooks.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

class ClientIsolationTest : public Scenario {
 protected:
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.table.log.storage.segment_bytes = 4 << 20;
    start_cluster(options, /*has_workload=*/false);
  }

  // Writes one of `key_count` players in each `interval`, until `is_done`. Returns the p99 latency in ms.
  std::int64_t measure_game_p99_ms(int key_count, Duration interval, absl::FunctionRef<bool()> is_done) {
    const Database game = connect_client(get_follower());
    std::vector<Duration> latencies;
    std::size_t count = 0;
    for (; !is_done(); ++count, run_for(interval)) {
      set_value(game, fmt::format("player/{}", count % key_count), "x")
          .then([&, start_time = get_time()](const Result<Version>& result) {
            EXPECT_TRUE(is_success(result));
            latencies.push_back(get_time() - start_time);
          });
    }
    wait_until([&] { return latencies.size() == count; }, 60s);
    std::ranges::sort(latencies);
    return to_milliseconds(latencies[count * 99 / 100]);
  }

  // Reads all players, computes for `duration`, and writes one row.
  Future<void> write_report(Transaction& transaction, Database database, Duration duration) {
    ++attempt_count_;
    if (const auto rows = co_await transaction.get_range("player/", "player0"); !rows) {
      co_return std::unexpected(rows.error());
    }
    co_await database.sleep_for(duration);
    co_return transaction.set("report", "done");
  }

  void expect_failed_report(Future<void> report) {
    EXPECT_LT(measure_game_p99_ms(100, 2ms, [&] { return report.await_ready(); }), 20);
    const Result<void> result = wait_for(std::move(report));
    ASSERT_EQ(get_result_name(result), "conflict");
    EXPECT_FALSE(result.error().is_retryable);
    EXPECT_THAT(result.error().message, testing::HasSubstr("read from a snapshot, or use smaller transactions"));
    EXPECT_EQ(attempt_count_, 4);
  }

  int attempt_count_ = 0;
};

TEST_F(ClientIsolationTest, SlowRunOverBusyKeysFailsAndDelaysFewCommits) {
  const Database database = connect_client(get_follower(1));
  expect_failed_report(database.run([&](Transaction& transaction) { return write_report(transaction, database, 1s); }));
}

TEST_F(ClientIsolationTest, SlowRunOfCachedSessionFailsLikewise) {
  const Database database = connect_client(get_follower(1));
  const Session session = require_value(wait_for(database.open_session("job", {.cache_ranges = {{"report", "s"}}})));
  expect_failed_report(session.run([&](Transaction& transaction) { return write_report(transaction, database, 1s); }));
}

TEST_F(ClientIsolationTest, ShortRunOverBusyKeysCommits) {
  const Database database = connect_client(get_follower(1));
  Future<void> report =
      database.run([&](Transaction& transaction) { return write_report(transaction, database, 10ms); });

  measure_game_p99_ms(100, 50us, [&] { return report.await_ready(); });

  EXPECT_TRUE(is_success(wait_for(std::move(report))));
  EXPECT_EQ(attempt_count_, 4);
}

TEST_F(ClientIsolationTest, LargeCommitsOnSaturatedLogDelayNoSmallOnes) {
  constexpr double kLinkBytesPerSecond = 60e6;
  constexpr int kUploadCount = 300;
  for (const Machine& table : get_cluster().get_tables()) {
    get_network().set_bandwidth(get_leader().address, table.address, kLinkBytesPerSecond);
  }
  const Database uploader = connect_client(get_follower(1));
  int started_count = 0;
  int finished_count = 0;
  const Duration start_time = get_time();

  const std::int64_t p99_ms = measure_game_p99_ms(100, 2ms, [&] {
    for (; get_time() > start_time + 10ms && started_count < kUploadCount; ++started_count) {
      set_value(uploader, fmt::format("save/{}", started_count % 4), std::string(100'000, 'x'))
          .then([&](const Result<Version>& result) { finished_count += is_success(result) ? 1 : 0; });
    }
    return finished_count == kUploadCount;
  });

  EXPECT_LT(p99_ms, 30);
  // The link alone needs 500 ms.
  EXPECT_LT(to_milliseconds(get_time() - start_time), 800);
}

TEST_F(ClientIsolationTest, DelayedExpensiveCommitsLandAfterGameHasStopped) {
  require_value(wait_for(set_value(connect_client(get_follower()), "player/0", "x")));
  const Database cleaner = connect_client(get_follower(1));
  std::vector<Future<Version>> commits;
  for (int count = 0; count < 3; ++count) {
    const Transaction transaction = cleaner.begin();
    for (int index = 0; index < 1000; ++index) {
      require_value(transaction.clear_range(fmt::format("mail/{}/", index), fmt::format("mail/{}0", index)));
    }
    commits.push_back(transaction.commit());
  }
  const Duration start_time = get_time();

  for (Future<Version>& commit : commits) EXPECT_TRUE(is_success(wait_for(std::move(commit))));

  EXPECT_GT(probe_counts["expensive_request_delayed"], 0);
  EXPECT_LT(to_milliseconds(get_time() - start_time), 200);
}

// Their pauses add up to more than the 10 s for which a node holds a commit.
TEST_F(ClientIsolationTest, BacklogOfExpensiveCommitsWaitsInItsClient) {
  constexpr int kCommitCount = 70;
  const Database cleaner = connect_client(get_follower(1));
  const std::string prefix(100, 'm');
  const auto clear_mail = [&](Transaction& transaction) -> Future<void> {
    for (int index = 0; index < 2500; ++index) {
      require_value(transaction.clear_range(fmt::format("{}{}/", prefix, index), fmt::format("{}{}0", prefix, index)));
    }
    co_return Result<void>();
  };
  int started_count = 0;
  int finished_count = 0;
  const Duration start_time = get_time();

  measure_game_p99_ms(100, 50ms, [&] {
    for (; get_time() > start_time && started_count < kCommitCount; ++started_count) {
      cleaner.run(clear_mail, 60s).then([&](const Result<void>& result) {
        EXPECT_TRUE(is_success(result));
        ++finished_count;
      });
    }
    return finished_count == kCommitCount;
  });

  EXPECT_EQ(probe_counts["held_commit_expired"], 0);
}

}  // namespace
}  // namespace tillerkv::simulation
