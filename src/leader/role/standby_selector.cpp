#include "leader/role/standby_selector.h"

#include <algorithm>

#include "protocol/topology.h"

namespace tillerkv {
namespace {

constexpr std::size_t kStandbyCount = 2;
// An inherited standby has this long to connect to the new leader.
constexpr Duration kConnectTimeout = 200ms;
// A machine is delayed beyond this multiple of the nodes' median delay, plus a margin for a standby's own work.
constexpr std::uint64_t kDelayRatio = 2;
constexpr std::uint64_t kDelayMarginUs = 3000;
constexpr Duration kSlowDuration = 2s;
// Under a load that no node can follow, each replacement would only discard a history.
constexpr Duration kReplacementInterval = 30s;
// Smaller differences between delays are noise.
constexpr std::uint64_t kDelayResolutionUs = 500;

}  // namespace

StandbySelector::StandbySelector(std::vector<std::string> inherited_standbys, Instant start_time, std::string zone)
    : standbys_(std::move(inherited_standbys)), zone_(std::move(zone)), start_time_(start_time) {}

void StandbySelector::update_slow_nodes(const PeerReports& reports, Instant now) {
  std::vector<std::uint64_t> delays;
  for (const auto& [address, report] : reports) {
    if (report) delays.push_back(report->machine_delay_us());
  }
  std::ranges::sort(delays);
  std::erase_if(slow_times_, [&](const auto& entry) { return !reports.contains(entry.first); });
  for (const auto& [address, report] : reports) {
    if (!report) continue;
    reported_addresses_.insert(address);
    const std::uint64_t max_delay_us = kDelayRatio * delays[(delays.size() - 1) / 2] + kDelayMarginUs;
    if (report->is_lagging() || report->machine_delay_us() > max_delay_us) {
      // A node that is slow from the start of this lease was so under the previous leader.
      slow_times_.try_emplace(address, now - start_time_ <= 2 * kConnectTimeout ? now - kSlowDuration : now);
    } else if (report->machine_delay_us() <= max_delay_us - kDelayMarginUs / 2) {
      // A delay that varies around the limit does not restart the duration.
      slow_times_.erase(address);
    }
  }
}

StandbySelector::Node StandbySelector::describe_node(const PeerReports& reports, const std::string& address,
                                                     Version required_floor, Instant now) const {
  const auto entry = reports.find(address);
  if (entry == reports.end() || !entry->second)
    return {.address = address, .rank = {.is_silent = reported_addresses_.contains(address)}};
  const proto::PeerReport& report = *entry->second;
  const auto slow_time = slow_times_.find(address);
  // A standby is demoted only for a lasting delay, but no node is promoted during one.
  const bool is_delayed = slow_time != slow_times_.end() &&
                          (now - slow_time->second >= kSlowDuration || !contains_name(standbys_, address));
  const bool has_led_slowly = report.handover().criterion() == proto::Handover::DELAY;
  return {.address = address,
          .zone = report.zone(),
          .rank = {.is_slow = has_led_slowly || is_delayed,
                   .lacks_history = !report.has_conflict_floor() || report.conflict_floor() > required_floor},
          .delay_class = report.machine_delay_us() / kDelayResolutionUs,
          .has_led_slowly = has_led_slowly};
}

StandbySelector::Score StandbySelector::compute_score(const std::vector<Node>& standbys) const {
  Score score;
  for (auto node = standbys.begin(); node != standbys.end(); ++node) {
    score.are_all_slow &= node->rank.is_slow;
    score.lacks_successor &= node->rank.is_slow || node->rank.lacks_history;
    score.shared_zone_count +=
        is_same_zone(node->zone, zone_) ||
        std::any_of(standbys.begin(), node, [&](const Node& other) { return is_same_zone(node->zone, other.zone); });
    score.slow_count += node->rank.is_slow;
    score.missing_history_count += node->rank.lacks_history;
  }
  return score;
}

std::size_t StandbySelector::insert_best_candidate(std::vector<Node>& standbys, std::size_t index,
                                                   const std::vector<Node>& candidates) const {
  const auto best = std::ranges::min_element(candidates, {}, [&](const Node& candidate) {
    standbys[index] = candidate;
    return compute_score(standbys);
  });
  standbys[index] = *best;
  return best - candidates.begin();
}

void StandbySelector::improve_standbys(std::vector<Node>& standbys, const std::vector<Node>& candidates, Instant now) {
  // A silent standby is only ranked last. It keeps its history until its connection closes.
  if (candidates.empty() || standbys.back().rank.is_silent) return;
  for (std::size_t index = standbys.size(); index-- > 0;) {
    const bool is_delayed = standbys[index].rank.is_slow && !standbys[index].has_led_slowly;
    if (is_delayed && now < replacement_time_) continue;
    std::vector<Node> changed = standbys;
    insert_best_candidate(changed, index, candidates);
    if (compute_score(changed) >= compute_score(standbys)) continue;
    if (is_delayed) replacement_time_ = now + kReplacementInterval;
    standbys = std::move(changed);
    return;
  }
}

void StandbySelector::update_standbys(const PeerReports& reports, Version required_floor, Instant now,
                                      std::uint64_t random_value) {
  update_slow_nodes(reports, now);
  std::erase_if(standbys_, [&](const std::string& address) {
    const auto entry = reports.find(address);
    if (entry == reports.end()) return now - start_time_ >= kConnectTimeout;
    return entry->second && !entry->second->is_eligible();
  });
  std::vector<Node> standbys;
  standbys.reserve(kStandbyCount);
  for (const std::string& address : standbys_) standbys.push_back(describe_node(reports, address, required_floor, now));
  std::vector<Node> candidates;
  for (const auto& [address, report] : reports) {
    if (!report || !report->is_eligible() || contains_name(standbys_, address)) continue;
    candidates.push_back(describe_node(reports, address, required_floor, now));
  }
  if (!candidates.empty()) {
    std::ranges::rotate(candidates, candidates.begin() + static_cast<std::ptrdiff_t>(random_value % candidates.size()));
  }
  std::ranges::stable_sort(candidates, {}, &Node::delay_class);
  while (standbys.size() < kStandbyCount && !candidates.empty()) {
    standbys.emplace_back();
    const std::size_t position = insert_best_candidate(standbys, standbys.size() - 1, candidates);
    candidates.erase(candidates.begin() + static_cast<std::ptrdiff_t>(position));
  }
  std::ranges::stable_sort(standbys, {}, &Node::rank);
  improve_standbys(standbys, candidates, now);
  std::ranges::stable_sort(standbys, {}, &Node::rank);
  std::vector<std::string> addresses;
  addresses.reserve(standbys.size());
  for (const Node& node : standbys) addresses.emplace_back(node.address);
  standbys_ = std::move(addresses);
}

}  // namespace tillerkv
