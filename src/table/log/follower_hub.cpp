#include "table/log/follower_hub.h"

#include "table/log/log_publisher.h"

namespace tillerkv {
namespace {

// At the publisher's highest message rate, each is at most a quarter busy.
constexpr int kThreadCount = 4;

}  // namespace

FollowerHub::FollowerHub(Host& host, EventLoop& loop, const Identity& identity, Duration idle_timeout,
                         Handlers handlers)
    : handlers_(std::move(handlers)),
      hub_(host, loop, kThreadCount, Service::follower, identity, idle_timeout, Role::server,
           {.handle_open = [](ChannelId /*id*/, const proto::Hello& /*peer*/) {},
            .handle_input = [this](ChannelId id,
                                   const proto::Message& message) { handle_input(kFirstChannelId + id, message); },
            .handle_close = [this](ChannelId id) { handlers_.handle_close(kFirstChannelId + id); }}) {}

Result<std::optional<proto::Message>> FollowerHub::Codec::decode_message(proto::Message& message) {
  if (!message.has_follow_request() && !message.has_follow_progress()) return reject_message(message);
  RETURN_IF_ERROR(validate_follow_request(message.follow_request()));
  return std::move(message);
}

void FollowerHub::handle_input(ChannelId id, const proto::Message& message) const {
  if (message.has_follow_request()) return handlers_.handle_request(id, message.follow_request());
  handlers_.handle_progress(id, message.follow_progress());
}

}  // namespace tillerkv
