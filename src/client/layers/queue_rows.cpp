#include "client/layers/queue_rows.h"

#include <algorithm>

#include "client/transaction/transaction_state.h"
#include "common/keys.h"
#include "common/result.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

// It is long so that no binary name, such as one that ends with an integer, extends into the rows of another queue.
constexpr std::string_view kSeparator{"\0queue/", 7};
constexpr std::string_view kDeadQueueSuffix = "/dead";
constexpr std::size_t kTimeBytes = 8;
constexpr std::size_t kCountBytes = 4;
constexpr std::size_t kStampBytes = 12;
constexpr std::size_t kProvisionalFlagOffset = 8;  // In a versionstamp.
constexpr unsigned char kProvisionalFlag = 0x80;
// The longest name whose "t" keys are valid.
constexpr std::size_t kMaxStoredNameBytes = kMaxKeyBytes - kSeparator.size() - 1 - kTimeBytes - kStampBytes;
// The longest name that has a dead-letter queue.
constexpr std::size_t kMaxQueueNameBytes = kMaxStoredNameBytes - kDeadQueueSuffix.size();
// Each call of `enqueue` has its own token, and a claim replaces it by this one.
constexpr std::string_view kClaimToken = "claimed.";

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

std::string make_schedule_prefix(std::string_view queue) { return std::string(queue).append(kSeparator) + 't'; }
std::string make_dead_body_prefix(std::string_view queue) { return std::string(queue).append(kSeparator) + 'd'; }
std::string make_message_key(std::string_view queue, std::string_view id) {
  return std::string(queue).append(kSeparator).append("m").append(id);
}

}  // namespace

