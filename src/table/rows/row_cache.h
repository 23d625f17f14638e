#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <span>
#include <vector>

#include "table/rows/adaptive_mutex.h"
#include "table/rows/arena.h"
#include "table/rows/row_layer.h"

namespace tillerkv {

// The newest flushed state of keys, absent ones included: a set-associative table with CLOCK eviction. Thread-safe.
// A flush updates the cache before its buffer leaves the read path, so an entry is either current or hidden by a
// buffer.
class RowCache {
 public:
  // A larger key or value is not cached: it would evict many small rows, and costs little more to read from a block.
  static constexpr std::size_t kMaxValueBytes = 2048;

  explicit RowCache(std::size_t capacity_bytes);
  ~RowCache();

  void prefetch_bucket(const HashedKey& key) const { __builtin_prefetch(&get_bucket(key)); }
  void prefetch_entry(const HashedKey& key) const;
  // Appends the optional value of `key` to `values` and returns true, if it is cached and not newer than `version`.
  bool append_value(const HashedKey& key, Version version, std::string& values);
  // Stores a row that is known to be current through flush number `last_flush`, unless a later flush has started.
  void fill_row(const HashedKey& key, const RowVersion& row, std::uint64_t last_flush);

  // A flush calls start_flush first, then the other three.
  void start_flush(std::uint64_t flush_number) { started_flush_ = flush_number; }
  void write_row(const HashedKey& key, const RowVersion& row);
  void erase_row(const HashedKey& key);
  // Visits every entry.
  void erase_rows_if(const std::function<bool(std::string_view key)>& should_erase);

 private:
  struct Entry;
  // Zero, or a pointer to an Entry in the low 48 bits, a reference bit, and 15 bits of the key's hash.
  // Modified under the shard's mutex; atomic only for prefetch_entry.
  using Slot = std::atomic<std::uint64_t>;
  using Bucket = std::array<Slot, 8>;
  // Owns a contiguous part of the buckets.
  struct alignas(64) Shard {
    AdaptiveMutex mutex;
    std::size_t used_bytes = 0;
    std::size_t clock_index = 0;
  };

  std::size_t get_shard_index(const HashedKey& key) const { return key.hash & (shards_.size() - 1); }
  std::span<Bucket> get_shard_buckets(std::size_t shard_index) const {
    return buckets_.subspan(shard_index * buckets_per_shard_, buckets_per_shard_);
  }
  Bucket& get_bucket(const HashedKey& key) const {
    return get_shard_buckets(get_shard_index(key))[(((key.hash >> 16) & 0xffff'ffff) * buckets_per_shard_) >> 32];
  }
  static Entry* get_entry(const Slot& slot);
  Slot* find_slot(const HashedKey& key) const;
  void store_row(const HashedKey& key, const RowVersion& row);
  static void clear_slot(Shard& shard, Slot& slot);
  void evict_rows(std::size_t shard_index);

  std::vector<Shard> shards_;
  const std::size_t buckets_per_shard_;
  const std::size_t bytes_per_shard_;
  MappingPool pool_{0};
  Arena arena_{pool_};
  const std::span<Bucket> buckets_;
  std::atomic<std::uint64_t> started_flush_ = 0;
};

}  // namespace tillerkv
