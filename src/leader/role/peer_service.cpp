#include "leader/role/peer_service.h"

#include "protocol/topology.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 1s;
// A tunnel that works in only one direction closes sooner.
constexpr Duration kMinTunnelAge = kIdleTimeout * 3 / 2;
constexpr std::uint64_t kDemandLifetimeTicks = 3;

}  // namespace

PeerService::PeerService(Host& host, EventLoop& loop, const Identity& identity, int io_thread_count, Handlers handlers)
    : loop_(loop),
      address_(identity.address),
      handlers_(std::move(handlers)),
      channels_(host, loop, io_thread_count, Service::peer, identity, kIdleTimeout, Role::server,
                {.handle_open = std::bind_front(&PeerService::handle_open, this),
                 .handle_input = std::bind_front(&PeerService::handle_input, this),
                 .handle_close = std::bind_front(&PeerService::handle_close, this)}) {}

void PeerService::handle_open(ChannelId id, const proto::Hello& hello) {
  peers_[id] = {.address = hello.address(), .open_time = loop_.get_time()};
  handlers_.handle_open();
}

void PeerService::handle_close(ChannelId id) {
  peers_.erase(id);
  handlers_.handle_close(id);
}

void PeerService::handle_input(ChannelId id, PeerCodec::Input& input) {
  Peer& peer = peers_.at(id);
  peer.input_age = 0;
  if (auto* report = std::get_if<proto::PeerReport>(&input)) {
    peer.report = std::move(*report);
  } else if (const auto* heartbeat = std::get_if<proto::NodeHeartbeat>(&input)) {
    handlers_.handle_heartbeat(heartbeat->address());
  } else if (auto* demand = std::get_if<proto::CreditDemand>(&input)) {
    peer.demand = std::move(*demand);
    peer.demand_age = 0;
  } else {
    auto& pending = std::get<PendingRequest>(input);
    pending.origin = id;
    handlers_.handle_request(peer, std::move(pending));
    peer.request_age = 0;
  }
}

void PeerService::send_announcement(ChannelId id, proto::Announcement announcement) {
  proto::Message message;
  *message.mutable_announcement() = std::move(announcement);
  channels_.send_output(id, std::move(message));
}

void PeerService::advance_ages() {
  for (auto& [id, peer] : peers_) {
    ++peer.request_age;
    ++peer.input_age;
    if (++peer.demand_age > kDemandLifetimeTicks) peer.demand.Clear();
  }
}

void PeerService::reset_peers() {
  for (auto& [id, peer] : peers_) peer = {.address = peer.address, .open_time = peer.open_time};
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
