#pragma once

#include <map>
#include <memory>
#include <string>

#include "protocol/channel_server.h"

namespace tillerkv {

// Connects nodes that reach no other node to the peer service of the lease holder. See proto::TunnelRequest.
class LeaderTunnels {
 public:
  LeaderTunnels(EventLoop& loop, const Identity& identity, const ChannelServer& channels)
      : loop_(loop), identity_(identity), channels_(channels) {}

  // Each `id` is that of a node's channel in `channels`.
  void open_tunnel(ChannelId id, const std::string& holder_address);
  void close_tunnel(ChannelId id) { holder_channels_.erase(id); }
  bool has_tunnel(ChannelId id) const { return holder_channels_.contains(id); }
  // Requires has_tunnel(id).
  Result<void> forward_message(ChannelId id, const proto::Message& message) const;

 private:
  EventLoop& loop_;
  const Identity& identity_;
  const ChannelServer& channels_;
  // A closed channel is not reopened, because later requests would overtake those that it has lost.
  std::map<ChannelId, std::unique_ptr<Channel>> holder_channels_;
};

}  // namespace tillerkv
