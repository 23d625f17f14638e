#pragma once

#include <atomic>

#include "table/rows/read_view.h"
#include "table/rows/row_cache.h"

namespace tillerkv {

// Serves short scans from a RowCache. An entry holds all flushed rows that start with one prefix: the common prefix of
// a scan's bounds. Its cache key is above all row keys. Thread-safe.
class PrefixCache {
 public:
  explicit PrefixCache(RowCache& cache) : cache_(cache) {}

  // Returns a layer that can replace the flushed rows of `view` in `scan`, or null if the prefix has too many rows.
  // Requires: the scan's version is at least the flushed version.
  Result<std::unique_ptr<RowLayer>> load_layer(const ReadView& view, const Scan& scan);

  // For a flush, after RowCache::start_flush. `flushed_version` is the highest version after the flush.
  void update_entries(KeyNodes nodes, Version flushed_version);
  void erase_entries(std::string_view key);
  static bool is_entry_key(std::string_view cache_key);

 private:
  bool register_prefix_size(std::size_t size);
  void merge_rows(const HashedKey& cache_key, KeyNodes nodes, Version flushed_version);

  RowCache& cache_;
  // Bit N is set if an entry with rows may have a prefix of N bytes. A flush looks up each key at each of these sizes.
  std::atomic<std::uint64_t> prefix_sizes_ = 0;
};

}  // namespace tillerkv
