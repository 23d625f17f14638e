#include "table/rows/cache/row_segment.h"

#include <cstring>
#include <string>

#include "table/rows/key_prefix.h"

namespace tillerkv {
namespace {

// A read copies a whole segment, and a flush rewrites it. See journal/read-path.md.
constexpr std::size_t kMaxSegmentBytes = 1200;
// Counted for each row in addition to its bytes, which bounds the rows of a segment.
constexpr std::size_t kChargePerRow = 24;

struct RowHeader {
  std::uint16_t key_size;
  std::uint16_t value_size;
  // The version of the segment less that of the row; saturating.
  std::uint32_t age;
};

SegmentRow take_row(std::string_view& packed_rows, Version segment_version) {
  RowHeader header{};
  std::memcpy(&header, packed_rows.data(), sizeof(header));
  const char* key = packed_rows.data() + sizeof(header);
  packed_rows.remove_prefix(sizeof(header) + header.key_size + header.value_size);
  return {{key, header.key_size}, {key + header.key_size, header.value_size}, segment_version - header.age};
}

// Returns the number of rows for the first segment. It ends where adjacent keys have the shortest common prefix, which
// keeps the rows of one entity together. Of such positions it takes the one that fills it most evenly.
std::size_t count_first_rows(std::span<const SegmentRow> rows) {
  std::size_t fitting_count = 0;
  for (std::size_t bytes = 0; fitting_count < rows.size(); ++fitting_count) {
    const SegmentRow& row = rows[fitting_count];
    if (row.is_too_large()) return fitting_count;
    bytes += kChargePerRow + row.key_suffix.size() + row.value.size();
    if (bytes > kMaxSegmentBytes && fitting_count > 0) break;
  }
  if (fitting_count == rows.size()) return fitting_count;
  const auto target_count = static_cast<std::ptrdiff_t>(std::min(fitting_count, rows.size() / 2));
  std::size_t best_count = 0;
  std::pair<std::size_t, std::ptrdiff_t> best_rank;
  for (std::size_t count = 1; count <= fitting_count; ++count) {
    const std::pair rank(get_common_prefix_size(rows[count - 1].key_suffix, rows[count].key_suffix),
                         std::abs(static_cast<std::ptrdiff_t>(count) - target_count));
    if (best_count != 0 && rank >= best_rank) continue;
    best_count = count;
    best_rank = rank;
  }
  return best_count;
}

}  // namespace

SegmentContent SegmentContent::clip_range(std::string_view lower_bound, std::string_view upper_bound) const {
  SegmentContent part{std::max(begin, lower_bound), std::min(end, upper_bound), version, prefix_size};
  part.rows = rows.first(count_rows_below(part.end)).subspan(count_rows_below(part.begin));
  return part;
}

std::size_t SegmentContent::count_rows_below(std::string_view key) const {
  return std::ranges::lower_bound(rows, key.substr(prefix_size), {}, &SegmentRow::key_suffix) - rows.begin();
}

RowSegment::RowSegment(const SegmentContent& content) {
  const std::size_t prefix_size = get_common_prefix_size(content.begin, content.end);
  const std::size_t omitted_size = prefix_size - content.prefix_size;
  std::size_t size = sizeof(Header) + content.begin.size() + content.end.size();
  for (const SegmentRow& row : content.rows) {
    size += sizeof(RowHeader) + row.key_suffix.size() - omitted_size + row.value.size();
  }
  bytes_ = std::make_unique_for_overwrite<char[]>(size);
  new (bytes_.get())
      Header{content.version, static_cast<std::uint32_t>(size), static_cast<std::uint32_t>(content.begin.size()),
             static_cast<std::uint32_t>(content.end.size()), static_cast<std::uint32_t>(prefix_size)};
  char* output = bytes_.get() + sizeof(Header);
  const auto append_bytes = [&](std::string_view bytes) { output += bytes.copy(output, bytes.size()); };
  append_bytes(content.begin);
  append_bytes(content.end);
  for (const SegmentRow& row : content.rows) {
    const std::string_view key_suffix = row.key_suffix.substr(omitted_size);
    const RowHeader header{static_cast<std::uint16_t>(key_suffix.size()), static_cast<std::uint16_t>(row.value.size()),
                           static_cast<std::uint32_t>(std::min<Version>(content.version - row.version, UINT32_MAX))};
    append_bytes({reinterpret_cast<const char*>(&header), sizeof(header)});
    append_bytes(key_suffix);
    append_bytes(row.value);
  }
}

void RowSegment::split_content(SegmentContent content, std::vector<RowSegment>& output) {
  const std::string_view prefix = content.begin.substr(0, content.prefix_size);
  std::string begin;
  std::string end;
  while (content.begin < content.end) {
    const std::size_t row_count = count_first_rows(content.rows);
    if (row_count == content.rows.size()) {
      output.emplace_back(content);
      return;
    }
    const SegmentRow& next = content.rows[row_count];
    if (row_count == 0) {
      // `next` is too large. An empty segment between each two large rows would only evict others.
      content.begin = begin.assign(prefix).append(next.key_suffix).append(1, '\0');
      content.rows = content.rows.subspan(1);
      continue;
    }
    // The shortest key that separates the rows; before a large row, the longest.
    const std::size_t common_size = get_common_prefix_size(content.rows[row_count - 1].key_suffix, next.key_suffix);
    end.assign(prefix).append(next.is_too_large() ? next.key_suffix : next.key_suffix.substr(0, common_size + 1));
    output.emplace_back(
        SegmentContent{content.begin, end, content.version, content.prefix_size, content.rows.first(row_count)});
    begin.swap(end);
    content.begin = begin;
    content.rows = content.rows.subspan(row_count);
  }
}

RowSegment RowSegment::copy_segment() const {
  RowSegment copy;
  copy.bytes_ = std::make_unique_for_overwrite<char[]>(get_size());
  std::memcpy(copy.bytes_.get(), bytes_.get(), get_size());
  return copy;
}

RowVersion RowSegment::find_row(std::string_view key) const {
  key.remove_prefix(get_header().prefix_size);
  for (std::string_view packed_rows = get_packed_rows(); !packed_rows.empty();) {
    if (const SegmentRow row = take_row(packed_rows, get_version()); row.key_suffix == key)
      return {row.version, row.value};
  }
  return {get_version(), std::nullopt};
}

SegmentContent RowSegment::decode_content(std::vector<SegmentRow>& rows) const {
  rows.clear();
  rows.reserve(kMaxSegmentBytes / kChargePerRow);
  for (std::string_view packed_rows = get_packed_rows(); !packed_rows.empty();)
    rows.push_back(take_row(packed_rows, get_version()));
  return {get_begin(), get_end(), get_version(), get_header().prefix_size, rows};
}

}  // namespace tillerkv
