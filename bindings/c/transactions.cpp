#include "futures.h"

namespace tillerkv::c_api {
namespace {

template <auto kMethod, typename... Arguments>
tillerkv_error* call_write(tillerkv_handle transaction, Arguments... arguments) {
  return call_object<TrackedTransaction>(transaction,
                                         [&](const Transaction& object) { return (object.*kMethod)(arguments...); });
}

// The C++ client no longer counts a read whose result is on its way to the caller.
void check_reads(const TrackedTransaction& transaction) {
  if (transaction.activity->unretrieved_read_count > 0) {
    transaction.invalidate("a read was in progress at the commit; await every read");
  }
}

Future<std::optional<Transaction>> finish_attempt(const TrackedTransaction& attempt, bool has_function_failed) {
  if (!has_function_failed) check_reads(attempt);
  const std::shared_ptr<TrackedTransaction::Activity> activity = attempt.activity;
  Result<std::optional<Transaction>> next = co_await attempt.finish_attempt(has_function_failed);
  if (has_function_failed || !next || *next) {
    const std::lock_guard lock(activity->mutex);
    for (const std::stop_source& watch : activity->watches) watch.request_stop();
  }
  co_return next;
}

Future<TrackedTransaction> wait_for_turn(TrackedTransaction attempt) {
  if (attempt.is_queued()) {
    if (Result<void> turn = co_await attempt.wait_for_turn(); !turn) co_return std::unexpected(std::move(turn.error()));
  }
  co_return attempt;
}

// Waits for `step`, frees it, and returns the handle that it has yielded.
Result<tillerkv_handle> wait_for_step(tillerkv_future* step) {
  const std::unique_ptr<tillerkv_future> owner(step);
  const tillerkv_result* result = tillerkv_wait_for_result(step);
  if (result->error != nullptr) return std::unexpected(static_cast<const OwnedError*>(result->error)->get_error());
  return result->number;
}

}  // namespace

extern "C" {

tillerkv_future* tillerkv_begin(tillerkv_handle source, bool allow_stale, tillerkv_timeout timeout) {
  return start_operation<Database, Session>(source, [&](const auto& object) {
    return wrap_object(TrackedTransaction(object.begin({allow_stale, parse_timeout(timeout)})));
  });
}

tillerkv_error* tillerkv_set(tillerkv_handle transaction, tillerkv_bytes key, tillerkv_bytes value) {
  return call_write<&Transaction::set>(transaction, parse_bytes(key), parse_bytes(value));
}

tillerkv_error* tillerkv_clear(tillerkv_handle transaction, tillerkv_bytes key) {
  return call_write<&Transaction::clear>(transaction, parse_bytes(key));
}

tillerkv_error* tillerkv_clear_range(tillerkv_handle transaction, tillerkv_bytes begin, tillerkv_bytes end) {
  return call_write<&Transaction::clear_range>(transaction, parse_bytes(begin), parse_bytes(end));
}

tillerkv_error* tillerkv_add(tillerkv_handle transaction, tillerkv_bytes key, int64_t delta) {
  return call_write<&Transaction::add>(transaction, parse_bytes(key), delta);
}

tillerkv_error* tillerkv_set_max(tillerkv_handle transaction, tillerkv_bytes key, int64_t value) {
  return call_write<&Transaction::set_max>(transaction, parse_bytes(key), value);
}

tillerkv_error* tillerkv_set_min(tillerkv_handle transaction, tillerkv_bytes key, int64_t value) {
  return call_write<&Transaction::set_min>(transaction, parse_bytes(key), value);
}

tillerkv_error* tillerkv_set_versionstamped_key(tillerkv_handle transaction, tillerkv_bytes key, uint32_t offset,
                                                tillerkv_bytes value) {
  return call_write<&Transaction::set_versionstamped_key>(transaction, parse_bytes(key), offset, parse_bytes(value));
}

tillerkv_error* tillerkv_append_row(tillerkv_handle transaction, tillerkv_bytes prefix, tillerkv_bytes value) {
  return call_write<&Transaction::append_row>(transaction, parse_bytes(prefix), parse_bytes(value));
}

tillerkv_error* tillerkv_set_annotation(tillerkv_handle transaction, tillerkv_bytes annotation) {
  return call_write<&Transaction::set_annotation>(transaction, parse_bytes(annotation));
}

tillerkv_error* tillerkv_add_read_conflict_range(tillerkv_handle transaction, tillerkv_bytes begin,
                                                 tillerkv_bytes end) {
  return call_write<&Transaction::add_read_conflict_range>(transaction, parse_bytes(begin), parse_bytes(end));
}

void tillerkv_invalidate_transaction(tillerkv_handle transaction, tillerkv_bytes reason) {
  if (const auto object = find_object<TrackedTransaction>(transaction)) (*object)->invalidate(parse_bytes(reason));
}

tillerkv_future* tillerkv_commit(tillerkv_handle transaction, const tillerkv_commit_id* commit_id,
                                 tillerkv_timeout timeout) {
  CommitOptions options;
  if (commit_id != nullptr) options = {parse_bytes(commit_id->client_id), commit_id->sequence};
  if (timeout != TILLERKV_DEFAULT_TIMEOUT) options.timeout = Timeout(timeout);
  return start_operation<TrackedTransaction>(transaction, [&](const TrackedTransaction& object) {
    check_reads(object);
    // The client discards an outcome that it has delivered, so a cancelled caller could not ask for it later.
    return set_cancellation(wrap_future(object.commit(options), {}, /*logs_unseen_error=*/true), [] {});
  });
}

tillerkv_future* tillerkv_get_commit_id(tillerkv_handle transaction) {
  return start_operation<TrackedTransaction>(transaction, [](const Transaction& object) {
    return wrap_result<std::optional<CommitId>>(object.get_commit_id());
  });
}

tillerkv_error* tillerkv_run(tillerkv_handle source, tillerkv_transaction_function function, void* context,
                             tillerkv_handle record, tillerkv_timeout timeout) {
  bool has_failed = false;
  Result<tillerkv_handle> next = wait_for_step(tillerkv_begin_run(source, record, timeout));
  while (next && *next != 0) {
    const tillerkv_handle attempt = *next;
    has_failed = !function(attempt, context);
    next = wait_for_step(tillerkv_finish_attempt(attempt, has_failed));
    tillerkv_release_handle(attempt);
  }
  if (next && has_failed) next = make_error(ErrorCode::application_error, "the transaction function returned false");
  return next ? nullptr : new OwnedError(std::move(next.error()));
}

tillerkv_future* tillerkv_begin_run(tillerkv_handle source, tillerkv_handle record, tillerkv_timeout timeout) {
  const Result<std::shared_ptr<const RunRecord>> run_record = record == 0 ? nullptr : find_object<RunRecord>(record);
  if (!run_record) return wrap_error(run_record.error());
  return start_operation<Database, Session, ActorCall>(source, [&](const auto& object) {
    const Transaction attempt = object.begin_run(parse_timeout(timeout));
    if (*run_record) {
      if (Result<void> attached = (*run_record)->attach_run(attempt); !attached) return wrap_error(attached.error());
    }
    return set_cancellation(wrap_future(wait_for_turn(TrackedTransaction(attempt))),
                            [attempt] { attempt.abandon_run(); });
  });
}

tillerkv_future* tillerkv_finish_attempt(tillerkv_handle attempt, bool has_function_failed) {
  const auto convert = [](ResultBuilder& builder, std::optional<Transaction>& next) {
    if (next) builder.set_value(TrackedTransaction(std::move(*next)));
  };
  const auto discard = [](const std::optional<Transaction>& next) {
    if (!next) return;
    detail::log_discarded_error(
        format_error(ErrorCode::aborted, "the run needed another attempt, which nobody retrieved"));
  };
  return start_operation<TrackedTransaction>(attempt, [&](const TrackedTransaction& object) {
    return set_cancellation(wrap_future(finish_attempt(object, has_function_failed), Handover{convert, discard},
                                        /*logs_unseen_error=*/true),
                            [object] { object.abandon_run(); });
  });
}

tillerkv_future* tillerkv_wait_for_run_end(tillerkv_handle attempt) {
  return start_operation<TrackedTransaction>(attempt, [](const Transaction& object) {
    return set_cancellation(wrap_future(object.wait_for_run_end()), [object] { object.abandon_run(); });
  });
}

void tillerkv_abandon_run(tillerkv_handle attempt) {
  if (const auto object = find_object<TrackedTransaction>(attempt)) (*object)->abandon_run();
}

tillerkv_handle tillerkv_create_record() { return create_handle({std::nullopt, RunRecord()}); }

tillerkv_future* tillerkv_get_run_outcome(tillerkv_handle record) {
  const auto convert = [](ResultBuilder& builder, const RunOutcome& outcome) {
    builder.set_element(tillerkv_run_outcome{outcome.is_committed.has_value(), outcome.is_committed.value_or(false),
                                             make_view(outcome.commit_id), outcome.version});
  };
  return start_operation<RunRecord>(
      record, [&](const RunRecord& object) { return wrap_result<RunOutcome>(object.get_outcome(), convert); });
}

}  // extern "C"
}  // namespace tillerkv::c_api
