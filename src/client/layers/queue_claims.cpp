#include "client/layers/queue_claims.h"

#include "client/transaction/run_step.h"

namespace tillerkv::client {
namespace {

constexpr std::uint64_t kFirstRetryDelayMs = 100;
constexpr std::uint32_t kMaxRetryDoublings = 9;
constexpr Duration kTemporaryErrorDelay = 500ms;

}  // namespace

bool is_temporary_error(ErrorCode code) {
  return is_refusal(code) || is_retryable_rejection(code) || code == ErrorCode::unknown_outcome ||
         code == ErrorCode::outcome_discarded || code == ErrorCode::range_reserved;
}

Future<void> wait_before_retry(ClientCore& core) {
  return core.start_operation<void>([&core](Promise<void> promise) {
    core.get_delays().schedule_task(core.compute_deadline(kTemporaryErrorDelay),
                                    [promise = std::move(promise)] { promise.set_result({}); });
  });
}

void QueueClaims::add_claims(const std::vector<Claim>& claims) {
  const std::lock_guard lock(mutex_);
  for (const Claim& claim : claims) entries_.try_emplace(claim.key, claim.original_time);
}

Future<std::optional<QueueMessage>> QueueClaims::take_message(Transaction transaction, TransactionState& state,
                                                              std::string key) {
  const std::shared_ptr<QueueClaims> self = shared_from_this();
  if (core_->is_lost_by_fork()) co_return std::unexpected(core_->get_closed_error());
  // A close does not wait for a run that it has refused, so it must still find the claim unused.
  const bool has_run_ended = state.is_run_attempt() && state.get_acceptance().get_outcome().is_committed.has_value();
  std::unique_lock lock(mutex_);
  auto entry = entries_.find(key);
  if (entry != entries_.end() && entry->second.stage == Stage::releasing) co_return std::nullopt;
  const bool is_first_call = entry != entries_.end() && entry->second.stage == Stage::waiting && !has_run_ended;
  if (is_first_call) entry->second.stage = Stage::loading;
  // Only the caller learns how a transaction from `begin` ends.
  if (is_first_call && !state.is_run_attempt()) entries_.erase(entry);
  lock.unlock();
  if (is_first_call && state.is_run_attempt()) {
    state.get_acceptance().add_finish_callback([self, key](bool is_committed, std::optional<ErrorCode> error_code) {
      self->handle_run_end(key, is_committed, error_code);
    });
  }

  Result<std::optional<StoredMessage>> message = co_await rows_.load_claim(transaction, key);
  if (!message) co_return std::unexpected(std::move(message.error()));
  if (!*message) co_return std::nullopt;
  lock.lock();
  entry = entries_.find(key);
  if (entry != entries_.end() && entry->second.stage == Stage::loading) entry->second.stage = Stage::handling;
  lock.unlock();
  QueueRows::remove_message(transaction, **message);
  co_return std::optional<QueueMessage>(std::move(**message));
}

QueueClaims::Cause QueueClaims::classify_failure(Stage stage, std::optional<ErrorCode> error_code) const {
  if (error_code == ErrorCode::closed || error_code == ErrorCode::session_fenced) return Cause::unused;
  if (stage != Stage::handling) return options_.stop_token.stop_requested() ? Cause::unused : Cause::temporary_error;
  if (!error_code) return Cause::handler_failure;
  // A binding may end a run at its timeout by a cancellation, and a run repeats its rejections until its timeout.
  if (error_code == ErrorCode::timeout || error_code == ErrorCode::cancelled || is_retryable_rejection(*error_code)) {
    return Cause::timeout;
  }
  const bool is_external =
      is_temporary_error(*error_code) || may_succeed_later(*error_code) || error_code == ErrorCode::range_lost;
  return is_external ? Cause::temporary_error : Cause::handler_failure;
}

void QueueClaims::handle_run_end(const std::string& key, bool is_committed, std::optional<ErrorCode> error_code) {
  std::unique_lock lock(mutex_);
  const auto entry = entries_.find(key);
  if (entry == entries_.end() || entry->second.stage == Stage::releasing) return;
  if (is_committed) return static_cast<void>(entries_.erase(entry));
  const Cause cause = classify_failure(std::exchange(entry->second.stage, Stage::releasing), error_code);
  const std::uint64_t original_time = entry->second.original_time;
  lock.unlock();
  start_release(key, cause, original_time);
}

Future<void> QueueClaims::release_claim(const std::string& key) {
  // The order lets an earlier abandon_run end its run first.
  return core_->start_operation<void, Ordering::ordered>(
      [this, self = shared_from_this(), key](Promise<void> promise) {
        std::unique_lock lock(mutex_);
        const auto [entry, is_untracked] = entries_.try_emplace(key);
        entry->second.release_promises.push_back(std::move(promise));
        if (std::exchange(entry->second.stage, Stage::releasing) == Stage::releasing) return;
        const std::uint64_t original_time = entry->second.original_time;
        lock.unlock();
        start_release(key, is_untracked ? Cause::handler_failure : Cause::unused, original_time);
      },
      [](const Promise<void>& promise) { promise.set_result({}); });
}

void QueueClaims::release_unused_claim(const std::string& key) {
  std::unique_lock lock(mutex_);
  const auto entry = entries_.find(key);
  if (entry == entries_.end() || entry->second.stage != Stage::waiting) return;
  entry->second.stage = Stage::releasing;
  const std::uint64_t original_time = entry->second.original_time;
  lock.unlock();
  start_release(key, Cause::unused, original_time);
}

void QueueClaims::release_unused_claims() {
  if (core_->is_lost_by_fork()) return;
  std::vector<std::string> keys;
  std::unique_lock lock(mutex_);
  keys.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) keys.push_back(key);
  lock.unlock();
  for (const std::string& key : keys) release_unused_claim(key);
}

