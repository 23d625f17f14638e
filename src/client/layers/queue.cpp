// A queue's rows follow its name and kSeparator. Integers are big-endian, and times are Unix milliseconds.
//
//   "t" time(8) versionstamp(12) -> "v" attempt_count(4) value    A message without an ID.
//   "t" time(8) versionstamp(12) -> "i" token(8) message_id       Outdated unless the next row has this time and token.
//   "m" message_id               -> time(8) token(8) attempt_count(4) value
//   "t" time(8) versionstamp(12) -> "d" message_id                A dead letter with an ID, which nothing replaces.
//   "d" versionstamp(12)         -> attempt_count(4) value        Its body. Both rows have the same versionstamp.
//
// A claim counts an attempt, and moves the message to the time at which that attempt expires. It is the new "t" key.
#include "tillerkv/queue.h"

#include <openssl/rand.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <variant>

#include "client/layers/deterministic_queue.h"
#include "client/transaction/transaction_state.h"
#include "common/keys.h"
#include "common/logging.h"
#include "common/result.h"
#include "tillerkv/database.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

using std::chrono::milliseconds;

// It is long so that no binary name, such as one that ends with an integer, extends into the rows of another queue.
constexpr std::string_view kSeparator{"\0queue/", 7};
constexpr std::string_view kDeadQueueSuffix = "/dead";
constexpr std::size_t kTimeBytes = 8;
constexpr std::size_t kCountBytes = 4;
constexpr std::size_t kStampBytes = 12;
// The longest name whose "t" keys are valid.
constexpr std::size_t kMaxStoredNameBytes = kMaxKeyBytes - kSeparator.size() - 1 - kTimeBytes - kStampBytes;
// The longest name that has a dead-letter queue. A queue with a longer one is itself such a queue, and retries forever.
constexpr std::size_t kMaxQueueNameBytes = kMaxStoredNameBytes - kDeadQueueSuffix.size();
// Each call of `enqueue` draws a random token, and a claim replaces it by this one.
constexpr std::string_view kClaimToken = "claimed.";
constexpr std::uint32_t kMaxConcurrency = 1024;
// Keeps a claim below the size limit of a transaction.
constexpr std::size_t kMaxClaimBytes = std::size_t{2} << 20;
// While a claim finds only outdated rows, it examines more of them each time, up to this number.
constexpr std::uint32_t kMaxScanRowCount = 1024;
constexpr milliseconds kFirstRetryDelay{100};
constexpr std::uint32_t kMaxRetryDoublings = 9;
// A watch's timeout uses the monotonic clock, so this bounds the delay after a step of the wall clock.
constexpr milliseconds kMaxWait = std::chrono::minutes(10);

std::string encode_integer(std::uint64_t integer, std::size_t size) {
  std::string bytes(size, '\0');
  for (; size > 0; integer >>= 8) bytes[--size] = static_cast<char>(integer);
  return bytes;
}

std::uint64_t decode_integer(std::string_view bytes) {
  std::uint64_t integer = 0;
  for (const unsigned char byte : bytes) integer = integer << 8 | byte;
  return integer;
}

std::uint64_t read_system_clock() {
  return std::chrono::floor<milliseconds>(std::chrono::system_clock::now().time_since_epoch()).count();
}

std::string make_schedule_prefix(std::string_view queue) { return std::string(queue).append(kSeparator) + 't'; }
std::string make_dead_body_prefix(std::string_view queue) { return std::string(queue).append(kSeparator) + 'd'; }
std::string make_message_key(std::string_view queue, std::string_view id) {
  return std::string(queue).append(kSeparator).append("m").append(id);
}

struct StoredMessage : QueueMessage {
  std::string body_key;  // Empty without an ID.
  bool is_replaceable = false;
};

// A later call may succeed. The call that failed has lasted for its timeout, so a repetition needs no delay.
bool is_transient(const Error& error) {
  return error.code == ErrorCode::unknown_outcome || error.code == ErrorCode::timeout ||
         (error.is_retryable && error.code != ErrorCode::out_of_space);
}

}  // namespace

