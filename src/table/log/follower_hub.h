#pragma once

#include <deque>
#include <map>

#include "protocol/channel_hub.h"

namespace tillerkv {

// Serves Service::follower on threads of its own. One message to each of 150 followers takes milliseconds of system
// calls, which would otherwise delay the appends and the lease. See journal/log-record-format.md.
// It merges each follower's batches, and sends one message in each compute_hub_message_interval to the followers in
// turn. A follower with a waiting read goes first.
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
  // `message` holds a FollowBatch.
  void send_message(ChannelId id, const proto::Message& message);

 private:
  static constexpr ChannelId kFirstChannelId = ChannelId{1} << 63;

  struct Codec {
    static constexpr std::string_view kLoopName = "log-publish";
    using Input = proto::Message;
    using Output = proto::Message;

    static Result<std::optional<Input>> decode_message(proto::Message& message);
    static const proto::Message& encode_message(Output& output) { return output; }
  };

  struct Follower {
    proto::Message unsent_message;
    std::size_t unsent_bytes = 0;
    bool has_hint = false;  // A read waits for the next batch of the publisher.
    // Whether the follower is in regular_queue_, and in priority_queue_.
    bool is_queued = false;
    bool is_prioritized = false;
  };

  void handle_input(ChannelId id, const proto::Message& message);
  void handle_close(ChannelId id);
  void send_due_messages();
  // Returns false if `follower` has no unsent records.
  bool flush_follower(ChannelId id, Follower& follower);

  EventLoop& loop_;
  const ClusterContext& context_;
  Handlers handlers_;
  std::map<ChannelId, Follower> followers_;
  std::deque<ChannelId> regular_queue_;
  std::deque<ChannelId> priority_queue_;
  std::uint64_t sent_count_ = 0;
  Instant next_send_time_;
  std::unique_ptr<Timer> send_timer_;
  ChannelHub<Codec> hub_;
};

}  // namespace tillerkv
