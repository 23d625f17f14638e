#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "leader/role/peer_reports.h"
#include "store/commit_log.h"

namespace tillerkv {

// What a leader knows of its own health.
struct LeaderHealth {
  proto::PeerReport report;  // As it would report it to another leader.
  bool may_other_node_write = false;
  bool is_completing_takeover = false;  // Its `epoch_start` is not committed yet.
  std::string unreadable_key;           // Of a client row; empty if there is none.
  ApplyState apply_state;

  // The nodes that the store lists, but that this leader does not reach in both directions; and the number of the
  // others.
  std::vector<std::string> silent_addresses;
  std::size_t reached_count = 0;
  std::size_t tunnel_count = 0;      // Silent nodes that reach it through the store.
  std::size_t unanswered_count = 0;  // Silent nodes that report that they receive nothing from it.
  bool has_requests = false;

  // Over the last few ticks.
  double replies_per_second = 0;
  double bytes_per_second = 0;
  double peak_bytes_per_second = 0;  // Of any leader in the last minute.
  // All traffic of the process, with an allowance for the cost of its packets, in bytes per second.
  double link_load = 0;
  std::uint64_t held_count = 0;  // Requests and transactions that wait at all nodes.

  Version required_floor = 0;  // A node with a higher conflict floor lacks some of this leader's history.

  // For how long a new request would wait at the present rate of replies, up to `limit`.
  Duration estimate_backlog(Duration limit) const;
};

// The one rule for giving up a lease: hand over when another node would do measurably better.
//
// A node is better if it wins the most important proto::Handover::Criterion in which it differs clearly from the
// leader. No criterion measures the leader's own work, which a successor would inherit: a node counts as faster only
// once its link has carried more than the leader's load. The advantage must last for a time that depends on its
// certainty. A successor that is no better off needs four times as long as its predecessor did. Performs no I/O. See
// journal/handover-rule.md.
class HandoverRule {
 public:
  struct Decision {
    std::string successor;
    proto::Handover handover;
  };

  explicit HandoverRule(std::uint64_t epoch) : epoch_(epoch) {}

  // Call once in each kReportInterval. Of equal nodes it prefers `standbys`, and then the first silent address.
  std::optional<Decision> evaluate_nodes(const LeaderHealth& leader, const PeerReports& reports,
                                         const std::vector<std::string>& standbys);
  // The rate at which the standbys should test their links; 0 unless the leader seemed slow in evaluate_nodes.
  std::uint64_t get_link_test_rate() const { return link_test_rate_; }

 private:
  // For one criterion.
  struct Evidence {
    Duration confirmed_duration{};  // For which some node has been better.
    Duration absent_duration{};     // Since that was last so.
  };

  void update_link_test(const LeaderHealth& leader, const PeerReports& reports);
  void adopt_previous_handover(const proto::PeerReport& report);

  std::uint64_t epoch_;
  std::uint64_t link_test_rate_ = 0;
  proto::Handover previous_handover_;  // The newest that any node has reported. Its backoff is 0 once it has helped.
  std::array<Evidence, proto::Handover::Criterion_ARRAYSIZE> evidence_;
};

// What a node reports if the leader of `epoch` has chosen it, although it is silent, for the criterion CLIENT_ROWS. The
// nodes that it does not reach are then known to be no better.
proto::Handover create_failed_reach_handover(std::uint64_t epoch);

// Completes the sentence "This leader ...".
std::string describe_deficit(proto::Handover::Criterion criterion, const LeaderHealth& leader);

}  // namespace tillerkv
