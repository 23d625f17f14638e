#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <limits>
#include <memory>
#include <mutex>

#include "common/cache_line.h"
#include "leader/conflict/memory.h"
#include "leader/conflict/unsorted_run.h"

namespace tillerkv::conflict {

// Proves with one cache miss that a key, or every key with a prefix, is unwritten since a snapshot. It is a blocked
// Bloom filter whose cells hold the period of their last write instead of a bit, so it is never cleared. Without it a
// check costs more as its snapshot ages, and overload lowers the leader's throughput. See journal/write-filter.md.
//
// Any thread may call add_queued_segment. One thread calls the other methods.
class WriteFilter {
 public:
  // 1% of the checks fail at a snapshot age of 300,000 `arcade` commits, and a sixth at 1,000,000.
  static constexpr std::size_t kMaxBytes = std::size_t{32} << 20;
  static constexpr std::size_t kMinBytes = 64;

  // `byte_count` is a power of two within the limits above.
  explicit WriteFilter(std::size_t byte_count) : buffer_(byte_count) {}

  // Call for every segment, in version order. `end_sequence` follows its writes in RecentWrites. Returns the number of
  // queued segments.
  std::size_t queue_segment(std::shared_ptr<const UnsortedRun> segment, std::uint64_t end_sequence);
  // Adds the oldest queued segment, if there is one, and returns whether it did. The first calls only initialize the
  // memory, in bounded steps.
  bool add_queued_segment();

  // The end_sequence of the last added segment, or 0. Call it before may_have_write.
  std::uint64_t get_end_sequence() const { return end_sequence_.load(std::memory_order_acquire); }
  // `hash` is from hash_range.
  void prefetch_block(std::uint64_t hash) const { __builtin_prefetch(get_block(hash)); }
  // If false, no added segment has such a write after `snapshot_version`.
  bool may_have_write(std::uint64_t hash, Version snapshot_version) const;

  std::size_t get_memory_bytes() const { return buffer_.get_size(); }

 private:
  // The low bits of a period. A value that has wrapped around appears newer than it is, which is safe.
  using Cell = std::uint16_t;
  struct QueuedSegment {
    std::shared_ptr<const UnsortedRun> segment;
    std::uint64_t end_sequence = 0;
  };

  Cell* get_block(std::uint64_t hash) const {
    return reinterpret_cast<Cell*>(buffer_.get_data() + ((hash * kMinBytes) & (buffer_.get_size() - 1)));
  }
  void add_writes(const UnsortedRun& segment);

  Buffer buffer_;
  Version last_version_ = 0;  // Of the queued segments too, so no cell is newer.
  // The cells include every added write after this version.
  std::atomic<Version> floor_ = std::numeric_limits<Version>::max();
  std::atomic<std::uint64_t> end_sequence_ = 0;

  alignas(kCacheLineBytes) std::mutex queue_mutex_;
  std::deque<QueuedSegment> queue_;
  std::mutex addition_mutex_;  // Keeps the additions in version order.
  std::size_t initialized_bytes_ = 0;
};

}  // namespace tillerkv::conflict
