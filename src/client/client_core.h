#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include "client/connection/request_dispatcher.h"
#include "client/error_classes.h"
#include "client/session/client_id_pool.h"
#include "client/session/session_registry.h"
#include "client/subscription/range_cache.h"
#include "client/subscription/watch_set.h"
#include "client/transaction/accepted_call.h"
#include "client/transaction/hot_key_queues.h"

namespace tillerkv::client {

// The thread that runs a client's loop, for a client that other threads call.
class ClientThread {
 public:
  virtual ~ClientThread() = default;
  virtual bool is_current() const = 0;
  // Makes the calling thread count as this one, or undoes that. Requires that it is no client's thread.
  virtual void set_current(bool is_current) const = 0;
  // True in a process that was forked after the thread started, and therefore does not have it.
  virtual bool is_lost_by_fork() const = 0;
  // Reads the loop's clock from any thread.
  virtual Instant get_time() const = 0;
};

// Whether a call on the loop starts behind the earlier calls of other threads, which are still on their way to it.
enum class Ordering : std::uint8_t { unordered, ordered };

class ClientCore;
struct SessionServices;

struct LoopUnlocker {
  void operator()(ClientCore* core) const;
};

// The state that a client's transactions share. A closed core no longer uses its loop, and may outlive it.
class ClientCore : public std::enable_shared_from_this<ClientCore> {
 public:
  // Call on `loop`, or before it runs. `thread` is null if all calls are made on the loop.
  // `parent` is the core that this one replaces in a forked child. `renewal_loop` renews the owner leases.
  static std::shared_ptr<ClientCore> create_core(EventLoop& loop, EventLoop& renewal_loop,
                                                 std::unique_ptr<ClientThread> thread,
                                                 std::vector<std::string> addresses, const ConnectOptions& options,
                                                 const ClientCore* parent = nullptr);
  ClientCore(EventLoop& loop, std::unique_ptr<ClientThread> thread) : loop_(loop), thread_(std::move(thread)) {}

  // Callable from any thread.

  bool is_on_loop() const { return !thread_ || thread_->is_current(); }
  bool is_lost_by_fork() const { return thread_ && thread_->is_lost_by_fork(); }
  // Returns the error for a call that cannot reach the loop.
  Error get_closed_error() const;
  Instant compute_deadline(Timeout timeout) const;
  Counters& get_counters() { return counters_; }
  CallTracker& get_calls() { return calls_; }
  // Gets a stop request on the loop when finish_calls starts to wait. Its callbacks may start cleanup calls.
  std::stop_token get_closing_token() const {
    return is_lost_by_fork() ? std::stop_token() : closing_source_.get_token();
  }
  // See Database::finish_calls.
  Future<void> finish_calls(Timeout timeout);
  // Returns false, and drops `task`, if the client is closing.
  bool post_task(Task task);
  // Makes post_task fail, and posts `task` after all the tasks that it has accepted. A repetition does nothing.
  void post_final_task(Task task);

  // Until the result is destroyed, the calling thread acts as the loop if ConnectOptions::allows_inline_calls is set
  // and the loop is idle. Otherwise the result is null. Posted tasks may run in this call.
  using LoopLock = std::unique_ptr<ClientCore, LoopUnlocker>;
  LoopLock try_lock_loop();

