// The calls of a cached session: their order, attempts, timeouts and results.
#include "client/session/session_pipeline.h"

#include "client/session/session_services.h"
#include "client/transaction/transaction_state.h"
#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

using Stage = PipelineCall::Stage;

template <typename T>
void complete_step(std::optional<Promise<T>>& promise, const PipelineCall& call) {
  if (!promise) return;
  std::exchange(promise, std::nullopt)->set_result(call.error ? Result<T>(std::unexpect, *call.error) : Result<T>());
}

Error make_timeout_error() {
  return format_error(ErrorCode::timeout, "the timeout expired before the call's commit was decided");
}

}  // namespace

// A range may be loaded before an older session's last commits. It then receives them like any other writes.
SessionPipeline::SessionPipeline(ClientCore& core, std::vector<CacheRange> ranges, std::size_t depth)
    : core_(core), depth_(depth) {
  load_cache(std::move(ranges));
}

void SessionPipeline::load_cache(std::vector<CacheRange> ranges) {
  cache_.add_ranges(core_.get_range_cache(), std::move(ranges), core_.get_dispatcher().get_known_version(), *this);
}

void SessionPipeline::attach_session(const std::shared_ptr<SessionState>& session, Instant deadline, Task task) {
  entry_ = session->entry;
  session_ = session;
  entry_->pipeline = shared_from_this();
  cache_.raise_min_snapshot_version(entry_->open_version);
  if (!cache_.is_loading()) return task();
  // An interruption during the opening may have used up the first notification.
  cache_.await_min_versions(core_.get_range_cache(), *this);
  loaded_task_ = std::move(task);
  schedule_load_timeout(deadline);
}

void SessionPipeline::schedule_load_timeout(Instant time) {
  core_.get_delays().cancel_task(load_timeout_);
  load_timeout_ = core_.get_delays().schedule_task(
      time, [self = shared_from_this()] { std::exchange(self->loaded_task_, nullptr)(); });
}

void SessionPipeline::free_cache() {
  if (!snapshot_requests_.empty()) {
    fail_snapshots(entry_->is_fenced ? SessionRegistry::check_session(entry_).error()
                                     : format_error(ErrorCode::closed, "the session is closed"));
  }
  cache_.remove_ranges(core_.get_range_cache(), *this);
  if (loaded_task_ && !core_.is_closed()) schedule_load_timeout(core_.get_loop().get_time());
}

void SessionPipeline::unload_cache(const Error& error) {
  fail_snapshots(error);
  cache_.remove_ranges(core_.get_range_cache(), *this);
}

void SessionPipeline::report_foreign_write() {
  if (!session_.expired()) core_.get_session_services().events.add_event(*entry_, SessionEvent::Kind::written);
}

void SessionPipeline::resume_notifications() {
  if (std::exchange(is_paused_, false)) cache_.resume_listener(*this);
}

void SessionPipeline::handle_range_write(Version version, const Mutation& mutation) {
  cache_.record_write(version);
  update_snapshots(version, mutation);
}

void SessionPipeline::handle_range_load() {
  report_foreign_write();
  if (snapshot_requests_.empty()) return;
  fail_snapshots(classify_unapplied_error(format_error(ErrorCode::unavailable, "a cached range was loaded again")));
}

void SessionPipeline::handle_range_change(CachedRange& range) {
  const bool has_foreign_write = cache_.take_foreign_write(!pending_commits_.empty());
  if (has_foreign_write) report_foreign_write();
  if (!running_call_) cache_.prune_overlay();
  if (!snapshot_requests_.empty()) return complete_ready_snapshots();
  // Until its event is read or a call arrives, further writes change nothing in an idle session.
  if (has_foreign_write && !loaded_task_ && !has_unfinished_calls() && pending_commits_.empty() &&
      !cache_.get_overlay().get_oldest_landed() && !session_.expired() &&
      entry_->has_event[std::to_underlying(SessionEvent::Kind::written)]) {
    is_paused_ |= RangeCache::pause_listener(range, *this);
  }
  if (!loaded_task_ || cache_.is_loading()) return;
  core_.get_delays().cancel_task(load_timeout_);
  std::exchange(loaded_task_, nullptr)();
}

