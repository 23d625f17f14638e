#pragma once

#include <deque>

#include "client/subscription/range_table.h"

namespace tillerkv::client {

// Ranges that wait for a request. A caller may be waiting for a new range, so those precede the ones that recover.
class RangeQueue {
 public:
  explicit RangeQueue(const RangeTable& ranges) : ranges_(ranges) {}

  void push_range(const RangeState& range) { (range.is_new ? new_ids_ : recovering_ids_).push_back(range.attempt_id); }
  // May be true although all their attempts have ended.
  bool has_ranges(bool includes_recovering) const {
    return !new_ids_.empty() || (includes_recovering && !recovering_ids_.empty());
  }

  // Returns null if there is none.
  RangeState* pop_range(bool includes_recovering) {
    while (has_ranges(includes_recovering)) {
      std::deque<AttemptId>& ids = new_ids_.empty() ? recovering_ids_ : new_ids_;
      RangeState* range = ranges_.find_range(ids.front());
      ids.pop_front();
      if (range) return range;
    }
    return nullptr;
  }

 private:
  const RangeTable& ranges_;
  std::deque<AttemptId> new_ids_;
  std::deque<AttemptId> recovering_ids_;
};

}  // namespace tillerkv::client