  // Like post_task, and no later operation of Ordering::ordered overtakes `task`.
  template <typename Function>
  bool post_operation(Function task) {
    ++posted_operation_count_;
    const bool is_posted = post_task([this, task = std::move(task)]() mutable {
      --posted_operation_count_;
      task();
    });
    if (!is_posted) --posted_operation_count_;
    return is_posted;
  }
  // Runs `start(Promise<T>)` on the loop, at once if possible, and returns the future of that promise. If the client is
  // closing, calls `refuse(Promise<T>)` instead, on any thread.
  template <typename T, Ordering kOrdering = Ordering::unordered, typename Start, typename Refuse>
  Future<T> start_operation(Start start, const Refuse& refuse) {
    Promise<T> promise;
    Future<T> future = promise.get_future();
    if (is_on_loop() && !is_refusing_operations_ &&
        (kOrdering == Ordering::unordered || posted_operation_count_ == 0)) {
      start(std::move(promise));
    } else if (!post_operation([this, promise, start = std::move(start), refuse]() mutable {
                 is_refusing_operations_ ? refuse(promise) : start(std::move(promise));
               })) {
      refuse(promise);
    }
    return future;
  }
  // Refuses with ErrorCode::closed, which tells the caller that nothing has taken effect.
  template <typename T, Ordering kOrdering = Ordering::unordered, typename Start>
  Future<T> start_operation(Start start) {
    return start_operation<T, kOrdering>(std::move(start), [this](const Promise<T>& promise) {
      promise.set_result(std::unexpected(get_closed_error()));
    });
  }
  // Requires that the client is closing. Completes `promise` with `get_result()` once every operation has ended, on any
  // thread. `get_result` may read the state of the loop, which is then final.
  template <typename T, typename GetResult>
  void complete_after_close(const Promise<T>& promise, GetResult get_result) {
    if (is_lost_by_fork()) return promise.set_result(std::unexpected(get_closed_error()));
    run_after_close([promise, get_result = std::move(get_result)] { promise.set_result(get_result()); });
  }
  // Requires that the client is closing. Finishes `call` as not committed, unless the close gives it another outcome.
  void finish_after_close(std::shared_ptr<AcceptedCall> call);

  // Callable only on the loop.

  bool is_closed() const { return is_closed_; }
  EventLoop& get_loop() const { return loop_; }
  RequestDispatcher& get_dispatcher() { return *dispatcher_; }
  DelayQueue& get_delays() { return *delays_; }
  ClientIdPool& get_client_ids() { return *client_ids_; }
  SessionRegistry& get_sessions() { return *sessions_; }
  SessionServices& get_session_services() { return *session_services_; }
  HotKeyQueues& get_hot_keys() { return *hot_keys_; }
  WatchSet& get_watches() { return *watches_; }
  RangeCache& get_range_cache() { return *range_cache_; }
  // `is_urgent`: the version may be about to expire.
  void add_pin(Version version, bool is_urgent) { dispatcher_->get_pins().add_pin(version, is_urgent); }
  void remove_pin(Version version) { dispatcher_->get_pins().remove_pin(version); }
  // No further operation starts.
  void refuse_operations() { is_refusing_operations_ = true; }
  // Ends all operations. The caller must hold a reference to the core.
  void close();

 private:
  friend LoopUnlocker;

  void run_after_close(Task task);

  EventLoop& loop_;
  std::unique_ptr<ClientThread> thread_;
  bool allows_inline_calls_ = false;
  Counters counters_;
  CallTracker calls_;
  std::stop_source closing_source_;
  std::atomic<std::size_t> posted_operation_count_ = 0;

  std::mutex post_mutex_;  // Guards this group.
  bool is_accepting_tasks_ = true;
  bool has_ended_operations_ = false;
  std::vector<Task> after_close_tasks_;

  bool is_refusing_operations_ = false;
  bool is_closed_ = false;
  std::optional<DelayQueue> delays_;
  std::optional<WatchSet> watches_;
  std::optional<RangeCache> range_cache_;
  std::optional<RequestDispatcher> dispatcher_;
  std::optional<ClientIdPool> client_ids_;
  std::optional<SessionRegistry> sessions_;
  std::optional<HotKeyQueues> hot_keys_;
  std::shared_ptr<SessionServices> session_services_;
};

// What the copies of a Database share. Its destruction closes the core.
class ClientOwner {
 public:
  virtual ~ClientOwner() = default;
  virtual const std::shared_ptr<ClientCore>& get_core() = 0;
  virtual void close(Timeout timeout) = 0;
};

// Checks the arguments of `connect`, and returns the parsed addresses.
Result<std::vector<std::string>> validate_connect_arguments(std::string_view addresses, const ConnectOptions& options);

// Completes on the loop after `delay`. Fails if the client closes.
Future<void> sleep_for(ClientCore& core, Timeout delay);

template <typename T>
Future<T> make_failed_future(Error error) {
  Promise<T> promise;
  promise.set_result(std::unexpected(std::move(error)));
  return promise.get_future();
}

}  // namespace tillerkv::client
