#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>
#include <string>

#include "table/rows/buffer/write_buffer.h"
#include "table/rows/cache/cache_leaf.h"
#include "table/rows/key_index.h"

namespace tillerkv {

// The newest flushed rows of disjoint key ranges, with CLOCK eviction. A segment holds all rows of its range, so it
// also answers scans and reads of absent keys. Thread-safe. See journal/read-path.md.
// A flush updates the cache before its buffer leaves the read path, so a row is either current or hidden by a buffer.
class RowCache {
 public:
  struct Lookup {
    std::string_view key;
    // Finds the segment of the keys just below `key`, which must not be empty.
    bool is_below_key = false;
    // Whether the lookup delays the eviction of the segment.
    bool counts_as_use = true;
  };

  explicit RowCache(std::size_t capacity_bytes);
  ~RowCache();

  // Returns a copy of the segment, or null.
  RowSegment find_segment(const Lookup& lookup);
  // Overlaps the processor's cache misses of later lookups of `keys`.
  void prefetch_segments(std::span<const HashedKey> keys);
  // Stores rows that are known to be current through flush number `last_flush`, unless a later flush has started or
  // there is no room.
  void fill_segment(const SegmentContent& content, std::uint64_t last_flush, bool counts_as_use = true);
  // Evicts `ingested_ranges`. Then applies the cleared ranges of `buffer`, and `nodes`, which are its keys.
  void apply_flush(std::uint64_t flush_number, const WriteBuffer& buffer, KeyNodes nodes,
                   std::span<const KeyRange> ingested_ranges = {});
  // Visits them in key order. A concurrent eviction may repeat some.
  void visit_segments(absl::FunctionRef<void(const RowSegment&)> visit);
  std::size_t get_capacity_bytes() const { return capacity_bytes_; }
  std::size_t get_used_bytes() const { return used_bytes_; }

 private:
  struct LockedLeaf {
    CacheLeaf& leaf;
    std::unique_lock<AdaptiveMutex> lock;
  };

  CacheLeaf& find_leaf(std::string_view key, bool is_below_key = false) const;
  LockedLeaf lock_leaf(std::string_view key, bool is_below_key = false);
  // Calls `modify(CacheLeaf&)` for the leaf of `key`, under its mutex.
  void modify_leaf(std::string_view key, const auto& modify);
  void replace_range(const SegmentContent& content, std::uint64_t last_flush, int use_count);
  void split_leaf(std::string_view key);
  void merge_leaf(std::string_view key);
  void evict_segments(std::size_t max_leaf_count);

  const std::size_t capacity_bytes_;
  alignas(64) std::atomic<std::size_t> used_bytes_ = 0;
  std::atomic<std::uint64_t> started_flush_ = 0;

  // The mutexes are declared in locking order. Those of the leaves follow, in key order.
  std::mutex eviction_mutex_;
  std::string clock_key_;
  StripedMutex leaves_mutex_;
  MappingPool mapping_pool_{0};
  Arena index_arena_{mapping_pool_};
  // Owns the leaves. They partition the key space, and no segment crosses their bounds.
  KeyIndex<CacheLeaf> leaves_{index_arena_};
};

}  // namespace tillerkv
