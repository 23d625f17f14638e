#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "table/rows/row_layer.h"

namespace tillerkv {

struct SegmentRow {
  // A larger row is not cached: it would evict many small rows, and costs little more to read from a block.
  static constexpr std::size_t kMaxBytes = 2048;

  bool is_too_large() const { return key_suffix.size() + value.size() > kMaxBytes; }

  std::string_view key_suffix;
  std::string_view value;
  // The row has not changed after this version.
  Version version = 0;
};

// All rows of the non-empty range [begin, end), in ascending order. None has changed after `version`.
struct SegmentContent {
  // Returns the part within [lower_bound, upper_bound), which must overlap the range.
  SegmentContent clip_range(std::string_view lower_bound, std::string_view upper_bound) const;
  // Requires: begin <= key <= end.
  std::size_t count_rows_below(std::string_view key) const;

  std::string_view begin;
  std::string_view end;
  Version version = 0;
  // The rows omit this many bytes, which `begin` and `end` have in common.
  std::size_t prefix_size = 0;
  std::span<const SegmentRow> rows;
};

// A SegmentContent in one immutable allocation, or null.
class RowSegment {
 public:
  RowSegment() = default;
  // Requires: no row is too large.
  explicit RowSegment(const SegmentContent& content);

  // Divides `content` into small segments, which it appends to `output`. They omit the rows that are too large.
  static void split_content(SegmentContent content, std::vector<RowSegment>& output);

  explicit operator bool() const { return bytes_ != nullptr; }
  RowSegment copy_segment() const;
  const void* get_address() const { return bytes_.get(); }
  std::size_t get_size() const { return get_header().size; }

  Version get_version() const { return get_header().version; }
  std::string_view get_begin() const { return {bytes_.get() + sizeof(Header), get_header().begin_size}; }
  std::string_view get_end() const { return {get_begin().end(), get_header().end_size}; }
  std::string_view get_prefix() const { return get_begin().substr(0, get_header().prefix_size); }
  bool contains_key(std::string_view key) const { return bytes_ && key >= get_begin() && key < get_end(); }
  // Requires: contains_key(key).
  RowVersion find_row(std::string_view key) const;
  // Replaces `rows`, to which the result refers.
  SegmentContent decode_content(std::vector<SegmentRow>& rows) const;

 private:
  // Followed by `begin`, `end`, and the rows: each a RowHeader, the key without the prefix, and the value.
  struct Header {
    Version version;
    std::uint32_t size;
    std::uint32_t begin_size;
    std::uint32_t end_size;
    std::uint32_t prefix_size;
  };

  const Header& get_header() const { return *reinterpret_cast<const Header*>(bytes_.get()); }
  std::string_view get_packed_rows() const { return {get_end().end(), bytes_.get() + get_size()}; }

  std::unique_ptr<char[]> bytes_;
};

}  // namespace tillerkv
