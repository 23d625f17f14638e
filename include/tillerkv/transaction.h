#pragma once

#include <cstdint>
#include <exception>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>

#include "tillerkv/queue.h"
#include "tillerkv/reader.h"

namespace tillerkv {

class ActorHost;

struct BeginOptions {
  // Reads at the newest version that the node knows, which saves a round trip to the leader. The reads may then miss
  // acknowledged commits, and are provisional until the commit succeeds.
  bool allow_stale = false;
  // Bounds each call on the transaction.
  Timeout timeout = kDefaultTimeout;
};

struct CommitOptions {
  // A caller-owned identity; set both or neither. Its outcome is kept until Database::acknowledge_outcomes.
  std::string_view client_id = {};
  std::optional<std::uint64_t> sequence = {};
  // Default: the timeout given to `begin`.
  std::optional<Timeout> timeout = {};
};

struct CommitId {
  std::string client_id;
  std::uint64_t sequence = 0;

  bool operator==(const CommitId&) const = default;
};

// What became of one call of `run`.
struct RunOutcome {
  // std::nullopt while the call is in progress, or if it ended with its commit pending. Then pass commit_id to
  // Database::get_outcome.
  std::optional<bool> is_committed = false;
  // Set if the call wrote something, and has committed or ended with its commit pending.
  std::optional<CommitId> commit_id = {};
  Version version = 0;  // 0 unless committed.
};

// Receives the outcome of a `run`, however the call ends. A thread-safe handle; copies refer to the same record.
// Another `run` may use it only while is_committed is false.
class RunRecord {
 public:
  RunRecord();

  RunOutcome get_outcome() const;
  // For language bindings: records the run of `attempt`, or abandons that run and fails.
  Result<void> attach_run(const Transaction& attempt) const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// A read sees the transaction's earlier writes, over a snapshot that the first read chooses. Dropping a
// transaction without a commit discards it. After a call with an invalid argument, the commit fails with the same
// error.
class Transaction : public Reader {
 public:
  explicit Transaction(std::shared_ptr<client::TransactionState> state) : Reader(std::move(state)) {}

  // Writes are buffered. The commit repeats their errors, so these results may be ignored.
  Result<void> set(std::string_view key, std::string_view value) const;
  Result<void> clear(std::string_view key) const;
  Result<void> clear_range(std::string_view begin, std::string_view end) const;
  // Adds to a little-endian int64 without reading it. An absent key is 0, and overflow wraps.
  Result<void> add(std::string_view key, std::int64_t delta) const;
  // Replace such an integer by the maximum or minimum of it and `value`, without reading it. An absent key takes
  // `value`.
  Result<void> set_max(std::string_view key, std::int64_t value) const;
  Result<void> set_min(std::string_view key, std::int64_t value) const;
  // Sets `key` with its 8 bytes at `offset` replaced by the big-endian commit version. This transaction's own reads do
  // not see the row.
  Result<void> set_versionstamped_key(std::string_view key, std::uint32_t offset, std::string_view value) const;
  // Sets a versionstamped key: `prefix`, the commit version, and the big-endian 4-byte index of this call in the
  // transaction. The keys under `prefix` then sort in commit order, and concurrent appends never conflict.
  Result<void> append_row(std::string_view prefix, std::string_view value) const;
  // Logs `annotation`, of at most kMaxAnnotationBytes, with the commit's writes. The last call counts. A transaction
  // without writes logs nothing.
  Result<void> set_annotation(std::string_view annotation) const;
  // Adds a message for `consume`, or removes the pending one with an ID. Neither reads, so neither conflicts.
  Result<void> enqueue(std::string_view queue, std::string_view value, const EnqueueOptions& options = {}) const;
  Result<void> cancel_message(std::string_view queue, std::string_view message_id) const;
  // Makes the transaction conflict as if it had read [begin, end) at its snapshot. If no read chooses one, that is the
  // newest version that this client had seen at the first such call.
  Result<void> add_read_conflict_range(std::string_view begin, std::string_view end) const;

