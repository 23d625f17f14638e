#include "tests/unit/client/client_fixture.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

Future<void> add_item(Transaction transaction) {
  const auto items = co_await transaction.get("bob");
  if (!items) co_return std::unexpected(items.error());
  co_return transaction.set("bob", items->value_or("") + "sword");
}

class RunTest : public ClientFixture {
 protected:
  // Finishes an attempt that reads and writes key "bob".
  Future<std::optional<Transaction>> finish_update(const Transaction& attempt) {
    EXPECT_TRUE(wait_for(add_item(attempt)));
    return attempt.finish_attempt(/*has_function_failed=*/false);
  }

  // Returns the attempt that follows `conflict_count` conflicts on key "bob". After two, it heads that key's queue.
  Transaction begin_contended_run(int conflict_count, bool is_reserved = false) {
    Transaction attempt = database.begin_run();
    for (int index = 0; index < conflict_count; ++index) {
      first.add_error(ErrorCode::conflict, /*was_forwarded=*/true);
      first.script.back()->mutable_conflict_range()->set_begin("bob");
      first.script.back()->set_is_reserved(is_reserved && index + 1 == conflict_count);
      attempt = wait_for(finish_update(attempt)).value().value();
    }
    return attempt;
  }

  Duration measure_update() {
    const Instant start_time = loop.get_time();
    EXPECT_TRUE(wait_for(database.run(add_item)));
    return loop.get_time() - start_time;
  }
};

TEST_F(RunTest, FailsIfFunctionReturnsWithReadInProgress) {
  const auto give_item = [](Transaction& transaction) -> Future<void> {
    std::ignore = add_item(transaction);
    co_return transaction.clear("alice");
  };
  EXPECT_THAT(wait_for(database.run(give_item)), HasError(ErrorCode::invalid_argument, false));
  scheduler.run_for(1s);
  EXPECT_THAT(first.commits, testing::IsEmpty());
}

TEST_F(RunTest, ReportsIgnoredInvalidCallOnlyIfReadsAreCurrent) {
  for (const bool has_watch : {false, true}) {
    for (const bool is_stale : {false, true}) {
      first.script.clear();
      if (is_stale) first.add_error(ErrorCode::conflict, /*was_forwarded=*/true);
      std::vector<Transaction> attempts;
      const Result<void> result = wait_for(database.run([&](Transaction& transaction) -> Future<void> {
        attempts.push_back(transaction);
        co_await add_item(transaction);
        if (has_watch) std::ignore = transaction.watch("mail");
        std::ignore = transaction.clear_range("b", attempts.size() == 1 ? "a" : "c");
        co_return {};
      }));
      EXPECT_EQ(result.has_value(), is_stale);
      EXPECT_EQ(attempts.size(), is_stale ? 2 : 1);
      if (is_stale) continue;
      EXPECT_THAT(result, HasError(ErrorCode::invalid_argument, false));
      EXPECT_THAT(attempts[0].get_commit_result().value(), HasError(ErrorCode::invalid_argument, false));
    }
  }
  EXPECT_EQ(database.get_statistics().commit_attempt_count, 2);
}

TEST_F(RunTest, ReportsExcessiveSizeOnlyIfReadsAreCurrent) {
  for (const bool is_stale : {false, true}) {
    if (is_stale) first.add_error(ErrorCode::conflict, /*was_forwarded=*/true);
    int attempt_count = 0;
    const Result<void> result = wait_for(database.run([&](Transaction& transaction) -> Future<void> {
      if (++attempt_count > 1) co_return co_await add_item(transaction);
      // Only the sum of the reads and the writes exceeds the limit.
      for (std::size_t index = 0; index < kMaxTransactionBytes / 1500; ++index) {
        const std::string key = std::to_string(index) + std::string(1000, 'k');
        co_await transaction.get(key);
        EXPECT_TRUE(transaction.set(key, ""));
      }
      co_return {};
    }));
    EXPECT_EQ(attempt_count, is_stale ? 2 : 1);
    EXPECT_TRUE(is_stale ? result.has_value() : !result && result.error().code == ErrorCode::too_large);
  }
}

TEST_F(RunTest, CommitFailsIfContinuationOfReadWrites) {
  const Transaction transaction = database.begin({.allow_stale = true});
  ASSERT_TRUE(transaction.clear("alice"));
  std::ignore = add_item(transaction);
  EXPECT_THAT(wait_for(transaction.commit()), HasError(ErrorCode::invalid_argument, false));
  EXPECT_THAT(first.commits, testing::IsEmpty());
}

TEST_F(RunTest, OnlyFirstReadOfFreshBeginAsksLeader) {
  ASSERT_TRUE(wait_for(add_item(database.begin_run())));
  ASSERT_TRUE(wait_for(add_item(database.begin({.allow_stale = true}))));
  EXPECT_THAT(first.commits, testing::IsEmpty());

  const Transaction transaction = database.begin();
  auto first_read = transaction.get("alice");
  ASSERT_TRUE(wait_for(transaction.get("bob")));
  ASSERT_EQ(first.commits.size(), 1);
  EXPECT_EQ(first.commits[0].kind(), proto::CommitRequest::VALIDATE);
  EXPECT_TRUE(first.reads.at(2).starts_transaction());
  EXPECT_EQ(first.reads.at(2).known_point().version() + 1, transaction.get_snapshot_version());
}

