// The result of an asynchronous operation, consumed by a callback, by co_await, or by a blocking wait.
#pragma once

#include <atomic>
#include <coroutine>
#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "tillerkv/error.h"

namespace tillerkv {

template <typename T>
class Future;
template <typename T>
class Promise;
class Reader;
class Transaction;

namespace client {
class TransactionState;
}  // namespace client

namespace detail {

// True on the thread of any connected Database.
bool is_client_thread();
// Returns an application_error that describes the exception being handled.
Error describe_current_exception();
// Incremented in the child of each fork after the first `connect`.
extern std::atomic<std::uint32_t> fork_count;
// Returns the error of an object that was created before a fork.
Error make_fork_error();
// Writes a line to standard error.
void log_discarded_error(const Error& error);
// Returns `future`, whose error is logged if nobody consumes it.
template <typename T>
Future<T> log_unseen_failure(Future<T> future) {
  future.state_->logs_failure = true;
  return future;
}
// Returns the handle that `run` passes to its function. Its address stays valid during the attempt's reads.
std::shared_ptr<Transaction> share_attempt(Transaction attempt);

// The attempt of `run` that a coroutine has as an argument.
struct RetainedAttempt {
  // Fails if the argument is a reference to a copy of the handle that has been destroyed, and the function of `run`
  // has returned. The attempt then cannot commit either. Another transaction may by now have the address of that copy.
  Result<void> check_argument() const;

  std::shared_ptr<void> token;
  client::TransactionState* copied_state = nullptr;  // Null unless the argument is such a copy. `token` owns it.
  std::weak_ptr<void> copy_lifetime = {};
};

// For a coroutine with the argument `reader`. Until the result is destroyed, the handle from share_attempt stays valid,
// and the attempt cannot commit if `can_write`. The token is null unless `reader` has such a handle.
RetainedAttempt retain_attempt(const Reader& reader, bool can_write);

// Marks the promise types of coroutines that return a Future.
struct CoroutinePromise {};

// The part of a future's state that does not depend on its type.
struct FutureLink {
  enum Stage : int { empty, has_result, has_callback, has_waiter };

  std::atomic<Stage> stage = empty;
  const std::uint32_t initial_fork_count = fork_count;
  bool logs_failure = false;
  // If the callback resumes a coroutine that returns a Future: its frame, and that future.
  const void* awaiter_frame = nullptr;
  const FutureLink* awaiter_future = nullptr;
};

// For prefetching: calls `visit(address, byte_count)` with the memory of the coroutines that wait for `promise`,
// directly or through others. Requires that `promise` has no result.
template <typename T, typename Visitor>
void visit_awaiters(const Promise<T>& promise, Visitor visit) {
  constexpr std::size_t kFrameBytes = 384;
  constexpr std::size_t kStateBytes = 256;
  const FutureLink* link = promise.state_.get();
  for (; link != nullptr && link->stage == FutureLink::has_callback; link = link->awaiter_future) {
    visit(link, kStateBytes);
    if (link->awaiter_frame != nullptr) visit(link->awaiter_frame, kFrameBytes);
  }
}

// The producer stores `result` and the consumer stores `callback`; whichever is second runs the callback.
template <typename T>
struct FutureState : FutureLink {
  ~FutureState() {
    if (logs_failure && result && !*result) log_discarded_error(result->error());
  }

  void publish_result() {
    const Stage previous = stage.exchange(has_result, std::memory_order_acq_rel);
    if (previous == has_callback) std::exchange(callback, nullptr)(*result);
    if (previous == has_waiter) stage.notify_one();
  }

  // Returns false if the result is already available.
  bool register_consumer(Stage consumer) {
    logs_failure = false;
    // The producer's thread exists only in the parent process.
    if (initial_fork_count != fork_count && stage != has_result) {
      result.emplace(std::unexpect, make_fork_error());
      return false;
    }
    Stage expected = empty;
    return stage.compare_exchange_strong(expected, consumer, std::memory_order_acq_rel);
  }

  std::optional<Result<T>> result;
  std::move_only_function<void(Result<T>&)> callback;
};

}  // namespace detail

// The producing side of a Future.
template <typename T>
class Promise {
 public:
  Promise() : state_(std::make_shared<detail::FutureState<T>>()) {}

  // Call each of these at most once.
  Future<T> get_future() const { return Future<T>(state_); }
  void set_result(Result<T>&& result) const {
    state_->result.emplace(std::move(result));
    state_->publish_result();
  }

 private:
  template <typename Value, typename Visitor>
  friend void detail::visit_awaiters(const Promise<Value>& promise, Visitor visit);

