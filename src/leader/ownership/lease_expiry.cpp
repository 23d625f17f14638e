#include "leader/ownership/lease_expiry.h"

#include <ranges>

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
// In this time, a new leader gets the renewals that the nodes send again.
constexpr Duration kResendDuration = 2 * ContactClock::kHeartbeatInterval;
// Each node receives the list in every heartbeat interval. Further leases are listed once the first ones have ended.
constexpr int kMaxSilentLeaseCount = 256;

Duration get_ttl(const LeaseTable::Lease& lease) { return std::chrono::milliseconds(lease.row.ttl_ms()); }

}  // namespace

bool LeaseExpiry::Countdown::has_missed_renewals(Duration ttl) const {
  return counted_duration >= 2 * compute_renewal_interval(ttl);
}

// A leader may have received a renewal after its last announcement, and the holder's nodes may have failed with it. Its
// successors must therefore together miss two renewals.
bool LeaseExpiry::Countdown::has_expired(Duration ttl) const {
  const bool have_successors_missed_renewals =
      counted_duration >= kResendDuration && successor_duration + counted_duration >= 2 * compute_renewal_interval(ttl);
  return (has_missed_renewals(ttl) || have_successors_missed_renewals) && inherited_duration + counted_duration >= ttl;
}

void LeaseExpiry::inherit_silent_leases(const proto::SilentLeases& silent_leases) {
  silent_leases_ = silent_leases;
  for (const proto::SilentLeases::Lease& lease : silent_leases.leases()) {
    count_probe("silent_lease_inherited");
    countdowns_[lease.token()] = {.renewal_time = start_time_,
                                  .inherited_duration = std::chrono::milliseconds(lease.counted_ms()),
                                  .successor_duration = std::chrono::milliseconds(lease.successor_counted_ms())};
    if (lease.grace_ms() == 0) continue;
    countdowns_[lease.token()].earliest_end_time = start_time_ + std::chrono::milliseconds(lease.grace_ms());
  }
}

// The next step drops the countdown if no live lease has `token`.
void LeaseExpiry::renew_lease(std::uint64_t token, Instant now, std::uint64_t send_time_us) {
  if (countdowns_.size() >= 2 * kMaxLeaseCount && !countdowns_.contains(token)) return;
  Countdown& countdown = countdowns_[token];
  countdown.renewal_time = now;
  countdown.counted_duration = countdown.inherited_duration = countdown.successor_duration = Duration::zero();
  countdown.is_renewed = true;
  countdown.holder_clock.record_renewal(send_time_us, now);
}

void LeaseExpiry::repeat_renewal(std::uint64_t token) {
  if (countdowns_.size() >= 2 * kMaxLeaseCount && !countdowns_.contains(token)) return;
  Countdown& countdown = countdowns_.try_emplace(token, Countdown{start_time_}).first->second;
  countdown.inherited_duration = countdown.successor_duration = Duration::zero();
  countdown.is_renewed = true;
}

double LeaseExpiry::compute_median_clock_rate() const {
  std::vector<double> rates;
  for (const Countdown& countdown : std::views::values(countdowns_)) {
    if (const std::optional<double> rate = countdown.holder_clock.get_rate()) rates.push_back(*rate);
  }
  if (rates.empty()) return 1;
  const auto median = rates.begin() + (std::ssize(rates) - 1) / 2;
  std::ranges::nth_element(rates, median);
  return *median;
}

void LeaseExpiry::list_silent_lease(const LeaseTable::Lease& lease, const Countdown& countdown, Instant now) {
  const Duration ttl = get_ttl(lease);
  const Duration successor_duration =
      !countdown.is_renewed ? countdown.successor_duration + countdown.counted_duration : Duration::zero();
  const bool is_silent = countdown.has_missed_renewals(ttl) || countdown.inherited_duration > Duration::zero() ||
                         successor_duration >= kResendDuration;
  if (!is_silent || silent_leases_.leases_size() >= kMaxSilentLeaseCount) return;
  proto::SilentLeases::Lease& silent_lease = *silent_leases_.add_leases();
  silent_lease.set_token(lease.row.token());
  silent_lease.set_counted_ms(
      to_milliseconds(std::min(countdown.inherited_duration + countdown.counted_duration, ttl)));
  silent_lease.set_successor_counted_ms(to_milliseconds(std::min(successor_duration, ttl)));
  if (countdown.earliest_end_time > now) silent_lease.set_grace_ms(to_milliseconds(countdown.earliest_end_time - now));
}

void LeaseExpiry::advance_clock(ContactClock::Step step) {
  step.begin = std::exchange(deferred_begin_, std::nullopt).value_or(step.begin);
  if (!leases_.is_loaded()) {
    deferred_begin_ = step.begin;
    return;
  }
  expired_ids_.clear();
  silent_leases_.Clear();
  const double median_clock_rate = compute_median_clock_rate();
  decltype(countdowns_) live_countdowns(leases_.get_live_ids().size());
  for (const std::uint64_t lease_id : leases_.get_live_ids()) {
    const LeaseTable::Lease& lease = *leases_.find_lease(lease_id);
    const Duration ttl = get_ttl(lease);
    Countdown countdown = countdowns_.try_emplace(lease.row.token(), Countdown{start_time_}).first->second;
    const double clock_rate = std::max(step.clock_rate, countdown.holder_clock.get_rate().value_or(median_clock_rate));
    const Duration silent_duration = step.end - std::max(step.begin, countdown.renewal_time);
    countdown.counted_duration += std::clamp(std::chrono::duration_cast<Duration>(silent_duration / clock_rate),
                                             Duration::zero(), std::min(kMaxCountedStep, ttl / kMinStepsPerTtl));
    if ((step.end - step.begin) / clock_rate > ttl + ContactClock::kHeartbeatInterval) {
      count_probe("lease_outlasts_outage");
      countdown.earliest_end_time = step.end + std::chrono::duration_cast<Duration>(kOutageGracePeriod * clock_rate);
    }
    if (countdown.has_expired(ttl) && step.end >= countdown.earliest_end_time) expired_ids_.push_back(lease_id);
    list_silent_lease(lease, countdown, step.end);
    live_countdowns[lease.row.token()] = countdown;
  }
  countdowns_ = std::move(live_countdowns);
}

std::optional<std::uint64_t> LeaseExpiry::take_expired_lease() {
  while (!expired_ids_.empty()) {
    const LeaseTable::Lease* lease = leases_.find_lease(expired_ids_.front());
    expired_ids_.pop_front();
    if (lease && lease->is_live() && countdowns_.at(lease->row.token()).has_expired(get_ttl(*lease))) {
      return lease->row.id();
    }
  }
  return std::nullopt;
}

}  // namespace tillerkv
