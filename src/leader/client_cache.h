#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>
#include <vector>

#include "tillerkv/error.h"

namespace tillerkv {

// The newest row of each recently used client ID. A miss means only that the store must be read.
// No call does work in proportion to the size of the whole cache.
class ClientCache {
 public:
  struct Entry {
    std::string row;
    Version write_version = 0;  // The store holds `row` once this version is committed.
  };

  explicit ClientCache(std::size_t max_client_count);

  // The pointer is valid until the next call of put_entry.
  const Entry* find_entry(std::string_view client_id) const;
  // Never evicts an entry whose write_version is above `committed_version`.
  void put_entry(std::string_view client_id, Entry entry, Version committed_version);
  std::size_t count_entries() const;

 private:
  struct Generation {
    absl::flat_hash_map<std::string, Entry> entries;
    Version last_write_version = 0;
  };
  // When `young` is full it replaces `old`, which approximates least-recently-written eviction.
  struct Partition {
    Generation young;
    Generation old;
  };

  std::size_t find_partition_index(std::string_view client_id) const;

  std::vector<Partition> partitions_;
  std::size_t max_generation_size_;
};

}  // namespace tillerkv