struct QueueConsumer::State {
  ~State() { stop_source.request_stop(); }

  static State& get_state(const QueueConsumer& consumer) { return *consumer.state_; }
  template <typename Function>
  auto run_function(Function& function) const {
    return std::visit([&](const auto& alternative) { return alternative.run(function); }, source);
  }
  std::uint64_t get_row_time(std::string_view key) const {
    return decode_integer(key.substr(prefix.size(), kTimeBytes));
  }
  bool is_exhausted(std::uint32_t attempt_count) const {
    return attempt_count >= options.max_attempts && queue.size() <= kMaxQueueNameBytes;
  }
  std::string make_time_prefix(std::uint64_t time) const { return prefix + encode_integer(time, kTimeBytes); }

  // Yields nothing if `row` is outdated.
  Future<std::optional<StoredMessage>> load_message(const Transaction& transaction, KeyValue row) const;
  Future<std::optional<StoredMessage>> load_claim(const Transaction& transaction, const std::string& claim) const;
  static void remove_message(const Transaction& transaction, std::string_view key, const StoredMessage& message);
  // `index` orders the dead letters of one transaction.
  void add_dead_letter(const Transaction& transaction, const QueueMessage& message, std::size_t index) const;
  // Returns the new key.
  std::string move_message(const Transaction& transaction, std::string_view key, const StoredMessage& message,
                           std::uint64_t time) const;
  // Yields nothing if no row is due.
  Future<std::optional<std::vector<std::string>>> claim_rows(const Transaction& transaction,
                                                             std::uint32_t row_limit) const;
  Future<void> wait_for_due_row() const;

  const std::variant<Database, Session> source;
  const std::string queue;
  const ConsumeOptions options;
  const std::string prefix = make_schedule_prefix(queue);
  std::stop_source stop_source{};
  std::stop_callback<std::function<void()>> stop_callback{options.stop_token, [this] { stop_source.request_stop(); }};
  std::atomic<bool> is_fenced = false;
  std::function<std::uint64_t()> get_unix_time = read_system_clock;
};

void client::set_queue_clock(const QueueConsumer& consumer, std::function<std::uint64_t()> get_unix_time_ms) {
  QueueConsumer::State::get_state(consumer).get_unix_time = std::move(get_unix_time_ms);
}

Future<std::optional<StoredMessage>> QueueConsumer::State::load_message(const Transaction& transaction,
                                                                        KeyValue row) const {
  StoredMessage message;
  message.is_replaceable = row.value.starts_with('i');
  std::string body = message.is_replaceable || row.value.starts_with('v') ? row.value.substr(1) : "";
  if (message.is_replaceable) {
    const std::string header = encode_integer(get_row_time(row.key), kTimeBytes) + body.substr(0, kClaimToken.size());
    const std::string id = body.substr(header.size() - kTimeBytes);
    message.body_key = make_message_key(queue, id);
    Result<std::optional<std::string>> stored = co_await transaction.get(message.body_key);
    if (!stored) co_return std::unexpected(std::move(stored.error()));
    if (!*stored || !(*stored)->starts_with(header)) co_return std::nullopt;
    message.message_id = id;
    body = (*stored)->substr(header.size());
  } else if (row.value.starts_with('d') && row.key.size() >= kStampBytes) {
    message.body_key = make_dead_body_prefix(queue) + row.key.substr(row.key.size() - kStampBytes);
    Result<std::optional<std::string>> stored = co_await transaction.get(message.body_key);
    if (!stored) co_return std::unexpected(std::move(stored.error()));
    if (!*stored) co_return std::nullopt;
    message.message_id = row.value.substr(1);
    body = std::move(**stored);
  }
  if (body.size() < kCountBytes || row.key.size() != prefix.size() + kTimeBytes + kStampBytes) {
    co_return make_error(ErrorCode::invalid_argument, "row {} is not a message of queue {}", quote_key(row.key),
                         quote_key(queue));
  }
  message.attempt_count = decode_integer(std::string_view(body).substr(0, kCountBytes));
  message.value = std::move(body.erase(0, kCountBytes));
  co_return message;
}

