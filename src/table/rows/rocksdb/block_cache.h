// RocksDB has no option with which one read ignores the block cache.
#pragma once

#include <rocksdb/cache.h>

#include <memory>

namespace tillerkv {

// Returns a cache that forwards to `target`, except during a ScopedBlockCacheBypass.
std::shared_ptr<rocksdb::Cache> create_bypassable_cache(std::shared_ptr<rocksdb::Cache> target);

// While one exists with `is_enabled`, this thread reads each data block from its file. Indexes and filters stay cached.
class ScopedBlockCacheBypass {
 public:
  explicit ScopedBlockCacheBypass(bool is_enabled);
  ScopedBlockCacheBypass(const ScopedBlockCacheBypass&) = delete;
  ScopedBlockCacheBypass& operator=(const ScopedBlockCacheBypass&) = delete;
  ~ScopedBlockCacheBypass();

 private:
  const bool was_enabled_;
};

}  // namespace tillerkv
