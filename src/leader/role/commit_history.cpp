#include "leader/role/commit_history.h"

#include <algorithm>
#include <array>
#include <functional>

namespace tillerkv {
namespace {

constexpr std::size_t kMaxSampleCount = 600;
// A median ignores the jump that follows a pause of this process.
constexpr std::size_t kMedianSampleCount = 9;

}  // namespace

void CommitHistory::add_sample(Instant now, Version version) {
  if (samples_.empty()) return samples_.push_back({now, version, 0});
  const Sample previous = samples_.back();
  if (now <= previous.time) return;
  version = std::max(version, previous.version);
  samples_.push_back({now, version, static_cast<double>(version - previous.version) / to_seconds(now - previous.time)});
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();
  if (samples_.size() < kMedianSampleCount) return;
  std::array<double, kMedianSampleCount> rates{};
  std::transform(samples_.end() - kMedianSampleCount, samples_.end(), rates.begin(), std::mem_fn(&Sample::rate));
  std::ranges::sort(rates);
  samples_.back().median_rate = rates[kMedianSampleCount / 2];
}

double CommitHistory::get_rate() const { return samples_.empty() ? 0 : samples_.back().median_rate; }

double CommitHistory::get_peak_rate() const {
  return samples_.empty() ? 0 : std::ranges::max(samples_, {}, &Sample::median_rate).median_rate;
}

double CommitHistory::compute_deficit(double max_rate) const {
  double deficit = 0;
  for (const Sample& sample : samples_) {
    if (sample.median_rate > max_rate) continue;
    const Sample& newest = samples_.back();
    deficit = std::max(deficit, sample.median_rate * to_seconds(newest.time - sample.time) -
                                    static_cast<double>(newest.version - sample.version));
  }
  return deficit;
}

Version CommitHistory::find_version(Instant time) const {
  const auto later = std::ranges::upper_bound(samples_, time, {}, &Sample::time);
  return later == samples_.begin() ? 0 : std::prev(later)->version;
}

Instant CommitHistory::find_time(Version version) const {
  if (samples_.empty()) return {};
  const auto sample = std::ranges::lower_bound(samples_, version, {}, &Sample::version);
  return (sample == samples_.end() ? samples_.back() : *sample).time;
}

}  // namespace tillerkv
