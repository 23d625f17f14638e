#pragma once

#include <functional>
#include <map>
#include <memory>

#include "protocol/channel.h"

namespace tillerkv {

inline constexpr Duration kStagingIdleTimeout = 10s;

// Adds the part of `round_trip` that its receiver did not spend on a WRITE to the delay of that receiver.
void add_transfer_delay(Duration round_trip, proto::StagingReply& reply);

// Sends staging requests to table servers, each on a connection of its own, and reuses those for a few seconds.
// Destruction drops the pending callbacks.
class StagingConnections {
 public:
  // A reply with an error arrives as that error.
  using Callback = std::function<void(Result<proto::StagingReply>)>;

  StagingConnections(EventLoop& loop, Identity identity) : loop_(loop), identity_(std::move(identity)) {}

  // `message` must not change before `callback`, which is never called from inside this method.
  void send_request(const std::string& address, std::shared_ptr<const proto::Message> message, Callback callback);
  // Fails the pending requests with `error`.
  void close_connections(const Error& error);

 private:
  struct Entry {
    std::unique_ptr<Channel> channel;
    std::unique_ptr<Timer> timer;
    std::shared_ptr<const proto::Message> unsent_message;
    Callback callback;  // Null while the connection is unused.
  };
  using Entries = std::multimap<std::string, Entry>;

  Entries::iterator open_connection(const std::string& address);
  Result<void> handle_message(Entries::iterator entry, proto::Message& message);
  void close_connection(Entries::iterator entry, Error error);

  EventLoop& loop_;
  Identity identity_;
  Entries entries_;  // By address.
};

}  // namespace tillerkv
