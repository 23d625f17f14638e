#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "table/rows/row_store.h"

namespace tillerkv {

struct RocksRowStoreOptions {
  // Created if it is missing. The store owns everything in it.
  std::string directory;
  // Memory for cached rows and file blocks.
  std::size_t cache_bytes = std::size_t{2} << 30;
  // Size at which a write buffer is flushed. At most three buffers exist at a time.
  std::size_t write_buffer_bytes = std::size_t{512} << 20;
  // A scan that examines this many keys without finding a row adds that range to the cache of empty ranges.
  std::int64_t min_empty_range_cost = 256;
};

// The stores keep their rows in RocksDB; see docs/row-format.md.
RowStoreFactory make_rocks_row_store_factory(RocksRowStoreOptions options);

}  // namespace tillerkv