void QueueClaims::start_release(const std::string& key, Cause cause, std::uint64_t original_time) {
  commit_release(key, cause, original_time).then([this, self = shared_from_this(), key](const Result<void>& result) {
    std::unique_lock lock(mutex_);
    const auto entry = entries_.extract(key);
    lock.unlock();
    for (const Promise<void>& promise : entry.mapped().release_promises) promise.set_result(Result<void>(result));
  });
}

Future<void> QueueClaims::commit_release(std::string key, Cause cause, std::uint64_t original_time) {
  const std::shared_ptr<QueueClaims> self = shared_from_this();
  const auto reschedule_message = [&](Transaction& transaction) -> Future<void> {
    Result<std::optional<StoredMessage>> loaded = co_await rows_.load_claim(transaction, key);
    if (!loaded) co_return std::unexpected(std::move(loaded.error()));
    if (!*loaded) co_return {};
    StoredMessage& message = **loaded;
    std::uint64_t time = get_unix_time();
    message.is_provisional &= cause == Cause::timeout;
    if (cause == Cause::unused || cause == Cause::temporary_error) {
      --message.attempt_count;
      time = cause == Cause::unused ? original_time : time + to_milliseconds(kTemporaryErrorDelay);
    } else if (!message.is_provisional && !is_exhausted(message.attempt_count)) {
      time += kFirstRetryDelayMs << std::min(message.attempt_count - 1, kMaxRetryDoublings);
    }
    rows_.move_message(transaction, message, time);
    co_return {};
  };
  while (true) {
    Future<void> run = detail::run_asynchronously<void>(
        Transaction(RunStep::begin_run(core_, nullptr, kDefaultTimeout, /*is_cleanup=*/true)), reschedule_message);
    Result<void> result = co_await run;
    if (result || result.error().code == ErrorCode::closed) co_return {};
    if (!is_temporary_error(result.error().code)) co_return result;
    // The claim then expires by itself.
    if (options_.stop_token.stop_requested()) co_return {};
    std::ignore = co_await wait_before_retry(*core_);
  }
}

}  // namespace tillerkv::client
