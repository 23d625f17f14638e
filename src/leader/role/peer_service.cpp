#include "leader/role/peer_service.h"

#include "leader/pipeline/credit_allocator.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 1s;
constexpr Duration kTickInterval = 100ms;
constexpr std::uint64_t kDemandLifetimeTicks = 3;
// A node that has sent no request for this long gets no share of the batches.
constexpr std::uint64_t kActivityLifetimeTicks = 10;
constexpr std::size_t kMinBatchCountPerNode = 2;

}  // namespace

PeerService::PeerService(Host& host, EventLoop& loop, const Identity& identity, const LeaderOptions& options,
                         Store& store, Candidacy& candidacy, ReportSender send_report)
    : loop_(loop),
      address_(identity.address),
      options_(options),
      store_(store),
      candidacy_(candidacy),
      send_report_(std::move(send_report)),
      channels_(host, loop, options.io_thread_count, Service::peer, identity, kIdleTimeout, Role::server,
                {.handle_open = std::bind_front(&PeerService::handle_open, this),
                 .handle_input = std::bind_front(&PeerService::handle_input, this),
                 .handle_close = std::bind_front(&PeerService::handle_close, this)}),
      tick_timer_(loop.create_timer([this] { handle_tick(); })),
      broadcast_timer_(loop.create_timer([this] { broadcast_version(); })) {
  tick_timer_->start(kTickInterval);
}

void PeerService::handle_open(ChannelId id, const proto::Hello& hello) {
  peers_[id].address = hello.address();
  update_announcement();
}

void PeerService::handle_close(ChannelId id) {
  peers_.erase(id);
  if (succession_) update_succession();
}

void PeerService::handle_input(ChannelId id, PeerCodec::Input& input) {
  Peer& peer = peers_.at(id);
  if (auto* report = std::get_if<proto::PeerReport>(&input)) {
    peer.report = std::move(*report);
  } else if (auto* demand = std::get_if<proto::CreditDemand>(&input)) {
    peer.demand = std::move(*demand);
    peer.demand_age = 0;
  } else {
    auto& pending = std::get<PendingRequest>(input);
    pending.origin = id;
    has_new_active_peer_ |= std::exchange(peer.request_age, 0) > kActivityLifetimeTicks;
    candidacy_.submit_request(std::move(pending));
  }
}

void PeerService::send_reply(OriginId origin, PendingReply& reply) {
  const auto peer = peers_.find(origin);
  if (peer == peers_.end()) return;
  peer->second.sent_index = reply.known_point.index;
  channels_.send_output(origin, std::move(reply));
}

void PeerService::handle_leadership_change() {
  succession_.reset();
  for (auto& [id, peer] : peers_) {
    peer.demand.Clear();
    peer.request_age = 0;
  }
  if (candidacy_.get_pipeline()) {
    succession_.emplace(store_.get_lease_view().list_inherited_standbys(address_), loop_.get_time());
    broadcast_timer_->start(options_.broadcast_interval);
  }
  update_announcement();
}

void PeerService::set_relay_announcement(proto::Announcement announcement) {
  // This node's own announcement returns here after a delay, possibly after the lease has ended.
  relay_announcement_ = announcement.leader_address() == address_ ? proto::Announcement() : std::move(announcement);
  relay_announcement_.set_is_leader(false);
  update_announcement();
}

proto::Announcement PeerService::describe_leadership() const {
  proto::Announcement announcement;
  announcement.set_epoch(candidacy_.get_announced_epoch());
  announcement.set_is_leader(true);
  announcement.set_leader_address(address_);
  if (const auto error = store_.find_write_error()) encode_error(*error, *announcement.mutable_write_error());
  announcement.set_accepts_deletions(store_.needs_deletions());
  return announcement;
}

