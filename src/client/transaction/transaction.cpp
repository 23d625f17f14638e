// The public handles Reader, Snapshot and Transaction.
#include "tillerkv/transaction.h"

#include "client/session/session_pipeline.h"
#include "client/transaction/run_step.h"
#include "common/logging.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

using client::make_failed_future;
using client::Ordering;
using client::TransactionState;

constexpr std::size_t kInitialKeyListBytes = 160;

// The steps of a cached session's call need no message, so a hop to the loop would be most of their cost.
client::ClientCore::LoopLock try_lock_loop(const TransactionState& state) {
  return state.get_call() ? state.get_core().try_lock_loop() : nullptr;
}

// Reads `reads`, and yields `select(ReadResult&)`.
template <typename T, typename Select>
Future<T> start_read(TransactionState& state, ReadSet reads, Select select) {
  Result<std::size_t> mutation_offset = state.prepare_read(reads);
  if (!mutation_offset) return make_failed_future<T>(std::move(mutation_offset.error()));
  state.add_caller_read();
  const auto lock = try_lock_loop(state);
  return state.start_read_operation<T>([handle = state.get_handle(), reads = std::move(reads),
                                        offset = *mutation_offset, deadline = state.compute_deadline(),
                                        select](const auto& state, Promise<T> promise) mutable {
    // The continuation may have a reference to `handle`.
    state->start_read(std::move(reads), offset, deadline,
                      [reader = state.get(), handle = std::move(handle), promise = std::move(promise),
                       select](Result<ReadResult>&& result) {
                        reader->remove_caller_read();
                        if (!result) return promise.set_result(std::unexpected(std::move(result.error())));
                        promise.set_result(Result<T>(std::in_place, select(*result)));
                      });
  });
}

Result<std::optional<CommitId>> parse_caller_id(const CommitOptions& options) {
  if (options.client_id.empty() && !options.sequence) return std::nullopt;
  RETURN_IF_ERROR(client::validate_commit_id(options.client_id, options.sequence.value_or(0)));
  return CommitId{std::string(options.client_id), *options.sequence};
}

}  // namespace

void detail::log_discarded_error(const Error& error) {
  write_log(LogLevel::error,
            fmt::format("tillerkv: a call of run or commit failed, and its Future was discarded: {}: {}",
                        get_error_name(error.code), error.message));
}

Error detail::describe_current_exception() {
  try {
    throw;
  } catch (const std::exception& exception) {
    return format_error(ErrorCode::application_error, "{}", exception.what());
  } catch (...) {
    return format_error(ErrorCode::application_error, "an exception of unknown type was thrown");
  }
}

std::shared_ptr<Transaction> detail::share_attempt(Transaction attempt) {
  auto handle = std::make_shared<Transaction>(std::move(attempt));
  handle->state_->set_handle(handle);
  return handle;
}

detail::RetainedAttempt detail::retain_attempt(const Reader& reader, bool can_write) {
  // The argument may have been moved from.
  if (!reader.state_) return {};
  if (!can_write) return {.token = reader.state_->get_handle()};
  RetainedAttempt attempt{.token = reader.state_->register_coroutine()};
  if (attempt.token && &reader != reader.state_->get_handle().get()) {
    attempt.copied_state = reader.state_.get();
    attempt.copy_lifetime = reader.lifetime_.observe_lifetime();
  }
  return attempt;
}

Result<void> detail::RetainedAttempt::check_argument() const {
  if (copied_state == nullptr || !copy_lifetime.expired()) return {};
  if (!copied_state->refuse_unawaited_coroutine(token)) return {};
  return make_error(ErrorCode::invalid_argument,
                    "a coroutine has outlived the copy of the transaction that its argument refers to: co_await it");
}

std::string get_prefix_end(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (end.empty()) return std::string(kSystemKeyBegin);
  ++end.back();
  return end;
}

ReadSet& ReadSet::add_key(std::string_view key) {
  if (packed_keys_.empty()) packed_keys_.reserve(kInitialKeyListBytes);
  append_string(packed_keys_, key);
  ++key_count_;
  return *this;
}

ReadSet& ReadSet::add_range(std::string_view begin, std::string_view end, std::uint32_t limit, bool reverse) {
  ranges_.push_back({std::string(begin), std::string(end), limit, reverse});
  return *this;
}

Future<std::optional<std::string>> Reader::get(std::string_view key, ReadOptions options) const {
  ReadSet reads;
  reads.add_key(key).is_snapshot_ = options.snapshot;
  return start_read<std::optional<std::string>>(*state_, std::move(reads),
                                                [](ReadResult& result) { return std::move(result.values.front()); });
}