std::shared_ptr<TransactionState> SessionPipeline::create_call(const std::shared_ptr<ClientCore>& core,
                                                               const std::shared_ptr<SessionState>& session,
                                                               Timeout timeout) {
  const auto call = std::make_shared<PipelineCall>();
  call->run.deadline = core->compute_deadline(timeout);
  call->run.start_time = core->compute_deadline({});
  auto attempt = std::make_shared<TransactionState>(core, session, BeginOptions{.allow_stale = true}, call->run);
  attempt->call_ = call;
  call->attempt = attempt;
  if (session && core->is_on_loop()) prefetch_bytes(session->entry->pipeline.get(), sizeof(SessionPipeline));
  if (Result<void> accepted = call->acceptance.accept_call(core, nullptr, call->run.deadline); !accepted) {
    call->turn_future = make_failed_future<void>(accepted.error());
    refuse_call(*call, std::move(accepted.error()));
  }
  return attempt;
}

std::shared_ptr<TransactionState> SessionPipeline::begin_run(const std::shared_ptr<SessionState>& session,
                                                             Timeout timeout) {
  // An idle session's state is in no processor cache. Each load overlaps with the allocations that follow it.
  prefetch_bytes(&*session->entry, sizeof(SessionRegistry::Entry));
  return begin_call(session->core, session, timeout, [session = session](const CallPointer& call) mutable {
    call->session = std::move(session);
    call->session->entry->pipeline->add_call(call);
  });
}

std::shared_ptr<TransactionState> SessionPipeline::begin_failed_call(const std::shared_ptr<ClientCore>& core,
                                                                     Error error) {
  std::shared_ptr<TransactionState> attempt = create_call(core, nullptr, {});
  attempt->call_->turn_future = make_failed_future<void>(error);
  refuse_call(*attempt->call_, std::move(error));
  return attempt;
}

void SessionPipeline::refuse_call(PipelineCall& call, Error error) {
  call.stage = Stage::returned;
  call.error = std::make_unique<Error>(std::move(error));
  call.acceptance.fail_call(*call.error);
  complete_step(call.turn_promise, call);
}

void SessionPipeline::commit_transaction(const std::shared_ptr<TransactionState>& transaction, Instant deadline) {
  const auto call = std::make_shared<PipelineCall>();
  call->session = transaction->session_;
  call->run.deadline = deadline;
  call->is_run = false;
  call->attempt = call->sealed_attempt = transaction;
  if (transaction->is_outcome_unknown_) {
    find_commit(transaction->commit_id_->sequence)->call = call;
    call->stage = Stage::submitted;
  }
  add_call(call);
}

void SessionPipeline::add_call(const CallPointer& call) {
  const CachedRange* range = cache_.get_first_range();
  if (range) range->prefetch_state();
  call->pipeline = shared_from_this();
  resume_notifications();
  PipelineCall::List& calls = calls_[std::to_underlying(call->stage)];
  call->position = calls.insert(calls.end(), call);
  if (is_closing_ && call->stage == Stage::waiting) {
    return_call(call, make_error(ErrorCode::closed, "the session is closed"));
  } else {
    // The call outlives this task, which its return cancels.
    call->timeout = core_.get_delays().schedule_task(call->run.deadline, [this, &expired = *call] {
      interrupt_call(CallPointer(*expired.position), core_.is_closed() ? make_closed_error() : make_timeout_error());
      advance();
    });
  }
  if (range) range->prefetch_rows();
  advance();
}

