#include "table/client/lease/relay_planner.h"

#include <utility>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

constexpr Duration kLoadPeriod = 200ms;
constexpr double kStopLoadRatio = 0.75;
// Each failure of a source can stall the commits for the replicas' gap timeout. A defective path fails again
// as soon as it is used. A later failure is jitter, and must not lengthen the backoff until no source is left.
constexpr PeerBackoff::Options kBackoff{.min_duration = 250ms, .max_duration = 16s, .repetition_interval = 150ms};

}  // namespace

void RelayPlanner::update_load(std::uint64_t appended_bytes, Instant now) {
  if (now - period_start_ < kLoadPeriod) return;
  const std::chrono::duration<double> period = now - std::exchange(period_start_, now);
  const auto bytes = static_cast<double>(appended_bytes - std::exchange(period_start_bytes_, appended_bytes));
  is_load_high_ = bytes / period.count() >= min_bytes_per_second_ * (is_load_high_ ? kStopLoadRatio : 1);
}

void RelayPlanner::record_failure(const std::string& name, Instant now) {
  if (!is_source_allowed(name, now)) return;
  count_probe("log_relay_lagged");
  PeerBackoff& backoff = backoffs_.try_emplace(name, kBackoff).first->second;
  backoff.record_failure(now);
  backoff.record_return(backoff.get_end_time());
}

bool RelayPlanner::is_source_allowed(const std::string& name, Instant now) const {
  const auto entry = backoffs_.find(name);
  return entry == backoffs_.end() || now >= entry->second.get_end_time();
}

}  // namespace tillerkv
