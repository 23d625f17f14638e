// A queue's rows follow its name and a separator. Integers are big-endian, and times are Unix milliseconds.
//
//   "t" time(8) versionstamp(12) -> "v" attempt_count(4) value    A message without an ID.
//   "t" time(8) versionstamp(12) -> "i" token(8) message_id       Outdated unless the next row has this time and token.
//   "m" message_id               -> time(8) token(8) attempt_count(4) value
//   "t" time(8) versionstamp(12) -> "d" message_id                A dead letter with an ID, which nothing replaces.
//   "d" versionstamp(12)         -> attempt_count(4) value        Its body. Both rows have the same versionstamp.
//
// A claim counts an attempt, and moves the message to the time at which that attempt expires. It is the new "t" key.
// The top bit of a versionstamp's 4-byte index is StoredMessage::is_provisional.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "tillerkv/transaction.h"

namespace tillerkv::client {

struct StoredMessage : QueueMessage {
  std::string key;       // Of the "t" row.
  std::string body_key;  // Empty without an ID.
  bool is_replaceable = false;
  // The last attempt does not count if it expires or times out, because an outage, another message or a crash before
  // the handler may have been the cause. It is then repeated alone, without this flag.
  bool is_provisional = false;
};

// Reads and writes the rows of one queue. Thread-safe.
class QueueRows {
 public:
  explicit QueueRows(std::string_view queue);

  const std::string& get_name() const { return queue_; }
  // Of the "t" rows.
  const std::string& get_prefix() const { return prefix_; }
  std::string make_time_prefix(std::uint64_t time) const;
  std::uint64_t get_row_time(std::string_view key) const;
  // False if the name is too long for that. Such a queue is itself a dead-letter queue.
  bool has_dead_letter_queue() const;

  // Yields nothing if the "t" row `row` is outdated.
  Future<std::optional<StoredMessage>> load_message(const Transaction& transaction, KeyValue row,
                                                    ReadOptions options) const;
  // Clears the row `claim`, and yields its message, if it has one.
  Future<std::optional<StoredMessage>> load_claim(const Transaction& transaction, const std::string& claim) const;
  static void remove_message(const Transaction& transaction, const StoredMessage& message);
  // `index` orders the dead letters of one transaction.
  void add_dead_letter(const Transaction& transaction, const QueueMessage& message, std::size_t index) const;
  // Also stores attempt_count and is_provisional. Returns the new key.
  std::string move_message(const Transaction& transaction, const StoredMessage& message, std::uint64_t time) const;

 private:
  const std::string queue_;
  const std::string prefix_;
};

// Returns the Unix time in milliseconds.
using QueueClock = std::function<std::uint64_t()>;

}  // namespace tillerkv::client
