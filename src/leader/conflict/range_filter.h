#pragma once

#include <array>

#include "leader/conflict/key_hash.h"

namespace tillerkv::conflict {

// The first 16 bytes of a key, padded with zeros. If two of these differ, they have the order of their keys.
using SortPrefix = unsigned __int128;

inline bool contains_key(const ReadRange& range, std::string_view key) {
  return range.end.empty() ? key == range.begin : range.begin <= key && key < range.end;
}

// Tests many keys against one range, most of them by their SortPrefix alone.
class RangeFilter {
 public:
  explicit RangeFilter(const ReadRange& range)
      : range_(range),
        lowest_(make_sort_prefix(range.begin)),
        width_(range.end.empty() ? 0 : make_sort_prefix(range.end) - lowest_) {}

  // The storage of `key` is padded with zeros to the size of a SortPrefix.
  bool accepts_key(std::string_view key) const {
    return load_sort_prefix(key.begin()) - lowest_ <= width_ && contains_key(range_, key);
  }

 private:
  static SortPrefix load_sort_prefix(const char* bytes) {
    return (SortPrefix{std::byteswap(load_integer<std::uint64_t>(bytes))} << 64) |
           std::byteswap(load_integer<std::uint64_t>(bytes + kWordBytes));
  }

  static SortPrefix make_sort_prefix(std::string_view key) {
    std::array<char, sizeof(SortPrefix)> bytes{};
    key.copy(bytes.data(), bytes.size());
    return load_sort_prefix(bytes.data());
  }

  ReadRange range_;
  SortPrefix lowest_;
  SortPrefix width_;
};

}  // namespace tillerkv::conflict
