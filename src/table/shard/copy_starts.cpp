#include "table/shard/copy_starts.h"

#include <ranges>

namespace tillerkv {

void CopyStarts::set_assigned_ranges(const std::vector<KeyRange>& assigned) {
  AvailableRanges ranges;
  for (const KeyRange& range : assigned) ranges.add_range(range, {}, /*merge_begin=*/"");
  for (KeyRange& new_range : ranges.retain_ranges(assigned_)) starts_.emplace_back(std::move(new_range), 0);
  assigned_ = assigned;
}

void CopyStarts::record_start(Version start) {
  for (auto entry = starts_.rbegin(); entry != starts_.rend() && entry->second == 0; ++entry) {
    entry->second = start;
  }
}

Version CopyStarts::get_start(const KeyRange& range) const {
  for (const auto& [assigned, start] : std::views::reverse(starts_)) {
    if (assigned.begin < range.end && range.begin < assigned.end) return start;
  }
  return 0;
}

}  // namespace tillerkv