void SessionPipeline::finish_attempt(const std::shared_ptr<TransactionState>& attempt, bool has_function_failed,
                                     PipelineCall::StepPromise promise) {
  const CallPointer call = attempt->call_;
  call->step_promise = std::move(promise);
  if (call->stage == Stage::returned) return complete_step(call->step_promise, *call);
  SessionPipeline& pipeline = *call->pipeline;
  if (call != pipeline.running_call_) {
    pipeline.return_call(
        call, make_error(ErrorCode::invalid_argument, "finish_attempt was called before wait_for_turn succeeded"));
    return pipeline.advance();
  }
  call->sealed_attempt = attempt;
  call->has_function_failed = has_function_failed;
  pipeline.end_attempt(call);
}

void SessionPipeline::end_attempt(const CallPointer& call) {
  const auto submit = [this, call] {
    if (call->stage == Stage::returned) return;
    call->is_awaiting_session = !acquire_session();
    if (!call->is_awaiting_session) submit_running_attempt();
  };
  TransactionState& attempt = *call->sealed_attempt;
  attempt.has_pending_reads() ? attempt.wait_for_reads(call->run.deadline, submit) : submit();
}

void SessionPipeline::submit_running_attempt() {
  const CallPointer call = std::exchange(running_call_, nullptr);
  call->is_awaiting_session = false;
  if (std::exchange(call->prefetched_rows, nullptr) && call->sealed_attempt->cached_reads_) {
    call->sealed_attempt->cached_reads_->free_prefetched_rows();
  }
  submit_attempt(call);
  advance();
}

void SessionPipeline::wait_for_run_end(PipelineCall& call, Promise<void> promise) {
  call.end_promise = std::move(promise);
  if (call.stage == Stage::returned) complete_step(call.end_promise, call);
}

Result<void> SessionPipeline::get_result_after_close(const PipelineCall& call) {
  // The close returns every call that has reached the pipeline.
  if (call.stage != Stage::returned) return std::unexpected(make_closed_error());
  return call.error ? Result<void>(std::unexpect, *call.error) : Result<void>();
}

void SessionPipeline::abandon_run(const CallPointer& call) {
  if (!call->pipeline || call->stage == Stage::returned) return;
  SessionPipeline& pipeline = *call->pipeline;
  pipeline.interrupt_call(call, format_error(ErrorCode::cancelled, "the run was cancelled"));
  pipeline.advance();
}

std::vector<SessionPipeline::CallPointer> SessionPipeline::list_unfinished_calls() const {
  std::vector<CallPointer> unfinished_calls;
  for (const Stage stage : {Stage::submitted, Stage::waiting}) {
    const PipelineCall::List& calls = calls_[std::to_underlying(stage)];
    unfinished_calls.insert(unfinished_calls.end(), calls.begin(), calls.end());
  }
  return unfinished_calls;
}

bool SessionPipeline::has_unfinished_calls() const { return has_calls(Stage::waiting) || has_calls(Stage::submitted); }

void SessionPipeline::close() {
  is_closing_ = true;
  advance();
}

void SessionPipeline::advance() {
  if (std::exchange(is_advancing_, true)) return;
  const std::shared_ptr<SessionPipeline> self = shared_from_this();
  while (handle_oldest_reply() || release_session() || deliver_result() || resume_blocked_reads() ||
         fail_unservable_call() || start_attempt()) {
  }
  is_advancing_ = false;
  if (cache_.take_foreign_write(!pending_commits_.empty())) report_foreign_write();
  if (!running_call_) cache_.prune_overlay();
  finish_advance();
}

void SessionPipeline::finish_advance() {
  if (is_stopped_) return;
  if (is_closing_ && std::ranges::all_of(calls_, &PipelineCall::List::empty)) stop_pipeline();
}

