#pragma once

#include <array>
#include <atomic>

#include "table/rows/cache/row_cache.h"
#include "table/rows/read_view.h"

namespace tillerkv {

// Reads the newest flushed rows through a RowCache. After a miss, a scan loads its whole range if that is likely to be
// small. Thread-safe.
class CachedRows {
 public:
  explicit CachedRows(std::size_t capacity_bytes) : cache_(capacity_bytes) {}

  RowCache& get_cache() { return cache_; }
  void count_miss() { miss_count_.fetch_add(1, std::memory_order_relaxed); }
  std::uint64_t get_miss_count() const { return miss_count_; }

  // Stores the state of `key` in the flushed rows of `view`.
  void fill_row(const ReadView& view, const HashedKey& key, const RowVersion& row);

  // The flushed rows of a view, for scans at or above its flushed version.
  class Layer final : public RowLayer {
   public:
    Layer(CachedRows& rows, const ReadView& view) : rows_(rows), view_(view) {}

    std::unique_ptr<LayerCursor> create_cursor(const Scan& scan) const override;

   private:
    CachedRows& rows_;
    const ReadView& view_;
  };

 private:
  class Cursor;

  // Returns null if the rows are too large or unreadable, or if those of similar ranges were.
  RowSegment load_range(const ReadView& view, std::string_view begin, std::string_view end);

  RowCache cache_;
  // By the size of the common prefix of the bounds: recent loads that failed, less those that succeeded.
  std::array<std::atomic<int>, 64> failure_counts_{};
  alignas(64) std::atomic<std::uint64_t> miss_count_ = 0;
};

}  // namespace tillerkv
