#include "leader/role/handover_rule.h"

#include <fmt/format.h>

#include <algorithm>

namespace tillerkv {
namespace {

using proto::Handover;

// For how long an advantage must last.
// Commits have stopped, or their backlog grows, so a wrong handover costs little.
constexpr Duration kUrgent = 300ms;
// Both nodes have measured the criterion. They notice a change of the store within far less than this.
constexpr Duration kMeasured = 1s;
// The leader does not reach a process that the store lists. If that process is dead, the store drops it sooner.
constexpr Duration kPresumed = 4s;
// A shorter interruption does not restart that time.
constexpr Duration kMaxEvidenceGap = 300ms;
constexpr int kBackoffFactor = 4;
constexpr int kMaxBackoffFactor = 64;

// A round trip differs clearly from this duration and this ratio on.
constexpr std::uint64_t kSlowLatencyUs = 25'000;
constexpr std::uint64_t kSlowLatencyRatio = 5;
// The same for a backlog, and the rate at which another leader would drain it.
constexpr Duration kLongBacklog = 400ms;
constexpr double kRateRatio = 1.25;
// A link test has this multiple of the leader's load, so that its result still counts if that load varies.
constexpr double kLinkTestRatio = 1.5;

// Of one node with the leader, by one criterion. Absent if they do not differ clearly.
struct Difference {
  bool is_better = false;
  Duration confirmation{};
};
using Comparison = std::optional<Difference>;
constexpr Difference kWorse;
constexpr Difference make_advantage(Duration confirmation) { return {true, confirmation}; }

// In the comparisons, `node` is null for a silent node.

Comparison compare_appends(const LeaderHealth& leader, const proto::PeerReport* node) {
  if (node && node->can_write() != leader.report.can_write())
    return node->can_write() ? make_advantage(kMeasured) : kWorse;
  if (!node && !leader.report.can_write() && leader.may_other_node_write) return make_advantage(kPresumed);
  return std::nullopt;
}

Comparison compare_client_rows(const LeaderHealth& leader, const proto::PeerReport* node) {
  if (leader.unreadable_key.empty()) return std::nullopt;
  if (!node) return make_advantage(kPresumed);
  if (node->readable_key() != leader.unreadable_key) return std::nullopt;
  return make_advantage(kMeasured);
}

// An endpoint gets its records from the leader, and may be the only source of some rows. Only a leader can observe the
// effect, so a node is known to be worse only from an earlier handover.
Comparison compare_applied_rows(const LeaderHealth& leader, const proto::PeerReport* node, const Handover& previous) {
  if (!node) return std::nullopt;
  const ApplyState& state = leader.apply_state;
  const bool are_rows_blocked = state.has_stalled_rows || (state.is_throttling && leader.bytes_per_second == 0);
  const std::uint32_t own_mask = leader.report.endpoint_mask();
  if (are_rows_blocked && (node->endpoint_mask() & ~own_mask) != 0) return make_advantage(kPresumed);
  if (node->handover().criterion() == Handover::APPLIED_ROWS ||
      (previous.criterion() == Handover::APPLIED_ROWS && (own_mask & ~node->endpoint_mask()) != 0)) {
    return kWorse;
  }
  if (state.has_unreached_server) return make_advantage(kPresumed);
  return std::nullopt;
}

bool reaches_more_peers(const proto::PeerReport& left, const proto::PeerReport& right) {
  return 2 * left.peer_count() >= 3 * right.peer_count() + 4;
}

Comparison compare_reach(const LeaderHealth& leader, const proto::PeerReport* node) {
  if (node && reaches_more_peers(*node, leader.report)) return make_advantage(kMeasured);
  if (node && reaches_more_peers(leader.report, *node)) return kWorse;
  // A node's first report follows the leader's announcement by a round trip.
  const Duration urgent = std::min<Duration>(kUrgent + 2us * leader.report.store_latency_us(), kPresumed);
  if (!node && leader.unanswered_count >= leader.reached_count) return make_advantage(urgent);
  // The silent nodes may reach each other. A leader that serves wins a tie, so that two halves do not take turns.
  if (node || leader.silent_addresses.size() < leader.reached_count + leader.has_requests) return std::nullopt;
  return make_advantage(leader.has_requests ? kPresumed : urgent);
}

// Both ends of a round trip wake a thread.
std::uint64_t get_latency_us(const proto::PeerReport& report) {
  return report.store_latency_us() + 2 * report.scheduling_delay_us();
}

bool is_clearly_longer(std::uint64_t left_us, std::uint64_t right_us) {
  return left_us >= std::max(kSlowLatencyUs, kSlowLatencyRatio * right_us);
}

// The leader's link is full, although the log has been written faster, and this node has not failed at that.
bool has_slower_link(const LeaderHealth& leader, const proto::PeerReport& node) {
  return is_clearly_longer(leader.report.queued_store_latency_us(), node.store_latency_us()) &&
         kRateRatio * leader.bytes_per_second < leader.peak_bytes_per_second &&
         node.handover().criterion() != Handover::DELAY;
}

bool has_longer_latency(const LeaderHealth& leader, const proto::PeerReport& node) {
  return node.store_latency_us() != 0 && is_clearly_longer(get_latency_us(leader.report), get_latency_us(node));
}

// A slow leader still validates the open transactions, which a successor without their history would all abort.
bool has_conflict_history(const LeaderHealth& leader, const proto::PeerReport& node) {
  return node.has_conflict_floor() && node.conflict_floor() <= leader.required_floor && !node.is_lagging();
}

Comparison compare_delay(const LeaderHealth& leader, const proto::PeerReport* node, const Handover& previous) {
  // The transfer of the adopted records delays the pings of every leader, and each handover starts it again.
  if (leader.is_completing_takeover && previous.criterion() == Handover::DELAY) return std::nullopt;
  if (!node || !has_conflict_history(leader, *node)) return std::nullopt;
  if (static_cast<double>(node->tested_bytes_per_second()) < kRateRatio * leader.link_load) return std::nullopt;
  if (has_slower_link(leader, *node) && leader.estimate_backlog(kLongBacklog) == kLongBacklog) {
    return make_advantage(kUrgent);
  }
  if (has_longer_latency(leader, *node)) return make_advantage(kMeasured);
  return std::nullopt;
}

// Lower is more preferable.
struct Advantage {
  Duration confirmation;
  std::ptrdiff_t standby_rank;
  const std::string* address;

