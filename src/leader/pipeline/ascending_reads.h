#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "common/keys.h"
#include "protocol/operations.h"

namespace tillerkv {

// A copy of packed reads whose begins ascend, with a binary search. It takes one pass to build, and no time to remove,
// unlike an entry of a RangeIndex for each read.
class AscendingReads {
 public:
  // Takes the longest ascending prefix of `reads`.
  explicit AscendingReads(std::string_view& reads) {
    ReadRange highest;  // Of the reads in offsets_.
    std::string_view previous_begin;
    std::size_t size = 0;
    for (ByteReader reader(reads); !reader.is_at_end(); size = reads.size() - reader.get_remaining().size()) {
      const ReadRange read{reader.read_string(), reader.read_string()};
      if (read.begin < previous_begin) break;
      previous_begin = read.begin;
      const bool is_point = read.end.empty();
      if (!is_point && read.end <= read.begin) continue;
      const bool is_covered =
          is_point ? ends_after(highest, read.begin) : read.end <= (highest.end.empty() ? highest.begin : highest.end);
      if (is_covered && !offsets_.empty()) continue;
      offsets_.push_back(static_cast<std::uint32_t>(size));
      highest = read;
    }
    packed_ = reads.substr(0, size);
    reads.remove_prefix(size);
  }

  std::size_t count_bytes() const { return packed_.size() + offsets_.capacity() * sizeof(std::uint32_t); }

  // The least range that contains all reads.
  KeyRange get_bounds() const {
    if (offsets_.empty()) return {};
    const ReadRange last = get_read(offsets_.back());
    return {std::string(get_read(offsets_.front()).begin),
            last.end.empty() ? get_successor_key(last.begin) : std::string(last.end)};
  }

  // Whether a read overlaps [begin, end), or contains `begin` if `end` is empty.
  bool overlaps_range(std::string_view begin, std::string_view end) const {
    const auto offset = std::ranges::partition_point(
        offsets_, [&](std::uint32_t candidate) { return !ends_after(get_read(candidate), begin); });
    if (offset == offsets_.end()) return false;
    return end.empty() ? get_read(*offset).begin <= begin : get_read(*offset).begin < end;
  }

 private:
  static bool ends_after(const ReadRange& read, std::string_view key) {
    return read.end.empty() ? read.begin >= key : read.end > key;
  }

  ReadRange get_read(std::uint32_t offset) const {
    ByteReader reader(std::string_view(packed_).substr(offset));
    return {reader.read_string(), reader.read_string()};
  }

  std::string packed_;
  std::vector<std::uint32_t> offsets_;  // Of the reads that no earlier one contains. Their ends ascend too.
};

}  // namespace tillerkv