bool SessionPipeline::deliver_result() {
  PipelineCall::List& returned_calls = calls_[std::to_underlying(Stage::returned)];
  if (returned_calls.empty()) return false;
  const CallPointer call = std::move(returned_calls.front());
  returned_calls.pop_front();
  const std::shared_ptr<SessionState> session = std::move(call->session);
  const std::shared_ptr<TransactionState> attempt = call->attempt.lock();
  call->sealed_attempt = nullptr;
  if (!call->is_run) {
    attempt->finish_commit(call->error ? Result<Version>(std::unexpect, *call->error) : call->version);
    return true;
  }
  if (call->error) {
    call->acceptance.fail_call(*call->error);
  } else {
    call->acceptance.finish_call(call->has_function_failed ? RunOutcome{} : attempt->get_committed_outcome());
  }
  if (attempt) {
    attempt->release_watches(/*is_committed=*/!call->error && !call->has_function_failed);
    attempt->resume_blocked_reads();
  }
  complete_step(call->turn_promise, *call);
  complete_step(call->step_promise, *call);
  complete_step(call->end_promise, *call);
  return true;
}

bool SessionPipeline::resume_blocked_reads() {
  if (!std::exchange(has_unblocked_reads_, false) || !running_call_) return false;
  if (const auto attempt = running_call_->attempt.lock()) attempt->resume_blocked_reads();
  return true;
}

// T3.
bool SessionPipeline::fail_unservable_call() {
  const PipelineCall::List& waiting_calls = calls_[std::to_underlying(Stage::waiting)];
  if (waiting_calls.empty()) return false;
  Result<void> checked = core_.is_closed() ? std::unexpected(make_closed_error()) : check_waiting_calls();
  if (checked) return false;
  return_call(CallPointer(waiting_calls.front()), std::unexpected(std::move(checked.error())));
  return true;
}

// C1.
bool SessionPipeline::start_attempt() {
  const PipelineCall::List& waiting_calls = calls_[std::to_underlying(Stage::waiting)];
  if (running_call_ || waiting_calls.empty() || pending_commits_.size() >= depth_) return false;
  const CallPointer call = waiting_calls.front();
  if (call->is_in_hot_key_queue || (call->needs_empty_pipeline && !pending_commits_.empty())) return false;
  if (!call->turn_promise || shared_token_ != 0) {
    call->run.attempt_start_time = core_.get_loop().get_time();
    if (call->run.attempt_start_time < call->backoff_end) return false;
  }
  if (!prepare_attempt(*call)) return false;
  cache_.prune_overlay();
  running_call_ = call;
  if (!call->is_run) {
    end_attempt(call);
    return true;
  }

  std::shared_ptr<TransactionState> attempt = call->attempt.lock();
  call->needs_confirmation |= call->needs_validation;
  if (!call->turn_promise) {
    attempt = std::make_shared<TransactionState>(core_.shared_from_this(), call->session,
                                                 BeginOptions{.allow_stale = !call->needs_confirmation},
                                                 RunProgress{.deadline = call->run.deadline});
    attempt->call_ = call;
    attempt->snapshot_version_ = call->confirmed_version;
    call->attempt = attempt;
    if (const auto previous = std::move(call->sealed_attempt)) previous->release_watches(/*is_committed=*/false);
  }
  // Its destruction abandons the call.
  if (!attempt) return true;
  attempt->has_turn_ = true;
  if (call->confirmed_version == 0 && !call->needs_confirmation) {
    attempt->cached_reads_.emplace(cache_, call->prefetched_rows);
    attempt->accepts_older_rows_ = call->run.rejection_count == 0 && !call->run.has_had_turn();
  }
  if (call->turn_promise) {
    std::exchange(call->turn_promise, std::nullopt)->set_result({});
  } else {
    std::exchange(call->step_promise, std::nullopt)->set_result(Transaction(std::move(attempt)));
  }
  return true;
}

void SessionPipeline::discard_running_attempt(const Error* read_error) {
  if (!running_call_ || !running_call_->is_run) return;
  const std::shared_ptr<TransactionState> attempt = running_call_->attempt.lock();
  if (!attempt) return;
  count_probe("running_attempt_discarded");
  attempt->is_discarded_ = true;
  if (read_error != nullptr) attempt->discard_error_ = std::make_unique<Error>(*read_error);
  has_unblocked_reads_ = true;
}

