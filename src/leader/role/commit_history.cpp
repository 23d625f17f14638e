#include "leader/role/commit_history.h"

#include <algorithm>

namespace tillerkv {
namespace {

constexpr std::size_t kMaxSampleCount = 600;

}  // namespace

void CommitHistory::add_sample(Instant now, Version version, std::uint64_t log_bytes_per_second) {
  samples_.push_back(
      {now, samples_.empty() ? version : std::max(version, samples_.back().version), log_bytes_per_second});
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();
}

std::uint64_t CommitHistory::get_peak_bytes_per_second() const {
  return samples_.empty() ? 0 : std::ranges::max(samples_, {}, &Sample::log_bytes_per_second).log_bytes_per_second;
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
