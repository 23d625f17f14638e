#include "leader/role/peer_service.h"

#include "common/test_hooks.h"
#include "protocol/topology.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 1s;
// A tunnel that works in only one direction closes sooner.
constexpr Duration kMinTunnelAge = kIdleTimeout * 3 / 2;
constexpr std::uint64_t kDemandLifetimeTicks = 3;

}  // namespace

PeerService::PeerService(Host& host, EventLoop& loop, const Identity& identity, const LeaderOptions& options,
                         Handlers handlers)
    : loop_(loop), address_(identity.address), handlers_(std::move(handlers)) {
  for (std::uint32_t index = 0; std::cmp_less(index, options.io_thread_count); ++index) {
    gateways_.push_back(std::make_unique<PeerGateway>(host, loop, index, identity, kIdleTimeout,
                                                      options.proxy_frame_interval,
                                                      std::bind_front(&PeerService::handle_input, this, index)));
  }
}

PeerPath PeerService::get_own_path(ChannelId id) const {
  return {.gateway_index = static_cast<std::uint32_t>(id % gateways_.size()), .channel_id = id / gateways_.size()};
}

PeerService::PeerMap::iterator PeerService::find_sender(const PeerGateway::Sender& sender) {
  const PeerPath& path = sender.path;
  const bool is_proxied = path.kind == PeerPath::Kind::proxy;
  const auto entry = peers_.find(is_proxied ? sender.peer_id : get_peer_id(path.gateway_index, path.channel_id));
  if (entry == peers_.end()) return entry;
  Peer& peer = entry->second;
  if (is_proxied && sender.incarnation != peer.incarnation) return peers_.end();
  if (path.kind != PeerPath::Kind::messages && sender.path_number < peer.path_number &&
      is_safeguard_enabled("newest_path")) {
    count_probe("batch_of_abandoned_path");
    return peers_.end();
  }
  peer.path = path;
  peer.path_number = sender.path_number;
  peer.input_age = 0;
  return entry;
}

void PeerService::handle_input(std::uint32_t gateway_index, PeerGateway::Input& input) {
  if (auto* pending = std::get_if<PendingRequest>(&input)) {
    if (sender_ == peers_.end()) return;
    pending->origin = sender_->first;
    handlers_.handle_request(sender_->second, std::move(*pending));
    sender_->second.request_age = 0;
  } else if (const auto* sender = std::get_if<PeerGateway::Sender>(&input)) {
    sender_ = find_sender(*sender);
  } else if (const auto* opened = std::get_if<PeerGateway::Opened>(&input)) {
    const ChannelId id = get_peer_id(gateway_index, opened->channel_id);
    peers_[id] = {.address = opened->hello->address(),
                  .zone = opened->hello->zone(),
                  .incarnation = opened->hello->incarnation(),
                  .open_time = loop_.get_time(),
                  .path = get_own_path(id)};
    handlers_.handle_open();
  } else if (const auto* closed = std::get_if<PeerGateway::Closed>(&input)) {
    const ChannelId id = get_peer_id(gateway_index, closed->channel_id);
    peers_.erase(id);
    sender_ = recipient_ = peers_.end();
    handlers_.handle_close(id);
  } else if (sender_ == peers_.end()) {
    return;
  } else if (const auto* heartbeat = std::get_if<PeerGateway::Heartbeat>(&input)) {
    handlers_.handle_heartbeat(heartbeat->address);
  } else if (auto* demand = std::get_if<proto::CreditDemand>(&input)) {
    sender_->second.demand = std::move(*demand);
    sender_->second.demand_age = 0;
  } else {
    sender_->second.report = std::move(*std::get<std::unique_ptr<proto::PeerReport>>(input));
  }
}

void PeerService::send_reply(OriginId origin, PendingReply&& reply) {
  if (recipient_ == peers_.end() || recipient_->first != origin) recipient_ = peers_.find(origin);
  if (recipient_ == peers_.end()) return;
  Peer& peer = recipient_->second;
  peer.sent_index = reply.known_point.index;
  gateways_[peer.path.gateway_index]->send_output(peer.path, std::move(reply));
}

void PeerService::broadcast_point(const CommitPoint& point, std::uint64_t min_index) {
  for (auto& [id, peer] : peers_) {
    if (peer.sent_index > min_index || peer.sent_index >= point.index) continue;
    peer.sent_index = point.index;
    gateways_[peer.path.gateway_index]->send_output(peer.path, point);
  }
}

void PeerService::send_announcement(ChannelId id, proto::Announcement announcement) {
  const PeerPath path = get_own_path(id);
  gateways_[path.gateway_index]->send_output(path, std::make_unique<proto::Announcement>(std::move(announcement)));
}

void PeerService::advance_ages() {
  for (auto& [id, peer] : peers_) {
    ++peer.request_age;
    ++peer.input_age;
    if (++peer.demand_age > kDemandLifetimeTicks) peer.demand.Clear();
  }
}

void PeerService::reset_peers() {
  for (auto& [id, peer] : peers_) {
    peer.report.reset();
    peer.demand.Clear();
    peer.demand_age = peer.request_age = peer.input_age = 0;
  }
}

PeerReports PeerService::collect_reports() const {
  PeerReports reports;
  for (const auto& [id, peer] : peers_) {
    if (peer.address != address_) reports[peer.address] = peer.is_silent() ? std::nullopt : peer.report;
  }
  return reports;
}

std::size_t PeerService::count_tunnels(const std::vector<std::string>& node_addresses) const {
  return std::ranges::count_if(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    return !peer.report && loop_.get_time() - peer.open_time >= kMinTunnelAge &&
           !contains_name(node_addresses, peer.address);
  });
}

}  // namespace tillerkv
