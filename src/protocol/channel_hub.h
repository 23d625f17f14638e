#pragma once

#include <functional>
#include <memory>
#include <variant>
#include <vector>

#include "protocol/channel_server.h"
#include "runtime/batch_queue.h"

namespace tillerkv {

// Accepts the channels of one service on several I/O loops, and delivers their events to one owner loop in batches.
// The owner then spends no time on system calls, parsing or serialization. Each channel's events stay in order.
//
// Each I/O loop has one Codec, which converts between messages and the types that the owner works with:
//   static constexpr std::string_view kLoopName;
//   Result<std::optional<Input>> decode_message(proto::Message&);  An error closes the channel. Without an input,
//     the codec has replaced the message by its reply.
//   const proto::Message& encode_message(Output&);  The result is valid until the next call.
template <typename Codec>
class ChannelHub {
 public:
  using Input = Codec::Input;
  using Output = Codec::Output;

  // On the owner's loop.
  struct Handlers {
    std::function<void(ChannelId, const proto::Hello& peer)> handle_open;
    std::function<void(ChannelId, Input&)> handle_input;
    std::function<void(ChannelId)> handle_close;  // May come without handle_open.
  };

  ChannelHub(Host& host, EventLoop& owner_loop, int io_loop_count, Service service, const Identity& identity,
             Duration idle_timeout, Role required_role, Handlers handlers)
      : handlers_(std::move(handlers)) {
    for (int index = 0; index < io_loop_count; ++index) {
      gateways_.push_back(
          std::make_unique<Gateway>(*this, index, host, owner_loop, service, identity, idle_timeout, required_role));
    }
  }

  // On the owner's loop. Drops `output` unless the channel is still open.
  void send_output(ChannelId id, Output output) {
    gateways_[id % gateways_.size()]->send_output(id / gateways_.size(), std::move(output));
  }

 private:
  struct Closed {};
  struct InboundEvent {
    ChannelId id;
    std::variant<Input, proto::Hello, Closed> body;
  };
  struct OutboundEvent {
    ChannelId id;
    Output output;
  };

  // One I/O loop. Its channel IDs are those of its ChannelServer.
  class Gateway {
   public:
    Gateway(ChannelHub& hub, std::size_t index, Host& host, EventLoop& owner_loop, Service service,
            const Identity& identity, Duration idle_timeout, Role required_role)
        : loop_(host.create_loop(fmt::format("{}-{}", Codec::kLoopName, index))),
          inbound_(loop_, owner_loop, [&hub, index](InboundEvent& event) { hub.deliver_event(index, event); }),
          outbound_(
              owner_loop, loop_,
              [this](OutboundEvent& event) { channels_.send_message(event.id, codec_.encode_message(event.output)); }),
          channels_(
              host, loop_, service, identity, idle_timeout, required_role,
              {.handle_open = [this](ChannelId id, Channel& channel) { inbound_.push_item(id, channel.get_peer()); },
               .handle_message = std::bind_front(&Gateway::handle_message, this),
               .handle_close = [this](ChannelId id) { inbound_.push_item(id, Closed{}); }}) {}

    void send_output(ChannelId id, Output&& output) { outbound_.push_item(id, std::move(output)); }

   private:
    Result<void> handle_message(ChannelId id, Channel& channel, proto::Message& message) {
      Result<std::optional<Input>> input = codec_.decode_message(message);
      RETURN_IF_ERROR(input);
      *input ? inbound_.push_item(id, std::move(**input)) : channel.send_message(message);
      return {};
    }

    EventLoop& loop_;
    Codec codec_;
    BatchQueue<InboundEvent> inbound_;
    BatchQueue<OutboundEvent> outbound_;
    ChannelServer channels_;
  };

  void deliver_event(std::size_t gateway_index, InboundEvent& event) const {
    const ChannelId id = event.id * gateways_.size() + gateway_index;
    if (auto* input = std::get_if<Input>(&event.body)) return handlers_.handle_input(id, *input);
    if (const auto* hello = std::get_if<proto::Hello>(&event.body)) return handlers_.handle_open(id, *hello);
    handlers_.handle_close(id);
  }

  Handlers handlers_;
  std::vector<std::unique_ptr<Gateway>> gateways_;
};

}  // namespace tillerkv
