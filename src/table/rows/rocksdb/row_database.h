#pragma once

#include "table/rows/cache/cached_rows.h"
#include "table/rows/compaction/compactor.h"
#include "table/rows/layered_scan.h"
#include "table/rows/rocks_row_store.h"
#include "table/rows/rocksdb/flush_files.h"

namespace tillerkv {

// Everything below the write buffers: the newest version of each row in RocksDB, its cache, and the history.
// One thread calls flush_buffer, advance_compaction and get_compactor. The other methods are thread-safe.
class RowDatabase {
 public:
  explicit RowDatabase(const RocksRowStoreOptions& options);

  // Moves the database aside. Requires: no RowDatabase uses `directory`.
  static Result<void> erase_directory(const std::filesystem::path& directory);
  // Deletes the database that erase_directory has kept, if there is one.
  Result<void> delete_damaged_database() const;
  // Must succeed once, before any other method is called.
  // With `is_read_only` it needs no free space, and flush_buffer and advance_compaction must not be called.
  Result<FlushedState> recover_state(bool is_read_only);

  // Makes `buffer` and `metadata` durable atomically, and updates the cache. `state` is the newest.
  Result<FlushedState> flush_buffer(const FlushedState& state, const WriteBuffer& buffer, std::string_view metadata,
                                    Version horizon);
  // Must be called between any two flushes, and after a compaction step ends. Returns any error of a compaction.
  // Requires: `state` is the newest, and no other exists.
  Result<void> advance_compaction(const FlushedState& state);
  const Compactor& get_compactor() const { return *compactor_; }

  RowCache& get_cache() { return cached_rows_.get_cache(); }
  // Appends the optional value of `key` at `version` in the flushed state of `view` to `values`. `segment` is null, or
  // as the previous call for `view` left it: it often holds the next key too.
  Result<void> append_value(const ReadView& view, const HashedKey& key, Version version, RowSegment& segment,
                            std::string& values);
  // Calls scan_layers with all layers of `view`.
  Result<void> scan_rows(const ReadView& view, const Scan& scan, std::uint32_t limit, ReadBudget& budget,
                         proto::RangeReply& reply);

  std::uint64_t estimate_size(std::string_view begin, std::string_view end) const;
  std::string find_split_key(const KeyRange& range) const;
  std::uint64_t get_written_bytes() const;
  std::uint64_t measure_disk_bytes() const;
  // Returns 0 after an error.
  std::uint64_t measure_free_disk_bytes() const;
  bool is_disk_full() const;

 private:
  class Listener;

  void take_snapshot(FlushedState& state) const;
  Result<void> add_checkpoint(FlushedState& state) const;
  Result<std::uint64_t> measure_cleared_rows(const FlushedState& state, const ClearedRanges& cleared_ranges);
  Result<std::uint64_t> estimate_deleted_bytes(KeyNodes nodes) const;

  const std::filesystem::path directory_;
  const std::filesystem::path history_directory_;
  const std::uint64_t write_buffer_bytes_;
  const std::shared_ptr<Listener> listener_;
  const rocksdb::Options rows_options_;
  std::unique_ptr<rocksdb::DB> database_;
  CachedRows cached_rows_;
  std::optional<Compactor> compactor_;
};

}  // namespace tillerkv
