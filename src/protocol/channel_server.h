#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <memory>

#include "protocol/channel.h"
#include "runtime/host.h"

namespace tillerkv {

// Identifies an accepted channel. Never 0 and never reused.
using ChannelId = std::uint64_t;

// Accepts and owns the channels of one service on one loop. After a fork it passes on only status requests, except for
// the log service, which spreads the report of the fork.
class ChannelServer {
 public:
  struct Handlers {
    std::function<void(ChannelId, Channel&)> handle_open;  // Optional.
    std::function<Result<void>(ChannelId, Channel&, proto::Message&)> handle_message;
    std::function<void(ChannelId)> handle_close;  // Optional. May come without handle_open.
  };

  ChannelServer(Host& host, EventLoop& loop, Service service, Identity identity, Duration idle_timeout,
                Role required_role, Handlers handlers);

  // Returns null unless the channel is open.
  Channel* find_channel(ChannelId id) const;
  // Drops `message` unless the channel is open.
  void send_message(ChannelId id, const proto::Message& message) const;
  // Sends `message` on every open channel.
  void broadcast_message(const proto::Message& message) const;
  // Sends `message` on the open channels that `is_eligible` accepts, or on `max_count` random ones of them.
  void send_to_some(absl::FunctionRef<bool(ChannelId, const proto::Hello& peer)> is_eligible,
                    const proto::Message& message, std::size_t max_count = SIZE_MAX) const;

 private:
  void accept_connection(std::unique_ptr<Connection> connection);
  Result<void> check_cluster(const Channel& channel, const proto::Message& message) const;

  EventLoop& loop_;
  Service service_;
  Identity identity_;
  Duration idle_timeout_;
  Role required_role_;
  Handlers handlers_;
  std::map<ChannelId, std::unique_ptr<Channel>> channels_;
  ChannelId last_id_ = 0;
};

}  // namespace tillerkv
