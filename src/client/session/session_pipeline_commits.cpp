// The commits of a cached session: their submission, and their replies.
#include <ranges>

#include "client/session/session_pipeline.h"
#include "client/subscription/range_state.h"
#include "client/transaction/transaction_state.h"
#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

using Stage = PipelineCall::Stage;

// For the refusals after which the dispatcher does not resend by itself.
constexpr Duration kResendDelay = 100ms;
// A session counts as contended for this long after a conflict has delayed its later calls.
constexpr Duration kContentionDuration = 200ms;
// A slower function reserves only after repeated conflicts, because other writers wait for it.
constexpr Duration kMaxSharedAttemptDuration = 20ms;

}  // namespace

// C2.
void SessionPipeline::submit_attempt(const CallPointer& call) {
  TransactionState& attempt = *call->sealed_attempt;
  const bool follows_rejection = std::exchange(call->confirmed_version, 0) != 0;
  call->needs_confirmation = call->needs_empty_pipeline = false;
  call->error = nullptr;
  // A read-only commit stays pending after its call's timeout, and its success frees the reads.
  if (!call->is_run && attempt.is_decided_) return return_call(call, *attempt.commit_result_);
  attempt.merge_conflict_ranges();
  // The call stays in its position, also behind the calls that a rejection has put back while its reads were ending.
  // If the session has ended, `advance` fails it.
  if (call != calls_[std::to_underlying(Stage::waiting)].front()) return;
  if (attempt.is_discarded_ || core_.is_closed() || !can_commit()) return;
  if (core_.get_loop().get_time() >= call->run.deadline) {
    return interrupt_call(call, format_error(ErrorCode::timeout, "the timeout expired before the call could commit"));
  }
  if (!call->is_run) {
    if (Result<void> checked = attempt.check_commit_preconditions(); !checked) {
      return return_call(call, std::unexpected(classify_unapplied_error(std::move(checked.error()))));
    }
    if (call->needs_validation) return validate_attempt(call);
    return submit_commit(call, /*has_reads=*/true, !attempt.mutations_.empty());
  }
  // Whatever the function made of a failed read, it did not see the data that it asked for.
  if (const Error* error = attempt.read_error_.get()) {
    return is_retryable_rejection(error->code) ? retry_call(call, *error) : return_call(call, std::unexpected(*error));
  }

  // An invalid call or an excessive size may result from outdated reads, so it too is reported only after their commit.
  bool has_mutations = !call->has_function_failed && !attempt.mutations_.empty();
  if (!call->has_function_failed && attempt.write_error_) {
    call->error = std::make_unique<Error>(*attempt.write_error_);
    has_mutations = false;
  }
  if (has_mutations && defer_to_hot_key_queue(call)) return;
  TransactionSize mutation_size = has_mutations ? attempt.mutation_size_ : TransactionSize();
  const std::optional<FenceRead> fence = get_fence_read();
  if (attempt.cached_reads_) {
    if (fence) attempt.cached_reads_->get_group({fence->version}).add_range({fence->key});
    const std::optional<TransactionSize> read_size = attempt.cached_reads_->normalize_groups();
    if (read_size && validate_transaction_size(mutation_size + *read_size)) {
      return submit_commit(call, /*has_reads=*/true, has_mutations);
    }
    count_probe("cached_reads_exceed_request");
    // Reads from the servers alone see no pending write.
    call->needs_confirmation = call->needs_empty_pipeline = true;
    return;
  }
  if (fence) mutation_size.add_read_range({fence->key});
  if (Result<void> checked = has_mutations ? attempt.check_size(mutation_size) : Result<void>(); !checked) {
    call->error = std::make_unique<Error>(std::move(checked.error()));
    has_mutations = false;
  }
  if (call->needs_validation && !has_mutations) return validate_attempt(call);
  // Without mutations, reads at a confirmed version need no validation (C5). Some commit must test for a fence.
  if (has_mutations || !follows_rejection || fence) return submit_commit(call, has_mutations, has_mutations);
  const Result<Version> result =
      call->error ? Result<Version>(std::unexpect, *call->error) : attempt.get_snapshot_version();
  attempt.record_commit_result(result);
  return_call(call, result);
}

