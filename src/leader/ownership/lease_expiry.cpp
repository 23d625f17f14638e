#include "leader/ownership/lease_expiry.h"

#include "common/test_hooks.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

// A longer step is an outage, of which only this much counts. With the fifth of a TTL between two renewals, one outage
// thus uses about half of a TTL.
constexpr Duration kMaxCountedStep = 2 * ContactClock::kHeartbeatInterval;
constexpr int kMinStepsPerTtl = 3;
// After an outage that was longer than a TTL, connections may be backing off or closed.
constexpr Duration kOutageGracePeriod = 3s;

Duration get_ttl(const LeaseTable::Lease& lease) { return std::chrono::milliseconds(lease.row.ttl_ms()); }

}  // namespace

// The next step drops the countdown if no live lease has `token`.
void LeaseExpiry::renew_lease(std::uint64_t token, Instant now) {
  if (countdowns_.size() >= 2 * kMaxLeaseCount && !countdowns_.contains(token)) return;
  Countdown& countdown = countdowns_[token];
  countdown.renewal_time = now;
  countdown.counted_duration = Duration::zero();
}

void LeaseExpiry::advance_clock(ContactClock::Step step) {
  step.begin = std::exchange(deferred_begin_, std::nullopt).value_or(step.begin);
  if (!leases_.is_loaded()) {
    deferred_begin_ = step.begin;
    return;
  }
  expired_ids_.clear();
  decltype(countdowns_) live_countdowns(leases_.get_live_ids().size());
  for (const std::uint64_t lease_id : leases_.get_live_ids()) {
    const LeaseTable::Lease& lease = *leases_.find_lease(lease_id);
    const Duration ttl = get_ttl(lease);
    Countdown countdown = countdowns_.try_emplace(lease.row.token(), Countdown{start_time_}).first->second;
    countdown.counted_duration += std::clamp(step.end - std::max(step.begin, countdown.renewal_time), Duration::zero(),
                                             std::min(kMaxCountedStep, ttl / kMinStepsPerTtl));
    if (step.end - step.begin > ttl + ContactClock::kHeartbeatInterval) {
      count_probe("lease_outlasts_outage");
      countdown.earliest_end_time = step.end + kOutageGracePeriod;
    }
    if (countdown.counted_duration >= ttl && step.end >= countdown.earliest_end_time) expired_ids_.push_back(lease_id);
    live_countdowns[lease.row.token()] = countdown;
  }
  countdowns_ = std::move(live_countdowns);
}

std::optional<std::uint64_t> LeaseExpiry::take_expired_lease() {
  while (!expired_ids_.empty()) {
    const LeaseTable::Lease* lease = leases_.find_lease(expired_ids_.front());
    expired_ids_.pop_front();
    if (lease && lease->is_live() && countdowns_.at(lease->row.token()).counted_duration >= get_ttl(*lease)) {
      return lease->row.id();
    }
  }
  return std::nullopt;
}

}  // namespace tillerkv
