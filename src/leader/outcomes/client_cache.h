#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/cache_line.h"
#include "tillerkv/error.h"

namespace tillerkv {

// The newest row of each recently used client ID. A miss means only that the store must be read. Every written row must
// be put into the cache.
// No call does work in proportion to the size of the whole cache.
class ClientCache {
 public:
  // The memory of a typical entry in a full cache: a slot of 128 bytes and a control byte, at a load of 7/8.
  static constexpr std::size_t kBytesPerEntry = 148;

  struct Entry {
    std::string_view row;
    Version write_version = 0;  // The store holds `row` once this version is committed.
  };

  // Every row written after `base_version` will be put into the cache.
  explicit ClientCache(std::size_t max_client_count, Version base_version = 0);

  // Two steps that start to load an entry. The second reads what the first loads.
  void prefetch_index(std::string_view client_id) const;
  void prefetch_entry(std::string_view client_id) const;
  // The row is valid until the cache changes. An unused client ID has an empty row.
  std::optional<Entry> find_entry(std::string_view client_id) const;
  // Returns a version after which the row of `entry` has not changed, or for a row of the open batch, one in that
  // batch.
  Version get_write_version_bound(const Entry& entry) const {
    return entry.write_version != 0 ? entry.write_version : last_forgotten_version_;
  }
  // Never evicts an entry whose write_version is above `committed_version`.
  void put_entry(std::string_view client_id, const Entry& entry, Version committed_version);
  // The next find_entry misses, until put_entry.
  void invalidate_entry(std::string_view client_id) { put_entry(client_id, {.write_version = kInvalidVersion}, 0); }
  // Adds a row that the store held at some version since the cache's creation, unless it could be outdated.
  void preload_row(std::string_view client_id, std::string_view row);
  // Every row that the store held at the cache's creation has been passed to preload_row.
  void finish_preload() { is_preloaded_ = true; }
  std::size_t count_entries() const;

 private:
  // Erasing an entry instead would make its client ID look unused.
  static constexpr Version kInvalidVersion = ~Version{0};

  // Typical IDs and rows are stored in the table's slot, so that a lookup follows no pointer.
  struct StoredId {
    std::string_view get_text() const { return {bytes.data(), bytes.size()}; }

    absl::InlinedVector<char, 32> bytes;
  };
  struct StoredRow {
    absl::InlinedVector<char, 72> bytes;
    Version write_version = 0;
  };
  struct HashedId {
    explicit HashedId(std::string_view client_id);
    std::string_view get_text() const { return text; }

    std::string_view text;
    std::uint64_t hash;
  };
  // Equals the first slot with the same hash byte, and prefetches that slot instead of reading it.
  struct PrefetchedId : HashedId {};
  struct IdHash {
    using is_transparent = void;
    std::size_t operator()(const HashedId& id) const { return id.hash; }
    std::size_t operator()(const StoredId& id) const { return HashedId(id.get_text()).hash; }
  };
  struct IdEqual {
    using is_transparent = void;
    bool operator()(const auto& left, const auto& right) const { return left.get_text() == right.get_text(); }
    bool operator()(const StoredId& stored, const PrefetchedId& /*id*/) const {
      prefetch_bytes(&stored, sizeof(StoredId) + sizeof(StoredRow));
      return true;
    }
  };
  using Entries = absl::flat_hash_map<StoredId, StoredRow, IdHash, IdEqual>;
  struct Partition {
    Entries entries;
    bool has_dropped_row = false;
  };

  void evict_entries(Partition& partition, Version committed_version);
  // The table uses the low bits of the hash.
  std::size_t find_partition_index(const HashedId& id) const { return ((id.hash >> 32) * partitions_.size()) >> 32; }

  std::vector<Partition> partitions_;
  std::size_t max_partition_size_;
  Version last_forgotten_version_;  // Every row written after it has an entry with its write_version.
  bool is_preloaded_ = false;
};

}  // namespace tillerkv
