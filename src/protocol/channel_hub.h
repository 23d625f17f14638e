#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "protocol/channel_server.h"

namespace tillerkv {

// Accepts the channels of one service on several I/O loops, and delivers their events to one owner loop in batches.
// The owner then spends no time on system calls, parsing or serialization. Each channel's events stay in order.
class ChannelHub {
 public:
  struct Handlers {
    // On an I/O loop. An error closes the channel.
    std::function<Result<void>(const proto::Message&)> validate_message;
    // On the owner's loop.
    std::function<void(ChannelId, const proto::Hello& peer)> handle_open;
    std::function<void(ChannelId, proto::Message&)> handle_message;
    std::function<void(ChannelId)> handle_close;  // May come without handle_open.
  };

  ChannelHub(Host& host, EventLoop& owner_loop, int io_loop_count, Service service, const Identity& identity,
             Duration idle_timeout, Role required_role, Handlers handlers);
  ~ChannelHub();

  // On the owner's loop. Drops `message` unless the channel is still open.
  void send_message(ChannelId id, proto::Message message);

 private:
  class Gateway;

  Handlers handlers_;
  std::vector<std::unique_ptr<Gateway>> gateways_;
};

}  // namespace tillerkv
