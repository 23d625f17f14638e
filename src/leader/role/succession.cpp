#include "leader/role/succession.h"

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
constexpr Duration kSevereDuration = 2s;
constexpr std::uint64_t kSlowLatencyUs = 25'000;
constexpr std::uint64_t kSlowLatencyRatio = 5;
// Load alone makes a leader slower than its standbys for seconds, and would do the same to its successor. A latency
// below kSevereLatencyUs must therefore persist for kModerateDuration. See journal/separate-machines.md.
constexpr std::uint64_t kSevereLatencyUs = 100'000;
constexpr Duration kModerateDuration = 30s;

bool reaches_more_peers(const proto::PeerReport& left, const proto::PeerReport& right) {
  return 2 * left.peer_count() >= 3 * right.peer_count() + 4;
}

bool is_better_leader(const proto::PeerReport& standby, const proto::PeerReport& own) {
  // Each condition excludes its reverse, so that the lease does not alternate between two nodes.
  const auto is_faster = [](const auto& left, const auto& right) {
    return left.store_latency_us() != 0 && right.store_latency_us() >= kSlowLatencyUs &&
           right.store_latency_us() >= kSlowLatencyRatio * left.store_latency_us();
  };
  if (own.has_writable_quorum() && !standby.has_writable_quorum()) return false;
  return standby.is_eligible() && (reaches_more_peers(standby, own) || is_faster(standby, own)) &&
         !reaches_more_peers(own, standby) && !is_faster(own, standby);
}

}  // namespace

Succession::Succession(std::vector<std::string> inherited_standbys, Instant start_time)
    : standbys_(std::move(inherited_standbys)),
      start_time_(start_time),
      last_adequate_time_(start_time),
      last_moderate_time_(start_time) {}

void Succession::update_slow_nodes(const Reports& reports, Instant now) {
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

Succession::Rank Succession::rank_node(const Reports& reports, const std::string& address, Version required_floor,
                                       Instant now) const {
  const auto entry = reports.find(address);
  if (!entry->second) return {.is_silent = reported_addresses_.contains(address)};
  const proto::PeerReport& report = *entry->second;
  const auto slow_time = slow_times_.find(address);
  // A standby is demoted only for a lasting delay, but no node is promoted during one.
  const bool is_delayed = slow_time != slow_times_.end() &&
                          (now - slow_time->second >= kSlowDuration || !contains_name(standbys_, address));
  return {.is_slow = report.limit_rate() != 0 || is_delayed,
          .lacks_history = !report.has_conflict_floor() || report.conflict_floor() > required_floor};
}

void Succession::update_standbys(const Reports& reports, Version required_floor, Instant now,
                                 std::uint64_t random_value) {
  update_slow_nodes(reports, now);
  std::erase_if(standbys_, [&](const std::string& address) {
    const auto entry = reports.find(address);
    if (entry == reports.end()) return now - start_time_ >= kConnectTimeout;
    return entry->second && !entry->second->is_eligible();
  });
  std::map<std::string, Rank> ranks;
  for (const auto& [address, report] : reports) ranks[address] = rank_node(reports, address, required_floor, now);
  const auto get_rank = [&](const std::string& address) { return ranks[address]; };
  std::vector<std::string> candidates;
  for (const auto& [address, report] : reports) {
    if (report && report->is_eligible() && !contains_name(standbys_, address)) candidates.push_back(address);
  }
  if (!candidates.empty()) {
    std::ranges::rotate(candidates, candidates.begin() + static_cast<std::ptrdiff_t>(random_value % candidates.size()));
  }
  std::ranges::stable_sort(candidates, {}, [&](const std::string& address) {
    return std::pair(get_rank(address), reports.at(address)->machine_delay_us() / kDelayResolutionUs);
  });
  for (const std::string& candidate : candidates) {
    std::ranges::stable_sort(standbys_, {}, get_rank);
    if (standbys_.size() >= kStandbyCount) {
      // A silent standby is only ranked last. It keeps its history until its connection closes.
      const Rank worst = get_rank(standbys_.back());
      if (worst.is_silent || get_rank(candidate) >= worst) break;
      if (worst.is_slow && reports.at(standbys_.back())->limit_rate() == 0) {
        if (now < replacement_time_) break;
        replacement_time_ = now + kReplacementInterval;
      }
      standbys_.pop_back();
    }
    standbys_.push_back(candidate);
  }
  std::ranges::stable_sort(standbys_, {}, get_rank);
}

std::optional<std::string> Succession::find_better_leader(const Reports& reports, const proto::PeerReport& own,
                                                          Instant now) {
  const auto better = std::ranges::find_if(standbys_, [&](const std::string& address) {
    const auto entry = reports.find(address);
    return entry != reports.end() && entry->second && is_better_leader(*entry->second, own);
  });
  if (better == standbys_.end()) {
    last_adequate_time_ = last_moderate_time_ = now;
  } else if (own.store_latency_us() < kSevereLatencyUs && !reaches_more_peers(*reports.at(*better), own)) {
    last_moderate_time_ = now;
  }
  if (now - last_moderate_time_ < kSevereDuration && now - last_adequate_time_ < kModerateDuration) return std::nullopt;
  return *better;
}

}  // namespace tillerkv