Future<std::optional<StoredMessage>> QueueConsumer::State::load_claim(const Transaction& transaction,
                                                                      const std::string& claim) const {
  Result<std::optional<std::string>> value = co_await transaction.get(claim);
  if (!value) co_return std::unexpected(std::move(value.error()));
  if (!*value) co_return std::nullopt;
  std::ignore = transaction.clear(claim);
  Future<std::optional<StoredMessage>> load = load_message(transaction, {claim, std::move(**value)});
  co_return co_await load;
}

void QueueConsumer::State::remove_message(const Transaction& transaction, std::string_view key,
                                          const StoredMessage& message) {
  std::ignore = transaction.clear(key);
  if (message.message_id) std::ignore = transaction.clear(message.body_key);
}

void QueueConsumer::State::add_dead_letter(const Transaction& transaction, const QueueMessage& message,
                                           std::size_t index) const {
  const auto set_stamped_row = [&](const std::string& key_prefix, const std::string& value) {
    std::ignore =
        transaction.set_versionstamped_key(key_prefix + encode_integer(index, kStampBytes), key_prefix.size(), value);
  };
  const std::string dead_queue = queue + std::string(kDeadQueueSuffix);
  const std::string body = encode_integer(0, kCountBytes) + message.value;
  set_stamped_row(make_schedule_prefix(dead_queue) + encode_integer(0, kTimeBytes),
                  message.message_id ? 'd' + *message.message_id : 'v' + body);
  if (message.message_id) set_stamped_row(make_dead_body_prefix(dead_queue), body);
}

std::string QueueConsumer::State::move_message(const Transaction& transaction, std::string_view key,
                                               const StoredMessage& message, std::uint64_t time) const {
  std::string new_key = make_time_prefix(time).append(key.substr(key.size() - kStampBytes));
  const std::string body = encode_integer(message.attempt_count, kCountBytes) + message.value;
  std::ignore = transaction.clear(key);
  if (!message.message_id) {
    std::ignore = transaction.set(new_key, 'v' + body);
  } else if (message.is_replaceable) {
    std::ignore = transaction.set(new_key, 'i' + std::string(kClaimToken) + *message.message_id);
    std::ignore = transaction.set(message.body_key, encode_integer(time, kTimeBytes).append(kClaimToken) + body);
  } else {
    std::ignore = transaction.set(new_key, 'd' + *message.message_id);
    std::ignore = transaction.set(message.body_key, body);
  }
  return new_key;
}

Future<std::optional<std::vector<std::string>>> QueueConsumer::State::claim_rows(const Transaction& transaction,
                                                                                 std::uint32_t row_limit) const {
  const std::uint64_t now = get_unix_time();
  // A snapshot read, so that producers cause no conflict.
  Future<std::vector<KeyValue>> scan =
      transaction.get_range(prefix, make_time_prefix(now + 1), row_limit, false, {.snapshot = true});
  Result<std::vector<KeyValue>> rows = co_await scan;
  if (!rows) co_return std::unexpected(std::move(rows.error()));
  if (rows->empty()) co_return std::nullopt;
  std::vector<Future<std::optional<StoredMessage>>> loads;
  for (const KeyValue& row : *rows) loads.push_back(load_message(transaction, row));
  std::vector<Result<std::optional<StoredMessage>>> messages;
  for (auto& load : loads) messages.push_back(co_await load);  // NOLINT(performance-inefficient-vector-operation)

  std::vector<std::string> claims;
  std::set<std::string> claimed_ids;
  std::size_t byte_count = 0;
  for (std::size_t index = 0;
       index < rows->size() && claims.size() < options.concurrency && byte_count < kMaxClaimBytes; ++index) {
    if (!messages[index]) co_return std::unexpected(std::move(messages[index].error()));
    std::optional<StoredMessage>& message = *messages[index];
    const auto& [key, value] = (*rows)[index];
    std::ignore = transaction.add_read_conflict_range(key, get_successor_key(key));
    byte_count += 2 * key.size() + value.size() + (message ? message->value.size() : 0);
    if (!message || (message->message_id && !claimed_ids.insert(*message->message_id).second)) {
      std::ignore = transaction.clear(key);
    } else if (is_exhausted(message->attempt_count++)) {
      remove_message(transaction, key, *message);
      add_dead_letter(transaction, *message, index);
    } else {
      claims.push_back(
          move_message(transaction, key, *message, now + std::chrono::ceil<milliseconds>(options.timeout).count()));
    }
  }
  co_return claims;
}

