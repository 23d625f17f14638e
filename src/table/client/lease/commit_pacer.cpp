#include "table/client/lease/commit_pacer.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

using Seconds = std::chrono::duration<double>;

// A replica whose rate is below this fraction of the unlimited rate is reported, but not waited for.
constexpr double kMinReplicaRateRatio = 0.5;
// The limit as a multiple of a replica's rate, while it lags and after it has caught up.
constexpr double kCatchUpRatio = 0.8;
constexpr double kGrowthRatio = 1.1;
// A load that uses less than this fraction of the limit needs none.
constexpr double kMinLimitUsage = 0.75;
constexpr Duration kBurstDuration = 20ms;

}  // namespace

void CommitPacer::record_append(std::size_t bytes, bool is_saturated, Instant now) {
  appended_bytes_ += bytes;
  if (is_saturated) saturated_bytes_ += bytes;
  if (rate_limit_ == 0) return;
  const Seconds cost = std::min<Seconds>(Seconds(static_cast<double>(bytes) / rate_limit_), kPeriod);
  next_append_time_ = std::max(next_append_time_, now - kBurstDuration) + std::chrono::duration_cast<Duration>(cost);
}

void CommitPacer::end_period(const Samples& samples, Instant now) {
  const double seconds = to_seconds(now - std::exchange(period_start_, now));
  const double append_rate = static_cast<double>(appended_bytes_) / seconds;
  const bool was_limited = rate_limit_ > 0;
  const bool is_saturated = 2 * saturated_bytes_ > appended_bytes_;
  const bool is_limit_binding = was_limited && !is_saturated && append_rate >= kMinLimitUsage * rate_limit_;
  if (!was_limited) unlimited_rate_ = append_rate;
  appended_bytes_ = saturated_bytes_ = 0;
  const std::map<std::string, double> previous_rates = std::exchange(previous_rates_, {});
  const std::string previous_name = std::exchange(limiting_name_, {});
  rate_limit_ = 0;
  reason_.clear();
  if (!is_saturated && !is_limit_binding) return;

  for (const auto& [name, sample] : samples) {
    const double rate = static_cast<double>(sample.acknowledged_bytes) / seconds;
    // The limit itself may have lowered the rate of a replica that has caught up.
    const double min_rate = (was_limited ? kCatchUpRatio : 1) * kMinReplicaRateRatio * unlimited_rate_;
    if (rate < min_rate) continue;
    previous_rates_[name] = rate;
    // A replica that has caught up keeps a growing limit, so that it does not fall behind again at once.
    if (!sample.is_lagging && !(is_limit_binding && name == previous_name)) continue;
    // The higher rate of two periods: a short pause of the replica then lowers no limit.
    const auto previous = previous_rates.find(name);
    if (previous == previous_rates.end()) continue;
    const double limit = std::max(rate, previous->second) * (sample.is_lagging ? kCatchUpRatio : kGrowthRatio);
    if (rate_limit_ > 0 && limit >= rate_limit_) continue;
    count_probe("commits_paced");
    rate_limit_ = limit;
    limiting_name_ = name;
    reason_ = fmt::format("the log is limited to {:.1f} MB/s, so that log replica {} keeps up", limit / 1e6, name);
  }
}

}  // namespace tillerkv