Future<std::vector<std::optional<std::string>>> Reader::get_many(std::span<const std::string> keys,
                                                                 ReadOptions options) const {
  ReadSet reads;
  reads.is_snapshot_ = options.snapshot;
  for (const std::string& key : keys) reads.add_key(key);
  return start_read<std::vector<std::optional<std::string>>>(
      *state_, std::move(reads), [](ReadResult& result) { return std::move(result.values); });
}

Future<std::vector<KeyValue>> Reader::get_range(std::string_view begin, std::string_view end, std::uint32_t limit,
                                                bool reverse, ReadOptions options) const {
  ReadSet reads;
  reads.add_range(begin, end, limit, reverse).is_snapshot_ = options.snapshot;
  return start_read<std::vector<KeyValue>>(*state_, std::move(reads),
                                           [](ReadResult& result) { return std::move(result.ranges.front()); });
}

Future<ReadResult> Reader::read(ReadSet reads, ReadOptions options) const {
  reads.is_snapshot_ = options.snapshot;
  return start_read<ReadResult>(*state_, std::move(reads), [](ReadResult& result) { return std::move(result); });
}

Future<Version> Reader::watch(std::string_view key, const WatchOptions& options) const {
  state_->unregister_coroutines();
  return client::WatchSet::start_watch(*state_, {std::string(key), get_successor_key(key)}, /*is_single_key=*/true,
                                       options);
}

Future<Version> Reader::watch_range(std::string_view begin, std::string_view end, const WatchOptions& options) const {
  state_->unregister_coroutines();
  return client::WatchSet::start_watch(*state_, {std::string(begin), std::string(end)}, /*is_single_key=*/false,
                                       options);
}

Version Snapshot::get_version() const { return get_state().get_snapshot_version(); }

Result<void> Transaction::set(std::string_view key, std::string_view value) const {
  return get_state().add_mutation({MutationType::set, key, value});
}

Result<void> Transaction::clear(std::string_view key) const {
  return get_state().add_mutation({MutationType::clear, key, {}});
}

Result<void> Transaction::clear_range(std::string_view begin, std::string_view end) const {
  return get_state().add_mutation({MutationType::clear_range, begin, end});
}

Result<void> Transaction::add(std::string_view key, std::int64_t delta) const {
  return get_state().add_atomic_mutation(MutationType::add, key, delta);
}

Result<void> Transaction::set_max(std::string_view key, std::int64_t value) const {
  return get_state().add_atomic_mutation(MutationType::set_max, key, value);
}

Result<void> Transaction::set_min(std::string_view key, std::int64_t value) const {
  return get_state().add_atomic_mutation(MutationType::set_min, key, value);
}

Result<void> Transaction::set_annotation(std::string_view annotation) const {
  return get_state().set_annotation(annotation);
}

Result<void> Transaction::set_versionstamped_key(std::string_view key, std::uint32_t offset,
                                                 std::string_view value) const {
  return get_state().set_versionstamped_key(key, offset, value);
}

Result<void> Transaction::append_row(std::string_view prefix, std::string_view value) const {
  return get_state().append_row(prefix, get_state().allocate_append_index(), value);
}

Result<void> Transaction::add_read_conflict_range(std::string_view begin, std::string_view end) const {
  return get_state().add_conflict_range(begin, end);
}

Future<Version> Transaction::commit(CommitOptions options) const {
  TransactionState& state = get_state();
  if (state.is_run_attempt()) {
    return make_failed_future<Version>(state.record_invalid_call(
        format_error(ErrorCode::invalid_argument, "commit was called inside run, which commits by itself")));
  }
  Result<std::optional<CommitId>> caller_id = parse_caller_id(options);
  if (!caller_id) return make_failed_future<Version>(state.record_invalid_call(std::move(caller_id.error())));
  const bool is_first_call = state.seal_transaction();
  const Instant deadline = state.compute_deadline(options.timeout);
  const auto refuse = [state = state.shared_from_this(), caller_id = *caller_id](const Promise<Version>& promise) {
    state->get_core().complete_after_close(promise, [=] { return state->get_result_after_close(caller_id); });
  };
  // A repeated call continues while the client is closing, because it may have to report a commit that was sent.
  auto call = std::make_unique<client::AcceptedCall>();
  Result<void> accepted = state.accept_commit(*call, deadline, is_first_call);
  if (!accepted && is_first_call) state.refuse_commit(std::move(accepted.error()));
  return detail::log_unseen_failure(state.get_core().start_operation<Version, Ordering::ordered>(
      [state = state.shared_from_this(), caller_id = *caller_id, deadline,
       call = std::move(call)](Promise<Version> promise) mutable {
        state->start_commit(std::move(caller_id), deadline,
                            [promise = std::move(promise), call = std::move(call)](const Result<Version>& result) {
                              call->finish_call({});
                              promise.set_result(Result<Version>(result));
                            });
      },
      refuse));
}