bool SessionPipeline::defer_to_hot_key_queue(const CallPointer& call) {
  const HotKeyQueues& hot_keys = core_.get_hot_keys();
  if (hot_keys.is_empty() || call->run.has_had_turn()) return false;
  TransactionState& attempt = *call->sealed_attempt;
  const std::optional<std::string> key = find_queue_key(
      attempt.cached_reads_ ? attempt.cached_reads_->concatenate_groups() : attempt.read_ranges_.get_packed(),
      attempt.mutations_,
      [&](std::string_view queue_key, std::string_view /*begin*/) { return hot_keys.has_queue(queue_key); });
  if (!key) return false;
  // A turn includes the commits that the session submits while the first one is pending.
  const PipelineCall* oldest_call = pending_commits_.empty() ? nullptr : pending_commits_.front().call.get();
  if (oldest_call != nullptr && oldest_call->run.ticket.key == *key && hot_keys.has_ticket(oldest_call->run.ticket)) {
    return false;
  }
  count_probe("client_defers_to_hot_key_queue");
  call->needs_empty_pipeline = true;
  if (pending_commits_.empty()) enqueue_at_hot_key(call, *key);
  return true;
}

void SessionPipeline::submit_commit(const CallPointer& call, bool has_reads, bool has_mutations) {
  // C9. On full disks, refused commits can use up the sequences. The call keeps its position, and starts again.
  if (!has_mutations && entry_->sequences.is_exhausted()) {
    call->needs_validation = call->needs_empty_pipeline = true;
    return;
  }
  proto::Message message;
  proto::CommitRequest& request = *message.mutable_commit_request();
  if (Result<void> assigned = core_.get_sessions().assign_sequence(entry_, request); !assigned) {
    return return_call(call, std::unexpected(classify_unapplied_error(std::move(assigned.error()))));
  }
  request.set_client_id(entry_->client_id);
  request.set_generation(entry_->generation);
  request.set_is_pipelined(!pending_commits_.empty() && is_safeguard_enabled("pipelined_commit"));
  TransactionState& attempt = *call->sealed_attempt;
  attempt.has_submitted_ = true;
  encode_reads(attempt, has_reads, request);
  call->run.reservation_duration = Duration::zero();
  if (has_mutations) {
    call->run.plan_reservation(core_.get_loop());
    attempt.write_commit_tokens(entry_->client_id, request.sequence());
    cache_.add_commit(request.sequence(), attempt.mutations_);
    if (!attempt.annotation_.empty()) request.set_annotation(attempt.annotation_);
    // A transaction from `begin` may send its commit again after the session has closed.
    request.set_mutations(call->is_run ? std::exchange(attempt.mutations_, {}) : attempt.mutations_);
    const std::lock_guard lock(attempt.mutex_);
    attempt.commit_id_ = {entry_->client_id, request.sequence()};
  }
  if (shared_token_ != 0) share_reservation(*call, request);
  const Instant now = core_.get_loop().get_time();
  encode_call_timeout(request, call->run.deadline - now);
  call->run.encode_reservation(request, now);
  // The decision of this commit ends or renews the reservation.
  call->run.is_reserved = false;
  move_call(*call, Stage::submitted);
  ++core_.get_counters().commit_attempt_count;
  pending_commits_.push_back({.sequence = request.sequence(),
                              .has_mutations = has_mutations,
                              .read_version = has_reads ? 0 : attempt.get_snapshot_version(),
                              .server_version = attempt.get_snapshot_version(),
                              .call = call,
                              .transaction = call->sealed_attempt,
                              .reservation_token = request.reservation_token()});
  send_commit(pending_commits_.back(), std::move(message));
}

