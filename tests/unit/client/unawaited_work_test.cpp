// Functions of `run` that return before the work that they have started.
#include "tests/unit/client/client_fixture.h"

namespace tillerkv {
namespace {

using UnawaitedWorkTest = ClientFixture;

Future<void> write_after_read(Transaction& transaction) {
  co_await transaction.get("bob");
  co_return transaction.set("bob", "late");
}

template <typename Argument>
Future<void> write_after(Future<void> event, Argument transaction) {
  co_await event;
  co_return transaction.set("bob", "late");
}

Future<void> clear_alice(Transaction& transaction) { co_return transaction.clear("alice"); }

Future<void> write_and_notify(Transaction& transaction, Promise<void> promise) {
  promise.set_result(co_await write_after_read(transaction));
  co_return {};
}

Future<Version> wait_for_mail(Transaction& transaction) { co_return co_await transaction.watch("mail"); }

TEST_F(UnawaitedWorkTest, CoroutineOfFailedRunCannotWriteToAnotherRun) {
  std::optional<Future<void>> late_write;
  const auto function = [&](Transaction& transaction) {
    if (late_write) return database.sleep_for(1s);
    late_write = write_after_read(transaction);
    return clear_alice(transaction);
  };
  EXPECT_THAT(wait_for(database.run(function)), HasError(ErrorCode::invalid_argument, false));
  EXPECT_TRUE(wait_for(database.run(function)));
  EXPECT_THAT(wait_for(std::move(*late_write)), HasError(ErrorCode::invalid_argument, false));
  EXPECT_THAT(first.commits, testing::IsEmpty());
}

TEST_F(UnawaitedWorkTest, CallbackOfFailedRunCannotWriteToAnotherRun) {
  bool has_started_read = false;
  Result<void> late_write;
  const auto function = [&](Transaction& transaction) {
    if (std::exchange(has_started_read, true)) return database.sleep_for(1s);
    transaction.get("bob").then([&](const auto&) { late_write = transaction.set("bob", "late"); });
    return clear_alice(transaction);
  };
  EXPECT_THAT(wait_for(database.run(function)), HasError(ErrorCode::invalid_argument, false));
  EXPECT_TRUE(wait_for(database.run(function)));
  EXPECT_THAT(late_write, HasError(ErrorCode::invalid_argument, false));
  EXPECT_THAT(first.commits, testing::IsEmpty());
}

TEST_F(UnawaitedWorkTest, CoroutineOfRejectedAttemptCannotWriteToNextAttempt) {
  const Session session = open_cached_session();
  first.add_error(ErrorCode::aborted, /*was_forwarded=*/true);
  std::optional<Future<void>> late_write;
  EXPECT_TRUE(wait_for(session.run([&](Transaction& transaction) {
    if (late_write) return database.sleep_for(2s);
    late_write = write_after<Transaction&>(database.sleep_for(1s), transaction);
    return clear_alice(transaction);
  })));
  EXPECT_THAT(wait_for(std::move(*late_write)), HasError(ErrorCode::invalid_argument, false));
}

TEST_F(UnawaitedWorkTest, CoroutineThatWaitsForAnotherEventFailsRun) {
  const Session session = open_cached_session();
  for (const bool is_reference : {false, true}) {
    const auto function = [&](Transaction& transaction) {
      std::ignore = is_reference ? write_after<const Transaction&>(database.sleep_for(1s), transaction)
                                 : write_after<Transaction>(database.sleep_for(1s), transaction);
      return clear_alice(transaction);
    };
    ASSERT_THAT(wait_for(database.run(function)), HasError(ErrorCode::invalid_argument, false));
    ASSERT_THAT(wait_for(session.run(function)), HasError(ErrorCode::invalid_argument, false));
  }
  scheduler.run_for(2s);
  EXPECT_THAT(first.commits, testing::Each(testing::Property(&proto::CommitRequest::mutations, "")));
}

TEST_F(UnawaitedWorkTest, CoroutineMayResumeFunctionAsItsLastAction) {
  EXPECT_TRUE(wait_for(database.run([](Transaction& transaction) {
    const Promise<void> promise;
    std::ignore = write_and_notify(transaction, promise);
    return promise.get_future();
  })));
  EXPECT_EQ(first.commits.size(), 1);
}

TEST_F(UnawaitedWorkTest, CoroutineMayAwaitWatchAfterRun) {
  EXPECT_TRUE(wait_for(database.run([](Transaction& transaction) {
    Future<void> result = clear_alice(transaction);
    std::ignore = wait_for_mail(transaction);
    return result;
  })));
  EXPECT_EQ(first.commits.size(), 1);
}

// The second call of the function reuses the address of the first call's argument, as an allocator does with a frame.
TEST_F(UnawaitedWorkTest, CoroutineWithReferenceToDestroyedCopyCannotWriteToAnotherRun) {
  const Session session = open_cached_session();
  for (const bool is_cached : {false, true}) {
    for (const bool has_function_failed : {false, true}) {
      std::optional<Transaction> copy;
      std::optional<Future<void>> late_write;
      const auto function = [&](const Transaction& transaction) -> Future<void> {
        copy.emplace(transaction);
        if (late_write) co_return co_await database.sleep_for(2s);
        late_write = write_after<Transaction&>(database.sleep_for(1s), *copy);
        copy.reset();
        co_return has_function_failed ? std::unexpected(Error()) : Result<void>();
      };
      EXPECT_FALSE(wait_for(is_cached ? session.run(function) : database.run(function)));
      EXPECT_TRUE(wait_for(database.run(function)));
      EXPECT_THAT(wait_for(std::move(*late_write)), HasError(ErrorCode::invalid_argument, false));
    }
  }
  EXPECT_THAT(first.commits, testing::Each(testing::Property(&proto::CommitRequest::mutations, "")));
}

TEST_F(UnawaitedWorkTest, NestedCoroutinesOfFunctionWithValueParameterCannotWriteToAnotherRun) {
  std::optional<Future<void>> late_write;
  const auto function = [&](Transaction transaction) -> Future<void> {
    if (late_write) co_return co_await database.sleep_for(1s);
    late_write = write_after<Transaction&>(write_after_read(transaction), transaction);
    co_return transaction.clear("alice");
  };
  EXPECT_THAT(wait_for(database.run(function)), HasError(ErrorCode::invalid_argument, false));
  EXPECT_TRUE(wait_for(database.run(function)));
  EXPECT_THAT(wait_for(std::move(*late_write)), HasError(ErrorCode::invalid_argument, false));
  EXPECT_THAT(first.commits, testing::IsEmpty());
}

TEST_F(UnawaitedWorkTest, CoroutineThatIsStoppedJustAfterFunctionReturnsFailsRun) {
  const Session session = open_cached_session();
  for (const bool is_cached : {false, true}) {
    const Promise<void> function_event;
    const Promise<void> coroutine_event;
    const auto function = [&](Transaction transaction) -> Future<void> {
      std::ignore = write_after<Transaction&>(coroutine_event.get_future(), transaction);
      co_await function_event.get_future();
      co_return transaction.clear("alice");
    };
    Future<void> run = is_cached ? session.run(function) : database.run(function);
    scheduler.run_for(1s);
    database.sleep_for(1s).then([&](const Result<void>&) {
      function_event.set_result({});
      coroutine_event.set_result({});
    });
    EXPECT_THAT(wait_for(std::move(run)), HasError(ErrorCode::invalid_argument, false));
  }
  EXPECT_THAT(first.commits, testing::Each(testing::Property(&proto::CommitRequest::mutations, "")));
}

// Until its coroutine resumes, this correct program makes the same calls as the mistaken one in the next test.
TEST_F(UnawaitedWorkTest, FunctionMayAwaitDiscardedCoroutineThatNoLongerUsesDestroyedCopy) {
  const auto read_and_notify = [](const Transaction& transaction, Promise<void> promise) -> Future<void> {
    co_await transaction.get("bob");
    promise.set_result({});
    co_return {};
  };
  const auto function = [&](const Transaction& transaction) -> Future<void> {
    const Promise<void> promise;
    std::ignore = read_and_notify(Transaction(transaction), promise);
    co_await promise.get_future();
    co_return transaction.clear("alice");
  };
  EXPECT_TRUE(wait_for(database.run(function)));
  EXPECT_EQ(first.commits.size(), 1);
}

// A dangling reference is the caller's error. The coroutine must resume, because the function may be waiting for it.
TEST_F(UnawaitedWorkTest, DiscardedCoroutineWithReferenceToDestroyedCopyLeavesRunningFunction) {
  std::optional<Transaction> copy;
  const auto function = [&](const Transaction& transaction) -> Future<void> {
    std::ignore = write_after<Transaction&>(database.sleep_for(1s), copy.emplace(transaction));
    copy.emplace(database.begin());
    co_await database.sleep_for(2s);
    co_return transaction.clear("alice");
  };
  const bool is_committed = wait_for(database.run(function)).has_value();
  ASSERT_TRUE(is_committed);
  EXPECT_FALSE(first.commits.back().mutations().contains("bob"));
}

// The library does not see a captured reference, and the call is one on the other transaction.
TEST_F(UnawaitedWorkTest, CallbackWithReferenceToDestroyedCopyUsesTransactionAtThatAddress) {
  std::optional<Transaction> copy;
  bool is_written = false;
  EXPECT_FALSE(wait_for(database.run([&](Transaction& transaction) {
    Transaction& reference = copy.emplace(transaction);
    reference.get("bob").then([&](const auto&) { is_written = reference.set("bob", "late").has_value(); });
    copy.emplace(database.begin());
    return clear_alice(transaction);
  })));
  scheduler.run_for(1s);
  EXPECT_TRUE(is_written);
}

TEST_F(UnawaitedWorkTest, CoroutinesThatNoLongerUseDestroyedCopyContinue) {
  std::optional<Future<Version>> watch;
  const auto watch_mail = [](const Transaction& transaction) -> Future<Version> {
    co_return co_await transaction.watch("mail");
  };
  const auto read_alice = [](const Transaction& transaction) -> Future<std::optional<std::string>> {
    co_return co_await transaction.get("alice");
  };
  EXPECT_TRUE(wait_for(database.run([&](const Transaction& transaction) {
    watch = watch_mail(Transaction(transaction));
    return read_alice(Transaction(transaction));
  })));
  database.close();
  EXPECT_EQ(wait_for(std::move(*watch)).error().code, ErrorCode::closed);
}

// Until its commit, this correct program makes the same calls as the mistaken one in the next test.
TEST_F(UnawaitedWorkTest, CallbackMayHoldTransactionToAbandonRun) {
  EXPECT_TRUE(wait_for(database.run([&](Transaction& transaction) {
    database.sleep_for(1s).then([transaction](const Result<void>&) { transaction.abandon_run(); });
    return clear_alice(transaction);
  })));
  EXPECT_EQ(first.commits.size(), 1);
}

TEST_F(UnawaitedWorkTest, CallAfterCommitFailsAndEarlierWritesStand) {
  Result<void> late_write;
  EXPECT_TRUE(wait_for(database.run([&](Transaction& transaction) {
    database.sleep_for(1s).then([&, transaction](const Result<void>&) { late_write = transaction.set("bob", "late"); });
    return clear_alice(transaction);
  })));
  scheduler.run_for(2s);
  EXPECT_THAT(late_write, HasError(ErrorCode::invalid_argument, false));
  ASSERT_EQ(first.commits.size(), 1);
  EXPECT_FALSE(first.commits.back().mutations().contains("bob"));
}

}  // namespace
}  // namespace tillerkv
