#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "client/transaction/write_index.h"
#include "protocol/validation.h"

namespace tillerkv::client {

// The packed read ranges of a transaction. Repeated reads of the same keys do not grow it without bound.
class ReadRanges {
 public:
  void add_range(const ReadRange& range) {
    if (packed_.empty()) packed_.reserve(kInitialBytes);
    append_range(range);
    if (packed_.size() > compaction_bytes_) remove_duplicates();
  }

  // Gives the ranges the order that a request needs, and removes the duplicates among many.
  void normalize_ranges() {
    if (size_.read_range_count > kMaxUnsortedReadRangeCount) remove_duplicates();
  }

  void remove_duplicates() {
    if (size_.read_range_count == sorted_count_) return;
    const std::string packed = std::exchange(packed_, {});
    std::vector<std::pair<std::string_view, std::string_view>> ranges;
    visit_read_ranges(packed, [&](const ReadRange& range) { ranges.emplace_back(range.begin, range.end); });
    const auto first_unsorted = std::is_sorted_until(ranges.begin(), ranges.end());
    std::sort(first_unsorted, ranges.end());
    std::inplace_merge(ranges.begin(), first_unsorted, ranges.end());
    ranges.erase(std::unique(ranges.begin(), ranges.end()), ranges.end());
    size_ = {};
    for (const auto& [begin, end] : ranges) append_range({begin, end});
    sorted_count_ = ranges.size();
    compaction_bytes_ = std::max(compaction_bytes_, 2 * packed_.size());
  }

  // Joins the ranges between which no read depends on stored rows. A scan has one for each gap between `writes`, which
  // counts each written key twice more. The transaction then also conflicts with other writes to those keys.
  void join_ranges(const WriteIndex& writes) {
    remove_duplicates();
    const std::string packed = std::exchange(packed_, {});
    size_ = {};
    std::optional<ReadRange> joined;
    visit_read_ranges(packed, [&](const ReadRange& range) {
      if (range.end.empty()) return append_range(range);
      if (joined && !writes.has_stored_part(joined->end, range.begin)) {
        joined->end = std::max(joined->end, range.end);
      } else if (const std::optional<ReadRange> previous = std::exchange(joined, range)) {
        append_range(*previous);
      }
    });
    if (joined) append_range(*joined);
    sorted_count_ = 0;
    remove_duplicates();
  }

  const TransactionSize& get_size() const { return size_; }
  std::string& get_packed() { return packed_; }

 private:
  static constexpr std::size_t kInitialBytes = 192;

  void append_range(const ReadRange& range) {
    append_read_range(packed_, range);
    size_.add_read_range(range);
  }

  std::string packed_;
  TransactionSize size_;
  std::size_t sorted_count_ = 0;
  std::size_t compaction_bytes_ = std::size_t{64} << 10;
};

}  // namespace tillerkv::client