  std::shared_ptr<detail::FutureState<T>> state_;
};

// An operation that has already started; destroying the future does not cancel it. Consume it at most once.
// Callbacks and coroutines continue on the client's thread, which they must not block, or at once on the calling
// thread if the result is already available. In a forked child, a future that was pending yields ErrorCode::closed.
//
// A coroutine may return Future<T>. It starts at once, and ends with `co_return` of a Result<T> (`co_return {};` for
// void). An exception that leaves it becomes ErrorCode::application_error.
template <typename T>
class [[nodiscard]] Future {
  using State = detail::FutureState<T>;

 public:
  using ValueType = T;

  Future(Future&&) noexcept = default;
  Future& operator=(Future&&) noexcept = default;

  // Calls `callback(Result<T>)` exactly once. The callback must not throw.
  template <typename Callback>
  void then(Callback callback) {
    state_->callback = [callback = std::move(callback)](Result<T>& result) mutable { callback(std::move(result)); };
    if (!state_->register_consumer(State::has_callback)) std::exchange(state_->callback, nullptr)(*state_->result);
  }

  // Blocks until the operation ends. On the client's thread, where that would deadlock, returns invalid_argument.
  Result<T> wait() {
    if (!await_ready() && detail::is_client_thread()) {
      Error error;
      error.message = "wait() was called on the client's thread: use co_await or then(); the operation continues";
      return std::unexpected(std::move(error));
    }
    if (state_->register_consumer(State::has_waiter)) state_->stage.wait(State::has_waiter, std::memory_order_acquire);
    return await_resume();
  }

  bool await_ready() const { return state_->stage.load(std::memory_order_acquire) == State::has_result; }
  Result<T> await_resume() {
    state_->logs_failure = false;
    return std::move(*state_->result);
  }

  template <typename AwaitingPromise>
  bool await_suspend(std::coroutine_handle<AwaitingPromise> handle) {
    state_->callback = [handle](Result<T>&) {
      if constexpr (std::is_base_of_v<detail::CoroutinePromise, AwaitingPromise>) {
        handle.promise().resume_or_fail();
      } else {
        handle.resume();
      }
    };
    if constexpr (std::is_base_of_v<detail::CoroutinePromise, AwaitingPromise>) {
      state_->awaiter_frame = handle.address();
      state_->awaiter_future = handle.promise().get_link();
    }
    return state_->register_consumer(State::has_callback);
  }

  class promise_type : detail::CoroutinePromise {  // NOLINT(readability-identifier-naming)
   public:
    // Destroys the coroutine's variables before its consumer continues.
    struct FinalAwaiter : std::suspend_always {
      void await_suspend(std::coroutine_handle<promise_type> handle) const noexcept {
        const std::shared_ptr<State> state = std::move(handle.promise().state_);
        handle.destroy();
        state->publish_result();
      }
    };

    // Receives the arguments of the coroutine.
    template <typename... Arguments>
    explicit promise_type(const Arguments&... arguments) {
      (retain_argument(arguments), ...);
    }

    Future get_return_object() { return Future(state_); }
    const detail::FutureLink* get_link() const { return state_.get(); }
    std::suspend_never initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void return_value(Result<T> result) { state_->result.emplace(std::move(result)); }
    void unhandled_exception() { state_->result.emplace(std::unexpect, detail::describe_current_exception()); }

    // Ends the suspended coroutine with an error if an argument fails check_argument, and otherwise resumes it.
    void resume_or_fail() {
      const auto handle = std::coroutine_handle<promise_type>::from_promise(*this);
      for (const detail::RetainedAttempt& attempt : attempts_) {
        if (Result<void> valid = attempt.check_argument(); !valid) {
          state_->result.emplace(std::unexpect, std::move(valid.error()));
          return FinalAwaiter().await_suspend(handle);
        }
      }
      handle.resume();
    }

   private:
    template <typename Argument>
    void retain_argument(const Argument& argument) {
      if constexpr (std::is_same_v<Argument, Transaction> || std::is_same_v<Argument, Reader>) {
        detail::RetainedAttempt attempt = detail::retain_attempt(argument, std::is_same_v<Argument, Transaction>);
        if (attempt.token) attempts_.push_back(std::move(attempt));
      }
    }

    std::shared_ptr<State> state_ = std::make_shared<State>();
    std::vector<detail::RetainedAttempt> attempts_;
  };

 private:
  friend class Promise<T>;
  friend Future detail::log_unseen_failure<T>(Future future);
  explicit Future(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace tillerkv