void SessionPipeline::encode_reads(TransactionState& attempt, bool has_reads, proto::CommitRequest& request) {
  if (attempt.cached_reads_) return attempt.cached_reads_->encode_reads(request);
  if (const std::optional<FenceRead> fence = get_fence_read()) {
    CachedReads reads(cache_);
    if (has_reads) reads.get_group({attempt.get_conflict_version()}) = attempt.read_ranges_;
    reads.get_group({fence->version}).add_range({fence->key});
    reads.normalize_groups();
    reads.encode_reads(request);
  } else if (has_reads) {
    request.set_snapshot_version(attempt.get_conflict_version());
    // A transaction without mutations is submitted again after a timeout.
    request.set_reads(attempt.read_ranges_.get_packed());
  }
}

// C9. The call keeps its turn, because no sequence orders the request. The reads of a run have a confirmed version, so
// only a fence can invalidate them.
void SessionPipeline::validate_attempt(const CallPointer& call) {
  running_call_ = call;
  auto callback = [this, self = shared_from_this(), call](const Response& response) {
    if (call->stage == Stage::returned) return;
    running_call_ = nullptr;
    TransactionState& attempt = *call->sealed_attempt;
    Result<Version> result = TransactionState::decode_commit_result(response);
    if (!result && result.error().code == ErrorCode::session_fenced) core_.get_sessions().mark_fenced(entry_);
    // Only the fence read of a run can be rejected.
    if (!result && call->is_run && is_retryable_rejection(result.error().code)) {
      handle_rejection(result.error(), core_.get_dispatcher().get_known_version());
      retry_call(call, result.error());
      return advance();
    }
    if (result && call->is_run && attempt.get_snapshot_version() != 0) result = attempt.get_snapshot_version();
    if (result && call->error) result = std::unexpected(*call->error);
    attempt.is_decided_ = result || is_decided_rejection(result.error().code);
    attempt.record_commit_result(result);
    return_call(call, std::move(result));
    advance();
  };
  const std::optional<FenceRead> fence = get_fence_read();
  if (!fence) {
    return call->sealed_attempt->send_validation(/*has_reads=*/!call->is_run, call->run.deadline, std::move(callback));
  }
  call->sealed_attempt->has_submitted_ = true;
  proto::Message message;
  proto::CommitRequest& request = *message.mutable_commit_request();
  request.set_kind(proto::CommitRequest::VALIDATE);
  request.set_snapshot_version(fence->version);
  append_read_range(*request.mutable_reads(), {fence->key});
  core_.get_dispatcher().submit_request(std::move(message), call->run.deadline, std::move(callback));
}

// C8. A conflict costs the session a round trip. With one for each call, its backlog would grow without bound.
void SessionPipeline::share_reservation(PipelineCall& call, proto::CommitRequest& request) {
  const Instant now = core_.get_loop().get_time();
  if (now >= contention_end_) shared_token_ = 0;
  if (shared_token_ == 0 || !call.is_run || now - call.run.attempt_start_time > kMaxSharedAttemptDuration) return;
  call.run.reservation_token = shared_token_;
  call.run.reservation_duration = std::max<Duration>(call.run.reservation_duration, kReservationMargin);
  request.set_keeps_reservation(calls_[std::to_underlying(Stage::waiting)].size() > 1);
}

// A commit is resent for as long as it is pending, whatever the deadline of its call (T2).
void SessionPipeline::send_commit(PendingCommit& commit, proto::Message message) {
  const std::uint64_t sequence = commit.sequence;
  const std::uint64_t request_id = core_.get_dispatcher().submit_request(
      std::move(message), core_.compute_deadline(Timeout::max()),
      [self = shared_from_this()](Response& response) { self->handle_response(response); });
  // A dispatcher that is closed or full has already responded.
  PendingCommit* sent = find_commit(sequence);
  if (sent == nullptr) return;
  sent->request_id = request_id;
  if (request_id == 0 || !sent->call) return;
  ReplyPrefetcher& prefetcher = core_.get_dispatcher().prefetch_for_reply(request_id, sent->call);
  prefetcher.add_object(this);
  prefetcher.add_object(sent);
  prefetcher.add_object(&*entry_);
  prefetcher.add_object(sent->call->session.get());
  prefetcher.add_object(sent->call->sealed_attempt.get());
  prefetcher.add_object(&*sent->call->position);
  prefetcher.add_object(cache_.get_overlay().get_newest_pending());
  prefetcher.add_object(static_cast<const RangeState*>(cache_.get_first_range()));
}