void SessionPipeline::interrupt_call(const CallPointer& call, Error cause) {
  const auto commit = std::ranges::find(pending_commits_, call, &PendingCommit::call);
  if (commit != pending_commits_.end()) {
    commit->call = nullptr;
    if (commit->last_refusal && cause.code == ErrorCode::timeout) cause = *commit->last_refusal;
    if (commit->has_mutations) {
      count_probe("client_reports_unknown_outcome");
      ++core_.get_counters().unknown_outcome_count;
      commit->is_reported_unknown = call->sealed_attempt->is_outcome_unknown_ = true;
      const Result<Version> unknown = make_unknown_outcome({entry_->client_id, commit->sequence}, cause);
      call->sealed_attempt->record_commit_result(unknown);
      return return_call(call, unknown);
    }
  }
  cause.is_retryable = cause.code != ErrorCode::closed;
  return_call(call, std::unexpected(std::move(cause)));
}

void SessionPipeline::retry_call(const CallPointer& call, const Error& error,
                                 const std::optional<std::string>& hot_key) {
  move_call(*call, Stage::waiting, /*is_first=*/true);
  if (error.code == ErrorCode::aborted) return;
  call->run.release_late_reservation(core_);
  const Duration backoff = call->run.draw_backoff(core_.get_loop(), error.code);
  call->backoff_end = core_.get_loop().get_time() + backoff;
  if (call->backoff_end >= call->run.deadline) return return_call(call, std::unexpected(error));
  if (core_.is_closed()) return;
  const RunProgress& run = call->run;
  if (hot_key && run.rejection_count > 1 && !run.is_reserved && !core_.get_hot_keys().has_ticket(run.ticket)) {
    return enqueue_at_hot_key(call, *hot_key);
  }
  if (backoff == Duration::zero()) return;
  core_.get_delays().schedule_task(call->backoff_end, [self = shared_from_this()] { self->advance(); });
}

void SessionPipeline::enqueue_at_hot_key(const CallPointer& call, std::string_view key) {
  call->is_in_hot_key_queue = true;
  call->run.ticket =
      core_.get_hot_keys().enqueue_task(key, call->backoff_end, call->run.deadline, [self = shared_from_this(), call] {
        call->is_in_hot_key_queue = false;
        self->advance();
      });
}

void SessionPipeline::return_call(const CallPointer& call, Result<Version> result) {
  if (call == running_call_) {
    discard_running_attempt(&result.error());
    running_call_ = nullptr;
  }
  call->version = result.value_or(0);
  call->error = result ? nullptr : std::make_unique<Error>(std::move(result.error()));
  core_.get_delays().cancel_task(call->timeout);
  // At once: the next call would otherwise queue behind this ticket.
  core_.get_hot_keys().remove_ticket(std::exchange(call->run.ticket, {}));
  call->run.release_turn(core_);
  call->prefetched_rows = nullptr;
  move_call(*call, Stage::returned);
}

void SessionPipeline::move_call(PipelineCall& call, Stage stage, bool is_first) {
  PipelineCall::List& target = calls_[std::to_underlying(stage)];
  target.splice(is_first ? target.begin() : target.end(), calls_[std::to_underlying(std::exchange(call.stage, stage))],
                call.position);
}

void SessionPipeline::stop_pipeline() {
  is_stopped_ = true;
  free_cache();
  for (const PendingCommit& commit : std::exchange(pending_commits_, {})) {
    cache_.get_overlay().remove_pending_commit(commit.sequence);
    core_.get_dispatcher().cancel_request(commit.request_id);
    core_.get_hot_keys().remove_ticket(commit.ticket);
    core_.get_sessions().finish_sequence(entry_, commit.sequence, !commit.is_reported_unknown, /*is_recorded=*/false);
  }
  cache_.prune_overlay();
  core_.get_sessions().end_session(entry_);
}

}  // namespace tillerkv::client