Future<void> QueueConsumer::State::wait_for_due_row() const {
  const Transaction reader =
      std::visit([](const auto& alternative) { return alternative.begin({.allow_stale = true}); }, source);
  const std::string end = get_prefix_end(prefix);
  Result<std::vector<KeyValue>> rows = co_await reader.get_range(prefix, end, 1);
  if (!rows) co_return std::unexpected(std::move(rows.error()));
  const std::uint64_t now = get_unix_time();
  const std::uint64_t wake_time =
      std::min(now + kMaxWait.count(), rows->empty() ? UINT64_MAX : get_row_time(rows->front().key));
  if (wake_time <= now) co_return {};
  Future<Version> watch =
      reader.watch_range(prefix, make_time_prefix(wake_time), {milliseconds(wake_time - now), stop_source.get_token()});
  Result<Version> version = co_await watch;
  if (version || version.error().code == ErrorCode::cancelled) co_return {};
  co_return std::unexpected(std::move(version.error()));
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

Result<void> client::enqueue_with_token(const Transaction& transaction, std::string_view queue, std::string_view value,
                                        const EnqueueOptions& options, std::uint64_t token) {
  const milliseconds unix_time = std::chrono::ceil<milliseconds>(options.deliver_at.time_since_epoch());
  const std::string time = encode_integer(std::max(unix_time, milliseconds(0)).count(), kTimeBytes);
  const std::string body = encode_integer(0, kCountBytes).append(value);
  if (!options.message_id) return transaction.append_row(make_schedule_prefix(queue) + time, 'v' + body);
  const std::string token_bytes = encode_integer(token, kClaimToken.size());
  RETURN_IF_ERROR(transaction.set(make_message_key(queue, *options.message_id), time + token_bytes + body));
  return transaction.append_row(make_schedule_prefix(queue) + time,
                                'i' + token_bytes + std::string(*options.message_id));
}

Result<void> Transaction::enqueue(std::string_view queue, std::string_view value, const EnqueueOptions& options) const {
  if (queue.size() > kMaxQueueNameBytes) {
    return std::unexpected(get_state().record_invalid_call(format_error(
        ErrorCode::too_large, "the queue name has {} bytes; the limit is {}", queue.size(), kMaxQueueNameBytes)));
  }
  std::uint64_t token = 0;
  if (options.message_id) CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&token), sizeof(token)) == 1);
  return client::enqueue_with_token(*this, queue, value, options, token);
}

Result<void> Transaction::cancel_message(std::string_view queue, std::string_view message_id) const {
  return clear(make_message_key(queue, message_id));
}

QueueConsumer::QueueConsumer(const Database& database, std::string_view queue, const ConsumeOptions& options)
    : state_(new State{database, std::string(queue), options}) {}

