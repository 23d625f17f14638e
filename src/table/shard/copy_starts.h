#pragma once

#include <utility>
#include <vector>

#include "common/time.h"
#include "table/shard/available_ranges.h"

namespace tillerkv {

// When a source first replied after a range had become missing.
struct CopyStart {
  Version version = 0;  // The newest that was known to be committed; 0 before that reply.
  Instant time;
};

// The CopyStart of each missing range. Ranges that are assigned together share one, and later assignments keep it.
class CopyStarts {
 public:
  // `assigned` is ascending and disjoint.
  void set_assigned_ranges(const std::vector<KeyRange>& assigned);
  // Sets the start of the ranges that have none.
  void record_start(const CopyStart& start);
  // Returns the latest start of any part of `range`.
  CopyStart get_start(const KeyRange& range) const;
  // Call when no range is missing.
  void clear_starts() { starts_.clear(); }

 private:
  std::vector<KeyRange> assigned_;
  std::vector<std::pair<KeyRange, CopyStart>> starts_;  // In the order of their assignment.
};

}  // namespace tillerkv
