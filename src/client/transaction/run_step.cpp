#include "client/transaction/run_step.h"

#include "common/keys.h"
#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

// A read in progress fails a few milliseconds after the run's deadline, with an error that names the cause.
constexpr Duration kMaxReadExpiryDelay = std::chrono::milliseconds(100);

Error make_timeout_error() {
  return classify_unapplied_error(format_error(ErrorCode::timeout, "the timeout expired before the function returned"));
}

}  // namespace

std::shared_ptr<TransactionState> RunStep::begin_run(std::shared_ptr<ClientCore> core,
                                                     std::shared_ptr<SessionState> session, Timeout timeout,
                                                     bool is_cleanup) {
  RunProgress run{.deadline = core->compute_deadline(timeout), .start_time = core->compute_deadline({})};
  auto attempt = std::make_shared<TransactionState>(std::move(core), std::move(session),
                                                    BeginOptions{.allow_stale = true}, std::move(run));
  attempt->run_call_ = std::make_shared<RunCall>();
  RunCall& call = *attempt->run_call_;
  call.attempt = attempt;
  if (Result<void> accepted =
          call.acceptance.accept_call(attempt->core_, attempt->session_, attempt->run_->deadline, is_cleanup);
      !accepted) {
    attempt->discard_error_ = std::make_unique<Error>(accepted.error());
    call.result = std::move(accepted);
  }
  return attempt;
}

void RunStep::finish_attempt(std::shared_ptr<TransactionState> attempt, bool has_function_failed, StepPromise promise) {
  TransactionState& state = *attempt;
  RunCall& call = *state.run_call_;
  call.step_promise = std::move(promise);
  if (call.result) return deliver_result(call, *call.result);
  call.has_function_failed = has_function_failed;
  RunStep step(std::move(attempt));
  if (!state.has_pending_reads() || (state.write_error_ && !has_function_failed && state.get_snapshot_version() == 0))
    return step.submit_attempt(has_function_failed);
  state.wait_for_reads(state.run_->deadline, [step = std::move(step), has_function_failed]() mutable {
    step.submit_attempt(has_function_failed);
  });
}

void RunStep::wait_for_run_end(const TransactionState& attempt, Promise<void> promise) {
  RunCall& call = *attempt.run_call_;
  call.end_promise = std::move(promise);
  if (call.result) return deliver_result(call, *call.result);
  ClientCore& core = attempt.get_core();
  call.end_timeout = core.get_delays().schedule_task(attempt.run_->deadline, [&core, expired = attempt.run_call_] {
    // A step ends at the deadline by itself, with a more exact error.
    if (expired->step_promise) return;
    if (core.is_closed()) return interrupt_run(*expired, make_closed_error());
    const std::shared_ptr<TransactionState> running = expired->attempt.lock();
    if (!running) return interrupt_run(*expired, make_timeout_error());
    running->wait_for_reads(core.get_loop().get_time() + kMaxReadExpiryDelay, [running, expired] {
      if (expired->step_promise) return;
      interrupt_run(*expired, running->read_error_ ? *running->read_error_ : make_timeout_error());
    });
  });
}

void RunStep::abandon_run(RunCall& call) {
  interrupt_run(call, {.code = ErrorCode::cancelled, .message = "the run was cancelled", .is_retryable = true});
}

Result<void> RunStep::get_result_after_close(const RunCall& call) {
  // The close ends every step, so a run without a result has no commit that may take effect.
  return call.result.value_or(std::unexpected(make_closed_error()));
}

void RunStep::interrupt_run(RunCall& call, Error cause) {
  if (call.result) return;
  if (const std::shared_ptr<TransactionState> attempt = call.attempt.lock()) {
    ClientCore& core = attempt->get_core();
    core.get_delays().cancel_task(call.end_timeout);
    attempt->discard_error_ = std::make_unique<Error>(cause);
    // A step in progress continues to finish_run.
    if (!call.step_promise) attempt->run_->release_turn(*attempt->core_);
    if (attempt->commit_callback_ && attempt->has_submitted_) {
      attempt->is_reported_unknown_ = true;
      ++core.get_counters().unknown_outcome_count;
      cause = make_unknown_outcome(*attempt->commit_id_, cause).error();
    }
  }
  deliver_result(call, std::unexpected(std::move(cause)));
}

