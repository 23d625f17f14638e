#include "table/rows/cache/row_cache.h"

#include <absl/container/inlined_vector.h>

#include <shared_mutex>

#include "common/cache_line.h"
#include "table/rows/row_store.h"

namespace tillerkv {
namespace {

constexpr std::size_t kMinSegmentsPerLeaf = CacheLeaf::kMaxSegmentCount / 4;
// Bounds the time for which a flush holds the mutex of a leaf.
constexpr std::size_t kWriteBatchSize = 256;
// Bounds the time that a read spends on eviction.
constexpr std::size_t kMaxEvictedLeavesPerFill = 4;
// Eviction keeps this fraction of the capacity free for fills.
constexpr std::size_t kFreeSpaceDivisor = 64;
// Above the first leaf without segments, which cannot be evicted.
constexpr std::size_t kMinCapacityBytes = 2 * sizeof(CacheLeaf);
constexpr std::uint64_t kAnyFlush = ~std::uint64_t{0};

}  // namespace

RowCache::RowCache(std::size_t capacity_bytes) : capacity_bytes_(std::max(capacity_bytes, kMinCapacityBytes)) {
  auto leaf = std::make_unique<CacheLeaf>("", std::string(kRowKeyLimit));
  used_bytes_ = leaf->get_charged_bytes();
  leaves_.insert_node(leaf.release());
}

RowCache::~RowCache() {
  leaves_.visit_entries(PrefixedKey(""), /*is_reverse=*/false, [](const auto& entry) {
    delete entry.node;
    return true;
  });
}

RowSegment RowCache::find_segment(const Lookup& lookup) {
  return lock_leaf(lookup.key, lookup.is_below_key)
      .leaf.find_segment(lookup.key, lookup.is_below_key, lookup.counts_as_use);
}

void RowCache::prefetch_segments(std::span<const HashedKey> keys) {
  absl::InlinedVector<std::pair<CacheLeaf*, std::string_view>, 32> lookups;
  const std::shared_lock lock(leaves_mutex_);
  for (const HashedKey& key : keys) {
    CacheLeaf* leaf = &find_leaf(key.bytes);
    if (lookups.empty() || lookups.back().first != leaf) lookups.emplace_back(leaf, key.bytes);
  }
  for (const auto& [leaf, key] : lookups) {
    const std::lock_guard leaf_lock(leaf->mutex);
    leaf->prefetch_segment(key);
  }
}

void RowCache::fill_segment(const SegmentContent& content, std::uint64_t last_flush, bool counts_as_use) {
  if (const std::unique_lock lock(eviction_mutex_, std::try_to_lock); lock) evict_segments(kMaxEvictedLeavesPerFill);
  if (used_bytes_ < capacity_bytes_) replace_range(content, last_flush, /*use_count=*/counts_as_use ? 1 : 0);
}

void RowCache::apply_flush(std::uint64_t flush_number, const WriteBuffer& buffer, KeyNodes nodes,
                           std::span<const KeyRange> ingested_ranges) {
  started_flush_ = flush_number;
  for (KeyRange remaining : ingested_ranges) {
    for (std::string leaf_end; remaining.begin < remaining.end; remaining.begin.swap(leaf_end)) {
      modify_leaf(remaining.begin, [&](CacheLeaf& leaf) {
        leaf_end = leaf.get_end();
        leaf.remove_range(remaining.begin, remaining.end);
      });
    }
  }
  const auto make_room = [&] {
    const std::lock_guard lock(eviction_mutex_);
    evict_segments(std::numeric_limits<std::size_t>::max());
  };
  for (const KeyRange& range : buffer.get_cleared_ranges().list_ranges()) {
    replace_range({range.begin, range.end, buffer.get_max_version()}, kAnyFlush, /*use_count=*/0);
    make_room();
  }
  std::vector<CacheLeaf::Write> batch;
  const auto apply_batch = [&] {
    for (std::span remaining(batch); !remaining.empty();) {
      modify_leaf(remaining.front().key, [&](CacheLeaf& leaf) {
        const std::string_view end = leaf.get_end();
        const std::size_t count =
            std::ranges::lower_bound(remaining, end, {}, &CacheLeaf::Write::key) - remaining.begin();
        leaf.apply_writes(remaining.first(count));
        remaining = remaining.subspan(count);
      });
    }
    batch.clear();
    make_room();
  };
  visit_key_nodes(nodes, [&](const WriteBuffer::KeyNode& node) {
    batch.push_back({node.get_key(), node.get_newest()->get_row()});
    if (batch.size() == kWriteBatchSize) apply_batch();
  });
  apply_batch();
}

void RowCache::visit_segments(absl::FunctionRef<void(const RowSegment&)> visit) {
  for (std::string key; key < kRowKeyLimit;) {
    const auto [leaf, lock] = lock_leaf(key);
    leaf.visit_segments(visit);
    key = leaf.get_end();
  }
}

CacheLeaf& RowCache::find_leaf(std::string_view key, bool is_below_key) const {
  CacheLeaf* leaf = leaves_.find_last_node(PrefixedKey(key), /*is_inclusive=*/!is_below_key);
  prefetch_bytes(leaf, sizeof(CacheLeaf));
  return *leaf;
}

RowCache::LockedLeaf RowCache::lock_leaf(std::string_view key, bool is_below_key) {
  const std::shared_lock lock(leaves_mutex_);
  CacheLeaf& leaf = find_leaf(key, is_below_key);
  return {leaf, std::unique_lock(leaf.mutex)};
}

void RowCache::modify_leaf(std::string_view key, const auto& modify) {
  {
    const auto [leaf, lock] = lock_leaf(key);
    const std::size_t old_bytes = leaf.get_charged_bytes();
    modify(leaf);
    used_bytes_ += leaf.get_charged_bytes() - old_bytes;
    if (leaf.get_segment_count() <= CacheLeaf::kMaxSegmentCount) return;
  }
  split_leaf(key);
}

void RowCache::replace_range(const SegmentContent& content, std::uint64_t last_flush, int use_count) {
  for (std::string begin(content.begin), end; begin < content.end; begin.swap(end)) {
    modify_leaf(begin, [&](CacheLeaf& leaf) {
      end = leaf.get_end();
      // A flush that starts after this check finds the segment.
      if (started_flush_ <= last_flush) leaf.replace_range(content.clip_range(begin, end), use_count);
    });
  }
}

void RowCache::split_leaf(std::string_view key) {
  const std::lock_guard lock(leaves_mutex_);
  CacheLeaf& leaf = find_leaf(key);
  const std::lock_guard leaf_lock(leaf.mutex);
  while (leaf.get_segment_count() > CacheLeaf::kMaxSegmentCount) {
    const std::size_t old_bytes = leaf.get_charged_bytes();
    std::unique_ptr<CacheLeaf> next = leaf.split_segments(CacheLeaf::kMaxSegmentCount / 2);
    used_bytes_ += leaf.get_charged_bytes() + next->get_charged_bytes() - old_bytes;
    leaves_.insert_node(next.release());
  }
}

// Merges the leaf of `key`, which is not the first, into the preceding one.
void RowCache::merge_leaf(std::string_view key) {
  {
    const std::lock_guard lock(leaves_mutex_);
    const std::unique_ptr<CacheLeaf> leaf(&find_leaf(key));
    leaves_.erase_node(*leaf);
    CacheLeaf& previous = find_leaf(key);
    const std::lock_guard previous_lock(previous.mutex);
    const std::lock_guard leaf_lock(leaf->mutex);
    const std::size_t old_bytes = previous.get_charged_bytes() + leaf->get_charged_bytes();
    previous.merge_segments(*leaf);
    used_bytes_ += previous.get_charged_bytes() - old_bytes;
    if (previous.get_segment_count() <= CacheLeaf::kMaxSegmentCount) return;
  }
  split_leaf(key);
}

// Requires: eviction_mutex_ is held.
void RowCache::evict_segments(std::size_t max_leaf_count) {
  const std::size_t target_bytes = capacity_bytes_ - capacity_bytes_ / kFreeSpaceDivisor;
  for (std::size_t count = 0; count < max_leaf_count && used_bytes_ > target_bytes; ++count) {
    const std::string key = std::move(clock_key_);
    bool should_merge = false;
    modify_leaf(key, [&](CacheLeaf& leaf) {
      leaf.evict_unused_segments();
      should_merge = leaf.get_segment_count() < kMinSegmentsPerLeaf && !leaf.get_key().empty();
      clock_key_ = leaf.get_end() == kRowKeyLimit ? "" : leaf.get_end();
    });
    if (should_merge) merge_leaf(key);
  }
}

}  // namespace tillerkv
