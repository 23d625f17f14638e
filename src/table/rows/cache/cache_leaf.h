#pragma once

#include <absl/container/inlined_vector.h>

#include <string>
#include <vector>

#include "table/rows/adaptive_mutex.h"
#include "table/rows/cache/row_segment.h"
#include "table/rows/row_layer.h"

namespace tillerkv {

// The cached segments within one range of keys. All keys and ranges in the calls must be within it.
// The caller holds `mutex`, except to read the first key, which never changes.
class CacheLeaf {
 public:
  // The owner splits a leaf that has more.
  static constexpr std::size_t kMaxSegmentCount = 48;

  struct Write {
    std::string_view key;
    RowVersion row;
  };

  CacheLeaf(std::string begin, std::string end);

  // The first key of the range.
  std::string_view get_key() const { return begin_; }
  const std::string& get_end() const { return end_; }
  std::size_t get_segment_count() const { return slots_.size(); }
  // Estimates the memory of the leaf and its segments.
  std::size_t get_charged_bytes() const { return charged_bytes_; }

  void prefetch_segment(std::string_view key) const;
  // See RowCache::Lookup.
  RowSegment find_segment(std::string_view key, bool is_below_key, bool counts_as_use);
  // Ignores the keys that no segment contains. Requires: the keys are distinct and ascending.
  void apply_writes(std::span<const Write> writes);
  // Stores `content` in place of the overlapping parts of other segments.
  void replace_range(const SegmentContent& content, int use_count);
  // Removes each segment that overlaps [begin, end). Requires: `begin` is in the leaf.
  void remove_range(std::string_view begin, std::string_view end);
  void visit_segments(const auto& visit) const {
    for (const Slot& slot : slots_) __builtin_prefetch(slot.segment.get_address());
    for (const Slot& slot : slots_) visit(slot.segment);
  }
  // One step of CLOCK: decrements each use count, and removes the segments whose count was 0.
  void evict_unused_segments();

  // Moves the last `segment_count` segments, which must not be all, to a new leaf.
  std::unique_ptr<CacheLeaf> split_segments(std::size_t segment_count);
  // Takes the range and the segments of the following leaf.
  void merge_segments(CacheLeaf& next);

  AdaptiveMutex mutex;

 private:
  struct Slot {
    // Eight bytes of the segment's first key, after the prefix that all keys of the leaf share.
    std::uint64_t key_word;
    RowSegment segment;
    std::uint32_t segment_size;
    std::uint8_t use_count;
  };

  std::uint64_t load_key_word(std::string_view key) const;
  // Returns the number of segments that begin below `key`, or with `is_inclusive`, at or below it.
  std::size_t count_segments_below(std::string_view key, bool is_inclusive) const;
  // Replaces the slots in [first_index, end_index), and empties `segments`.
  void replace_slots(std::size_t first_index, std::size_t end_index, std::vector<RowSegment>& segments, int use_count);
  void set_end(std::string end);

  std::size_t prefix_size_ = 0;
  std::size_t charged_bytes_ = 0;
  const std::string begin_;
  std::string end_;
  absl::InlinedVector<Slot, kMaxSegmentCount> slots_;
};

}  // namespace tillerkv
