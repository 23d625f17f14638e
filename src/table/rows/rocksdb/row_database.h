#pragma once

#include "common/guarded.h"
#include "table/rows/cache/cached_rows.h"
#include "table/rows/compaction/compactor.h"
#include "table/rows/history/history_usage.h"
#include "table/rows/history/retired_states.h"
#include "table/rows/ingest/staged_directory.h"
#include "table/rows/layered_scan.h"
#include "table/rows/rocks_row_store.h"
#include "table/rows/rocksdb/damage_detector.h"
#include "table/rows/rocksdb/flush_files.h"
#include "table/rows/rocksdb/table_tails.h"
#include "table/rows/rocksdb/write_pacer.h"

namespace tillerkv {

// Everything below the write buffers: the newest version of each row in RocksDB, its cache, and the history.
// One thread calls flush_buffer, advance_compaction and get_compactor. The other methods are thread-safe.
class RowDatabase {
 public:
  explicit RowDatabase(const RocksRowStoreOptions& options);

  RowsDirectory& get_directory() { return directory_; }
  DiskBudget& get_budget() { return budget_; }
  DamageDetector& get_damage_detector() { return damage_detector_; }
  StagedDirectory& get_staged_directory() { return staged_directory_; }
  WritePacer& get_write_pacer() { return write_pacer_; }
  // Returns the durable metadata of the database in `path`, or an error if the store's owner could not open it. Uses
  // no open file or cached block, and changes no file.
  Result<std::string> read_stored_metadata(const std::filesystem::path& path) const;

  // Must succeed once, before any of the following methods is called.
  // With `is_read_only` it needs no free space, and flush_buffer and advance_compaction must not be called.
  Result<FlushedState> recover_state(bool is_read_only);
  // Returns the first key of each table if recover_state could not open some table, and otherwise nothing.
  std::vector<std::string> list_damage_probe_keys() const;

  // Makes `ingestions`, `buffer` and `metadata` durable atomically, and updates the cache. `state` is the newest.
  // Without `keeps_history`, `state` must have no history, and no version before the buffer's last may be needed.
  // After out_of_space, the call can be repeated with the same buffer if is_writable.
  Result<FlushedState> flush_buffer(const FlushedState& state, const WriteBuffer& buffer, std::string_view metadata,
                                    Version retention_version, bool keeps_history = true,
                                    const Ingestions& ingestions = {});
  // Must be called between any two flushes, and after a compaction step ends. Returns the error of a
  // compaction, unless the database can continue without it.
  // `retired_states` holds all states but the newest. New steps fit in `free_bytes`.
  Result<void> advance_compaction(const HistoryUsage& usage, const RetiredStates& retired_states,
                                  std::uint64_t free_bytes = std::numeric_limits<std::int64_t>::max());
  HistoryUsage measure_history(const FlushedState& state, Version retention_version) const;
  // False if only a new RowDatabase can flush.
  bool is_writable() const;
  const Compactor& get_compactor() const { return *compactor_; }
  Compactor& get_compactor() { return *compactor_; }

  rocksdb::DB& get_tables() const { return *database_; }
  const rocksdb::Options& get_rows_options() const { return rows_options_; }
  // See CopyableFiles.
  void set_boundary_keys(std::vector<std::string> keys) { boundary_keys_.set_value(std::move(keys)); }
  RowCache& get_cache() { return cached_rows_.get_cache(); }
  // Appends the optional value of `key` at `version` in all layers of `view` to `values`. `segment` is null, or
  // as the previous call for `view` left it: it often holds the next key too.
  Result<void> append_value(const ReadView& view, const HashedKey& key, Version version, RowSegment& segment,
                            std::string& values, bool uses_cache = true);
  // Calls scan_layers with all layers of `view`.
  Result<void> scan_rows(const ReadView& view, const Scan& scan, std::uint32_t limit, ReadBudget& budget,
                         proto::RangeReply& reply);
  // Calls collect_changes with the layers of `view`.
  Result<RowChanges> read_changes(const ReadView& view, const WriteScan& scan) const;

  std::uint64_t estimate_size(std::string_view begin, std::string_view end) const;
  std::string find_split_key(const KeyRange& range) const;
  std::uint64_t get_written_bytes() const;
  std::uint64_t get_cache_miss_count() const { return cached_rows_.get_miss_count(); }
  // Estimates whether the buffers delete more bytes of flushed rows than they add. Requires: no thread writes to them.
  bool do_buffers_shrink_rows(const ReadView& view) const;

 private:
  class Listener;

  Result<FlushedState> open_state(bool is_read_only, bool has_damaged_tables);
  // Extends `key` to the longest prefix of the first row that starts with it, such that the keys with that prefix still
  // contain the middle of `range`. Returns false if no row starts with `key`.
  bool extend_split_key(const KeyRange& range, std::uint64_t half_size, std::string& key) const;
  Result<void> append_flushed_value(const ReadView& view, const HashedKey& key, Version version, RowSegment& segment,
                                    ValueBuilder& value, bool uses_cache);
  void resize_block_cache() const;
  void take_snapshot(FlushedState& state) const;
  Result<void> add_checkpoint(FlushedState& state, RowHistory::Files& new_files) const;
  // Advances `state` to that after the flush, and lists in `new_files` each file that it may have created.
  Result<void> store_buffer(FlushedState& state, const WriteBuffer& buffer, Version retention_version,
                            bool keeps_history, const Ingestions& ingestions, RowHistory::Files& new_files);
  // Reads the counters of `state`, so that a flush can store their sums, and a later read needs only one block.
  BaseReader create_base_reader(const FlushedState& state);
  // The commit point of a flush.
  Result<void> ingest_flush(const std::filesystem::path& rows_path, const Ingestions& ingestions);
  RangeDeletions plan_deletions(const FlushedState& state, const WriteBuffer& buffer,
                                const Ingestions& ingestions = {}) const;
  std::uint64_t estimate_tombstone_bytes(KeyNodes nodes) const;

  RowsDirectory directory_;
  DamageDetector damage_detector_{directory_};
  const std::filesystem::path history_directory_;
  const std::uint64_t cache_bytes_;
  const std::uint64_t write_buffer_bytes_;
  DiskBudget budget_{directory_, write_buffer_bytes_};
  const std::shared_ptr<Listener> listener_;
  WritePacer write_pacer_{WritePacer::Clock::now()};
  rocksdb::Options rows_options_;
  StagedDirectory staged_directory_{rows_options_, budget_, directory_.get_staged_path(), history_directory_};
  std::unique_ptr<rocksdb::DB> database_;
  bool is_read_only_ = false;
  // The result of list_split_keys when the database was opened. No compaction adds to it.
  std::set<std::string, std::less<>> split_keys_;
  Guarded<std::vector<std::string>> boundary_keys_;
  TailWriter tail_writer_;
  CachedRows cached_rows_;
  // The last flush that the cache includes. It may have failed.
  std::uint64_t cached_flush_count_ = 0;
  std::optional<Compactor> compactor_;
};

}  // namespace tillerkv
