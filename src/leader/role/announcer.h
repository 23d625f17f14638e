#pragma once

#include <map>
#include <optional>

#include "leader/role/batch_planner.h"
#include "leader/role/candidacy.h"
#include "leader/role/peer_service.h"

namespace tillerkv {

// Tells the connected nodes who leads. On the leader it also sends their credits and the committed version; on another
// node it announces whether that node can relay.
class Announcer {
 public:
  Announcer(EventLoop& loop, std::string address, const LeaderOptions& options, const NodeRegistry& nodes,
            const LeaseView& lease, const Candidacy& candidacy, PeerService& peers);

  // Sends each peer its announcement if that has changed.
  void update_announcements();
  void handle_leadership_change();
  void handle_open();
  void handle_request(const PeerService::Peer& peer);
  void handle_close(ChannelId id) { sent_announcements_.erase(id); }

  // What the node announces while it does not lead: the leader that it reaches directly.
  const proto::Announcement& get_relay_announcement() const { return relay_announcement_; }
  void set_relay_announcement(proto::Announcement announcement);
  void set_log_bytes_per_second(std::uint64_t rate) { leader_fields_.set_log_bytes_per_second(rate); }
  void set_link_test_rate(std::uint64_t rate) { leader_fields_.set_link_test_bytes_per_second(rate); }
  // `successor` is also told when the lease has ended.
  void announce_handover(const std::string& successor, Duration head_start);

 private:
  struct SentAnnouncement {
    std::optional<std::string> serialized;  // Without its point.
    std::uint64_t credit_count = 0;
    std::uint64_t credit_bytes = 0;
  };

  proto::Announcement describe_leadership() const;
  std::vector<proto::Announcement> create_leader_announcements();
  void announce_release();
  void broadcast_version();

  EventLoop& loop_;
  std::string address_;
  const LeaderOptions& options_;
  const NodeRegistry& nodes_;
  const LeaseView& lease_;
  const Candidacy& candidacy_;
  PeerService& peers_;
  BatchPlanner planner_;
  std::map<ChannelId, SentAnnouncement> sent_announcements_;
  proto::Announcement relay_announcement_;
  proto::Announcement leader_fields_;  // Those that were set during this lease.
  proto::SilentLeases silent_leases_;  // The newest that a leader has announced, this node included.
  std::uint64_t broadcast_index_ = 0;
  bool has_new_active_peer_ = false;
  std::unique_ptr<Timer> broadcast_timer_;
  std::unique_ptr<Timer> opening_timer_;
  Instant next_opening_update_time_ = Instant::min();
};

}  // namespace tillerkv