TEST_F(RunTest, DestroyedAttemptReleasesHotKey) {
  begin_contended_run(2);
  EXPECT_LT(measure_update(), 100ms);
}

TEST_F(RunTest, AbandonedRunsReleaseHotKeyWhileTheirHandlesLive) {
  const Transaction head = begin_contended_run(2);
  std::vector<Transaction> attempts;
  std::vector<Future<std::optional<Transaction>>> steps;
  steps.reserve(10);
  for (int index = 0; index < 10; ++index) steps.push_back(finish_update(attempts.emplace_back(database.begin_run())));
  head.abandon_run();
  // The caller of this run never receives its next attempt.
  ASSERT_TRUE(scheduler.run_until([&] { return steps.front().await_ready(); }, 100ms));
  for (const Transaction& attempt : attempts) attempt.abandon_run();
  EXPECT_LT(measure_update(), 100ms);
}

TEST_F(RunTest, AbandonedRunReleasesReservation) {
  begin_contended_run(3, /*is_reserved=*/true).abandon_run();
  scheduler.run_for(50ms);
  ASSERT_EQ(first.commits.size(), 4);
  EXPECT_EQ(first.commits[3].kind(), proto::CommitRequest::VALIDATE);
  EXPECT_EQ(first.commits[3].reservation_token(), first.commits[2].reservation_token());
}

TEST_F(RunTest, AbandonedRunKeepsOutcomeOfPendingCommit) {
  const Transaction attempt = begin_contended_run(1);
  Future<std::optional<Transaction>> step = finish_update(attempt);
  attempt.abandon_run();
  const Result<void> result = wait_for(attempt.wait_for_run_end());
  ASSERT_THAT(result, HasError(ErrorCode::unknown_outcome, false));
  EXPECT_THAT(wait_for(std::move(step)), HasError(ErrorCode::unknown_outcome, false));
  scheduler.run_for(1s);
  EXPECT_EQ(first.commits.back().client_id(), result.error().client_id);
  EXPECT_EQ(first.commits.back().sequence(), result.error().sequence);
  ASSERT_TRUE(commit_write(database));
  EXPECT_NE(first.commits.back().client_id(), result.error().client_id);
}

TEST_F(RunTest, AbandonedRunOfSessionIsNotAcknowledged) {
  const Session session = open_session();
  const Transaction attempt = session.begin_run();
  std::ignore = finish_update(attempt);
  attempt.abandon_run();
  const Result<void> result = wait_for(attempt.wait_for_run_end());
  ASSERT_THAT(result, HasError(ErrorCode::unknown_outcome, false));
  ASSERT_TRUE(wait_for(session.close()));
  EXPECT_GT(first.commits.back().delivered_first(), result.error().sequence);
}

TEST_F(RunTest, AbandonedRunThatWaitsForEarlierCommitIsNeverSent) {
  const Session session = open_session();
  const Transaction earlier = session.begin();
  std::ignore = earlier.get("key");
  std::ignore = earlier.commit();
  const Transaction attempt = session.begin_run();
  ASSERT_TRUE(attempt.set("key", "value"));
  std::ignore = attempt.finish_attempt(/*has_function_failed=*/false);
  attempt.abandon_run();
  EXPECT_THAT(wait_for(attempt.wait_for_run_end()), HasError(ErrorCode::cancelled, true));
  scheduler.run_for(1s);
  EXPECT_THAT(first.commits, testing::Each(testing::Property(&proto::CommitRequest::mutations, "")));
}

TEST_F(RunTest, FirstAttemptReportsSuccessOfLaterOneAfterClose) {
  const Transaction attempt = database.begin_run();
  first.add_error(ErrorCode::conflict, /*was_forwarded=*/true);
  ASSERT_TRUE(wait_for(detail::run_asynchronously<void>(attempt, add_item)));
  attempt.abandon_run();
  scheduler.run_for(1ms);
  database.close();
  EXPECT_TRUE(wait_for(attempt.wait_for_run_end()));
}

TEST_F(RunTest, RunEndsAtTimeoutWhileFunctionIsRunning) {
  const Transaction attempt = database.begin_run(1s);
  ASSERT_TRUE(attempt.set("key", "value"));
  EXPECT_THAT(wait_for(attempt.wait_for_run_end()), HasError(ErrorCode::timeout, true));
  EXPECT_THAT(wait_for(attempt.finish_attempt(/*has_function_failed=*/false)), HasError(ErrorCode::timeout, true));
  EXPECT_THAT(first.commits, testing::IsEmpty());
}

TEST_F(RunTest, SlowAttemptIsSubmittedAfterItsTicketHasExpired) {
  const Transaction head = begin_contended_run(2);
  const Transaction successor = wait_for(finish_update(database.begin_run())).value().value();
  EXPECT_FALSE(wait_for(finish_update(head)).value());
  EXPECT_EQ(database.get_statistics().commit_count, 1);
}

TEST_F(RunTest, AttemptThatEndsAfterAbandonRunIsNeverSent) {
  const Transaction attempt = database.begin_run();
  ASSERT_TRUE(attempt.set("key", "value"));
  attempt.abandon_run();
  EXPECT_THAT(wait_for(attempt.finish_attempt(/*has_function_failed=*/false)), HasError(ErrorCode::cancelled, true));
  scheduler.run_for(1s);
  EXPECT_THAT(first.commits, testing::IsEmpty());
}

}  // namespace
}  // namespace tillerkv
