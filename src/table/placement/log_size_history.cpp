#include "table/placement/log_size_history.h"

#include <algorithm>

namespace tillerkv {
namespace {

// Requires left.index < right.index.
std::int64_t interpolate_offset(LogSizeHistory::Sample left, LogSizeHistory::Sample right, std::uint64_t index) {
  const double record_bytes =
      static_cast<double>(right.offset - left.offset) / static_cast<double>(right.index - left.index);
  return right.offset - static_cast<std::int64_t>(record_bytes * static_cast<double>(right.index - index));
}

}  // namespace

void LogSizeHistory::add_sample(Sample commit_point) {
  if (commit_point.index <= samples_.back().index) return;
  if (samples_.back().offset - samples_[samples_.size() - 2].offset < resolution_bytes_) samples_.pop_back();
  samples_.push_back(commit_point);
  while (samples_.size() > 2 && commit_point.offset - samples_[1].offset >= retention_bytes_) samples_.pop_front();
}

std::int64_t LogSizeHistory::estimate_offset(std::uint64_t index) const {
  if (index >= samples_.back().index || samples_.front().index == samples_.back().index) return samples_.back().offset;
  const auto next = std::ranges::upper_bound(samples_, index, std::less<>(), &Sample::index);
  if (next != samples_.begin()) return interpolate_offset(*std::prev(next), *next, index);
  return interpolate_offset(samples_.front(), samples_.back(), index);
}

std::uint64_t LogSizeHistory::get_retention_index() const {
  return samples_.back().offset - samples_.front().offset >= retention_bytes_ ? samples_.front().index : 0;
}

}  // namespace tillerkv
