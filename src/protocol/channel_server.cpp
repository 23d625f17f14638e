#include "protocol/channel_server.h"

#include "common/logging.h"
#include "protocol/reply_budget.h"

namespace tillerkv {

ChannelServer::ChannelServer(Host& host, EventLoop& loop, Service service, Identity identity, Duration idle_timeout,
                             Role required_role, Handlers handlers)
    : loop_(loop),
      service_(service),
      identity_(std::move(identity)),
      idle_timeout_(idle_timeout),
      required_role_(required_role),
      handlers_(std::move(handlers)) {
  const auto budget = service == Service::client ? std::make_shared<ReplyBudget>(loop) : nullptr;
  host.add_acceptor(service, loop, [this, budget](std::unique_ptr<Connection> connection) {
    accept_connection(budget ? budget->wrap_connection(std::move(connection)) : std::move(connection));
  });
}

Channel* ChannelServer::find_channel(ChannelId id) const {
  const auto entry = channels_.find(id);
  return entry != channels_.end() && entry->second->is_open() ? entry->second.get() : nullptr;
}

void ChannelServer::send_message(ChannelId id, const proto::Message& message) const {
  if (Channel* channel = find_channel(id)) channel->send_message(message);
}

void ChannelServer::broadcast_message(const proto::Message& message) const {
  for (const auto& [id, channel] : channels_) {
    if (channel->is_open()) channel->send_message(message);
  }
}

void ChannelServer::send_to_some(absl::FunctionRef<bool(ChannelId, const proto::Hello& peer)> is_eligible,
                                 const proto::Message& message, std::size_t max_count) const {
  std::vector<Channel*> channels;
  for (const auto& [id, channel] : channels_) {
    if (channel->is_open() && is_eligible(id, channel->get_peer())) channels.push_back(channel.get());
  }
  for (std::size_t index = 0; index < std::min(max_count, channels.size()); ++index) {
    if (channels.size() > max_count) {
      std::swap(channels[index], channels[index + loop_.draw_random() % (channels.size() - index)]);
    }
    channels[index]->send_message(message);
  }
}

Result<void> ChannelServer::check_cluster(const Channel& channel, const proto::Message& message) const {
  if (service_ == Service::log || message.has_node_status_request() || message.has_shard_status_request()) return {};
  const ClusterContext& context = *identity_.context;
  if (context.has_fork()) return make_error(ErrorCode::wrong_cluster, "{}", context.get_fork_reason());
  RETURN_IF_ERROR(context.check_membership(identity_.address));
  // A request that waits in this process would take effect in whichever cluster it joins.
  if (context.is_instance_pending(channel.get_peer().instance_id())) {
    return make_error(ErrorCode::unavailable, "{} has not yet joined a cluster", identity_.address);
  }
  return {};
}

void ChannelServer::accept_connection(std::unique_ptr<Connection> connection) {
  const ChannelId id = ++last_id_;
  std::unique_ptr<Channel>& channel = channels_[id];
  Channel::Handlers handlers{.handle_open =
                                 [this, id, &channel] {
                                   if (handlers_.handle_open) handlers_.handle_open(id, *channel);
                                 },
                             .handle_message = [this, id, &channel](proto::Message& message) -> Result<void> {
                               RETURN_IF_ERROR(check_cluster(*channel, message));
                               return handlers_.handle_message(id, *channel, message);
                             },
                             .handle_close =
                                 [this, id](const Error& error) {
                                   LOG_DEBUG("accepted connection {} closed: {}", id, error.message);
                                   channels_.erase(id);
                                   if (handlers_.handle_close) handlers_.handle_close(id);
                                 }};
  channel = std::make_unique<Channel>(loop_, std::move(connection), identity_, idle_timeout_, required_role_,
                                      std::move(handlers));
}

}  // namespace tillerkv
