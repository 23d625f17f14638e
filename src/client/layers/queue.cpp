// The loop of a consumer: it waits for messages that are due, and claims them.
#include "tillerkv/queue.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <variant>

#include "client/layers/deterministic_queue.h"
#include "client/layers/queue_claims.h"
#include "client/layers/queue_sweeper.h"
#include "client/transaction/transaction_state.h"
#include "common/keys.h"
#include "common/logging.h"
#include "common/result.h"
#include "tillerkv/database.h"

namespace tillerkv {
namespace {

using client::QueueClaims;
using client::QueueRows;
using client::StoredMessage;
using std::chrono::milliseconds;

constexpr std::uint32_t kMaxConcurrency = 1024;
// Keeps a claim below the size limit of a transaction.
constexpr std::size_t kMaxClaimBytes = std::size_t{2} << 20;
// A claim names each key of a message in a conflict range and in up to two writes.
constexpr std::size_t kKeyCopyCount = 4;
// While a claim finds only outdated rows, it examines more of them each time, up to this number.
constexpr std::uint32_t kMaxScanRowCount = 1024;

std::uint64_t read_system_clock() {
  return std::chrono::floor<milliseconds>(std::chrono::system_clock::now().time_since_epoch()).count();
}

void add_key_conflict(const Transaction& transaction, const std::string& key) {
  std::ignore = transaction.add_read_conflict_range(key, get_successor_key(key));
}

}  // namespace

struct QueueConsumer::State {
  using StopCallback = std::stop_callback<std::function<void()>>;

  // Returns the pointer that the copies of a QueueConsumer share. Their end stops a claim, which would keep the source
  // open.
  static std::shared_ptr<State> create_handle(std::shared_ptr<State> state) {
    state->self = state;
    State* const pointer = state.get();
    return {pointer, [state = std::move(state)](State* /*pointer*/) mutable {
              std::exchange(state, nullptr)->stop_source.request_stop();
            }};
  }
  static State& get_state(const QueueConsumer& consumer) { return *consumer.state_; }
  template <typename Function>
  auto run_function(Function& function) const {
    return std::visit([&](const auto& alternative) { return alternative.run(function); }, source);
  }
  Transaction begin_transaction() const {
    return std::visit([](const auto& alternative) { return alternative.begin({.allow_stale = true}); }, source);
  }

  // Sets `new_claims`. Yields false if no row is due.
  Future<bool> claim_rows(const Transaction& transaction, std::uint32_t row_limit,
                          std::vector<QueueClaims::Claim>& new_claims) const;
  // Yields false if it has stopped waiting for another reason.
  Future<bool> wait_for_due_row() const;
  // Starts on the loop.
  static Future<std::vector<std::string>> claim_messages(std::shared_ptr<State> state);

