#pragma once

#include "protocol/channel_hub.h"

namespace tillerkv {

// Serves Service::follower on threads of its own. One message to each of 150 followers takes milliseconds of system
// calls, which would otherwise delay the appends and the lease. See journal/log-record-format.md.
class FollowerHub {
 public:
  // On `loop`. The IDs differ from those of any ChannelServer.
  struct Handlers {
    std::function<void(ChannelId, const proto::FollowRequest&)> handle_request;  // It is valid.
    std::function<void(ChannelId, const proto::FollowProgress&)> handle_progress;
    std::function<void(ChannelId)> handle_close;
  };

  FollowerHub(Host& host, EventLoop& loop, const Identity& identity, Duration idle_timeout, Handlers handlers);

  static bool is_hub_channel(ChannelId id) { return id >= kFirstChannelId; }
  void send_message(ChannelId id, const proto::Message& message) { hub_.send_output(id - kFirstChannelId, message); }

 private:
  static constexpr ChannelId kFirstChannelId = ChannelId{1} << 63;

  struct Codec {
    static constexpr std::string_view kLoopName = "log-publish";
    using Input = proto::Message;
    using Output = proto::Message;

    static Result<std::optional<Input>> decode_message(proto::Message& message);
    static const proto::Message& encode_message(Output& output) { return output; }
  };

  void handle_input(ChannelId id, const proto::Message& message) const;

  Handlers handlers_;
  ChannelHub<Codec> hub_;
};

}  // namespace tillerkv