SessionPipeline::PendingCommit* SessionPipeline::find_commit(std::uint64_t sequence) {
  if (!pending_commits_.empty() && pending_commits_.back().sequence == sequence) return &pending_commits_.back();
  const auto commit = std::ranges::find(pending_commits_, sequence, &PendingCommit::sequence);
  return commit != pending_commits_.end() ? &*commit : nullptr;
}

bool SessionPipeline::keep_outcome(std::uint64_t sequence) {
  PendingCommit* commit = find_commit(sequence);
  if (commit != nullptr) commit->is_reported_unknown = true;
  return commit != nullptr;
}

// C3.
void SessionPipeline::handle_response(Response& response) {
  proto::CommitRequest& request = *response.request.mutable_commit_request();
  PendingCommit* commit = find_commit(request.sequence());
  if (commit == nullptr) return;
  commit->request_id = 0;
  commit->may_have_committed |= response.may_have_committed;
  Result<Version> result = TransactionState::decode_commit_result(response);
  const bool is_decided = result || is_decided_rejection(result.error().code) || is_identity_error(result.error().code);
  // out_of_space, or an error that a resend would repeat, is final only if no copy can take effect.
  if (!is_decided && (commit->may_have_committed ||
                      (is_refusal(result.error().code) && result.error().code != ErrorCode::out_of_space))) {
    // The timeouts of the calls run when the client closes.
    if (core_.is_closed()) return;
    commit->last_refusal = std::make_unique<Error>(std::move(result.error()));
    request.set_is_repeated(commit->may_have_committed);
    core_.get_delays().schedule_task(core_.get_loop().get_time() + kResendDelay,
                                     [self = shared_from_this(), message = std::move(response.request)]() mutable {
                                       PendingCommit* resent = self->find_commit(message.commit_request().sequence());
                                       if (resent != nullptr && !self->core_.is_closed())
                                         self->send_commit(*resent, std::move(message));
                                     });
    return;
  }
  if (!result) {
    result.error().client_id = request.client_id();
    result.error().sequence = request.sequence();
  }
  if (!result && result.error().code == ErrorCode::conflict) {
    commit->hot_key = find_queue_key(
        request.reads(), request.mutations(),
        [&](std::string_view /*key*/, std::string_view begin) { return begin == result.error().conflict_begin; });
  }
  commit->result = std::move(result);
  if (response.reply != nullptr) {
    commit->known_version = response.reply->commit_reply().known_point().version();
    commit->is_reserved = response.reply->commit_reply().is_reserved();
  }
  advance();
}

bool SessionPipeline::handle_oldest_reply() {
  if (pending_commits_.empty() || !pending_commits_.front().result) return false;
  PendingCommit commit = std::move(pending_commits_.front());
  pending_commits_.pop_front();
  has_unblocked_reads_ = true;
  const Result<Version>& result = *commit.result;
  if (result) {
    ++core_.get_counters().commit_count;
    if (const auto session = session_.lock()) session->last_committed_sequence = commit.sequence;
    cache_.mark_landed(commit.sequence, *result);
    if (commit.has_mutations) cache_.raise_min_snapshot_version(commit.server_version);
    if (commit.read_version != 0) commit.result = commit.read_version;
    finish_commit(commit, result, /*is_recorded=*/true);
    if (commit.call) {
      if (commit.call->run.ticket.number != 0 && !pending_commits_.empty()) {
        std::swap(commit.call->run.ticket, pending_commits_.back().ticket);
      }
      return_call(commit.call, commit.call->error ? Result<Version>(std::unexpect, *commit.call->error) : result);
    }
    return true;
  }
  cache_.raise_min_version(commit.known_version);
  if (result.error().code == ErrorCode::outcome_discarded || result.error().code == ErrorCode::sequence_reused) {
    // C6: it may have landed, and so may its successors.
    cache_.raise_min_snapshot_version(commit.known_version);
    finish_commit(commit, result, /*is_recorded=*/false);
    if (commit.call) return_call(commit.call, result);
  } else {
    reject_commits(commit);
  }
  return true;
}