  bool operator<(const Advantage& other) const {
    return std::tie(confirmation, standby_rank) < std::tie(other.confirmation, other.standby_rank);
  }
};
using Advantages = std::map<Handover::Criterion, Advantage>;

// Returns the most preferable node for each criterion by which some node is better.
Advantages find_better_nodes(const LeaderHealth& leader, const PeerReports& reports,
                             const std::vector<std::string>& standbys, const Handover& previous) {
  Advantages advantages;
  const auto compare_node = [&](const std::string& address, const proto::PeerReport* node) {
    for (const auto& [criterion, difference] :
         {std::pair(Handover::APPENDS, compare_appends(leader, node)),
          std::pair(Handover::CLIENT_ROWS, compare_client_rows(leader, node)),
          std::pair(Handover::APPLIED_ROWS, compare_applied_rows(leader, node, previous)),
          std::pair(Handover::REACH, compare_reach(leader, node)),
          std::pair(Handover::DELAY, compare_delay(leader, node, previous))}) {
      if (!difference) continue;
      if (!difference->is_better) return;
      const Advantage advantage{difference->confirmation, std::ranges::find(standbys, address) - standbys.begin(),
                                &address};
      Advantage& best = advantages.try_emplace(criterion, advantage).first->second;
      best = std::min(best, advantage);
      return;
    }
  };
  for (const std::string& address : leader.silent_addresses) compare_node(address, nullptr);
  for (const auto& [address, report] : reports) {
    if (report && report->is_eligible()) compare_node(address, &*report);
  }
  return advantages;
}

}  // namespace

Duration LeaderHealth::estimate_backlog(Duration limit) const {
  if (held_count == 0) return Duration::zero();
  if (static_cast<double>(held_count) >= replies_per_second * to_seconds(limit)) return limit;
  return std::chrono::duration_cast<Duration>(1s * (static_cast<double>(held_count) / replies_per_second));
}

// The rate rarely changes, because each change is announced to all nodes.
void HandoverRule::update_link_test(const LeaderHealth& leader, const PeerReports& reports) {
  const bool seems_slow = std::ranges::any_of(reports, [&](const auto& entry) {
    const std::optional<proto::PeerReport>& node = entry.second;
    return node && has_conflict_history(leader, *node) &&
           (has_slower_link(leader, *node) || has_longer_latency(leader, *node));
  });
  if (!seems_slow) {
    link_test_rate_ = 0;
  } else if (static_cast<double>(link_test_rate_) < kRateRatio * leader.link_load) {
    link_test_rate_ = static_cast<std::uint64_t>(kLinkTestRatio * leader.link_load);
  }
}

void HandoverRule::adopt_previous_handover(const proto::PeerReport& report) {
  if (!Handover::Criterion_IsValid(report.handover().criterion())) return;
  if (report.handover().epoch() > previous_handover_.epoch()) previous_handover_ = report.handover();
}

std::optional<HandoverRule::Decision> HandoverRule::evaluate_nodes(const LeaderHealth& leader,
                                                                   const PeerReports& reports,
                                                                   const std::vector<std::string>& standbys) {
  adopt_previous_handover(leader.report);
  for (const auto& [address, report] : reports) {
    if (report) adopt_previous_handover(*report);
  }
  update_link_test(leader, reports);
  const Advantages advantages = find_better_nodes(leader, reports, standbys, previous_handover_);
  for (Evidence& evidence : evidence_) {
    if (evidence.absent_duration >= kMaxEvidenceGap) evidence.confirmed_duration = {};
    evidence.absent_duration += kReportInterval;
  }
  const Duration backoff = std::chrono::milliseconds(previous_handover_.backoff_ms());
  for (const auto& [criterion, advantage] : advantages) {
    Evidence& evidence = evidence_[criterion];
    evidence.absent_duration = {};
    const bool is_repetition = criterion == previous_handover_.criterion() && backoff > Duration::zero();
    // If the nodes are all cut off from each other, tunnels are the best that any leader gets.
    if (is_repetition && criterion == Handover::REACH &&
        leader.reached_count + 2 * leader.tunnel_count > leader.silent_addresses.size() && leader.tunnel_count > 0)
      continue;
    const Duration confirmation = std::clamp(is_repetition ? backoff : Duration(), advantage.confirmation,
                                             kMaxBackoffFactor * advantage.confirmation);
    evidence.confirmed_duration += kReportInterval;
    if (evidence.confirmed_duration <= confirmation) continue;
    Decision decision{.successor = *advantage.address};
    decision.handover.set_epoch(epoch_);
    decision.handover.set_criterion(criterion);
    decision.handover.set_backoff_ms(to_milliseconds(kBackoffFactor * confirmation));
    return decision;
  }
  if (evidence_[previous_handover_.criterion()].absent_duration >= backoff) previous_handover_.clear_backoff_ms();
  return std::nullopt;
}

Handover create_failed_reach_handover(std::uint64_t epoch) {
  Handover handover;
  handover.set_epoch(epoch);
  handover.set_criterion(Handover::REACH);
  handover.set_backoff_ms(to_milliseconds(kBackoffFactor * kPresumed));
  return handover;
}

std::string describe_deficit(Handover::Criterion criterion, const LeaderHealth& leader) {
  switch (criterion) {
    case Handover::APPENDS:
      return "reaches no quorum of log replicas that can write";
    case Handover::CLIENT_ROWS:
      return "cannot read a client row";
    case Handover::APPLIED_ROWS:
      return "does not reach a table server that a blocked shard needs";
    case Handover::REACH:
      return fmt::format("reaches only {} of {} nodes", leader.reached_count,
                         leader.reached_count + leader.silent_addresses.size());
    default:
      return fmt::format(
          "is too slow: its round trip to the log takes {} us, or {} us behind its appends; it commits {:.0f} bytes/s "
          "after a peak of {:.0f}, and {} requests wait",
          get_latency_us(leader.report), leader.report.queued_store_latency_us(), leader.bytes_per_second,
          leader.peak_bytes_per_second, leader.held_count);
  }
}

}  // namespace tillerkv