  // Waits for reads in progress, and fails if their continuations use the transaction. Yields the commit version; for
  // a read-only transaction, a version at which all its reads hold. After unknown_outcome, another call resends the
  // same commit. While a commit is in progress or after it is decided, another call yields the same result.
  // After a retryable refusal, another call starts a new attempt.
  Future<Version> commit(CommitOptions options = {}) const;

  // Makes the commit fail with invalid_argument and `reason`. Does nothing after the commit has been called.
  void invalidate(std::string_view reason) const;

  // 0 until a read has chosen the snapshot. An attempt in a cached session may also read at other versions.
  Version get_snapshot_version() const;
  // Set once a commit has been assigned an identity. Read-only transactions have none.
  std::optional<CommitId> get_commit_id() const;
  // The result of the last commit or validation, also of an attempt of `run`; std::nullopt if none has ended.
  std::optional<Result<Version>> get_commit_result() const;

  // The steps of `run`, for language bindings; see TransactionSource::begin_run. Any thread may call them.
  //
  //   Transaction attempt = source.begin_run(timeout);  // Fixes the call's position in a cached session's order.
  //   if (attempt.is_queued()) await attempt.wait_for_turn();
  //   loop: call the function with `attempt`; next = await attempt.finish_attempt(has_failed);
  //         without `next`, return the function's result or error; otherwise attempt = next.
  //
  // The error of an awaited step is the call's final error. In a cached session the steps complete only when it is the
  // attempt's turn, so a binding needs no queue of its own, and a rerun after another call's rejection is just `next`.

  // True if the function must not be called before wait_for_turn has succeeded. Always false without a cache.
  bool is_queued() const;
  // Call at most once, on the transaction from begin_run.
  Future<void> wait_for_turn() const;
  // Follows each call of the function. Commits, or only validates the reads if `has_function_failed`. Yields the
  // transaction for the next call, or std::nullopt if the function's own result or error is final.
  Future<std::optional<Transaction>> finish_attempt(bool has_function_failed) const;
  // Call at most once per `run`, on any attempt. Completes when the run ends, with the error of its last step, also
  // while the function is still running, as after a timeout. Yields the same result after the database has closed.
  Future<void> wait_for_run_end() const;
  // Cancels the `run` of this attempt, so that other runs do not wait for it. A submitted commit continues. Destroying
  // an unfinished attempt does the same. A step in progress then completes at once: with the result that it already
  // had, with unknown_outcome and the commit's identity, or with ErrorCode::cancelled.
  void abandon_run() const;