void RunStep::deliver_result(RunCall& call, Result<void> result) {
  if (!call.result) call.result = std::move(result);
  if (!*call.result) call.acceptance.fail_call(call.result->error());
  using StepResult = Result<std::optional<Transaction>>;
  if (const auto promise = std::exchange(call.step_promise, std::nullopt)) {
    promise->set_result(*call.result ? StepResult() : StepResult(std::unexpect, call.result->error()));
  }
  if (const auto promise = std::exchange(call.end_promise, std::nullopt)) {
    promise->set_result(Result<void>(*call.result));
  }
}

void RunStep::submit_attempt(bool has_function_failed) {
  TransactionState& attempt = *attempt_;
  ClientCore& core = attempt.get_core();
  if (attempt.discard_error_) return finish_run(std::unexpected(*attempt.discard_error_));
  // Whatever the function made of a failed read, it did not see the data that it asked for.
  if (attempt.read_error_) return handle_failure(Error(*attempt.read_error_));
  if (core.is_closed()) return finish_run(std::unexpected(make_closed_error()));
  if (attempt.write_error_ && !has_function_failed) return handle_invalid_attempt(*attempt.write_error_);
  if (attempt.has_pending_reads()) {
    return handle_failure(
        classify_unapplied_error(format_error(ErrorCode::timeout, "the timeout expired while reads were in progress")));
  }
  attempt.merge_conflict_ranges();
  if (has_function_failed || attempt.mutations_.empty()) return validate_attempt();

  HotKeyQueues& hot_keys = core.get_hot_keys();
  if (!hot_keys.is_empty() && !attempt.run_->has_had_turn()) {
    const auto has_queue = [&](std::string_view key, std::string_view /*begin*/) { return hot_keys.has_queue(key); };
    if (const auto key = find_queue_key(attempt.read_ranges_.get_packed(), attempt.mutations_, has_queue)) {
      count_probe("client_defers_to_hot_key_queue");
      Error error =
          format_error(ErrorCode::timeout,
                       "the timeout expired while earlier transactions were waiting to modify key {}", quote_key(*key));
      return schedule_attempt(classify_unapplied_error(std::move(error)), Duration::zero(), key);
    }
  }
  attempt.run_->plan_reservation(core.get_loop());
  attempt.start_commit(std::nullopt, attempt.run_->deadline, [step = *this](const Result<Version>& result) mutable {
    if (result) return step.finish_run({});
    const bool is_invalid = result.error().code == ErrorCode::too_large && !step.attempt_->has_submitted_;
    is_invalid ? step.handle_invalid_attempt(result.error()) : step.handle_failure(result.error());
  });
}

// An invalid call or an excessive size may result from outdated reads, so `error` is final only if they are current.
void RunStep::handle_invalid_attempt(Error error) {
  TransactionState& attempt = *attempt_;
  is_attempt_invalid_ = true;
  attempt.release_watches(/*is_committed=*/false);
  attempt.record_commit_result(std::unexpected(std::move(error)));
  attempt.get_snapshot_version() == 0 ? finish_validated_run() : validate_attempt();
}

void RunStep::finish_validated_run() {
  finish_run(is_attempt_invalid_ ? std::unexpected(attempt_->commit_result_->error()) : Result<void>());
}

void RunStep::validate_attempt() {
  TransactionState& attempt = *attempt_;
  // Without reads, only a fence can invalidate the result.
  if (attempt.run_->is_snapshot_confirmed || (attempt.get_snapshot_version() == 0 && !attempt.session_)) {
    if (attempt.run_->is_snapshot_confirmed && !is_attempt_invalid_) {
      attempt.record_commit_result(attempt.get_snapshot_version());
    }
    return finish_validated_run();
  }
  // Reads that are too large to validate are repeated at a confirmed version.
  const bool has_reads = attempt.check_size({}).has_value();
  attempt.send_validation(has_reads, attempt.run_->deadline, [step = *this, has_reads](Response& response) mutable {
    step.handle_validation(response, has_reads);
  });
}

