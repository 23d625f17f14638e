// The calls of `run` and `commit` that an orderly close waits for.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "runtime/event_loop.h"
#include "tillerkv/transaction.h"

namespace tillerkv::client {

class ClientCore;
struct SessionState;

// The deadlines of the unfinished calls of a database or a session. Thread-safe.
class CallTracker {
 public:
  using Position = std::multiset<Instant>::iterator;

  // Returns std::nullopt after refuse_calls, unless the call is the library's own cleanup after an accepted one.
  std::optional<Position> add_call(Instant deadline, bool is_cleanup = false);
  void remove_call(Position position);
  void refuse_calls();
  bool is_refusing() const;
  // std::nullopt if no call is unfinished.
  std::optional<Instant> get_last_deadline() const;
  bool has_call_due_by(Instant deadline) const;

 private:
  mutable std::mutex mutex_;
  std::multiset<Instant> deadlines_;
  bool is_refusing_ = false;
};

// Call on the loop. Runs `task` once every call of `tracker` has finished or exceeded its deadline, at `limit`, or when
// `core` closes. `task` or `core` must own `tracker`.
void wait_for_calls(ClientCore& core, const CallTracker& tracker, Instant limit, Task task);

// One call, from its acceptance to its outcome. Thread-safe after accept_call has returned.
class AcceptedCall {
 public:
  // `error_code` is that of fail_call.
  using FinishCallback = std::move_only_function<void(bool is_committed, std::optional<ErrorCode> error_code)>;

  AcceptedCall() = default;
  AcceptedCall(const AcceptedCall&) = delete;
  AcceptedCall& operator=(const AcceptedCall&) = delete;
  ~AcceptedCall() { finish_call({}); }

  // Call once. `session` may be null. If it or `core` is closing, fails with ErrorCode::closed and finishes the call.
  Result<void> accept_call(const std::shared_ptr<ClientCore>& core, const std::shared_ptr<SessionState>& session,
                           Instant deadline, bool is_cleanup = false);
  // Runs `callback` when the call finishes, while a close is still waiting for it, or at once if it has finished.
  void add_finish_callback(FinishCallback callback);
  // Only the first call of these two has an effect.
  void finish_call(RunOutcome outcome, std::optional<ErrorCode> error_code = std::nullopt);
  void fail_call(const Error& error);
  RunOutcome get_outcome() const { return has_outcome_ ? outcome_ : RunOutcome{.is_committed = std::nullopt}; }

 private:
  std::shared_ptr<ClientCore> core_;
  std::shared_ptr<SessionState> session_;
  std::optional<CallTracker::Position> core_position_;
  std::optional<CallTracker::Position> session_position_;
  std::atomic<bool> is_finishing_ = false;
  std::atomic<bool> has_outcome_ = false;
  RunOutcome outcome_;
  std::optional<ErrorCode> error_code_;
  std::mutex callback_mutex_;  // Guards `finish_callbacks_`, and the change of `has_outcome_`.
  std::vector<FinishCallback> finish_callbacks_;
};

}  // namespace tillerkv::client