std::vector<proto::Announcement> PeerService::grant_credits(const proto::Announcement& announcement) const {
  std::vector<std::size_t> count_demands;
  std::vector<std::size_t> byte_demands;
  // The nodes that are not connected yet keep their shares.
  const std::size_t node_count = std::max(peers_.size(), store_.get_node_addresses().size());
  std::size_t active_count = node_count;
  for (const auto& [id, peer] : peers_) {
    count_demands.push_back(peer.demand.count());
    byte_demands.push_back(peer.demand.bytes());
    active_count -= peer.request_age > kActivityLifetimeTicks;
  }
  count_demands.resize(node_count);
  byte_demands.resize(node_count);
  const std::vector<std::size_t> counts = allocate_credits(options_.total_credit_count, count_demands);
  const std::vector<std::size_t> bytes = allocate_credits(options_.total_credit_bytes, byte_demands);
  std::vector announcements(peers_.size(), announcement);
  for (std::size_t index = 0; index < announcements.size(); ++index) {
    announcements[index].set_credit_count(counts[index]);
    announcements[index].set_credit_bytes(bytes[index]);
    announcements[index].set_batch_count(
        std::max(kMinBatchCountPerNode, options_.total_node_batch_count / std::max<std::size_t>(1, active_count)));
  }
  return announcements;
}

void PeerService::update_announcement() {
  const CommitPipeline* pipeline = candidacy_.get_pipeline();
  std::vector<proto::Announcement> announcements = candidacy_.get_announced_epoch() != 0
                                                       ? grant_credits(describe_leadership())
                                                       : std::vector(peers_.size(), relay_announcement_);
  auto announcement = announcements.begin();
  for (auto& [id, peer] : peers_) {
    proto::Message message;
    *message.mutable_announcement() = std::move(*announcement++);
    std::string serialized = message.announcement().SerializeAsString();
    if (peer.sent_announcement == serialized) continue;
    peer.sent_announcement = std::move(serialized);
    if (pipeline) encode_point(pipeline->get_commit_point(), *message.mutable_announcement()->mutable_known_point());
    channels_.send_output(id, std::move(message));
  }
}

// Replies carry the committed version too, so only the nodes that got none since the last broadcast need one.
void PeerService::broadcast_version() {
  if (!candidacy_.get_pipeline()) return;
  broadcast_timer_->start(options_.broadcast_interval);
  if (std::exchange(has_new_active_peer_, false)) update_announcement();
  const CommitPoint& point = candidacy_.get_pipeline()->get_commit_point();
  proto::Message message;
  message.mutable_announcement()->set_is_broadcast(true);
  encode_point(point, *message.mutable_announcement()->mutable_known_point());
  for (auto& [id, peer] : peers_) {
    if (peer.sent_index > broadcast_index_ || peer.sent_index >= point.index) continue;
    peer.sent_index = point.index;
    channels_.send_output(id, message);
  }
  broadcast_index_ = point.index;
}

proto::PeerReport PeerService::create_report() const {
  proto::PeerReport report;
  report.set_is_eligible(candidacy_.is_eligible());
  report.set_peer_count(peers_.size());
  report.set_store_latency_us(std::chrono::duration_cast<std::chrono::microseconds>(store_.get_latency()).count());
  return report;
}

void PeerService::handle_tick() {
  tick_timer_->start(kTickInterval);
  if (!succession_) return send_report_(create_report());
  update_succession();
  for (auto& [id, peer] : peers_) {
    ++peer.request_age;
    if (++peer.demand_age > kDemandLifetimeTicks) peer.demand.Clear();
  }
  update_announcement();
}

void PeerService::update_succession() {
  Succession::Reports reports;
  for (const auto& [id, peer] : peers_) reports[peer.address] = peer.report;
  reports.erase(address_);
  succession_->update_standbys(reports, loop_.get_time(), loop_.draw_random());
  store_.set_standbys(succession_->get_standbys());
  if (auto successor = succession_->find_better_leader(reports, create_report(), loop_.get_time())) {
    candidacy_.hand_over_lease(std::move(*successor));
  }
}

void PeerService::shut_down() {
  candidacy_.withdraw_candidacy();
  if (!succession_) return send_report_(create_report());
  update_succession();
  candidacy_.hand_over_lease(succession_->get_standbys().empty() ? "" : succession_->get_standbys().front());
}

}  // namespace tillerkv
