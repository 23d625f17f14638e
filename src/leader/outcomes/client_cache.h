#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/cache_line.h"
#include "leader/conflict/memory.h"
#include "leader/outcomes/hashed_client_id.h"
#include "tillerkv/error.h"

namespace tillerkv {

// The newest row of each recently used client ID. A miss means only that the store must be read. Every written row must
// be put into the cache.
// No call does work in proportion to the size of the whole cache.
class ClientCache {
 public:
  // The memory of a typical entry in a full cache: a node of 128 bytes, and its part of the index.
  static constexpr std::size_t kBytesPerEntry = 148;

  struct Entry {
    std::string_view row;
    Version write_version = 0;  // The store holds `row` once this version is committed.
  };

  // Every row written after `base_version` will be put into the cache.
  explicit ClientCache(std::size_t max_client_count, Version base_version = 0);
  ~ClientCache();

  // Two steps that start to load an entry. The second reads what the first loads.
  void prefetch_index(const HashedClientId& client) const;
  void prefetch_entry(const HashedClientId& client) const;
  // The row is valid until the cache changes. An unused client ID has an empty row.
  std::optional<Entry> find_entry(const HashedClientId& client) const;
  std::optional<Entry> find_entry(std::string_view client_id) const { return find_entry(hash_client_id(client_id)); }
  // Returns a version after which the row of `entry` has not changed, or for a row of the open batch, one in that
  // batch.
  Version get_write_version_bound(const Entry& entry) const {
    return entry.write_version != 0 ? entry.write_version : last_forgotten_version_;
  }
  // No row for which find_entry misses has changed after this version, unless its entry was invalidated.
  Version get_last_forgotten_version() const { return last_forgotten_version_; }
  // Never evicts an entry whose write_version is above `committed_version`.
  void put_entry(const HashedClientId& client, const Entry& entry, Version committed_version);
  void put_entry(std::string_view client_id, const Entry& entry, Version committed_version) {
    put_entry(hash_client_id(client_id), entry, committed_version);
  }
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

  // Typical IDs and rows are inline. Nodes never move, and another thread maps their pages, so that a new leader's
  // thread spends no time on page faults while it fills the cache. See journal/cold-leader.md.
  class Node {
   public:
    std::string_view get_client_id() const { return {get_bytes(), id_size_}; }
    std::string_view get_row() const { return {get_bytes() + id_size_, row_size_}; }
    // Requires a new node.
    void set_client_id(std::string_view client_id);
    void set_row(std::string_view row);

    Version write_version = 0;

   private:
    static constexpr std::size_t kInlineBytes = 104;

    const char* get_bytes() const { return long_bytes_ ? long_bytes_->data() : inline_bytes_.data(); }
    // Returns `size` bytes that start with the client ID.
    char* resize_bytes(std::size_t size);

    std::unique_ptr<std::string> long_bytes_;  // If set, it replaces inline_bytes_.
    std::uint32_t id_size_ = 0;
    std::uint32_t row_size_ = 0;
    std::array<char, kInlineBytes> inline_bytes_{};  // The client ID, then the row.
  };
  static_assert(sizeof(Node) == 2 * kCacheLineBytes);
  static constexpr std::size_t kNodesPerPage = conflict::kPageBytes / sizeof(Node);

  // It holds the hash, so that a rehash reads no node.
  struct Slot {
    std::uint32_t hash;
    std::uint32_t node_index;
  };
  struct Lookup {
    Lookup(const ClientCache& cache, const HashedClientId& client);

    const ClientCache& cache;
    std::string_view client_id;
    std::uint32_t hash = 0;
    std::size_t partition_index = 0;
  };
  // Equals the first slot with the same hash, and prefetches its node instead of reading it.
  struct PrefetchingLookup : Lookup {};
  struct SlotHash {
    using is_transparent = void;
    std::size_t operator()(const auto& key) const { return key.hash; }
  };
  struct SlotEqual {
    using is_transparent = void;
    bool operator()(const Slot& left, const Slot& right) const { return left.node_index == right.node_index; }
    bool operator()(const Slot& slot, const Lookup& lookup) const {
      return slot.hash == lookup.hash && lookup.cache.get_node(slot.node_index).get_client_id() == lookup.client_id;
    }
    bool operator()(const Slot& slot, const PrefetchingLookup& lookup) const {
      prefetch_bytes(&lookup.cache.get_node(slot.node_index), sizeof(Node));
      return slot.hash == lookup.hash;
    }
  };
  using Slots = absl::flat_hash_set<Slot, SlotHash, SlotEqual>;
  struct Partition {
    Slots slots;
    bool has_dropped_row = false;
  };

  Node& get_node(std::uint32_t index) const { return pages_[index / kNodesPerPage][index % kNodesPerPage]; }
  Node* find_node(const Lookup& lookup) const;
  // Requires that find_node returns null.
  Node& add_node(const Lookup& lookup);
  void evict_entries(Partition& partition, Version committed_version);

  conflict::PagePool page_pool_;
  std::vector<Node*> pages_;
  std::uint32_t node_count_ = 0;  // Includes the free ones.
  std::vector<std::uint32_t> free_node_indexes_;
  std::vector<Partition> partitions_;
  std::size_t max_partition_size_;
  mutable Node* last_node_ = nullptr;  // The last result of find_node. A decision writes the row that it has read.
  mutable std::uint32_t last_hash_ = 0;
  Version last_forgotten_version_;  // Every row written after it has an entry with its write_version.
  bool is_preloaded_ = false;
};

}  // namespace tillerkv
