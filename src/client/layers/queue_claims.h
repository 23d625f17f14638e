#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <stop_token>
#include <vector>

#include "client/layers/queue_rows.h"

namespace tillerkv::client {

class ClientCore;

// True if the same call of a consumer may succeed later.
bool is_temporary_error(ErrorCode code);
// Completes after the delay that precedes the repetition of such a call, or when `core` closes.
Future<void> wait_before_retry(ClientCore& core);

// A consumer's claims, from their commit to that of their handler or their release. A claim counts an attempt in
// advance, because its process may crash. Its release takes that back unless the handler has started and failed.
// A timeout or an expiry proves neither; see StoredMessage::is_provisional.
//
// A release starts without a call from the application, and also while the client is closing, which waits for it. It
// uses no session, because that may be closed or fenced by then. Thread-safe.
class QueueClaims : public std::enable_shared_from_this<QueueClaims> {
 public:
  struct Claim {
    std::string key;
    std::uint64_t original_time;  // Of the message before this claim.
  };
  struct Options {
    std::uint32_t max_attempts;
    std::stop_token stop_token;
    QueueClock get_unix_time;
  };

  QueueClaims(std::shared_ptr<ClientCore> core, std::string_view queue, Options options)
      : core_(std::move(core)), rows_(queue), options_(std::move(options)) {}

  const QueueRows& get_rows() const { return rows_; }
  std::uint64_t get_unix_time() const { return options_.get_unix_time(); }
  void set_clock(QueueClock get_unix_time) { options_.get_unix_time = std::move(get_unix_time); }
  bool is_exhausted(std::uint32_t attempt_count) const {
    return attempt_count >= options_.max_attempts && rows_.has_dead_letter_queue();
  }

  void add_claims(const std::vector<Claim>& claims);
  // These implement the methods of QueueConsumer. `state` belongs to `transaction`.
  Future<std::optional<QueueMessage>> take_message(Transaction transaction, TransactionState& state, std::string key);
  Future<void> release_claim(const std::string& key);
  // These release one or all of the claims for which take_message has not been called.
  void release_unused_claim(const std::string& key);
  void release_unused_claims();

 private:
  enum class Stage : std::uint8_t { waiting, loading, handling, releasing };
  // Why a claim is released.
  enum class Cause : std::uint8_t {
    unused,           // The message returns to its position.
    temporary_error,  // It returns after a constant delay.
    timeout,          // It returns as after an expiry.
    handler_failure,  // The attempt counts.
  };
  struct Entry {
    std::uint64_t original_time = 0;
    Stage stage = Stage::waiting;
    std::vector<Promise<void>> release_promises{};
  };

  // `error_code` is absent if the function's own result or error has ended the run.
  Cause classify_failure(Stage stage, std::optional<ErrorCode> error_code) const;
  void handle_run_end(const std::string& key, bool is_committed, std::optional<ErrorCode> error_code);
  // Requires that the caller has set Stage::releasing.
  void start_release(const std::string& key, Cause cause, std::uint64_t original_time);
  Future<void> commit_release(std::string key, Cause cause, std::uint64_t original_time);

  const std::shared_ptr<ClientCore> core_;
  const QueueRows rows_;
  Options options_;
  std::mutex mutex_;  // Guards `entries_`.
  std::map<std::string, Entry> entries_;
};

}  // namespace tillerkv::client
