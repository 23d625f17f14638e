#pragma once

#include <algorithm>
#include <memory>
#include <string_view>
#include <vector>

#include "common/keys.h"
#include "tillerkv/error.h"

namespace tillerkv {

// The key ranges to which no commit may write.
class BlockedRanges {
 public:
  struct Entry {
    KeyRange range;
    Error rejection;  // Its code is stored as the outcome of a commit, so it must identify the cause.
  };

  // Requires: `entry` is not empty, and follows all earlier ones.
  void add_range(Entry entry) { entries_.push_back(std::move(entry)); }

  // Returns the first entry that overlaps [begin, end), or contains the key `begin` if `end` is empty; otherwise null.
  const Entry* find_overlap(std::string_view begin, std::string_view end = {}) const {
    const auto entry =
        std::ranges::partition_point(entries_, [&](const Entry& other) { return other.range.end <= begin; });
    const bool overlaps = entry != entries_.end() && (entry->range.begin <= begin || entry->range.begin < end);
    return overlaps ? &*entry : nullptr;
  }

 private:
  std::vector<Entry> entries_;
};

// Null if there are none.
using BlockedRangesPtr = std::shared_ptr<const BlockedRanges>;

}  // namespace tillerkv
