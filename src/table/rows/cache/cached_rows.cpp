#include "table/rows/cache/cached_rows.h"

#include "common/bytes.h"
#include "table/rows/cache/row_loader.h"

namespace tillerkv {
namespace {

constexpr std::size_t kMaxLoadedBytes = 8192;
// At this failure count, only one miss in kRetryInterval attempts a load.
constexpr int kMaxFailureCount = 4;
constexpr int kRetryInterval = 256;
// A scan's later segments do not count as used, so that a long scan does not evict others.
constexpr std::size_t kMaxUsedSegmentsPerScan = 8;
constexpr std::size_t kMaxSkippedSegments = 1024;
// The cost of a segment without rows, in tombstones.
constexpr std::size_t kSkippedSegmentCost = 16;

}  // namespace

// Follows adjacent segments. From the first key that is not cached, it reads the database.
class CachedRows::Cursor final : public LayerCursor {
 public:
  Cursor(CachedRows& rows, const ReadView& view, const Scan& scan) : cached_rows_(rows), view_(view), scan_(scan) {}

  Result<void> seek_key(std::string_view bound) override {
    key_ = bound;
    return move_to_bound();
  }

  Result<void> advance_key() override {
    if (database_cursor_) return adopt_position(database_cursor_->advance_key());
    position_ = {};
    return select_next_row() ? Result<void>() : move_to_bound();
  }

 private:
  Result<void> adopt_position(Result<void> result) {
    position_ = database_cursor_->get_position();
    return result;
  }

  // Seeks to key_.
  Result<void> move_to_bound() {
    position_ = {};
    for (std::size_t count = 0; scan_.is_reverse ? key_ > scan_.begin : key_ < scan_.end; ++count) {
      if (count == kMaxSkippedSegments) {
        position_ = {.is_at_end = false, .is_suspended = true, .key = key_, .skipped_count = position_.skipped_count};
        break;
      }
      if (!database_cursor_) find_segment();
      if (database_cursor_) return adopt_position(database_cursor_->seek_key(key_));
      const SegmentContent content = segment_.decode_content(rows_);
      remaining_ = scan_.is_reverse ? content.clip_range(scan_.begin, key_) : content.clip_range(key_, scan_.end);
      if (select_next_row()) break;
      position_.skipped_count += kSkippedSegmentCost;
    }
    return {};
  }

  // Sets segment_ to the one at key_, or else creates database_cursor_.
  void find_segment() {
    const bool is_short_scan = ++segment_count_ <= kMaxUsedSegmentsPerScan;
    segment_ = cached_rows_.cache_.find_segment({key_, scan_.is_reverse, is_short_scan});
    if (!segment_) cached_rows_.count_miss();
    if (!segment_ && is_short_scan) segment_ = cached_rows_.load_range(view_, scan_.begin, scan_.end);
    if (!segment_ || segment_.get_version() > scan_.version) {
      database_cursor_ = view_.flushed->newest_rows->create_cursor(scan_);
    }
  }

  // If the segment has no more rows, sets key_ to the bound at which the scan continues, and returns false.
  bool select_next_row() {
    std::span<const SegmentRow>& rows = remaining_.rows;
    if (rows.empty()) {
      key_ = scan_.is_reverse ? remaining_.begin : remaining_.end;
      return false;
    }
    const SegmentRow& row = scan_.is_reverse ? rows.back() : rows.front();
    rows = rows.subspan(scan_.is_reverse ? 0 : 1, rows.size() - 1);
    row_key_.assign(segment_.get_prefix()).append(row.key_suffix);
    position_.is_at_end = false;
    position_.key = row_key_;
    position_.row = RowVersion{row.version, row.value};
    return true;
  }

  CachedRows& cached_rows_;
  const ReadView& view_;
  const Scan scan_;
  std::string key_;
  std::string row_key_;
  std::size_t segment_count_ = 0;
  RowSegment segment_;
  std::vector<SegmentRow> rows_;
  // The part of segment_ within the scan, less the visited rows.
  SegmentContent remaining_;
  std::unique_ptr<LayerCursor> database_cursor_;
};

std::unique_ptr<LayerCursor> CachedRows::Layer::create_cursor(const Scan& scan) const {
  return std::make_unique<Cursor>(rows_, view_, scan);
}

void CachedRows::fill_row(const ReadView& view, const HashedKey& key, const RowVersion& row) {
  const SegmentRow segment_row{key.bytes, row.value.value_or(""), row.version};
  if (segment_row.is_too_large()) return;
  const std::uint64_t last_flush = view.find_last_valid_flush(
      [&](const WriteBuffer& buffer) { return buffer.find_row(key, kNewestVersion).has_value(); });
  cache_.fill_segment({key.bytes, get_successor_key(key.bytes), row.version, 0, {&segment_row, row.value ? 1U : 0U}},
                      last_flush);
}

RowSegment CachedRows::load_range(const ReadView& view, std::string_view begin, std::string_view end) {
  // Concurrent updates of the count may be lost, which is harmless.
  std::atomic<int>& failure_count =
      failure_counts_[std::min(get_common_prefix_size(begin, end), failure_counts_.size() - 1)];
  const int old_count = failure_count.load(std::memory_order_relaxed);
  if (old_count > kMaxFailureCount) {
    failure_count.store(old_count - 1, std::memory_order_relaxed);
    return {};
  }
  RowLoader loader(*view.flushed, begin, end);
  // The error may be in rows that the scan does not reach. Otherwise its own cursor reports it.
  const bool is_loaded = loader.load_rows(kMaxLoadedBytes).has_value();
  const SegmentContent& content = loader.get_content();
  if (!is_loaded || content.end != end || std::ranges::any_of(content.rows, &SegmentRow::is_too_large)) {
    failure_count.store(old_count + (old_count == kMaxFailureCount ? kRetryInterval : 1), std::memory_order_relaxed);
    return {};
  }
  if (old_count > 0) failure_count.store(old_count - 1, std::memory_order_relaxed);
  cache_.fill_segment(content, view.find_last_valid_flush(
                                   [&](const WriteBuffer& buffer) { return buffer.may_affect_range(begin, end); }));
  return RowSegment(content);
}

}  // namespace tillerkv
