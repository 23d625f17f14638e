#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <vector>

#include "table/rows/adaptive_mutex.h"
#include "table/rows/buffer/arena.h"
#include "table/rows/buffer/cleared_ranges.h"
#include "table/rows/key_index.h"
#include "table/rows/row_layer.h"

namespace tillerkv {

// Every version of the keys written since the last flush. One thread writes while others read; point reads take no
// lock. A hash table finds a key, and only the first write to a key touches the ordered index.
class WriteBuffer final : public RowLayer {
 public:
  // Followed in memory by the value, or by a StoredDelta.
  struct VersionNode {
    struct StoredDelta {
      Delta delta;
      std::optional<std::string_view> base;
    };

    RowVersion get_row() const {
      if (is_tombstone) return {version, std::nullopt};
      if (!is_delta) return {version, std::string_view(reinterpret_cast<const char*>(this + 1), value_size)};
      const auto& stored = *reinterpret_cast<const StoredDelta*>(this + 1);
      return {version, stored.base, stored.delta};
    }

    const VersionNode* older;
    // An older node, at most kSkipInterval away, which shortens the search in a long chain.
    const VersionNode* skip_target;
    Version version;
    std::uint32_t value_size;
    bool is_tombstone;
    bool is_delta;
  };

  // Followed in memory by the key.
  struct KeyNode {
    std::string_view get_key() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }
    const VersionNode* get_newest() const { return newest.load(std::memory_order_acquire); }
    Version get_deleted_version() const { return get_newest()->is_tombstone ? get_newest()->version : kNewestVersion; }

    KeyNode* next_in_bucket;
    std::atomic<const VersionNode*> newest;
    const VersionNode* skip_target;
    std::uint16_t version_count;  // It wraps around.
    bool is_deleted;              // For the writing thread, which then need not load the newest version.
    std::uint32_t key_size;
  };

  // `expected_bytes` sizes the hash table; the buffer accepts any amount.
  WriteBuffer(MappingPool& pool, std::size_t expected_bytes);

  // For the writing thread, and for any thread after the last write.
  // With a delta, the value is not copied: it must be one of this buffer.
  void write_row(const HashedKey& key, const RowVersion& row);
  // Takes constant time and memory, whatever the size of the value and wherever it is. `version` must not be readable
  // yet.
  void add_to_row(const HashedKey& key, Version version, std::uint64_t addend);
  // Must follow a sequence of write_row calls, before anything but find_row depends on them.
  void update_index();
  // Returns the number of keys that it examined. It examines a key again only after another write to it.
  std::size_t clear_range(std::string_view begin, std::string_view end, Version version);
  // The same, and the flush writes a range tombstone whatever rows it finds.
  void clear_range_unconditionally(std::string_view begin, std::string_view end, Version version);
  std::size_t get_charged_bytes() const {
    return arena_.get_allocated_bytes() + index_arena_.get_allocated_bytes() + extra_bytes_ +
           refilled_keys_.size() * kBytesPerRefilledKey;
  }
  // Extends the range of versions, also for an ingestion that is flushed with the buffer.
  void record_version(Version version);
  bool is_empty() const { return min_version_ > max_version_; }
  Version get_min_version() const { return min_version_; }
  Version get_max_version() const { return max_version_; }
  std::vector<const KeyNode*> list_keys() const;
  const ClearedRanges& get_cleared_ranges() const { return cleared_ranges_; }
  const ClearedRanges& get_unconditional_ranges() const { return unconditional_ranges_; }

  // Whether a write affects a key in [begin, end).
  bool may_affect_range(std::string_view begin, std::string_view end) const;

  // Thread-safe.
  void prefetch_bucket(const HashedKey& key) const { __builtin_prefetch(&get_bucket(key)); }
  void prefetch_node(const HashedKey& key) const;
  // Returns the state of `key` at `version`, unless older layers alone determine it.
  std::optional<RowVersion> find_row(const HashedKey& key, Version version) const;
  std::unique_ptr<LayerCursor> create_cursor(const Scan& scan) const override;
  Result<void> visit_writes(const WriteScan& scan, WriteVisitor visit) const override;
  void visit_cleared_ranges(const WriteScan& scan, ClearVisitor visit) const override;
  bool has_tombstone(std::string_view key, Version version) const override;
  std::optional<KeyRange> find_cleared_range(std::string_view key, Version version) const override;

 private:
  class Cursor;

  static constexpr std::size_t kBytesPerRefilledKey = 40;

  std::atomic<std::uint64_t>& get_bucket(const HashedKey& key) const {
    return buckets_[key.hash & (buckets_.size() - 1)];
  }
  KeyNode* find_node(const HashedKey& key) const;
  void add_version(KeyNode& node, const RowVersion& row);
  void track_refilled_key(KeyNode& node);

  Arena arena_;
  std::vector<KeyIndex<KeyNode>::Entry> unindexed_keys_;
  // Deleted or restored since the last update of the index.
  std::vector<const KeyNode*> toggled_keys_;
  // Includes every key inside cleared_ranges_ whose newest version is a row.
  absl::btree_map<std::string_view, KeyNode*> refilled_keys_;
  ClearedRanges unconditional_ranges_;  // A part of cleared_ranges_.
  std::size_t extra_bytes_ = 0;
  Version min_version_ = kNewestVersion;
  Version max_version_ = 0;

  // Readers load these two without a lock, so they share no cache line with members that each write changes.
  // The low 48 bits point to the first node. The high 16 bits are a Bloom filter of the bucket's keys.
  alignas(64) const std::span<std::atomic<std::uint64_t>> buckets_;
  std::atomic<bool> has_cleared_ranges_ = false;

  // The writing thread reads index_ and cleared_ranges_ without the mutex.
  alignas(64) mutable AdaptiveMutex index_mutex_;
  // Its own arena keeps the nodes in few huge pages.
  Arena index_arena_;
  KeyIndex<KeyNode> index_;
  ClearedRanges cleared_ranges_;
};

// In ascending key order.
using KeyNodes = std::span<const WriteBuffer::KeyNode* const>;

// Calls `visit(const WriteBuffer::KeyNode&)` for each of `nodes`, and prefetches the following ones.
template <typename Visitor>
void visit_key_nodes(KeyNodes nodes, Visitor&& visit) {
  constexpr std::size_t kDistance = 8;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (index + 2 * kDistance < nodes.size()) {
      __builtin_prefetch(nodes[index + 2 * kDistance]);
      __builtin_prefetch(nodes[index + 2 * kDistance] + 2);
      const char* newest = reinterpret_cast<const char*>(nodes[index + kDistance]->get_newest());
      for (int offset = 0; offset < 256; offset += 64) __builtin_prefetch(newest + offset);
    }
    visit(*nodes[index]);
  }
}

}  // namespace tillerkv
