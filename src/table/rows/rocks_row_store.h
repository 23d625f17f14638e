// A table server keeps its rows in three tiers. The commit log is the write-ahead log, so none of them has its own.
//
//   Tier                                Holds                               Serves
//   ----                                -----                               ------
//   Write buffers, in memory            Every version since the last flush  All reads, first
//   newest/, a RocksDB database,        The newest flushed version of each  Reads at or above the highest flushed
//   behind a row cache                  row                                 version, and point reads of rows that have
//                                                                           not changed since the read version
//   history/                            Checkpoints of newest/, and the     Older reads
//                                       two files of each flush since the
//                                       oldest checkpoint
//
// A flush has three steps:
//
// 1. If one is due, create a checkpoint of `newest/` in `history/`. It consists of hard links, so both directories must
//    be on one file system. One is due if there is none, after 16 flushes, or when the newest is older than the
//    retention period.
// 2. Write and sync the rows file and the versions file, and update the cache.
// 3. Ingest the rows file into `newest/`. This is the commit point: the file also holds the state record.
//
// Compaction never reads `history/`. When the GC watermark reaches a checkpoint's version, all older files are deleted.
// When it reaches the highest flushed version, the whole history is deleted.
//
// On opening, the store keeps the oldest checkpoint from which every later flush is present, and deletes all other
// content of `history/`. The GC watermark is that checkpoint's version, or the highest flushed version if there is
// none.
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
  std::size_t write_buffer_bytes = std::size_t{1536} << 20;
  // A scan that examines this many keys without finding a row adds that range to the cache of empty ranges.
  std::int64_t min_empty_range_cost = 256;
};

// The stores keep their rows in RocksDB; see rocksdb/rows_directory.h.
RowStoreFactory make_rocks_row_store_factory(RocksRowStoreOptions options);

}  // namespace tillerkv