// C4.
void SessionPipeline::reject_commits(PendingCommit& rejected) {
  const Error& error = rejected.result->error();
  const bool is_rejection = is_decided_rejection(error.code);
  if (error.code == ErrorCode::session_fenced) core_.get_sessions().mark_fenced(entry_);
  if (is_rejection) ++core_.get_counters().abort_count;
  finish_commit(rejected, *rejected.result, /*is_recorded=*/is_rejection);
  const bool runs_again = handle_rejection(error, rejected.known_version);

  const Result<Version> cascade = std::unexpected(
      entry_->is_fenced ? SessionRegistry::check_session(entry_).error()
                        : classify_unapplied_error(format_error(
                              ErrorCode::aborted, "sequence {}, an earlier commit of the session, has the outcome {}",
                              rejected.sequence, get_error_name(error.code))));
  discard_running_attempt(/*read_error=*/nullptr);
  std::list<PendingCommit> successors = std::exchange(pending_commits_, {});
  for (PendingCommit& commit : successors) {
    count_probe("pending_commit_discarded");
    ++core_.get_counters().abort_count;
    core_.get_dispatcher().cancel_request(commit.request_id);
    finish_commit(commit, cascade, /*is_recorded=*/false);
    if (commit.call && !commit.call->is_run) return_call(std::exchange(commit.call, nullptr), cascade);
  }
  for (const PendingCommit& commit : std::views::reverse(successors)) {
    if (commit.call) move_call(*commit.call, Stage::waiting, /*is_first=*/true);
  }

  const CallPointer& call = rejected.call;
  if (!call) {
    if (rejected.is_reserved) release_reservation(core_, rejected.reservation_token);
    return;
  }
  call->run.is_reserved = rejected.is_reserved;
  if (runs_again) return move_call(*call, Stage::waiting, /*is_first=*/true);
  if (error.code == ErrorCode::out_of_space && !rejected.has_mutations) {
    call->needs_validation = call->needs_empty_pipeline = true;
    return move_call(*call, Stage::waiting, /*is_first=*/true);
  }
  if (!call->is_run || !should_run_again(error)) return return_call(call, *rejected.result);
  if (error.code == ErrorCode::conflict && !calls_[std::to_underlying(Stage::waiting)].empty()) {
    shared_token_ = rejected.reservation_token != 0 ? rejected.reservation_token : core_.get_loop().draw_random();
    contention_end_ = core_.get_loop().get_time() + kContentionDuration;
  }
  if (rejected.has_mutations || rejected.is_reserved ||
      (error.code != ErrorCode::conflict && error.code != ErrorCode::transaction_too_old)) {
    return retry_call(call, error, rejected.hot_key);
  }
  // C5.
  count_probe("client_reruns_at_confirmed_version");
  call->confirmed_version = cache_.get_min_server_version();
  move_call(*call, Stage::waiting, /*is_first=*/true);
}

void SessionPipeline::finish_commit(PendingCommit& commit, const Result<Version>& result, bool is_recorded) {
  core_.get_hot_keys().remove_ticket(commit.ticket);
  cache_.get_overlay().remove_pending_commit(commit.sequence);
  core_.get_sessions().finish_sequence(entry_, commit.sequence, !commit.is_reported_unknown, is_recorded);
  const std::shared_ptr<TransactionState> transaction = commit.transaction.lock();
  // The result of an attempt whose call has returned is final. A transaction may ask again.
  if (!transaction || (!commit.call && transaction->is_run_attempt())) return;
  transaction->is_outcome_unknown_ = false;
  const bool is_refused = !result && is_refusal(result.error().code);
  // After a refusal, another call makes a new attempt, unless the caller has been told to resolve this sequence.
  transaction->is_decided_ |= !is_refused || commit.is_reported_unknown;
  if (is_refused && commit.is_reported_unknown) {
    return transaction->record_commit_result(std::unexpected(classify_unapplied_error(
        format_error(ErrorCode::aborted, "sequence {} was refused: {}", commit.sequence, result.error().message))));
  }
  transaction->record_commit_result(result);
}

}  // namespace tillerkv::client
