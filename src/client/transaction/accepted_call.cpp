#include "client/transaction/accepted_call.h"

#include <algorithm>

#include "client/client_core.h"
#include "client/session/session_state.h"

namespace tillerkv::client {
namespace {

// A call whose deadline has passed reports its own, more exact error within this time, unless its function is running.
constexpr Duration kMaxExpiryDelay = 200ms;
// A close polls, so that the end of a call needs no notification across threads.
constexpr Duration kMinPollInterval = 200us;
constexpr Duration kMaxPollInterval = 100ms;

void poll_calls(ClientCore& core, const CallTracker& tracker, Instant limit, Duration interval, Task task) {
  const std::optional<Instant> deadline = tracker.get_last_deadline();
  if (!deadline || core.is_closed()) return task();
  const Instant now = core.get_loop().get_time();
  const Instant end_time = std::min(limit, *deadline + kMaxExpiryDelay);
  if (now >= end_time) return task();
  core.get_delays().schedule_task(
      std::min(now + interval, end_time), [&core, &tracker, limit, interval, task = std::move(task)]() mutable {
        poll_calls(core, tracker, limit, std::min(interval * 5 / 4, kMaxPollInterval), std::move(task));
      });
}

}  // namespace

std::optional<CallTracker::Position> CallTracker::add_call(Instant deadline, bool is_cleanup) {
  const std::lock_guard lock(mutex_);
  if (is_refusing_ && !is_cleanup) return std::nullopt;
  return deadlines_.insert(deadlines_.end(), deadline);
}

void CallTracker::remove_call(Position position) {
  const std::lock_guard lock(mutex_);
  deadlines_.erase(position);
}

void CallTracker::refuse_calls() {
  const std::lock_guard lock(mutex_);
  is_refusing_ = true;
}

bool CallTracker::is_refusing() const {
  const std::lock_guard lock(mutex_);
  return is_refusing_;
}

std::optional<Instant> CallTracker::get_last_deadline() const {
  const std::lock_guard lock(mutex_);
  return deadlines_.empty() ? std::nullopt : std::optional(*deadlines_.rbegin());
}

bool CallTracker::has_call_due_by(Instant deadline) const {
  const std::lock_guard lock(mutex_);
  return !deadlines_.empty() && *deadlines_.begin() <= deadline;
}

void wait_for_calls(ClientCore& core, const CallTracker& tracker, Instant limit, Task task) {
  poll_calls(core, tracker, limit, kMinPollInterval, std::move(task));
}

Result<void> AcceptedCall::accept_call(const std::shared_ptr<ClientCore>& core,
                                       const std::shared_ptr<SessionState>& session, Instant deadline,
                                       bool is_cleanup) {
  core_ = core;
  session_ = session;
  if (!core->is_lost_by_fork()) core_position_ = core->get_calls().add_call(deadline, is_cleanup);
  if (core_position_ && session) session_position_ = session->runs.add_call(deadline);
  if (core_position_ && (!session || session_position_)) return {};
  finish_call({}, ErrorCode::closed);
  if (core_position_) return make_error(ErrorCode::closed, "the session is closed");
  return std::unexpected(core->get_closed_error());
}

void AcceptedCall::add_finish_callback(FinishCallback callback) {
  std::unique_lock lock(callback_mutex_);
  if (!has_outcome_) return finish_callbacks_.push_back(std::move(callback));
  lock.unlock();
  callback(outcome_.is_committed == true, error_code_);
}

void AcceptedCall::finish_call(RunOutcome outcome, std::optional<ErrorCode> error_code) {
  if (is_finishing_.exchange(true)) return;
  const std::shared_ptr<ClientCore> core = std::move(core_);
  const std::shared_ptr<SessionState> session = std::move(session_);
  // The call continues in the parent process, one of whose threads may have held a tracker's mutex.
  if (core_position_ && core->is_lost_by_fork()) return;
  outcome_ = std::move(outcome);
  error_code_ = error_code;
  std::unique_lock lock(callback_mutex_);
  has_outcome_ = true;
  lock.unlock();
  for (FinishCallback& callback : std::exchange(finish_callbacks_, {})) {
    callback(outcome_.is_committed == true, error_code);
  }
  if (session_position_) session->runs.remove_call(*session_position_);
  if (core_position_) core->get_calls().remove_call(*core_position_);
}

void AcceptedCall::fail_call(const Error& error) {
  const bool is_unknown = error.code == ErrorCode::unknown_outcome || error.code == ErrorCode::outcome_discarded ||
                          error.code == ErrorCode::sequence_reused;
  finish_call(is_unknown ? RunOutcome{std::nullopt, CommitId{error.client_id, error.sequence}} : RunOutcome{},
              error.code);
}

}  // namespace tillerkv::client
