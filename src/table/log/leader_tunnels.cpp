#include "table/log/leader_tunnels.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 1s;

}  // namespace

void LeaderTunnels::open_tunnel(ChannelId id, const std::string& holder_address) {
  Channel::Handlers handlers;
  handlers.handle_message = [this, id](proto::Message& message) -> Result<void> {
    channels_.send_message(id, message);
    return {};
  };
  handlers.handle_close = [this, id](const Error&) {
    proto::Message message;
    message.mutable_announcement();
    channels_.send_message(id, message);
  };
  holder_channels_[id] = std::make_unique<Channel>(loop_, loop_.connect(holder_address, Service::peer), identity_,
                                                   kIdleTimeout, Role::server, std::move(handlers));
}

Result<void> LeaderTunnels::forward_message(ChannelId id, const proto::Message& message) const {
  if (!message.has_encoded_commit() && !message.has_credit_demand() && !message.has_node_heartbeat())
    return reject_message(message);
  holder_channels_.at(id)->send_message(message);
  return {};
}

}  // namespace tillerkv
