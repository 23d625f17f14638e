#include "leader/ownership/contact_clock.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// Each step takes time in proportion to the number of leases.
constexpr Duration kMinStep = 10ms;
constexpr Duration kHeartbeatLifetime = 10s;
// What a process that has known no leader assumes. It exceeds every TTL.
constexpr Duration kUnknownOutage = 24h;

}  // namespace

void ContactClock::handle_tick(std::size_t node_count, bool reaches_leader, Instant now) {
  node_count_ = node_count;
  if (reaches_leader) time_ = now;
  std::erase_if(heartbeats_, [&](const auto& entry) { return now - entry.second.last_time > kHeartbeatLifetime; });
}

std::optional<ContactClock::Step> ContactClock::record_heartbeat(const std::string& address, Instant now) {
  Heartbeats& heartbeats = heartbeats_.try_emplace(address, now).first->second;
  heartbeats.intervals = {heartbeats.intervals[1], now - std::exchange(heartbeats.last_time, now)};
  const std::size_t majority_index = is_safeguard_enabled("lease_contact_clock") ? node_count_ / 2 : 0;
  if (heartbeats_.size() <= majority_index) return std::nullopt;
  std::vector<Instant> times;
  std::vector<Duration> intervals;
  for (const Heartbeats& entry : std::views::values(heartbeats_)) {
    times.push_back(entry.last_time);
    intervals.push_back(std::ranges::min(entry.intervals));
  }
  const auto majority_time = times.begin() + static_cast<std::ptrdiff_t>(majority_index);
  std::ranges::nth_element(times, majority_time, std::greater());
  const auto majority_interval = intervals.begin() + static_cast<std::ptrdiff_t>(majority_index);
  std::ranges::nth_element(intervals, majority_interval);
  const Step step{time_.value_or(*majority_time - kUnknownOutage), *majority_time,
                  std::max(1.0, to_seconds(*majority_interval) / to_seconds(kHeartbeatInterval))};
  if (step.end - step.begin < kMinStep) return std::nullopt;
  time_ = step.end;
  return step;
}

}  // namespace tillerkv
