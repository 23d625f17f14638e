#pragma once

#include <functional>
#include <map>
#include <optional>

#include "leader/leader_options.h"
#include "leader/role/peer_gateway.h"
#include "leader/role/peer_reports.h"

namespace tillerkv {

// Accepts the connections of the nodes, this one included. It passes on their requests, and keeps what they report.
// A peer is a node's own connection. What that node sends through a proxy counts as sent on it.
class PeerService {
 public:
  struct Peer {
    // A node reports in each tick.
    bool is_silent() const { return input_age >= kSilenceTicks; }
    bool has_recent_request() const { return request_age < kSilenceTicks; }

    std::string address;
    std::string zone;
    std::uint64_t incarnation = 0;
    Instant open_time;
    PeerPath path;
    std::uint64_t path_number = 0;
    std::uint64_t sent_index = 0;  // Of the newest commit point that the peer was sent.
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

  PeerService(Host& host, EventLoop& loop, const Identity& identity, const LeaderOptions& options, Handlers handlers);

  // Drops `reply` unless `origin` is still connected.
  void send_reply(OriginId origin, PendingReply&& reply);
  // Sends `point` to each peer that has received no point above `min_index`.
  void broadcast_point(const CommitPoint& point, std::uint64_t min_index);
  // Always on the peer's own connection.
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
  using PeerMap = std::map<ChannelId, Peer>;

  static constexpr std::uint64_t kSilenceTicks = 3;

  ChannelId get_peer_id(std::uint32_t gateway_index, ChannelId channel_id) const {
    return channel_id * gateways_.size() + gateway_index;
  }
  PeerPath get_own_path(ChannelId id) const;
  void handle_input(std::uint32_t gateway_index, PeerGateway::Input& input);
  PeerMap::iterator find_sender(const PeerGateway::Sender& sender);

  EventLoop& loop_;
  std::string address_;
  Handlers handlers_;
  std::vector<std::unique_ptr<PeerGateway>> gateways_;
  PeerMap peers_;
  PeerMap::iterator sender_ = peers_.end();     // Of the present inputs, which are dropped if there is none.
  PeerMap::iterator recipient_ = peers_.end();  // Of the last reply. Those to one batch are mostly consecutive.
};

}  // namespace tillerkv
