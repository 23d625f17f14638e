#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <string>

#include "table/rows/adaptive_mutex.h"
#include "table/rows/row_layer.h"

namespace tillerkv {

// A cache of ranges that hold no row at any version from some version on. Scans skip them, and with them their
// tombstones in all layers. Thread-safe. See journal/operation-costs.md.
//
// A range is added in two steps, so that writes need not wait for the scan that proves it empty: add_candidate between
// two writes, then a scan at the highest version written before that, then confirm_candidate. One candidate at a time.
class EmptyRanges {
 public:
  // Returns the first range in scan order that is empty at the version of `scan`, within its bounds.
  std::optional<KeyRange> find_first_range(const Scan& scan) const;
  // Call for each write that may create a row.
  void remove_key(std::string_view key) {
    if (has_fragments_.load(std::memory_order_relaxed)) split_fragment(key);
  }
  // Removes each range that overlaps `range`.
  void remove_range(const KeyRange& range);

  // `is_reverse` is the direction of the scans that pass the range.
  void add_candidate(const KeyRange& candidate, bool is_reverse);
  // `empty_range` is the part of `candidate` that has no row at `version`.
  void confirm_candidate(const KeyRange& candidate, const KeyRange& empty_range, Version version);

 private:
  struct Fragment {
    std::string end;
    std::optional<Version> version;  // None: a candidate.
    bool is_reverse = false;
    int split_count = 0;
  };
  using Fragments = std::map<std::string, Fragment, std::less<>>;

  void split_fragment(std::string_view key);
  void merge_fragments(const KeyRange& range);
  void insert_fragment(std::string begin, Fragment fragment);
  Fragments::iterator erase_fragment(Fragments::iterator entry);

  std::atomic<bool> has_fragments_ = false;
  mutable AdaptiveMutex mutex_;
  // Disjoint, by their first key.
  Fragments fragments_;
  std::size_t memory_bytes_ = 0;
};

}  // namespace tillerkv