  const std::variant<Database, Session> source;
  const std::string queue;
  const ConsumeOptions options;
  const std::shared_ptr<client::ClientCore> core = begin_transaction().get_state().get_shared_core();
  std::stop_source stop_source{};
  const std::shared_ptr<QueueClaims> claims = std::make_shared<QueueClaims>(
      core, queue, QueueClaims::Options{options.max_attempts, stop_source.get_token(), read_system_clock});
  const QueueRows& rows = claims->get_rows();
  std::optional<client::QueueSweeper> sweeper{};  // Absent while a call of claim_messages uses it.
  std::weak_ptr<State> self{};                    // Unlike a handle, it does not delay the stop.
  bool has_started = false;
  std::atomic<bool> is_fenced = false;
  // Each callback has its own references, because its effects may destroy this object.
  StopCallback release_callback{stop_source.get_token(),
                                [claims = claims] { std::shared_ptr(claims)->release_unused_claims(); }};
  StopCallback caller_callback{options.stop_token, [stop = stop_source] { std::stop_source(stop).request_stop(); }};
  StopCallback closing_callback{core->get_closing_token(),
                                [stop = stop_source] { std::stop_source(stop).request_stop(); }};
};

void client::set_queue_clock(const QueueConsumer& consumer, std::function<std::uint64_t()> get_unix_time_ms) {
  QueueConsumer::State::get_state(consumer).claims->set_clock(std::move(get_unix_time_ms));
}

Future<bool> QueueConsumer::State::claim_rows(const Transaction& transaction, std::uint32_t row_limit,
                                              std::vector<QueueClaims::Claim>& new_claims) const {
  new_claims.clear();
  const std::uint64_t now = claims->get_unix_time();
  // Snapshot reads, so that producers and the rows that the claim leaves cause no conflict.
  Future<std::vector<KeyValue>> scan =
      transaction.get_range(rows.get_prefix(), rows.make_time_prefix(now + 1), row_limit, false, {.snapshot = true});
  Result<std::vector<KeyValue>> due_rows = co_await scan;
  if (!due_rows) co_return std::unexpected(std::move(due_rows.error()));
  std::vector<Future<std::optional<StoredMessage>>> loads;
  for (const KeyValue& row : *due_rows) loads.push_back(rows.load_message(transaction, row, {.snapshot = true}));
  std::vector<Result<std::optional<StoredMessage>>> messages;
  for (auto& load : loads) messages.push_back(co_await load);  // NOLINT(performance-inefficient-vector-operation)

  std::vector<StoredMessage> batch;
  std::set<std::string> body_keys;
  std::size_t byte_count = 0;
  for (std::size_t index = 0;
       index < due_rows->size() && batch.size() < options.concurrency && byte_count < kMaxClaimBytes; ++index) {
    if (!messages[index]) co_return std::unexpected(std::move(messages[index].error()));
    std::optional<StoredMessage>& message = *messages[index];
    const bool is_repetition = message && message->is_provisional;
    if (is_repetition && !batch.empty()) break;
    const auto& [key, value] = (*due_rows)[index];
    add_key_conflict(transaction, key);
    if (message && message->message_id) add_key_conflict(transaction, message->body_key);
    byte_count += kKeyCopyCount * (key.size() + (message ? message->body_key.size() : 0)) + value.size() +
                  (message ? message->value.size() : 0);
    // Two claims of a replaced message may have the same time and token, and then share its body.
    if (!message || (message->is_replaceable && !body_keys.insert(message->body_key).second)) {
      std::ignore = transaction.clear(key);
      continue;
    }
    if (is_repetition && message->attempt_count > 0) --message->attempt_count;
    if (claims->is_exhausted(message->attempt_count++)) {
      QueueRows::remove_message(transaction, *message);
      rows.add_dead_letter(transaction, *message, index);
      continue;
    }
    message->is_provisional = !is_repetition;
    batch.push_back(std::move(*message));
    if (is_repetition) break;
  }
  const std::uint64_t expiry_time = now + std::chrono::ceil<milliseconds>(options.timeout).count();
  for (const StoredMessage& message : batch) {
    new_claims.push_back({rows.move_message(transaction, message, expiry_time), rows.get_row_time(message.key)});
  }
  co_return !due_rows->empty();
}

Future<bool> QueueConsumer::State::wait_for_due_row() const {
  const Transaction reader = begin_transaction();
  const std::string end = get_prefix_end(rows.get_prefix());
  Result<std::vector<KeyValue>> first_rows = co_await reader.get_range(rows.get_prefix(), end, 1);
  if (!first_rows) co_return std::unexpected(std::move(first_rows.error()));
  const std::uint64_t now = claims->get_unix_time();
  const std::uint64_t row_time = first_rows->empty() ? UINT64_MAX : rows.get_row_time(first_rows->front().key);
  if (row_time <= now) co_return true;
  // A watch's timeout uses the monotonic clock, so the sweeps also bound the delay after a step of the wall clock.
  const Duration max_wait = sweeper ? sweeper->get_due_time() - core->compute_deadline({}) : Duration(kDefaultTimeout);
  const std::uint64_t wake_time = std::min<std::uint64_t>(
      row_time, now + std::chrono::ceil<milliseconds>(std::max<Duration>(max_wait, 1ms)).count());
  Future<Version> watch = reader.watch_range(rows.get_prefix(), rows.make_time_prefix(wake_time),
                                             {milliseconds(wake_time - now), stop_source.get_token()});
  Result<Version> version = co_await watch;
  if (version) co_return true;
  if (version.error().code == ErrorCode::cancelled || version.error().code == ErrorCode::timeout) co_return false;
  co_return std::unexpected(std::move(version.error()));
}

Future<std::vector<std::string>> QueueConsumer::State::claim_messages(std::shared_ptr<State> state) {
  client::ClientCore& core = *state->core;
  if (!std::exchange(state->has_started, true)) state->sweeper.emplace(core.compute_deadline({}));
  std::uint32_t row_limit = state->options.concurrency;
  std::vector<QueueClaims::Claim> new_claims;
  const auto claim_rows = [&](Transaction& transaction) {
    return state->claim_rows(transaction, row_limit, new_claims);
  };
  Result<bool> is_row_due = true;
  while (!state->stop_source.stop_requested()) {
    if (const Instant now = core.compute_deadline({}); state->sweeper && state->sweeper->get_due_time() <= now) {
      client::QueueSweeper sweeper = *std::exchange(state->sweeper, std::nullopt);
      Future<void> sweep =
          sweeper.sweep_page(state->rows, state->begin_transaction(), state->claims->get_unix_time(), now);
      std::ignore = co_await sweep;
      state->sweeper = std::move(sweeper);
    }
    if (is_row_due == false) {
      is_row_due = co_await state->wait_for_due_row();
    } else {
      new_claims.clear();
      is_row_due = co_await state->run_function(claim_rows);
      const bool is_unknown = !is_row_due && is_row_due.error().code == ErrorCode::unknown_outcome;
      if (!is_row_due && !is_unknown) new_claims.clear();
      state->claims->add_claims(new_claims);
      if (is_unknown || state->stop_source.stop_requested()) {
        for (const QueueClaims::Claim& claim : new_claims) state->claims->release_unused_claim(claim.key);
      } else if (!new_claims.empty()) {
        std::vector<std::string> keys(new_claims.size());
        std::ranges::transform(new_claims, keys.begin(), &QueueClaims::Claim::key);
        co_return keys;
      }
      row_limit = is_row_due == true ? std::min(2 * row_limit, kMaxScanRowCount) : state->options.concurrency;
    }
    if (is_row_due) continue;
    if (is_row_due.error().code == ErrorCode::closed) break;
    if (!client::is_temporary_error(is_row_due.error().code)) co_return std::unexpected(std::move(is_row_due.error()));
    std::ignore = co_await client::wait_before_retry(core);
  }
  if (state->is_fenced)
    co_return make_error(ErrorCode::session_fenced, "the session that consumes queue {} is fenced",
                         quote_key(state->queue));
  co_return {};
}

Result<std::chrono::system_clock::time_point> convert_delivery_time(double unix_time) {
  constexpr double kMaxUnixTime = 9e9;
  if (!(std::abs(unix_time) <= kMaxUnixTime)) {
    return make_error(ErrorCode::invalid_argument, "deliver_at is {} s after 1970, which is not before the year 2255",
                      unix_time);
  }
  return std::chrono::system_clock::time_point(
      std::chrono::ceil<milliseconds>(std::chrono::duration<double>(unix_time)));
}

QueueConsumer::QueueConsumer(const Database& database, std::string_view queue, const ConsumeOptions& options)
    : state_(State::create_handle(std::shared_ptr<State>(new State{database, std::string(queue), options}))) {}

QueueConsumer::QueueConsumer(const Session& session, std::string_view queue, const ConsumeOptions& options)
    : state_(State::create_handle(std::shared_ptr<State>(new State{session, std::string(queue), options}))) {
  session.wait_until_fenced({Timeout::max(), state_->stop_source.get_token()})
      .then([weak_state = state_->self](const Result<void>& result) {
        const std::shared_ptr<State> state = weak_state.lock();
        if (!state || (!result && result.error().code != ErrorCode::closed)) return;
        state->is_fenced = result.has_value();
        state->stop_source.request_stop();
      });
}

Future<std::vector<std::string>> QueueConsumer::claim_messages() const {
  using Keys = std::vector<std::string>;
  const ConsumeOptions& options = state_->options;
  if (options.max_attempts == 0 || options.concurrency == 0 || options.concurrency > kMaxConcurrency ||
      options.timeout <= Timeout::zero()) {
    return client::make_failed_future<Keys>(format_error(
        ErrorCode::invalid_argument, "max_attempts {} and timeout must be positive, and concurrency {} must be 1 to {}",
        options.max_attempts, options.concurrency, kMaxConcurrency));
  }
  // On the loop, a close cannot come between the commit of the claims and their release.
  return state_->core->start_operation<Keys>(
      [state = state_->self.lock()](Promise<Keys> promise) {
        State::claim_messages(state).then(
            [promise = std::move(promise)](Result<Keys> keys) { promise.set_result(std::move(keys)); });
      },
      [](const Promise<Keys>& promise) { promise.set_result({}); });
}

Future<std::optional<QueueMessage>> QueueConsumer::take_message(const Transaction& transaction,
                                                                std::string_view claim) const {
  return state_->claims->take_message(transaction, transaction.get_state(), std::string(claim));
}

Future<void> QueueConsumer::release_claim(std::string_view claim) const {
  return state_->claims->release_claim(std::string(claim));
}

void QueueConsumer::stop_claims() const { std::stop_source(state_->stop_source).request_stop(); }
Timeout QueueConsumer::get_timeout() const { return state_->options.timeout; }

void detail::log_handler_error(const Error& error) {
  if (error.code == ErrorCode::closed) return;
  write_log(LogLevel::warning,
            fmt::format("tillerkv: a handler of consume failed: {}: {}", get_error_name(error.code), error.message));
}

}  // namespace tillerkv