QueueConsumer::QueueConsumer(const Session& session, std::string_view queue, const ConsumeOptions& options)
    : state_(new State{session, std::string(queue), options}) {
  session.wait_until_fenced({Timeout::max(), state_->stop_source.get_token()})
      .then([weak_state = std::weak_ptr(state_)](const Result<void>& result) {
        const std::shared_ptr<State> state = weak_state.lock();
        if (!state || (!result && result.error().code != ErrorCode::closed)) return;
        state->is_fenced = result.has_value();
        state->stop_source.request_stop();
      });
}

Future<std::vector<std::string>> QueueConsumer::claim_messages() const {
  const std::shared_ptr<State> state = state_;
  const ConsumeOptions& options = state->options;
  if (options.max_attempts == 0 || options.concurrency == 0 || options.concurrency > kMaxConcurrency ||
      options.timeout <= Timeout::zero()) {
    co_return make_error(ErrorCode::invalid_argument,
                         "max_attempts {} and timeout must be positive, and concurrency {} must be 1 to {}",
                         options.max_attempts, options.concurrency, kMaxConcurrency);
  }
  std::uint32_t row_limit = options.concurrency;
  const auto claim_rows = [&](Transaction& transaction) { return state->claim_rows(transaction, row_limit); };
  while (!state->stop_source.stop_requested()) {
    auto claims = co_await state->run_function(claim_rows);
    if (claims && *claims && !(*claims)->empty()) co_return std::move(**claims);
    row_limit = claims && *claims ? std::min(2 * row_limit, kMaxScanRowCount) : options.concurrency;
    Result<void> result;
    if (!claims) {
      result = std::unexpected(std::move(claims.error()));
    } else if (!*claims) {
      result = co_await state->wait_for_due_row();
    }
    if (!result && result.error().code == ErrorCode::closed) break;
    if (!result && !is_transient(result.error())) co_return std::unexpected(std::move(result.error()));
  }
  if (state->is_fenced)
    co_return make_error(ErrorCode::session_fenced, "the session that consumes queue {} is fenced",
                         quote_key(state->queue));
  co_return {};
}

Future<std::optional<QueueMessage>> QueueConsumer::take_message(const Transaction& transaction,
                                                                std::string_view claim) const {
  // The arguments and this handle may be destroyed at the first suspension.
  const auto take_copies = [](std::shared_ptr<State> state, Transaction attempt,
                              std::string key) -> Future<std::optional<QueueMessage>> {
    Result<std::optional<StoredMessage>> message = co_await state->load_claim(attempt, key);
    if (!message) co_return std::unexpected(std::move(message.error()));
    if (*message) State::remove_message(attempt, key, **message);
    co_return std::optional<QueueMessage>(std::move(*message));
  };
  return take_copies(state_, transaction, std::string(claim));
}

Future<void> QueueConsumer::release_claim(std::string_view claim) const {
  const auto reschedule_message = [state = state_, key = std::string(claim)](Transaction& transaction) -> Future<void> {
    Result<std::optional<StoredMessage>> message = co_await state->load_claim(transaction, key);
    if (!message) co_return std::unexpected(std::move(message.error()));
    if (!*message) co_return {};
    const std::uint32_t count = (*message)->attempt_count;
    const milliseconds delay = state->is_exhausted(count)
                                   ? milliseconds(0)
                                   : kFirstRetryDelay * (1 << std::min(count - 1, kMaxRetryDoublings));
    state->move_message(transaction, key, **message, state->get_unix_time() + delay.count());
    co_return {};
  };
  Result<void> result = co_await state_->run_function(reschedule_message);
  // The claim then expires by itself.
  if (!result && (is_transient(result.error()) || result.error().code == ErrorCode::closed)) co_return {};
  co_return result;
}

void QueueConsumer::stop_claims() const { state_->stop_source.request_stop(); }
Timeout QueueConsumer::get_timeout() const { return state_->options.timeout; }

void detail::log_handler_error(const Error& error) {
  if (error.code == ErrorCode::closed) return;
  write_log(LogLevel::warning,
            fmt::format("tillerkv: a handler of consume failed: {}: {}", get_error_name(error.code), error.message));
}

}  // namespace tillerkv
