// The commit of a transaction: its identity, and what its result tells the caller.
#include <xxhash.h>

#include <cstring>

#include "client/session/session_pipeline.h"
#include "client/transaction/transaction_state.h"
#include "common/keys.h"
#include "common/test_hooks.h"
#include "protocol/validation.h"
#include "tillerkv/limits.h"

namespace tillerkv::client {
namespace {

// Refuses an identity that the library may assign to another commit. `session` may be null.
Result<void> check_caller_id(const CommitId& id, const SessionState* session) {
  if (session != nullptr && id.client_id != session->entry->client_id) {
    return make_error(ErrorCode::invalid_argument, "client_id {} differs from the session's client_id {}",
                      quote_key(id.client_id), quote_key(session->entry->client_id));
  }
  const bool is_reserved = session != nullptr ? !session->entry->sequences.may_be_unknown(id.sequence)
                                              : ClientIdPool::is_generated_id(id.client_id) &&
                                                    id.sequence % ClientIdPool::kSequenceStride != 0;
  if (!is_reserved || !is_safeguard_enabled("reserved_sequences")) return {};
  if (session != nullptr) RETURN_IF_ERROR(SessionRegistry::check_session(session->entry));
  return make_error(ErrorCode::invalid_argument,
                    "the library assigns sequence {} of client_id {}, and has not reported it as unknown: number your "
                    "own commits from 1 to {}, under your own client_id",
                    id.sequence, quote_key(id.client_id), kMaxCallerSequence);
}

std::unexpected<Error> make_changed_id_error() {
  return make_error(ErrorCode::invalid_argument,
                    "the transaction was already committed under another client_id or sequence");
}

}  // namespace

std::unexpected<Error> make_unknown_outcome(const CommitId& id, const Error& cause) {
  Error error = format_error(ErrorCode::unknown_outcome,
                             "the outcome of client_id {} sequence {} is unknown ({}: {}); commit again with these, or "
                             "call get_outcome",
                             quote_key(id.client_id), id.sequence, get_error_name(cause.code), cause.message);
  error.client_id = id.client_id;
  error.sequence = id.sequence;
  return std::unexpected(std::move(error));
}

Result<void> validate_commit_id(std::string_view client_id, std::uint64_t sequence) {
  RETURN_IF_ERROR(validate_client_id(client_id));
  return validate_sequence(sequence);
}

Result<Version> TransactionState::get_result_after_close(const std::optional<CommitId>& caller_id) const {
  const Result<Version> result = get_commit_result().value_or(std::unexpected(make_closed_error()));
  if (!result && !is_decided_ && result.error().code != ErrorCode::unknown_outcome) {
    return std::unexpected(make_closed_error());
  }
  return caller_id && caller_id != commit_id_ ? make_changed_id_error() : result;
}

void TransactionState::start_commit(std::optional<CommitId> caller_id, Instant deadline, CommitCallback callback) {
  if (commit_callback_ && caller_id && caller_id != commit_id_) {
    return callback(make_error(ErrorCode::invalid_argument, "a commit of this transaction is already in progress"));
  }
  if (commit_callback_) return join_commit(deadline, std::move(callback));
  // A later call must not commit the writes under another identity than the one that the caller meant.
  const auto refuse_id = [&](Error error) {
    if (!has_submitted_ && !write_error_) write_error_ = std::make_unique<Error>(error);
    callback(std::unexpected(std::move(error)));
  };
  const bool is_cached = session_ && session_->is_cached;
  if (is_cached && caller_id && (caller_id != commit_id_ || (!is_decided_ && !is_outcome_unknown_))) {
    return refuse_id(
        format_error(ErrorCode::invalid_argument,
                     "a session with cache_ranges numbers its commits itself: omit client_id and sequence"));
  }
  if (is_cached && !is_decided_ && (!is_outcome_unknown_ || !get_pipeline().is_stopped())) {
    commit_callback_ = std::move(callback);
    return get_pipeline().commit_transaction(shared_from_this(), deadline);
  }
  if (is_decided_ || is_outcome_unknown_ || (has_caller_id_ && is_safeguard_enabled("keep_caller_id"))) {
    if (caller_id && caller_id != commit_id_) return callback(make_changed_id_error());
    if (is_decided_) return callback(*commit_result_);
    caller_id = commit_id_;
  } else if (caller_id) {
    if (Result<void> checked = check_caller_id(*caller_id, session_.get()); !checked) {
      return refuse_id(std::move(checked.error()));
    }
    // Every later call uses this identity, however this one ends.
    has_caller_id_ = true;
    if (session_) order_position_ = session_->commit_order.allocate_position();
    const std::lock_guard lock(mutex_);
    commit_id_ = caller_id;
  } else if (session_) {
    order_position_ = session_->commit_order.allocate_position();
  }
  commit_callback_ = std::move(callback);
  const std::uint64_t sequence = caller_id ? caller_id->sequence : 0;
  if (!has_pending_reads() &&
      (!session_ || core_->is_closed() || (session_->waiting_commits.is_empty() && check_predecessors(sequence)))) {
    return send_commit(std::move(caller_id), deadline);
  }
  Task send_task = [self = shared_from_this(), caller_id = std::move(caller_id), deadline]() mutable {
    self->send_commit(std::move(caller_id), deadline);
  };
  if (!session_ || core_->is_closed()) return wait_for_reads(deadline, std::move(send_task));

  const std::shared_ptr<CommitQueue> queue(session_, &session_->waiting_commits);
  const auto entry = std::make_shared<CommitQueue::Entry>(std::move(send_task));
  // send_commit owns this transaction.
  entry->check_predecessors = [this, sequence] { return check_predecessors(sequence); };
  DelayQueue& delays = core_->get_delays();
  // No callback may run before the entry is in the queue.
  entry->is_ready = !must_wait_for_reads();
  if (!entry->is_ready) {
    wait_for_reads(deadline, [queue, entry, &delays] {
      entry->is_ready = true;
      queue->send_ready_commits(delays);
    });
  }
  CommitQueue::add_entry(queue, entry, delays, deadline);
}

bool TransactionState::check_predecessors(std::uint64_t sequence) {
  if (is_session_sequence(sequence) || (sequence == 0 && mutations_.empty())) return true;
  // The repetition of a commit that has been decided meanwhile only fetches its outcome.
  if (was_ordered_ && sequence != 0 && !session_->commit_order.is_undecided(sequence)) return true;
  return CommitOrder::check_predecessors(session_, sequence, order_position_);
}

void TransactionState::join_commit(Instant deadline, CommitCallback callback) {
  const auto second = std::make_shared<CommitCallback>(std::move(callback));
  // The commit outlives this task, which its end cancels.
  const DelayQueue::Handle timeout = core_->get_delays().schedule_task(deadline, [this, second] {
    const Error cause = core_->is_closed()
                            ? make_closed_error()
                            : format_error(ErrorCode::timeout, "the timeout expired before the commit was decided");
    if (!has_caller_id_ && mutation_size_.mutation_count == 0) {
      return std::exchange(*second, nullptr)(std::unexpected(classify_unapplied_error(cause)));
    }
    const bool is_pipelined =
        session_ && session_->is_cached && commit_id_ && get_pipeline().keep_outcome(commit_id_->sequence);
    if (!is_pipelined && !is_request_pending_ && !has_caller_id_ && !is_outcome_unknown_) {
      // A commit that waits for its reads or for earlier calls has no identity to report, so it must never be sent.
      discard_error_ = std::make_unique<Error>(classify_unapplied_error(cause));
      return std::exchange(*second, nullptr)(std::unexpected(*discard_error_));
    }
    if (!std::exchange(is_reported_unknown_, true)) ++core_->get_counters().unknown_outcome_count;
    std::exchange(*second, nullptr)(make_unknown_outcome(*commit_id_, cause));
  });
  commit_callback_ = [&delays = core_->get_delays(), timeout, first = std::move(commit_callback_),
                      second](const Result<Version>& result) mutable {
    delays.cancel_task(timeout);
    first(result);
    if (*second) (*second)(result);
  };
}

Version TransactionState::get_conflict_version() const {
  return get_snapshot_version() != 0 ? get_snapshot_version() : conflict_range_version_;
}

Result<void> TransactionState::check_size(const TransactionSize& mutation_size) {
  merge_conflict_ranges();
  read_ranges_.normalize_ranges();
  if ((mutation_size + read_ranges_.get_size()).byte_count > kMaxTransactionBytes) read_ranges_.remove_duplicates();
  if (writes_ && !validate_transaction_size(mutation_size + read_ranges_.get_size())) {
    read_ranges_.join_ranges(*writes_);
  }
  return validate_transaction_size(mutation_size + read_ranges_.get_size());
}

Result<void> TransactionState::check_commit_preconditions() {
  if (write_error_) return std::unexpected(*write_error_);
  if (discard_error_) return std::unexpected(*discard_error_);
  if (has_pending_reads()) return make_error(ErrorCode::timeout, "the timeout expired while reads were in progress");
  return check_size(mutation_size_);
}

void TransactionState::write_commit_tokens(std::string_view client_id, std::uint64_t sequence) {
  for (const CommitToken& token : commit_tokens_) {
    const std::uint64_t value = XXH3_64bits_withSeed(client_id.data(), client_id.size(), sequence) + token.index;
    std::memcpy(&mutations_.at(token.offset), &value, sizeof(value));
  }
}

void TransactionState::send_commit(std::optional<CommitId> caller_id, Instant deadline) {
  if (session_ && caller_id) {
    ordered_sequence_ = caller_id->sequence;
    was_ordered_ = true;
    if (!is_session_sequence(ordered_sequence_)) {
      session_->commit_order.record_submission(ordered_sequence_, order_position_);
    }
  }
  if (Result<void> checked = check_commit_preconditions(); !checked) {
    if (caller_id && is_refusal(checked.error().code)) {
      return finish_commit(make_unknown_outcome(*caller_id, checked.error()));
    }
    return finish_commit(std::unexpected(classify_unapplied_error(std::move(checked.error()))));
  }
  if (!caller_id && mutations_.empty()) {
    return send_validation(/*has_reads=*/true, deadline, [self = shared_from_this()](Response& response) {
      self->is_decided_ = !response.error || is_decided_rejection(response.error->code);
      self->finish_commit(decode_commit_result(response));
    });
  }

  proto::Message message;
  proto::CommitRequest& request = *message.mutable_commit_request();
  const IdSource source = caller_id ? IdSource::caller : session_ ? IdSource::session : IdSource::pool;
  CommitId id;
  if (source == IdSource::caller) {
    // A copy that this transaction may have sent must still be resolved.
    if (session_ && session_->entry->is_closed && !is_outcome_unknown_) {
      return finish_commit(make_error(ErrorCode::closed, "the session is closed"));
    }
    id = std::move(*caller_id);
    request.set_is_repeated(true);
  } else if (source == IdSource::session) {
    if (Result<void> assigned = core_->get_sessions().assign_sequence(session_->entry, request); !assigned) {
      return finish_commit(std::unexpected(classify_unapplied_error(std::move(assigned.error()))));
    }
    id = {session_->entry->client_id, request.sequence()};
    ordered_sequence_ = id.sequence;
  } else {
    id = core_->get_client_ids().acquire_id();
    request.set_delivered_first(1);
    request.set_delivered_last(id.sequence - 1);
  }
  request.set_client_id(id.client_id);
  request.set_sequence(id.sequence);
  if (session_) request.set_generation(session_->entry->generation);
  request.set_snapshot_version(get_conflict_version());
  const Instant now = core_->get_loop().get_time();
  encode_call_timeout(request, deadline - now);
  if (run_) run_->encode_reservation(request, now);
  if (!annotation_.empty()) request.set_annotation(annotation_);
  write_commit_tokens(id.client_id, id.sequence);
  // The response returns both lists.
  request.mutable_reads()->swap(read_ranges_.get_packed());
  request.mutable_mutations()->swap(mutations_);
  has_submitted_ = is_request_pending_ = true;
  {
    const std::lock_guard lock(mutex_);
    commit_id_ = std::move(id);
  }
  if (!is_outcome_unknown_) ++core_->get_counters().commit_attempt_count;
  core_->get_dispatcher().submit_request(
      std::move(message), deadline,
      [self = shared_from_this(), source](Response& response) { self->handle_commit_response(source, response); });
}

void TransactionState::handle_commit_response(IdSource source, Response& response) {
  proto::CommitRequest& request = *response.request.mutable_commit_request();
  request.mutable_reads()->swap(read_ranges_.get_packed());
  request.mutable_mutations()->swap(mutations_);
  is_request_pending_ = false;

  Result<Version> result = decode_commit_result(response);
  if (run_) run_->is_reserved = response.reply && response.reply->commit_reply().is_reserved();
  // No copy can commit under a session sequence that no session has assigned.
  const bool is_unassigned = !result && result.error().code == ErrorCode::invalid_argument && has_caller_id_ &&
                             is_session_sequence(request.sequence());
  is_decided_ =
      result || is_decided_rejection(result.error().code) || is_identity_error(result.error().code) || is_unassigned;
  // Another call has told the caller to resolve this identity, so the writes must never be sent under a new one.
  is_outcome_unknown_ |= is_reported_unknown_ && !run_;
  // A caller-owned ID may have copies that this library did not send. Errors in the request itself are reported as
  // such unless a copy is known to be outstanding.
  is_outcome_unknown_ = !is_decided_ && (response.may_have_committed || is_outcome_unknown_ ||
                                         (source == IdSource::caller && !is_invalid_request(result.error().code)));

  Counters& counters = core_->get_counters();
  if (result) {
    ++counters.commit_count;
    if (session_ && request.sequence() > session_->last_committed_sequence) {
      session_->last_committed_sequence = request.sequence();
    }
  } else if (is_outcome_unknown_) {
    count_probe("client_reports_unknown_outcome");
    if (!is_reported_unknown_) ++counters.unknown_outcome_count;
    result = make_unknown_outcome(*commit_id_, result.error());
  } else {
    if (is_decided_rejection(result.error().code)) ++counters.abort_count;
    // The same identity gets the same rejection.
    if (has_caller_id_) result.error().is_retryable = false;
    result.error().client_id = request.client_id();
    result.error().sequence = request.sequence();
  }

  if (session_ && !result && result.error().code == ErrorCode::session_fenced) {
    core_->get_sessions().mark_fenced(session_->entry);
  }
  const bool is_delivered = !is_outcome_unknown_ && !is_reported_unknown_;
  if (source == IdSource::session) {
    core_->get_sessions().finish_sequence(session_->entry, request.sequence(), is_delivered,
                                          result || is_decided_rejection(result.error().code));
  } else if (source == IdSource::pool && is_delivered && (result || !is_identity_error(result.error().code))) {
    core_->get_client_ids().release_id({std::move(*request.mutable_client_id()), request.sequence()});
  }
  finish_commit(result);
}

void TransactionState::send_validation(bool has_reads, Instant deadline, RequestDispatcher::Callback callback) {
  has_submitted_ = true;
  proto::Message message;
  proto::CommitRequest& request = *message.mutable_commit_request();
  request.set_kind(proto::CommitRequest::VALIDATE);
  if (run_ && std::exchange(run_->is_reserved, false)) request.set_reservation_token(run_->reservation_token);
  // `run` reports no conflict of a validation.
  request.set_needs_conflict_version(!run_);
  if (has_reads) {
    request.set_snapshot_version(get_conflict_version());
    request.set_reads(read_ranges_.get_packed());
  }
  if (session_) {
    if (Result<void> checked = SessionRegistry::check_session(session_->entry); !checked) {
      Response response{.request = message, .error = std::move(checked.error())};
      return callback(response);
    }
    request.set_client_id(session_->entry->client_id);
    request.set_generation(session_->entry->generation);
  }
  core_->get_dispatcher().submit_request(std::move(message), deadline, std::move(callback));
}

Result<Version> TransactionState::decode_commit_result(const Response& response) {
  if (!response.error) return response.reply->commit_reply().version();
  Error error = classify_unapplied_error(*response.error);
  if (response.reply && (error.code == ErrorCode::conflict || error.code == ErrorCode::sequence_reused)) {
    const proto::CommitReply& reply = response.reply->commit_reply();
    error.version = reply.version();
    if (reply.exceeds_reservation_budget()) error.is_retryable = false;
    if (reply.has_conflict_range()) {
      const proto::KeyRange& range = reply.conflict_range();
      error.conflict_begin = range.begin();
      error.conflict_end = range.end().empty() ? get_successor_key(range.begin()) : range.end();
    }
  }
  if (error.message.empty()) error.message = get_error_name(error.code);
  return std::unexpected(std::move(error));
}

void TransactionState::record_commit_result(const Result<Version>& result) {
  const std::lock_guard lock(mutex_);
  commit_result_ = result;
  // A language with a garbage collector may keep the handle for a long time.
  if (!result || has_pending_reads()) return;
  std::string().swap(mutations_);
  commit_tokens_ = {};
  std::ignore = std::exchange(read_ranges_, {});
  writes_.reset();
}

void TransactionState::release_watches(bool is_committed) {
  if (deferred_watch_ids_.empty()) return;
  core_->post_task([core = core_, ids = std::exchange(deferred_watch_ids_, {}), is_committed] {
    for (const std::uint64_t id : ids) core->get_watches().handle_commit_result(id, is_committed);
  });
}

void TransactionState::finish_commit(const Result<Version>& result) {
  release_watches(result.has_value());
  record_commit_result(result);
  const std::shared_ptr<SessionState> session = ordered_sequence_ != 0 ? session_ : nullptr;
  if (session) {
    using Ending = CommitOrder::Ending;
    session->commit_order.record_ending(std::exchange(ordered_sequence_, 0),
                                        result                                              ? Ending::committed
                                        : is_decided_                                       ? Ending::rejected
                                        : result.error().code == ErrorCode::unknown_outcome ? Ending::unknown
                                                                                            : Ending::refused);
  }
  std::exchange(commit_callback_, nullptr)(result);
  if (session) session->waiting_commits.send_ready_commits(session->core->get_delays());
}

}  // namespace tillerkv::client
