#include "leader/role/succession.h"

#include "protocol/topology.h"

namespace tillerkv {
namespace {

constexpr std::size_t kStandbyCount = 2;
// An inherited standby has this long to connect to the new leader.
constexpr Duration kConnectTimeout = 200ms;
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
  return standby.is_eligible() && (reaches_more_peers(standby, own) || is_faster(standby, own)) &&
         !reaches_more_peers(own, standby) && !is_faster(own, standby);
}

}  // namespace

Succession::Succession(std::vector<std::string> inherited_standbys, Instant start_time)
    : standbys_(std::move(inherited_standbys)),
      start_time_(start_time),
      last_adequate_time_(start_time),
      last_moderate_time_(start_time) {}

void Succession::update_standbys(const Reports& reports, Instant now, std::uint64_t random_value) {
  std::erase_if(standbys_, [&](const std::string& address) {
    const auto entry = reports.find(address);
    if (entry == reports.end()) return now - start_time_ >= kConnectTimeout;
    return entry->second && !entry->second->is_eligible();
  });
  std::vector<std::string> candidates;
  for (const auto& [address, report] : reports) {
    if (report && report->is_eligible() && !contains_name(standbys_, address)) candidates.push_back(address);
  }
  while (standbys_.size() < kStandbyCount && !candidates.empty()) {
    const auto selected = candidates.begin() + static_cast<std::ptrdiff_t>(random_value % candidates.size());
    standbys_.push_back(*selected);
    candidates.erase(selected);
  }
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
