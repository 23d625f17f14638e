#include "table/rows/cache/row_loader.h"

#include "common/bytes.h"
#include "protocol/rows.h"

namespace tillerkv {
namespace {

// Counted for each loaded row in addition to its bytes.
constexpr std::size_t kChargePerRow = 64;
constexpr std::size_t kMaxSkippedTombstones = 20'000;

}  // namespace

RowLoader::RowLoader(const FlushedState& state, std::string_view begin, std::string_view end)
    : version_(state.version),
      end_(end),
      cursor_(state.newest_rows->create_cursor({.begin = begin, .end = end, .version = kNewestVersion})),
      part_end_(begin) {}

Result<void> RowLoader::load_rows(std::size_t max_bytes) {
  part_begin_ = part_end_;
  packed_rows_.clear();
  rows_.clear();
  const LayerCursor::Position& position = cursor_->get_position();
  // An unpositioned cursor is at its end.
  if (position.is_at_end || position.is_suspended) RETURN_IF_ERROR(cursor_->seek_key(part_begin_));
  std::size_t skipped_count = 0;
  for (std::size_t bytes = 0; !position.is_at_end;) {
    skipped_count += position.skipped_count;
    if (position.is_suspended || (bytes > 0 && (bytes > max_bytes || skipped_count > kMaxSkippedTombstones))) break;
    const std::string_view value = *position.row->value;
    bytes += kChargePerRow + position.key.size() + value.size();
    // The cache needs to see only that a larger value is too large.
    append_row(packed_rows_, position.key, value.substr(0, SegmentRow::kMaxBytes + 1));
    append_varint(packed_rows_, position.row->version);
    RETURN_IF_ERROR(cursor_->advance_key());
  }
  part_end_ = position.is_at_end ? end_ : std::min(end_, position.key);
  for (ByteReader reader(packed_rows_); !reader.is_at_end();) {
    rows_.push_back({reader.read_string(), reader.read_string(), reader.read_varint()});
  }
  content_ = {part_begin_, part_end_, version_, 0, rows_};
  return {};
}

}  // namespace tillerkv
