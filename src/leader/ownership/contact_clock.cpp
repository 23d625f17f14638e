#include "leader/ownership/contact_clock.h"

#include <algorithm>
#include <ranges>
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
  std::erase_if(heartbeat_times_, [&](const auto& entry) { return now - entry.second > kHeartbeatLifetime; });
}

std::optional<ContactClock::Step> ContactClock::record_heartbeat(const std::string& address, Instant now) {
  heartbeat_times_[address] = now;
  const std::size_t majority_index = is_safeguard_enabled("lease_contact_clock") ? node_count_ / 2 : 0;
  if (heartbeat_times_.size() <= majority_index) return std::nullopt;
  const auto values = std::views::values(heartbeat_times_);
  std::vector<Instant> times(values.begin(), values.end());
  const auto majority_time = times.begin() + static_cast<std::ptrdiff_t>(majority_index);
  std::ranges::nth_element(times, majority_time, std::greater());
  const Step step{time_.value_or(*majority_time - kUnknownOutage), *majority_time};
  if (step.end - step.begin < kMinStep) return std::nullopt;
  time_ = step.end;
  return step;
}

}  // namespace tillerkv
