#pragma once

#include <functional>
#include <map>
#include <optional>

#include "leader/pipeline/peer_codec.h"
#include "leader/role/peer_reports.h"
#include "protocol/channel_hub.h"

namespace tillerkv {

// Accepts the connections of the nodes, this one included. It passes on their requests, and keeps what they report.
class PeerService {
 public:
  struct Peer {
    // A node reports in each tick.
    bool is_silent() const { return input_age >= kSilenceTicks; }
    bool has_recent_request() const { return request_age < kSilenceTicks; }

    std::string address;
    Instant open_time;
    std::optional<proto::PeerReport> report;
    proto::CreditDemand demand;
    // In ticks.
    std::uint64_t demand_age = 0;
    std::uint64_t request_age = 0;
    std::uint64_t input_age = 0;
  };
  struct Handlers {
    std::function<void()> handle_open;
    std::function<void(ChannelId)> handle_close;
    std::function<void(const std::string& node_address)> handle_heartbeat;
    // `peer` is in its state before the request.
    std::function<void(const Peer& peer, PendingRequest&&)> handle_request;
  };

  PeerService(Host& host, EventLoop& loop, const Identity& identity, int io_thread_count, Handlers handlers);

  void send_reply(OriginId origin, PendingReply&& reply) { channels_.send_output(origin, std::move(reply)); }
  void send_announcement(ChannelId id, proto::Announcement announcement);
  // Call in each tick of a lease.
  void advance_ages();
  // Forgets what the peers have sent under an earlier leader.
  void reset_peers();

  const std::map<ChannelId, Peer>& get_peers() const { return peers_; }
  PeerReports collect_reports() const;
  // Counts the working connections that come through the store, and so from none of `node_addresses`.
  std::size_t count_tunnels(const std::vector<std::string>& node_addresses) const;

 private:
  static constexpr std::uint64_t kSilenceTicks = 3;

  void handle_open(ChannelId id, const proto::Hello& hello);
  void handle_input(ChannelId id, PeerCodec::Input& input);
  void handle_close(ChannelId id);

  EventLoop& loop_;
  std::string address_;
  Handlers handlers_;
  ChannelHub<PeerCodec> channels_;
  std::map<ChannelId, Peer> peers_;
};

}  // namespace tillerkv
