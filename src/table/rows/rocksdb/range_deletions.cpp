#include "table/rows/rocksdb/range_deletions.h"

#include "table/rows/buffer/cleared_ranges.h"
#include "table/rows/rocksdb/table_sizes.h"

namespace tillerkv {
namespace {

// Each range may read this much, and is small if that is all of it.
constexpr std::size_t kMaxSmallRowCount = 64;
constexpr std::uint64_t kMaxSmallBytes = std::uint64_t{64} << 10;
// The other ranges together may read this much. The size of their remaining rows is estimated.
constexpr std::size_t kMaxEnumeratedRows = 500'000;
constexpr std::uint64_t kMaxEnumeratedBytes = std::uint64_t{8} << 20;
constexpr std::size_t kMaxKeyMemoryBytes = std::size_t{64} << 20;
// Added to the deleted bytes, so that a full compaction starts before range tombstones take much memory.
constexpr std::uint64_t kChargePerRangeTombstone = std::uint64_t{8} << 10;

class DeletionPlanner {
 public:
  DeletionPlanner(const RowLayer& flushed_rows, SizeEstimator estimate_size)
      : flushed_rows_(flushed_rows), estimate_size_(estimate_size) {}

  // The ranges ascend.
  void add_range(KeyRange range, bool needs_range_tombstone) {
    const std::size_t old_key_count = deletions_.keys.size();
    if (list_small_range(range) && !needs_range_tombstone) return;
    deletions_.keys.resize(old_key_count);
    deletions_.keys.push_back(range.begin);
    deletions_.deleted_bytes += kChargePerRangeTombstone;
    deletions_.ranges.push_back(std::move(range));
  }

  RangeDeletions take_deletions() {
    deletions_.deleted_bytes += enumerated_rows_.compute_total_bytes();
    return std::move(deletions_);
  }

 private:
  // All ranges share one cursor, because a seek reads the block of the next row, however large and distant that is.
  Result<void> seek_forward(const KeyRange& range) {
    if (!cursor_) {
      cursor_ = flushed_rows_.create_cursor({.begin = "", .end = kRowKeyLimit, .version = kNewestVersion});
    } else if (const LayerCursor::Position& position = cursor_->get_position();
               position.is_at_end || position.key >= (position.is_suspended ? range.end : range.begin)) {
      return {};
    }
    return cursor_->seek_key(range.begin);
  }

  // Counts the deleted bytes of any range. Returns true if it appended all keys.
  bool list_small_range(const KeyRange& range) {
    Result<void> result = seek_forward(range);
    const LayerCursor::Position& position = cursor_->get_position();
    const auto is_past_range = [&] { return position.is_at_end || position.key >= range.end; };
    std::size_t row_count = 0;
    std::size_t key_memory_bytes = key_memory_bytes_;
    std::uint64_t bytes = 0;
    bool is_small = true;
    for (; result && !is_past_range() && !position.is_suspended; result = cursor_->advance_key()) {
      const std::uint64_t row_bytes = position.key.size() + position.row->value->size();
      key_memory_bytes += sizeof(std::string) + position.key.size();
      is_small &= ++row_count <= kMaxSmallRowCount && bytes <= kMaxSmallBytes && key_memory_bytes <= kMaxKeyMemoryBytes;
      if (is_small) {
        deletions_.keys.emplace_back(position.key);
      } else {
        enumerated_row_count_ += 1 + position.skipped_count;
        enumerated_bytes_ += row_bytes;
        if (enumerated_row_count_ > kMaxEnumeratedRows || enumerated_bytes_ > kMaxEnumeratedBytes) break;
      }
      bytes += row_bytes;
      enumerated_rows_.add_row(position.key, *position.row->value);
    }
    const bool is_complete = result && is_past_range();
    if (!is_complete) deletions_.deleted_bytes += estimate_size_(result ? position.key : range.begin, range.end);
    if (!result) cursor_.reset();
    if (!is_complete || !is_small) return false;
    key_memory_bytes_ = key_memory_bytes;
    return true;
  }

  const RowLayer& flushed_rows_;
  const SizeEstimator estimate_size_;
  std::unique_ptr<LayerCursor> cursor_;  // Null before the first range, and after an error.
  RangeDeletions deletions_;
  FileSizeEstimator enumerated_rows_;
  std::size_t key_memory_bytes_ = 0;
  std::size_t enumerated_row_count_ = 0;
  std::uint64_t enumerated_bytes_ = 0;
};

std::vector<KeyRange> add_gaps(const std::vector<KeyRange>& ranges, const Ingestions& ingestions) {
  ClearedRanges all_ranges;
  for (const KeyRange& range : ranges) all_ranges.add_range(range.begin, range.end, /*version=*/0);
  for (const auto& rows : ingestions) {
    for (const KeyRange& gap : rows->list_gaps()) all_ranges.add_range(gap.begin, gap.end, /*version=*/0);
  }
  return all_ranges.list_ranges();
}

}  // namespace

RangeDeletions plan_range_deletions(const WriteBuffer& buffer, const RowLayer& flushed_rows,
                                    SizeEstimator estimate_size, const Ingestions& ingestions) {
  std::vector<KeyRange> file_ranges;
  for (const auto& rows : ingestions) {
    for (const IngestedRows::File& file : rows->get_files()) file_ranges.push_back(file.range);
  }
  std::ranges::sort(file_ranges, {}, &KeyRange::begin);
  std::vector<KeyRange> cleared_ranges = buffer.get_cleared_ranges().list_ranges();
  if (!ingestions.empty()) cleared_ranges = add_gaps(cleared_ranges, ingestions);
  DeletionPlanner planner(flushed_rows, estimate_size);
  for (KeyRange& range : cleared_ranges) {
    const auto file_range = std::ranges::upper_bound(file_ranges, range.begin, {}, &KeyRange::end);
    const bool has_ingested_rows = file_range != file_ranges.end() && file_range->begin < range.end;
    const bool is_unconditional = buffer.get_unconditional_ranges().overlaps_range(range.begin, range.end);
    planner.add_range(std::move(range), has_ingested_rows || is_unconditional);
  }
  RangeDeletions deletions = planner.take_deletions();
  for (const KeyRange& range : file_ranges) deletions.deleted_bytes += estimate_size(range.begin, range.end);
  deletions.keeps_all_tombstones = !file_ranges.empty();
  return deletions;
}

}  // namespace tillerkv
