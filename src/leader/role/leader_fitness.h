#pragma once

#include <deque>
#include <optional>

#include "leader/role/commit_history.h"
#include "leader/role/succession.h"

namespace tillerkv {

// Decides whether this node, as the leader, is too slow for the load or cut off from the other nodes. It outlives the
// leases, so that a handover that did not help is not repeated. See journal/successors.md.
class LeaderFitness {
 public:
  struct Load {
    Version version = 0;           // Committed.
    std::uint64_t held_count = 0;  // Commits that wait at all nodes.
    // The leader's round trip to the store is clearly longer than a standby's, and the store does not throttle it.
    bool is_leader_limiting = false;
  };
  struct Reach {
    std::size_t reached_count = 0;  // Nodes that the leader hears from, itself included.
    std::size_t node_count = 0;     // Nodes that the store hears from.
    bool has_requests = false;
    std::size_t tunnel_count = 0;  // Connections of nodes through a log replica.
  };

  explicit LeaderFitness(const CommitHistory& history) : history_(history) {}

  void start_lease();
  // These three are called periodically during a lease, and return true if it should be handed over now.
  bool check_load(const Load& load, const Succession::Reports& reports, Instant now);
  bool check_reach(const Reach& reach, Instant now);
  bool check_table_servers(bool has_better_node, Instant now);
  // The first sample has no rate, so any busy leader produces one.
  bool is_backlogged() const { return backlog_samples_.size() > 1; }
  // Handovers have not ended the present backlog, so the leader's latency is no reason for another one.
  bool is_overloaded() const { return is_backlogged() && is_overloaded_; }

  // Called periodically without the lease. `announcement` is that of the leader, or empty.
  void observe_leader(const proto::Announcement& announcement, Instant now);
  // Called periodically, with or without the lease.
  void observe_log_members(std::uint32_t reached_mask, Instant now);
  void describe_fitness(proto::PeerReport& report, Instant now) const;

 private:
  struct BacklogSample {
    Instant time;
    Load load;
  };
  // The rate at which this node fell behind.
  struct Limit {
    std::uint64_t rate = 0;
    Instant time;
    bool is_outperformed = false;
  };

  bool is_cluster_overloaded(const Succession::Reports& reports, double rate, Instant now) const;

  const CommitHistory& history_;
  std::deque<BacklogSample> backlog_samples_;  // The newest of an uninterrupted backlog.
  Instant backlog_start_;
  bool is_overloaded_ = false;
  std::optional<Limit> limit_;
  Instant last_backlog_time_;  // Of any leader, or the last time without one.
  std::optional<Instant> isolation_start_;
  int isolation_count_ = 0;  // Handovers for isolation since this node last reached a leader, or most nodes as one.
  std::optional<Instant> log_deficit_start_;  // Since when another node might unblock a shard.
  std::uint32_t reached_log_member_mask_ = 0;
  int log_handover_count_ = 0;  // Handovers for that reason since this node last reached a further log member.
  Instant log_handover_time_;   // Of the last one.
};

}  // namespace tillerkv
