#include "leader/role/announcer.h"

#include "leader/role/peer_credits.h"

namespace tillerkv {
namespace {

// A successor's nodes connect within a few milliseconds, and each update takes time in proportion to their count.
constexpr Duration kMinOpeningUpdateInterval = 2ms;

// A small increase is not worth an announcement. Every decrease is sent, so the credits never exceed their total.
std::uint64_t select_credit(std::uint64_t sent_credit, std::uint64_t credit) {
  return credit > sent_credit && credit - sent_credit <= sent_credit / 4 ? sent_credit : credit;
}

}  // namespace

Announcer::Announcer(EventLoop& loop, std::string address, const LeaderOptions& options, const NodeRegistry& nodes,
                     const LeaseView& lease, const Candidacy& candidacy, PeerService& peers)
    : loop_(loop),
      address_(std::move(address)),
      options_(options),
      nodes_(nodes),
      lease_(lease),
      candidacy_(candidacy),
      peers_(peers),
      planner_(address_, peers, options),
      broadcast_timer_(loop.create_timer([this] { broadcast_version(); })),
      opening_timer_(loop.create_timer([this] {
        next_opening_update_time_ = loop_.get_time() + kMinOpeningUpdateInterval;
        update_announcements();
      })) {}

void Announcer::handle_open() {
  const Instant now = loop_.get_time();
  if (!opening_timer_->is_pending()) opening_timer_->start(std::max(next_opening_update_time_, now) - now);
}

void Announcer::handle_leadership_change() {
  if (!leader_fields_.successor_address().empty()) announce_release();
  leader_fields_.Clear();
  planner_.reset_assignments();
  leader_fields_.set_epoch(candidacy_.get_announced_epoch());
  if (CommitPipeline* pipeline = candidacy_.get_pipeline()) {
    pipeline->get_lease_expiry().inherit_silent_leases(silent_leases_);
    broadcast_timer_->start(options_.broadcast_interval);
  }
  update_announcements();
}

void Announcer::handle_request(const PeerService::Peer& peer) { has_new_active_peer_ |= !is_active_peer(peer); }

void Announcer::set_relay_announcement(proto::Announcement announcement) {
  // This node's own announcement returns here after a delay, possibly after the lease has ended.
  relay_announcement_ = announcement.leader_address() == address_ ? proto::Announcement() : std::move(announcement);
  relay_announcement_.set_is_leader(false);
  if (relay_announcement_.has_silent_leases()) silent_leases_ = relay_announcement_.silent_leases();
  relay_announcement_.clear_silent_leases();
  relay_announcement_.clear_batch_rules();
  // On the leader, each update would cause the next one while the credits or the silent leases keep changing.
  if (candidacy_.get_announced_epoch() == 0) update_announcements();
}

void Announcer::announce_handover(const std::string& successor, Duration head_start) {
  leader_fields_.set_successor_address(successor);
  leader_fields_.set_successor_head_start_ms(to_milliseconds(head_start));
  update_announcements();
}

void Announcer::announce_release() {
  proto::Announcement announcement;
  announcement.set_is_broadcast(true);
  announcement.set_released_epoch(leader_fields_.epoch());
  for (const auto& [id, peer] : peers_.get_peers()) {
    if (peer.address == leader_fields_.successor_address()) peers_.send_announcement(id, announcement);
  }
}

proto::Announcement Announcer::describe_leadership() const {
  proto::Announcement announcement = leader_fields_;
  announcement.set_is_leader(true);
  announcement.set_leader_address(address_);
  const FencedLog* log = candidacy_.get_log();
  if (const auto failure = log ? log->find_write_failure() : std::nullopt) {
    encode_error(failure->error, *announcement.mutable_write_error());
    announcement.set_accepts_deletions(failure->accepts_deletions);
  }
  if (const CommitPipeline* pipeline = candidacy_.get_pipeline()) {
    announcement.set_unreadable_key(pipeline->get_unreadable_key());
    *announcement.mutable_silent_leases() = silent_leases_;
  }
  return announcement;
}

std::vector<proto::Announcement> Announcer::create_leader_announcements() {
  std::vector<std::string> addresses = nodes_.get_node_addresses();
  std::vector announcements = grant_credits(describe_leadership(), peers_, addresses.size(), options_);
  if (nodes_.get_cluster_version() < kClusterVersion5) return announcements;
  std::erase(addresses, address_);
  std::vector rules = planner_.plan_batches(addresses, lease_.standbys, loop_.get_time());
  for (std::size_t index = 0; index < rules.size(); ++index) {
    *announcements[index].mutable_batch_rules() = std::move(rules[index]);
  }
  return announcements;
}

void Announcer::update_announcements() {
  if (const CommitPipeline* pipeline = candidacy_.get_pipeline()) {
    silent_leases_ = pipeline->get_lease_expiry().get_silent_leases();
  }
  std::vector<proto::Announcement> announcements = candidacy_.get_announced_epoch() != 0
                                                       ? create_leader_announcements()
                                                       : std::vector(peers_.get_peers().size(), relay_announcement_);
  std::size_t index = 0;
  for (const auto& [id, peer] : peers_.get_peers()) {
    proto::Announcement& announcement = announcements[index++];
    SentAnnouncement& sent = sent_announcements_[id];
    announcement.set_credit_count(select_credit(sent.credit_count, announcement.credit_count()));
    announcement.set_credit_bytes(select_credit(sent.credit_bytes, announcement.credit_bytes()));
    std::string serialized = announcement.SerializeAsString();
    if (sent.serialized == serialized) continue;
    sent = {std::move(serialized), announcement.credit_count(), announcement.credit_bytes()};
    if (candidacy_.get_pipeline()) encode_point(candidacy_.get_commit_point(), *announcement.mutable_known_point());
    peers_.send_announcement(id, std::move(announcement));
  }
}

// Only the nodes that got no reply since the last broadcast need one. The interval grows with the count of nodes
// without a proxy, so that the packet rate does not.
void Announcer::broadcast_version() {
  if (!candidacy_.get_pipeline()) return;
  constexpr std::size_t kRecipientsPerInterval = 40;
  const std::size_t direct_count = std::ranges::count_if(
      peers_.get_peers(), [](const auto& entry) { return entry.second.path.kind != PeerPath::Kind::proxy; });
  broadcast_timer_->start(options_.broadcast_interval *
                          std::max<std::size_t>(1, direct_count / kRecipientsPerInterval));
  if (std::exchange(has_new_active_peer_, false)) update_announcements();
  const CommitPoint& point = candidacy_.get_commit_point();
  peers_.broadcast_point(point, std::exchange(broadcast_index_, point.index));
}

}  // namespace tillerkv
