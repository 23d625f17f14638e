#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "protocol/operations.h"

namespace tillerkv::client {

// The packed read ranges of a transaction. Repeated reads of the same keys do not grow it without bound.
class ReadRanges {
 public:
  void add_range(const ReadRange& range) {
    if (packed_.empty()) packed_.reserve(kInitialBytes);
    append_range(range);
    if (packed_.size() > compaction_bytes_) remove_duplicates();
  }

  void remove_duplicates() {
    const std::string packed = std::exchange(packed_, {});
    std::vector<std::pair<std::string_view, std::string_view>> ranges;
    visit_read_ranges(packed, [&](const ReadRange& range) { ranges.emplace_back(range.begin, range.end); });
    std::sort(ranges.begin(), ranges.end());
    ranges.erase(std::unique(ranges.begin(), ranges.end()), ranges.end());
    counted_bytes_ = 0;
    for (const auto& [begin, end] : ranges) append_range({begin, end});
    compaction_bytes_ = std::max(compaction_bytes_, 2 * packed_.size());
  }

  // The ranges' share of kMaxTransactionBytes.
  std::size_t get_counted_bytes() const { return counted_bytes_; }
  std::string& get_packed() { return packed_; }

 private:
  static constexpr std::size_t kInitialBytes = 192;

  void append_range(const ReadRange& range) {
    append_read_range(packed_, range);
    counted_bytes_ += std::max<std::size_t>(1, range.begin.size() + range.end.size());
  }

  std::string packed_;
  std::size_t counted_bytes_ = 0;
  std::size_t compaction_bytes_ = std::size_t{64} << 10;
};

}  // namespace tillerkv::client
