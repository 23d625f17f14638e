#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "node/proxy_path.h"
#include "protocol/frame_pacer.h"

namespace tillerkv {

// Sends a node's messages on its present route. If the leader has announced BatchRules, the messages of one loop
// iteration form one batch, which passes through the named proxy while that is prompt.
class LeaderSender {
 public:
  struct Handlers {
    // The messages so far may be lost. The owner must send the unanswered requests again, and update their pacing.
    std::function<void()> handle_path_change;
    std::function<void(proto::ReplyBatch&)> handle_proxied_replies;
    // As in ProxyPath.
    std::function<Duration()> get_direct_round_trip;
    std::function<bool()> is_reply_expected;
    std::function<bool()> has_bulk_traffic;
  };

  LeaderSender(EventLoop& loop, const Identity& identity, Handlers handlers);

  // Starts a route, without rules, and discards the unsent messages. `link` may be null.
  void set_link(Link* link);
  // Requires that the link leads directly to the leader that has announced `rules`.
  void set_rules(const proto::BatchRules& rules);
  // `message` is an encoded_commit, a credit_demand, a node_heartbeat or a peer_report. Requires a link.
  void send_message(const proto::Message& message, std::uint32_t connection_id = 0);
  // Returns false unless `id` is that of a ping which this object has sent on the link.
  bool handle_ping_reply(std::uint64_t id);

  bool is_proxied() const { return proxy_ && proxy_->is_selected(); }
  std::uint64_t get_path_change_count() const { return path_change_count_; }

 private:
  proto::RequestBatch& get_batch() { return *frame_.mutable_request_batches()->mutable_batches(0); }
  void send_batch();
  void start_path();
  void change_path();

  EventLoop& loop_;
  const Identity& identity_;
  Handlers handlers_;
  Link* link_ = nullptr;
  std::optional<std::uint64_t> peer_id_;  // Present once the leader accepts batches.
  std::unique_ptr<ProxyPath> proxy_;
  std::uint64_t path_number_ = 0;
  std::uint64_t path_change_count_ = 0;
  bool should_compress_ = false;
  proto::Message frame_;
  std::string request_list_;  // Of the batch in `frame_`.
  FramePacer pacer_;
};

}  // namespace tillerkv