 private:
  friend ActorHost;
  friend QueueConsumer;
  friend RunRecord;
};

namespace detail {

template <typename T>
inline constexpr bool kIsFuture = false;
template <typename T>
inline constexpr bool kIsFuture<Future<T>> = true;

template <typename T, typename Function>
Future<T> run_asynchronously(Result<Transaction> first_attempt, Function function) {
  if (!first_attempt) co_return std::unexpected(std::move(first_attempt.error()));
  Transaction transaction = std::move(*first_attempt);
  if (transaction.is_queued()) {
    Future<void> turn = transaction.wait_for_turn();
    Result<void> started = co_await turn;
    if (!started) co_return std::unexpected(std::move(started.error()));
  }
  while (true) {
    const std::shared_ptr<Transaction> handle = share_attempt(transaction);
    Future<T> attempt = function(*handle);
    Result<T> result = co_await attempt;
    Future<std::optional<Transaction>> step = transaction.finish_attempt(!result);
    Result<std::optional<Transaction>> next = co_await step;
    if (!next) co_return std::unexpected(std::move(next.error()));
    if (!*next) co_return std::move(result);
    transaction = std::move(**next);
  }
}

template <typename FunctionResult, typename Function>
FunctionResult run_synchronously(Result<Transaction> first_attempt, Function& function) {
  if (!first_attempt) return std::unexpected(std::move(first_attempt.error()));
  Transaction transaction = std::move(*first_attempt);
  if (is_client_thread()) {
    Error error;
    error.message = "the blocking form of run was called on the client's thread: pass a function that returns a Future";
    return std::unexpected(std::move(error));
  }
  if (transaction.is_queued()) {
    if (Result<void> started = transaction.wait_for_turn().wait(); !started) {
      return std::unexpected(std::move(started.error()));
    }
  }
  while (true) {
    const std::shared_ptr<Transaction> handle = share_attempt(transaction);
    std::optional<FunctionResult> result;
    std::exception_ptr exception;
    try {
      result.emplace(function(*handle));
    } catch (...) {
      exception = std::current_exception();
    }
    Result<std::optional<Transaction>> next = transaction.finish_attempt(!result || !*result).wait();
    if (!next) return std::unexpected(std::move(next.error()));
    if (!*next && exception) std::rethrow_exception(exception);
    if (!*next) return std::move(*result);
    transaction = std::move(**next);
  }
}

template <typename Function>
auto run_attempts(Result<Transaction> first_attempt, Function&& function) {
  using FunctionResult = std::invoke_result_t<Function&, Transaction&>;
  if constexpr (kIsFuture<FunctionResult>) {
#if defined(__GNUC__) && !defined(__clang__) && __GNUC__ < 13
    static_assert(std::is_lvalue_reference_v<Function> || std::is_trivially_destructible_v<Function>,
                  "g++ 12 destroys a temporary lambda inside co_await twice: store the lambda in a variable");
#endif
    return log_unseen_failure(run_asynchronously<typename FunctionResult::ValueType>(std::move(first_attempt),
                                                                                     std::forward<Function>(function)));
  } else {
    return run_synchronously<FunctionResult>(std::move(first_attempt), function);
  }
}

}  // namespace detail

// The operations that Database and Session share.
template <typename Derived>
class TransactionSource {
 public:
  // By default, the transaction's snapshot includes every commit that was acknowledged before its first read.
  Transaction begin(const BeginOptions& options = {}) const {
    return static_cast<const Derived&>(*this).create_transaction(options, false);
  }
  Transaction begin(Timeout timeout) const { return begin({.timeout = timeout}); }

  // Calls `function(Transaction&)`, commits, and repeats both after a decided rejection, for at most `timeout`. The
  // writes of at most one call are applied. If the function fails, nothing is written, and its error or exception is
  // passed on once its reads are known to be current. A function that succeeds fails the run if a read is in progress,
  // or if a coroutine with the transaction as an argument is unfinished and has seen no watch start.
  // - A function that returns Future<T> is asynchronous, and `run` returns Future<T>.
  // - A function that returns Result<T> runs on the calling thread, and `run` blocks and returns Result<T>.
  template <typename Function>
  auto run(Function&& function, Timeout timeout = kDefaultTimeout) const {
    return detail::run_attempts(begin_run(timeout), std::forward<Function>(function));
  }
  // Also fills `record`.
  template <typename Function>
  auto run(Function&& function, const RunRecord& record, Timeout timeout = kDefaultTimeout) const {
    Result<Transaction> attempt = begin_run(timeout);
    if (Result<void> attached = record.attach_run(*attempt); !attached) attempt = std::unexpected(attached.error());
    return detail::run_attempts(std::move(attempt), std::forward<Function>(function));
  }

  // Calls `handler(Transaction&, const QueueMessage&)`, which returns Future<void>, for each message of `queue` that is
  // due. Its writes commit together with the removal of the message. Succeeds after a stop request or `close`.
  template <typename Handler>
  Future<void> consume(std::string_view queue, Handler handler, const ConsumeOptions& options = {}) const {
    const auto& source = static_cast<const Derived&>(*this);
    return detail::log_unseen_failure(
        detail::consume_messages(source, QueueConsumer(source, queue, options), std::move(handler)));
  }

  // For language bindings: returns the first transaction of a `run`, to be ended by Transaction::finish_attempt.
  Transaction begin_run(Timeout timeout = kDefaultTimeout) const {
    return static_cast<const Derived&>(*this).create_transaction({.allow_stale = true, .timeout = timeout}, true);
  }

 private:
  friend Derived;
  TransactionSource() = default;
};

}  // namespace tillerkv