void Transaction::invalidate(std::string_view reason) const {
  get_state().record_invalid_call(format_error(ErrorCode::invalid_argument, "the transaction is invalid: {}", reason));
}

Version Transaction::get_snapshot_version() const { return get_state().get_snapshot_version(); }
std::optional<CommitId> Transaction::get_commit_id() const { return get_state().get_commit_id(); }
std::optional<Result<Version>> Transaction::get_commit_result() const { return get_state().get_commit_result(); }

bool Transaction::is_queued() const { return get_state().get_call() != nullptr; }

Future<void> Transaction::wait_for_turn() const {
  const std::shared_ptr<client::PipelineCall>& call = get_state().get_call();
  if (call && call->turn_future) return *std::exchange(call->turn_future, std::nullopt);
  Promise<void> promise;
  promise.set_result(call ? make_error(ErrorCode::invalid_argument, "wait_for_turn was called twice") : Result<void>());
  return promise.get_future();
}

Future<void> Transaction::wait_for_run_end() const {
  TransactionState& state = get_state();
  if (!state.is_run_attempt()) {
    return make_failed_future<void>(
        format_error(ErrorCode::invalid_argument, "wait_for_run_end requires a transaction from begin_run"));
  }
  const std::shared_ptr<TransactionState> attempt = state.shared_from_this();
  return state.get_core().start_operation<void>(
      [attempt](Promise<void> promise) {
        attempt->get_call() ? client::SessionPipeline::wait_for_run_end(*attempt->get_call(), std::move(promise))
                            : client::RunStep::wait_for_run_end(*attempt, std::move(promise));
      },
      [attempt](const Promise<void>& promise) {
        attempt->get_core().complete_after_close(promise, [attempt] {
          attempt->get_acceptance().finish_call({});
          return attempt->get_call() ? client::SessionPipeline::get_result_after_close(*attempt->get_call())
                                     : client::RunStep::get_result_after_close(*attempt->get_run_call());
        });
      });
}

Future<std::optional<Transaction>> Transaction::finish_attempt(bool has_function_failed) const {
  TransactionState& state = get_state();
  // Checked on the caller's thread: by the time the loop gets to the attempt, the read may have ended.
  if (!has_function_failed && state.has_caller_reads()) {
    invalidate("its function returned with a read in progress; await every read");
  }
  if (!state.is_run_attempt() || (!state.seal_transaction() && !state.get_core().is_lost_by_fork())) {
    return make_failed_future<std::optional<Transaction>>(
        format_error(ErrorCode::invalid_argument, "finish_attempt requires an unfinished transaction from begin_run"));
  }
  if (!has_function_failed) state.check_coroutines();
  const auto lock = try_lock_loop(state);
  return state.get_core().start_operation<std::optional<Transaction>, Ordering::ordered>(
      [state = state.shared_from_this(), has_function_failed](client::RunStep::StepPromise promise) mutable {
        if (state->get_call())
          return client::SessionPipeline::finish_attempt(state, has_function_failed, std::move(promise));
        client::RunStep::finish_attempt(std::move(state), has_function_failed, std::move(promise));
      },
      // The operation that is refused owns `state`, unless this runs in the caller.
      [&state](const client::RunStep::StepPromise& promise) {
        state.get_acceptance().finish_call({});
        promise.set_result(std::unexpected(state.get_core().get_closed_error()));
      });
}

void Transaction::abandon_run() const {
  TransactionState& state = get_state();
  if (!state.is_run_attempt()) return;
  const bool is_posted = state.get_core().post_operation([attempt = state.shared_from_this()] {
    attempt->get_call() ? client::SessionPipeline::abandon_run(attempt->get_call())
                        : client::RunStep::abandon_run(*attempt->get_run_call());
  });
  // The close itself ends the calls of a cached session.
  const std::shared_ptr<client::RunCall>& call = state.get_run_call();
  if (!is_posted && call) state.get_core().finish_after_close({call, &call->acceptance});
}

}  // namespace tillerkv
