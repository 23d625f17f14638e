#pragma once

#include <utility>
#include <vector>

#include "table/shard/available_ranges.h"

namespace tillerkv {

// The version at which the copy of each missing range started: the newest that was known to be committed when a source
// first replied. Ranges that are assigned together share one start, and later assignments do not change it.
class CopyStarts {
 public:
  // `assigned` is ascending and disjoint.
  void set_assigned_ranges(const std::vector<KeyRange>& assigned);
  // Sets the start of the ranges that have none.
  void record_start(Version start);
  // Returns the latest start of any part of `range`.
  Version get_start(const KeyRange& range) const;
  // Call when no range is missing.
  void clear_starts() { starts_.clear(); }

 private:
  std::vector<KeyRange> assigned_;
  std::vector<std::pair<KeyRange, Version>> starts_;  // In the order of their assignment. 0: not started.
};

}  // namespace tillerkv