namespace client {

QueueRows::QueueRows(std::string_view queue) : queue_(queue), prefix_(make_schedule_prefix(queue)) {}

std::string QueueRows::make_time_prefix(std::uint64_t time) const { return prefix_ + encode_integer(time, kTimeBytes); }

std::uint64_t QueueRows::get_row_time(std::string_view key) const {
  return decode_integer(key.substr(prefix_.size(), kTimeBytes));
}

bool QueueRows::has_dead_letter_queue() const { return queue_.size() <= kMaxQueueNameBytes; }

Future<std::optional<StoredMessage>> QueueRows::load_message(const Transaction& transaction, KeyValue row,
                                                             ReadOptions options) const {
  StoredMessage message;
  message.is_replaceable = row.value.starts_with('i');
  std::string body = message.is_replaceable || row.value.starts_with('v') ? row.value.substr(1) : "";
  if (message.is_replaceable) {
    const std::string header = encode_integer(get_row_time(row.key), kTimeBytes) + body.substr(0, kClaimToken.size());
    const std::string id = body.substr(header.size() - kTimeBytes);
    message.body_key = make_message_key(queue_, id);
    Result<std::optional<std::string>> stored = co_await transaction.get(message.body_key, options);
    if (!stored) co_return std::unexpected(std::move(stored.error()));
    if (!*stored || !(*stored)->starts_with(header)) co_return std::nullopt;
    message.message_id = id;
    body = (*stored)->substr(header.size());
  } else if (row.value.starts_with('d') && row.key.size() >= kStampBytes) {
    message.body_key = make_dead_body_prefix(queue_) + row.key.substr(row.key.size() - kStampBytes);
    Result<std::optional<std::string>> stored = co_await transaction.get(message.body_key, options);
    if (!stored) co_return std::unexpected(std::move(stored.error()));
    if (!*stored) co_return std::nullopt;
    message.message_id = row.value.substr(1);
    body = std::move(**stored);
  }
  if (body.size() < kCountBytes || row.key.size() != prefix_.size() + kTimeBytes + kStampBytes) {
    co_return make_error(ErrorCode::invalid_argument, "row {} is not a message of queue {}", quote_key(row.key),
                         quote_key(queue_));
  }
  message.attempt_count = decode_integer(std::string_view(body).substr(0, kCountBytes));
  message.value = std::move(body.erase(0, kCountBytes));
  message.is_provisional = (row.key[prefix_.size() + kTimeBytes + kProvisionalFlagOffset] & kProvisionalFlag) != 0;
  message.key = std::move(row.key);
  co_return message;
}

Future<std::optional<StoredMessage>> QueueRows::load_claim(const Transaction& transaction,
                                                           const std::string& claim) const {
  Result<std::optional<std::string>> value = co_await transaction.get(claim);
  if (!value) co_return std::unexpected(std::move(value.error()));
  if (!*value) co_return std::nullopt;
  std::ignore = transaction.clear(claim);
  Future<std::optional<StoredMessage>> load = load_message(transaction, {claim, std::move(**value)}, {});
  co_return co_await load;
}

void QueueRows::remove_message(const Transaction& transaction, const StoredMessage& message) {
  std::ignore = transaction.clear(message.key);
  if (message.message_id) std::ignore = transaction.clear(message.body_key);
}

void QueueRows::add_dead_letter(const Transaction& transaction, const QueueMessage& message, std::size_t index) const {
  const auto set_stamped_row = [&](const std::string& key_prefix, const std::string& value) {
    std::ignore =
        transaction.set_versionstamped_key(key_prefix + encode_integer(index, kStampBytes), key_prefix.size(), value);
  };
  const std::string dead_queue = queue_ + std::string(kDeadQueueSuffix);
  const std::string body = encode_integer(0, kCountBytes) + message.value;
  set_stamped_row(make_schedule_prefix(dead_queue) + encode_integer(0, kTimeBytes),
                  message.message_id ? 'd' + *message.message_id : 'v' + body);
  if (message.message_id) set_stamped_row(make_dead_body_prefix(dead_queue), body);
}

std::string QueueRows::move_message(const Transaction& transaction, const StoredMessage& message,
                                    std::uint64_t time) const {
  std::string stamp = message.key.substr(message.key.size() - kStampBytes);
  char& flags = stamp[kProvisionalFlagOffset];
  flags = static_cast<char>(message.is_provisional ? flags | kProvisionalFlag : flags & ~kProvisionalFlag);
  std::string new_key = make_time_prefix(time) + stamp;
  const std::string body = encode_integer(message.attempt_count, kCountBytes) + message.value;
  std::ignore = transaction.clear(message.key);
  if (!message.message_id) {
    std::ignore = transaction.set(new_key, 'v' + body);
  } else if (message.is_replaceable) {
    std::ignore = transaction.set(new_key, 'i' + std::string(kClaimToken) + *message.message_id);
    std::ignore = transaction.set(message.body_key, encode_integer(time, kTimeBytes).append(kClaimToken) + body);
  } else {
    std::ignore = transaction.clear(message.body_key);
    std::ignore = transaction.set(new_key, 'd' + *message.message_id);
    std::ignore = transaction.set(make_dead_body_prefix(queue_) + stamp, body);
  }
  return new_key;
}

}  // namespace client

Result<void> Transaction::enqueue(std::string_view queue, std::string_view value, const EnqueueOptions& options) const {
  client::TransactionState& state = get_state();
  if (queue.size() > kMaxQueueNameBytes) {
    return std::unexpected(state.record_invalid_call(format_error(
        ErrorCode::too_large, "the queue name has {} bytes; the limit is {}", queue.size(), kMaxQueueNameBytes)));
  }
  const auto unix_time = std::chrono::ceil<std::chrono::milliseconds>(options.deliver_at.time_since_epoch());
  const std::string time = encode_integer(std::max<std::int64_t>(unix_time.count(), 0), kTimeBytes);
  const std::string body = encode_integer(0, kCountBytes).append(value);
  if (!options.message_id) return append_row(make_schedule_prefix(queue) + time, 'v' + body);
  const std::uint32_t index = state.allocate_append_index();
  const std::string token(kClaimToken.size(), '\0');
  RETURN_IF_ERROR(
      state.add_mutation({MutationType::set, make_message_key(queue, *options.message_id), time + token + body},
                         client::CommitToken{.offset = kTimeBytes, .index = index}));
  return state.append_row(make_schedule_prefix(queue) + time, index, 'i' + token + std::string(*options.message_id),
                          client::CommitToken{.offset = 1, .index = index});
}

Result<void> Transaction::cancel_message(std::string_view queue, std::string_view message_id) const {
  return clear(make_message_key(queue, message_id));
}

}  // namespace tillerkv
