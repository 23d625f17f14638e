// The client on its own thread. No node is needed: nothing here waits for a reply.
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>
#include <latch>
#include <thread>

#include "runtime/posix_host.h"
#include "tillerkv/tillerkv.h"

namespace tillerkv {
namespace {

class ThreadTest : public testing::Test {
 protected:
  // Never started, so it holds a port and answers nothing.
  std::unique_ptr<PosixHost> silent_host = *PosixHost::create({.listen_address = "127.0.0.1:0"});
  std::optional<Database> database = *connect(fmt::format("127.0.0.1:{}", silent_host->get_listen_port()));
};

TEST_F(ThreadTest, WaitOnClientThreadFailsInsteadOfDeadlocking) {
  const Promise<void> promise;
  database->post([&, promise] { promise.set_result(database->sleep_for(1h).wait()); });
  EXPECT_EQ(promise.get_future().wait().error().code, ErrorCode::invalid_argument);
}

TEST_F(ThreadTest, LastHandleMayBeDestroyedOnClientThread) {
  Future<void> sleep = database->sleep_for(1h);
  const auto is_last_handle = std::make_shared<std::atomic<bool>>(false);
  database->post([copy = *database, is_last_handle] { is_last_handle->wait(false); });
  database.reset();
  *is_last_handle = true;
  is_last_handle->notify_one();
  EXPECT_EQ(sleep.wait().error().code, ErrorCode::closed);
}

TEST_F(ThreadTest, CloseEndsCallsOfAllThreads) {
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      Result<void> result;
      while (result) result = database->sleep_for(0s).wait();
      EXPECT_EQ(result.error().code, ErrorCode::closed);
    });
  }
  EXPECT_TRUE(database->sleep_for(10ms).wait());
  database->close();
}

TEST_F(ThreadTest, BlockingRunRethrowsException) {
  EXPECT_THROW(static_cast<void>(database->run([](Transaction&) -> Result<int> { throw std::range_error("failed"); })),
               std::range_error);
}

TEST_F(ThreadTest, CallOnClientThreadDoesNotOvertakeEarlierCall) {
  const Transaction transaction = database->begin(10ms);
  ASSERT_TRUE(transaction.set("key", "value"));
  std::latch has_called(1);
  database->post([&] {
    has_called.wait();
    std::ignore = transaction.commit();
  });
  Future<Version> commit = transaction.commit({.client_id = "shop", .sequence = 7});
  has_called.count_down();
  EXPECT_EQ(commit.wait().error().code, ErrorCode::unknown_outcome);
  EXPECT_EQ(transaction.get_commit_id(), (CommitId{"shop", 7}));
}

TEST_F(ThreadTest, PostedReadDoesNotSeeLaterWrite) {
  for (const bool is_watch : {false, true}) {
    const Transaction transaction = database->begin();
    ASSERT_TRUE(transaction.set("key", "earlier"));
    const auto has_called = std::make_shared<std::latch>(1);
    database->post([=] {
      has_called->wait();
      EXPECT_TRUE(transaction.set("key", "later"));
      is_watch ? static_cast<void>(transaction.watch("key")) : static_cast<void>(transaction.get("key"));
    });
    Future<std::optional<std::string>> read = transaction.get("key");
    has_called->count_down();
    EXPECT_EQ(read.wait().value(), "earlier") << "is_watch: " << is_watch;
  }
}

TEST_F(ThreadTest, CloseInCallbackRefusesCallsAndRunsNoOtherCallback) {
  const Promise<void> promise;
  database->post([&, promise] {
    Future<void> sleep = database->sleep_for(1h);
    database->close();
    EXPECT_FALSE(sleep.await_ready());
    EXPECT_EQ(database->sleep_for(1h).wait().error().code, ErrorCode::closed);
    sleep.then([promise](Result<void> result) { promise.set_result(std::move(result)); });
  });
  EXPECT_EQ(promise.get_future().wait().error().code, ErrorCode::closed);
}

TEST_F(ThreadTest, ConcurrentClosesReleaseDescriptors) {
  const auto count_descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  database.reset();
  const auto initial_count = count_descriptors();
  database = *connect(fmt::format("127.0.0.1:{}", silent_host->get_listen_port()));
  const std::jthread other_thread([&] { database->close(); });
  database->post([&] { database->close(); });
  database->close();
  EXPECT_LE(count_descriptors(), initial_count);
}

// A function that only waits needs no node.
Future<void> start_slow_run(const Database& database, Result<void> result = {}) {
  return database.run([sleep = std::make_shared<Future<void>>(database.sleep_for(50ms)),
                       result = std::move(result)](Transaction&) -> Future<void> {
    co_await *sleep;
    co_return result;
  });
}

TEST_F(ThreadTest, DestructionFinishesAcceptedRun) {
  Future<void> run = start_slow_run(*database);
  database.reset();
  EXPECT_TRUE(run.wait());
}

TEST_F(ThreadTest, CloseInCallbackFinishesAcceptedRun) {
  Future<void> run = start_slow_run(*database);
  database->post([copy = *database] { copy.close(); });
  EXPECT_TRUE(run.wait());
}

TEST_F(ThreadTest, ExitFinishesAcceptedRunAndLogsItsUnseenFailure) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto exit_during_run = [&] {
    std::ignore = start_slow_run(*database, std::unexpected(Error{.message = "no sword"}));
    std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  };
  EXPECT_EXIT(exit_during_run(), testing::ExitedWithCode(0), "Future was discarded.*no sword");
}

// The exit handlers of a library that is first used after `connect` run before the client's own.
TEST_F(ThreadTest, RunMayEnqueueMessageWithIdDuringExit) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto enqueue_message = [&](Transaction& transaction) -> Future<void> {
    std::ignore = co_await database->sleep_for(200ms);
    std::ignore = transaction.enqueue("mail", "gift", {.message_id = "alice"});
    co_return std::unexpected(Error{.message = "the function has ended"});
  };
  const auto exit_during_run = [&] {
    std::ignore = database->begin().enqueue("mail", "gift", {.message_id = "alice"});
    std::ignore = database->run(enqueue_message);
    std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  };
  EXPECT_EXIT(exit_during_run(), testing::ExitedWithCode(0), "the function has ended");
}

TEST_F(ThreadTest, PendingFutureFailsInForkedChild) {
  // A sanitizer's allocator is usable in the child only if no other thread is running.
  database->close();
  Future<void> future = Promise<void>().get_future();
  const pid_t child_id = ::fork();
  if (child_id == 0) {
    future.then([](const Result<void>& result) { ::_exit(result.error().code != ErrorCode::closed); });
    ::_exit(2);
  }
  int status = 0;
  ASSERT_EQ(::waitpid(child_id, &status, 0), child_id);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace tillerkv