void RunStep::handle_validation(Response& response, bool has_reads) {
  const Result<Version> result = TransactionState::decode_commit_result(response);
  if (!is_attempt_invalid_ && (has_reads || !result)) attempt_->record_commit_result(result);
  if (result && (has_reads || *result == attempt_->get_snapshot_version())) return finish_validated_run();
  if (result) return begin_attempt(*result);
  if (result.error().code != ErrorCode::conflict && result.error().code != ErrorCode::transaction_too_old) {
    return handle_failure(result.error());
  }
  count_probe("client_reruns_at_confirmed_version");
  begin_attempt(response.reply->commit_reply().known_point().version());
}

void RunStep::handle_failure(const Error& error) {
  ClientCore& core = attempt_->get_core();
  // The dispatcher has resent a refused request for as long as the deadline allows.
  if (!should_run_again(error) || core.is_closed() || attempt_->discard_error_) {
    return finish_run(std::unexpected(error));
  }
  RunProgress& run = *attempt_->run_;
  run.release_late_reservation(core);
  const Duration backoff = run.draw_backoff(core.get_loop(), error.code);
  if (error.code != ErrorCode::conflict || run.is_reserved) return schedule_attempt(error, backoff, std::nullopt);
  std::optional<std::string> hot_key;
  if (run.rejection_count > 1 && !core.get_hot_keys().has_ticket(run.ticket)) {
    hot_key =
        find_queue_key(attempt_->read_ranges_.get_packed(), attempt_->mutations_,
                       [&](std::string_view /*key*/, std::string_view begin) { return begin == error.conflict_begin; });
  }
  schedule_attempt(error, backoff, hot_key);
}

void RunStep::schedule_attempt(const Error& error, Duration delay, const std::optional<std::string>& hot_key) {
  ClientCore& core = attempt_->get_core();
  RunProgress& run = *attempt_->run_;
  const Instant start_time = core.get_loop().get_time() + delay;
  if (start_time >= run.deadline) return finish_run(std::unexpected(error));
  if (delay == Duration::zero() && !hot_key) return begin_attempt(0);
  Task task = [step = *this, &core, &run, error = Error(error)]() mutable {
    if (core.is_closed()) return step.finish_run(std::unexpected(make_closed_error()));
    if (core.get_loop().get_time() >= run.deadline) return step.finish_run(std::unexpected(std::move(error)));
    step.begin_attempt(0);
  };
  if (hot_key) {
    run.ticket = core.get_hot_keys().enqueue_task(*hot_key, start_time, run.deadline, std::move(task));
  } else {
    core.get_delays().schedule_task(start_time, std::move(task));
  }
}

void RunStep::begin_attempt(Version confirmed_version) {
  RunCall& call = *attempt_->run_call_;
  if (call.result) return finish_run(*call.result);
  RunProgress run = *attempt_->run_;
  run.is_snapshot_confirmed = confirmed_version != 0;
  run.attempt_start_time = attempt_->get_core().get_loop().get_time();
  // end_timeout may have run during this step.
  if (call.end_promise && run.attempt_start_time >= run.deadline) {
    return finish_run(std::unexpected(make_timeout_error()));
  }
  auto next = std::make_shared<TransactionState>(attempt_->core_, attempt_->session_, BeginOptions{.allow_stale = true},
                                                 std::move(run));
  next->run_call_ = attempt_->run_call_;
  call.attempt = next;
  next->snapshot_version_ = confirmed_version;
  std::exchange(call.step_promise, std::nullopt)->set_result(Transaction(std::move(next)));
}

void RunStep::finish_run(Result<void> result) {
  if (attempt_->run_->ticket.number != 0) attempt_->get_core().get_hot_keys().remove_ticket(attempt_->run_->ticket);
  if (attempt_->run_->is_reserved) attempt_->run_->release_turn(*attempt_->core_);
  RunCall& call = *attempt_->run_call_;
  attempt_->get_core().get_delays().cancel_task(call.end_timeout);
  if (result) call.acceptance.finish_call(call.has_function_failed ? RunOutcome{} : attempt_->get_committed_outcome());
  deliver_result(call, std::move(result));
}

}  // namespace tillerkv::client
