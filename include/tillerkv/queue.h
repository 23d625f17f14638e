// Timers and mail: messages that take effect once. See docs/client.md.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "tillerkv/reader.h"

namespace tillerkv {

class Database;
class Session;

struct EnqueueOptions {
  // No consumer receives the message before this time on its own clock. Default: at once, in commit order.
  std::chrono::system_clock::time_point deliver_at = {};
  // Replaces the pending message with this ID.
  std::optional<std::string_view> message_id = {};
};

// For language bindings: converts seconds since 1970, or fails if no time point has them.
Result<std::chrono::system_clock::time_point> convert_delivery_time(double unix_time);

struct QueueMessage {
  std::string value;
  std::optional<std::string> message_id;
  std::uint32_t attempt_count = 0;  // Includes this attempt.
};

struct ConsumeOptions {
  // After this many failed attempts, a message moves to the queue whose name is `queue` + "/dead". A timeout or a crash
  // counts only if the message then fails again, in a batch of its own.
  std::uint32_t max_attempts = 5;
  // The number of messages that are claimed together and handled concurrently: 1 to 1,024.
  std::uint32_t concurrency = 1;
  // Of the handler's `run`. Another consumer may claim the message after this time.
  Timeout timeout = kDefaultTimeout;
  // A stop request ends `consume` once its running handlers have finished.
  detail::OptionMember<std::stop_token> stop_token = {};
};

// The steps of `consume`, for language bindings. A thread-safe handle.
//
//   until claim_messages yields nothing: for each claim, run a function that calls the handler with the result of
//   take_message, if it has one. If that run fails, call release_claim.
//
// An error of claim_messages or release_claim ends `consume`.
class QueueConsumer {
 public:
  QueueConsumer(const Database& database, std::string_view queue, const ConsumeOptions& options);
  QueueConsumer(const Session& session, std::string_view queue, const ConsumeOptions& options);

  // Waits for messages that are due. Yields nothing after stop_claims, once the source is closed, or once the last
  // copy of this object is destroyed.
  Future<std::vector<std::string>> claim_messages() const;
  // Removes the message in `transaction`. Yields nothing if it has been replaced, cancelled, released or claimed again.
  Future<std::optional<QueueMessage>> take_message(const Transaction& transaction, std::string_view claim) const;
  // Completes once the next attempt is scheduled. The attempt does not count if the run is still in progress.
  Future<void> release_claim(std::string_view claim) const;
  // Also releases the claims for which take_message has not been called, as do a close and this object's destruction.
  void stop_claims() const;
  Timeout get_timeout() const;

  struct State;

 private:
  std::shared_ptr<State> state_;
};

namespace detail {

void log_handler_error(const Error& error);

template <typename Source, typename Handler>
Future<void> handle_claim(const Source& source, const QueueConsumer& consumer, const std::string& claim,
                          Handler& handler) {
  const auto handle_message = [&](Transaction& transaction) -> Future<void> {
    Future<std::optional<QueueMessage>> taking = consumer.take_message(transaction, claim);
    Result<std::optional<QueueMessage>> message = co_await taking;
    if (!message) co_return std::unexpected(std::move(message.error()));
    if (!*message) co_return {};
    Future<void> handling = handler(transaction, std::as_const(**message));
    co_return co_await handling;
  };
  Future<void> run = source.run(handle_message, consumer.get_timeout());
  const Result<void> result = co_await run;
  if (result) co_return {};
  log_handler_error(result.error());
  Future<void> release = consumer.release_claim(claim);
  co_return co_await release;
}

template <typename Source, typename Handler>
Future<void> consume_messages(Source source, QueueConsumer consumer, Handler handler) {
  Result<void> result;
  while (result) {
    Future<std::vector<std::string>> claiming = consumer.claim_messages();
    Result<std::vector<std::string>> claims = co_await claiming;
    if (!claims) co_return std::unexpected(std::move(claims.error()));
    if (claims->empty()) break;
    std::vector<Future<void>> calls;
    for (const std::string& claim : *claims) calls.push_back(handle_claim(source, consumer, claim, handler));
    for (Future<void>& call : calls) {
      if (Result<void> handled = co_await call; !handled) result = std::move(handled);
    }
  }
  co_return result;
}

}  // namespace detail
}  // namespace tillerkv
