#include "table/rows/rocksdb/row_database.h"

#include <rocksdb/cache.h>
#include <rocksdb/listener.h>
#include <rocksdb/table.h>

#include <atomic>
#include <future>
#include <ranges>

#include "common/logging.h"
#include "protocol/rows.h"
#include "table/rows/history/change_collector.h"
#include "table/rows/rocksdb/flush_replay.h"
#include "table/rows/rocksdb/manifest_recovery.h"
#include "table/rows/rocksdb/rocks_defects.h"
#include "table/rows/rocksdb/table_sizes.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kIngestedName = "ingested.tmp";
// The block cache gets this fraction of cache_bytes, and the row cache the rest.
constexpr std::size_t kBlockCacheDivisor = 4;
// For indexes and filters it grows by their size, up to this fraction of cache_bytes.
constexpr std::size_t kMaxIndexCacheDivisor = 2;
constexpr std::size_t kMetadataCacheBytes = std::size_t{1} << 20;
constexpr Duration kOldReadTimeout = 100ms;
// For all base values of one flush. Uncached rows, large values or a failing disk would otherwise stall the writes.
constexpr Duration kMaxBaseReadDuration = 1s;
// The search for a split key takes at most this many steps, and reads a row in each one after the first few.
constexpr int kMaxSplitStepCount = 256;
constexpr int kEstimatedSplitStepCount = 24;
constexpr std::uint64_t kMaxSkippedSplitKeyCount = 10'000;
constexpr std::size_t kDeletionSampleCount = 1024;

Result<void> remove_path(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  return convert_file_error(error, path);
}

// A killed process may have left an unsynced flush in the manifest, and only a writable open replaces that file.
Result<void> sync_manifest(const fs::path& directory) {
  std::string name;
  RETURN_IF_ERROR(convert_status(rocksdb::ReadFileToString(rocksdb::Env::Default(), directory / "CURRENT", &name)));
  std::unique_ptr<rocksdb::RandomRWFile> file;
  const fs::path path = directory / name.substr(0, name.find('\n'));
  RETURN_IF_ERROR(convert_status(rocksdb::Env::Default()->NewRandomRWFile(path, &file, {})));
  return convert_status(file->Sync());
}

// Unlike get_prefix_range, it also covers the system keys.
std::string get_prefix_end(const std::string& prefix) {
  return prefix.find_first_not_of('\xff') == std::string::npos ? std::string(kKeySpaceEnd)
                                                               : get_prefix_range(prefix).end;
}

}  // namespace

class RowDatabase::Listener final : public rocksdb::EventListener {
 public:
  void OnTableFileCreated(const rocksdb::TableFileCreationInfo& file) override { written_bytes += file.file_size; }

  // CompactFiles returns the error too. Otherwise RocksDB would refuse every later ingestion.
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* status) override {
    if (reason == rocksdb::BackgroundErrorReason::kCompaction) *status = rocksdb::Status::OK();
  }

  // RocksDB's recovery from a failed manifest write fails an assertion if an ingestion or a compaction runs beside it.
  // The store is reopened instead.
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*error*/,
                            bool* should_recover) override {
    *should_recover = false;
  }

  std::atomic<std::uint64_t> written_bytes = 0;
};

RowDatabase::RowDatabase(const RocksRowStoreOptions& options)
    : directory_(options.directory),
      history_directory_(directory_.get_history_path()),
      cache_bytes_(options.cache_bytes),
      write_buffer_bytes_(options.write_buffer_bytes),
      listener_(std::make_shared<Listener>()),
      rows_options_(make_rows_options(options.cache_bytes / kBlockCacheDivisor, options.write_buffer_bytes)),
      cached_rows_(options.cache_bytes - options.cache_bytes / kBlockCacheDivisor) {
  rows_options_.rate_limiter = write_pacer_.get_limiter();
}

Result<std::string> RowDatabase::read_stored_metadata(const fs::path& path) const {
  const auto database =
      open_damaged_database(make_rows_options(kMetadataCacheBytes, write_buffer_bytes_), path, /*is_read_only=*/true);
  RETURN_IF_ERROR(database);
  const Result<StateRecord> record = read_state_record(**database);
  RETURN_IF_ERROR(record);
  // The owner cannot use the database without its own rows.
  RETURN_IF_ERROR(read_local_rows([&](const auto& read_options) { return (*database)->NewIterator(read_options); }));
  return record->metadata;
}

Result<FlushedState> RowDatabase::recover_state(bool is_read_only) {
  Result<FlushedState> state;
  bool has_damaged_tables = false;
  const auto open_files = [&]() -> Result<void> {
    state = open_state(is_read_only, has_damaged_tables);
    RETURN_IF_ERROR(state);
    return {};
  };
  const Result<void> result = damage_detector_.repeat_read(open_files);
  if (result) return state;
  if (result.error().code != ErrorCode::corruption) return std::unexpected(result.error());
  database_.reset();
  RETURN_IF_ERROR(check_table_formats(directory_.get_database_path()));
  std::ignore = discard_unreadable_sequence_file(rows_options_, directory_.get_database_path());
  // It changes nothing if a table is the cause.
  const bool has_manifest =
      directory_.run_with_reserve([&] { return recover_manifest(rows_options_, directory_); }).has_value();
  // It reads every table, so with a complete manifest it is the last resort.
  const auto replay_tables = [&] {
    const auto replay = directory_.run_with_reserve([&] { return replay_flushes(rows_options_, directory_); });
    LOG_WARNING("replaying the flushes of the row store: {}", replay ? "done" : replay.error().message);
    return replay.has_value();
  };
  if (!has_manifest) replay_tables();
  const auto restore_tails = [&] { return restore_table_tails(rows_options_, directory_.get_database_path()); };
  if (const Result<void> restoration = directory_.run_with_reserve(restore_tails); !restoration) {
    LOG_WARNING("cannot restore the tables of the row store: {}", restoration.error().message);
  }
  if (const Result<void> retry = damage_detector_.repeat_read(open_files); !retry) {
    if (retry.error().code != ErrorCode::corruption) return std::unexpected(retry.error());
    has_damaged_tables = true;
    if (const Result<void> last_result = damage_detector_.repeat_read(open_files); !last_result) {
      database_.reset();
      if (last_result.error().code != ErrorCode::corruption || !has_manifest || !replay_tables()) {
        return std::unexpected(last_result.error());
      }
      has_damaged_tables = false;
      RETURN_IF_ERROR(damage_detector_.repeat_read(open_files));
    }
  }
  LOG_WARNING("recovered the {} of the row store after: {}", has_damaged_tables ? "readable tables" : "metadata",
              result.error().message);
  return state;
}

std::vector<std::string> RowDatabase::list_damage_probe_keys() const {
  if (database_->GetDBOptions().paranoid_checks) return {};
  std::vector<rocksdb::LiveFileMetaData> tables;
  database_->GetLiveFilesMetaData(&tables);
  std::vector<std::string> keys(tables.size());
  std::ranges::transform(tables, keys.begin(), &rocksdb::LiveFileMetaData::smallestkey);
  return keys;
}

Result<FlushedState> RowDatabase::open_state(bool is_read_only, bool has_damaged_tables) {
  RETURN_IF_ERROR(directory_.create_directories());
  const fs::path path = directory_.get_database_path();
  const Result<bool> has_tables = directory_.has_table_files();
  RETURN_IF_ERROR(has_tables);
  if (*has_tables) {
    std::uint64_t bytes = 0;
    RETURN_IF_ERROR(convert_status(rocksdb::Env::Default()->GetFileSize(path / "CURRENT", &bytes)));
  }
  rocksdb::Options options = rows_options_;
  options.listeners.push_back(listener_);
  options.create_if_missing = !is_read_only && !*has_tables;
  compactor_.reset();
  database_.reset();
  auto database = has_damaged_tables ? open_damaged_database(options, path, is_read_only)
                                     : open_database(options, path, is_read_only);
  RETURN_IF_ERROR(database);
  database_ = std::move(*database);
  is_read_only_ = is_read_only;
  split_keys_ = list_split_keys(*database_);
  if (is_read_only) RETURN_IF_ERROR(sync_manifest(path));

  const Result<StateRecord> record = read_state_record(*database_);
  RETURN_IF_ERROR(record);
  FlushedState state;
  state.generation = record->generation;
  state.version = record->version;
  state.metadata = record->metadata;
  state.ingestion_count = record->ingestion_count;
  state.ingested_version = record->ingested_version;
  RETURN_IF_ERROR(delete_damaged_sequence_file(path));
  // A full disk must not prevent reads.
  if (const Result<void> result = write_sequence_file(*database_, encode_state_record(*record));
      result || !is_read_only || result.error().code != ErrorCode::out_of_space) {
    RETURN_IF_ERROR(result);
    RETURN_IF_ERROR(sync_directory(path));
  }
  if (!has_damaged_tables) {
    RETURN_IF_ERROR(read_local_rows([&](const auto& read_options) { return database_->NewIterator(read_options); }));
  }
  if (const auto result = damage_detector_.repeat_read([&] { return verify_restored_tables(*database_); }); !result) {
    if (result.error().code != ErrorCode::corruption) return std::unexpected(result.error());
    damage_detector_.record_table_damage(result.error());
  }
  auto history = RowHistory::recover_files(history_directory_, state.generation);
  RETURN_IF_ERROR(history);
  state.history = std::move(*history);
  take_snapshot(state);
  // The flushes keep this range complete until the cache is full.
  if (state.generation == 0) get_cache().fill_segment({"", kRowKeyLimit}, state.flush_count);
  if (!is_read_only) tail_writer_.update_copies(*database_);
  compactor_.emplace(*database_, write_buffer_bytes_, record->deleted_bytes);
  resize_block_cache();
  return state;
}

Result<FlushedState> RowDatabase::flush_buffer(const FlushedState& state, const WriteBuffer& buffer,
                                               std::string_view metadata, Version retention_version, bool keeps_history,
                                               const Ingestions& ingestions) {
  FlushedState next = state;
  next.metadata = metadata;
  RowHistory::Files new_files;
  const Result<void> result = store_buffer(next, buffer, retention_version, keeps_history, ingestions, new_files);
  if (result) return next;
  // Only the new files were read, so the database is not known to be damaged.
  if (result.error().code == ErrorCode::corruption)
    return make_error(ErrorCode::io_error, "{}", result.error().message);
  if (result.error().code == ErrorCode::out_of_space && is_writable()) {
    RETURN_IF_ERROR(remove_path(history_directory_ / kIngestedName));
    RETURN_IF_ERROR(RowHistory::delete_files(new_files));
  }
  return std::unexpected(result.error());
}

Result<void> RowDatabase::store_buffer(FlushedState& state, const WriteBuffer& buffer, Version retention_version,
                                       bool keeps_history, const Ingestions& ingestions, RowHistory::Files& new_files) {
  // It may be a link to a live table.
  const fs::path ingested_path = history_directory_ / kIngestedName;
  RETURN_IF_ERROR(remove_path(ingested_path));
  const std::vector<const WriteBuffer::KeyNode*> nodes = buffer.list_keys();
  const BackdatedRanges backdated_ranges(buffer, nodes, state.version);
  const auto make_file = [&](HistoryFile::Type type) {
    return std::make_shared<HistoryFile>(history_directory_, type, state.generation + 1, buffer.get_min_version(),
                                         backdated_ranges);
  };
  const auto rows_file = make_file(HistoryFile::Type::rows);
  const auto versions_file = make_file(ingestions.empty() ? HistoryFile::Type::versions : HistoryFile::Type::ingested);
  if (!buffer.is_empty()) {
    if (keeps_history && state.history.needs_checkpoint(retention_version)) {
      RETURN_IF_ERROR(add_checkpoint(state, new_files));
    }
    ++state.generation;
    state.version = std::max(state.version, buffer.get_max_version());
    new_files.insert(new_files.end(), {versions_file, rows_file});
  }

  std::vector<KeyRange> ingested_ranges;
  for (const auto& rows : ingestions) {
    ++state.ingestion_count;
    state.ingested_version = std::max(state.ingested_version, rows->get_version());
    std::ranges::copy(rows->get_ranges(), std::back_inserter(ingested_ranges));
  }

  ++state.flush_count;
  const bool is_cached = std::exchange(cached_flush_count_, state.flush_count) == state.flush_count;
  auto versions_task = std::async(std::launch::async, [&]() -> Result<std::uint64_t> {
    if (!is_cached) get_cache().apply_flush(state.flush_count, buffer, nodes, ingested_ranges);
    if (buffer.is_empty() || !keeps_history) return 0;
    if (!ingestions.empty()) RETURN_IF_ERROR(convert_status(rows_options_.env->CreateDir(versions_file->path)));
    return write_versions_file(rows_options_, versions_file->get_versions_path(), nodes, buffer.get_cleared_ranges());
  });
  RangeDeletions deletions = plan_deletions(state, buffer, ingestions);
  const std::uint64_t new_deleted_bytes = deletions.deleted_bytes + estimate_tombstone_bytes(nodes);
  const std::uint64_t deleted_bytes = compactor_->get_deleted_bytes() + new_deleted_bytes;

  const std::string record = encode_state_record(
      {state.generation, state.version, deleted_bytes, state.metadata, state.ingestion_count, state.ingested_version});
  // The base of a delta may be an ingested row, which the snapshot lacks.
  const BaseReader read_base = ingestions.empty() ? create_base_reader(state) : nullptr;
  const auto rows_bytes = write_rows_file(rows_options_, ingested_path, nodes, deletions, *state.newest_rows, record,
                                          /*starts_generation=*/!buffer.is_empty(), read_base);
  const auto versions_bytes = versions_task.get();
  RETURN_IF_ERROR(rows_bytes);
  RETURN_IF_ERROR(versions_bytes);
  listener_->written_bytes += *rows_bytes + *versions_bytes;

  if (!buffer.is_empty() && keeps_history) {
    if (!ingestions.empty()) RETURN_IF_ERROR(save_ingestions(ingestions, versions_file->path));
    std::error_code error;
    fs::create_hard_link(ingested_path, rows_file->path, error);
    RETURN_IF_ERROR(convert_file_error(error, rows_file->path));
    RETURN_IF_ERROR(sync_directory(history_directory_));
    state.history.add_file(versions_file);
    state.history.add_file(rows_file);
  }
  RETURN_IF_ERROR(ingest_flush(ingested_path, ingestions));
  // Never out_of_space, after which the buffer would be ingested again.
  if (const Result<void> result = write_sequence_file(*database_, record); !result) {
    return make_error(ErrorCode::io_error, "{}", result.error().message);
  }
  compactor_->record_deletions(new_deleted_bytes, std::move(deletions.ranges));
  resize_block_cache();
  take_snapshot(state);
  tail_writer_.update_copies(*database_);
  return {};
}

BaseReader RowDatabase::create_base_reader(const FlushedState& state) {
  return [this, view = ReadView{.flushed = std::make_shared<FlushedState>(state)},
          duration = Duration::zero()](std::string_view key) mutable -> std::optional<std::string> {
    if (duration >= kMaxBaseReadDuration) return std::nullopt;
    const Instant start_time = std::chrono::steady_clock::now();
    RowSegment segment;
    std::string values;
    // The cache may already include the deltas of this flush.
    const Result<void> result =
        append_value(view, HashedKey(key), kNewestVersion, segment, values, /*uses_cache=*/false);
    duration += std::chrono::steady_clock::now() - start_time;
    if (!result) return std::nullopt;
    ByteReader reader(values);
    const std::string_view base = read_optional_value(reader).value_or("");
    // A longer value would need more disk space than its delta.
    return base.size() <= sizeof(Delta::sum) ? std::optional<std::string>(base) : std::nullopt;
  };
}

Result<void> RowDatabase::ingest_flush(const fs::path& rows_path, const Ingestions& ingestions) {
  // RocksDB removes the paths that it ingests, and reads still use those of `ingestions`.
  std::vector<std::string> link_paths;
  for (const auto& rows : ingestions) {
    for (const IngestedRows::File& file : rows->get_files()) {
      const std::string& link_path = link_paths.emplace_back(file.path.string() + ".link");
      RETURN_IF_ERROR(remove_path(link_path));
      RETURN_IF_ERROR(link_file(file.path, link_path));
    }
  }
  return convert_status(ingest_file(*database_, rows_path, std::move(link_paths)));
}

HistoryUsage RowDatabase::measure_history(const FlushedState& state, Version retention_version) const {
  return tillerkv::measure_history(state.history, state.version, retention_version, directory_.get_database_path(),
                                   {directory_.measure_free_bytes(), write_buffer_bytes_});
}

Result<void> RowDatabase::advance_compaction(const HistoryUsage& usage, const RetiredStates& retired_states,
                                             std::uint64_t free_bytes) {
  damage_detector_.recheck_table_damage([&] { return verify_restored_tables(*database_); });
  while (true) {
    const bool is_paused = free_bytes == 0 || damage_detector_.are_compactions_paused();
    // No step starts without free space.
    const Result<void> result = compactor_->advance_compactions(
        {.free_bytes = is_paused ? 0 : free_bytes,
         .replaced_bytes = usage.expiring_bytes,
         .wait_for_old_reads = [&] { return retired_states.wait_for_reads(kOldReadTimeout); },
         .claim_space = [&](std::uint64_t bytes) { budget_.claim_space(bytes, /*is_loan=*/true); },
         .boundary_keys = boundary_keys_.get_value()});
    if (is_writable()) tail_writer_.update_copies(*database_);
    write_pacer_.set_compactions_behind(compactor_->needs_full_speed());
    if (result && !is_paused && !compactor_->has_running_step()) damage_detector_.handle_compactions_finished();
    if (result || !is_writable()) return result;
    RETURN_IF_ERROR(damage_detector_.handle_compaction_error(result.error()));
  }
}

bool RowDatabase::is_writable() const {
  return !is_read_only_ && !is_manifest_uncertain(directory_.get_database_path());
}

Result<void> RowDatabase::append_value(const ReadView& view, const HashedKey& key, Version version, RowSegment& segment,
                                       std::string& values, bool uses_cache) {
  ValueBuilder value(values);
  for (const auto& buffer : view.buffers) {
    if (const auto row = buffer->find_row(key, version); row && value.add_row(*row)) return {};
    for (const auto& rows : view.get_ingestions(*buffer)) {
      if (rows->get_version() > version || !rows->contains_key(key.bytes)) continue;
      return append_layered_value(RowLayers{rows.get()}, key.bytes, version, value);
    }
  }
  if (key.bytes < kRowKeyLimit) return append_flushed_value(view, key, version, segment, value, uses_cache);
  value.add_row({});
  return {};
}

Result<void> RowDatabase::append_flushed_value(const ReadView& view, const HashedKey& key, Version version,
                                               RowSegment& segment, ValueBuilder& value, bool uses_cache) {
  if (uses_cache && !segment.contains_key(key.bytes)) segment = get_cache().find_segment({key.bytes});
  if (uses_cache && !segment) cached_rows_.count_miss();
  if (segment) {
    // The cache may already include the deltas of a buffer.
    if (const RowVersion row = segment.find_row(key.bytes);
        row.version <= version && value.is_before_deltas(row.version)) {
      value.add_row(row);
      return {};
    }
  }
  const FlushedState& state = *view.flushed;
  rocksdb::ReadOptions options;
  options.snapshot = state.snapshot.get();
  rocksdb::PinnableSlice encoded_row;
  RowVersion row{state.version, std::nullopt};
  std::string end_key;
  std::unique_ptr<LayerCursor> cursor;
  if (split_keys_.contains(key.bytes)) {
    end_key = get_successor_key(key.bytes);
    cursor = state.newest_rows->create_cursor({.begin = key.bytes, .end = end_key, .version = kNewestVersion});
    RETURN_IF_ERROR(cursor->seek_key(key.bytes));
    row = cursor->get_position().row.value_or(row);
  } else if (const auto status = database_->Get(options, database_->DefaultColumnFamily(), key.bytes, &encoded_row);
             !status.IsNotFound()) {
    RETURN_IF_ERROR(convert_status(status));
    row = decode_row(encoded_row.ToStringView(), state.ingested_version);
  }
  if (row.version <= version) {
    if (uses_cache && !segment) cached_rows_.fill_row(view, key, row);
    value.add_row(row);
    return {};
  }
  RowLayers layers;
  const std::string successor_key = get_successor_key(key.bytes);
  const Scan scan{.begin = key.bytes, .end = successor_key, .version = version};
  RETURN_IF_ERROR(state.history.append_layers(rows_options_, scan, layers));
  return append_layered_value(layers, key.bytes, version, value);
}

Result<void> RowDatabase::scan_rows(const ReadView& view, const Scan& scan, std::uint32_t limit, ReadBudget& budget,
                                    proto::RangeReply& reply) {
  const FlushedState& state = *view.flushed;
  RowLayers layers;
  view.append_buffer_layers(scan, layers);
  const CachedRows::Layer flushed_rows(cached_rows_, view);
  if (scan.version < state.version) {
    RETURN_IF_ERROR(state.history.append_layers(rows_options_, scan, layers));
  } else {
    layers.push_back(scan.is_bulk ? state.newest_rows.get() : &flushed_rows);
  }
  RowSegment segment;
  const auto resolve_delta = [&](std::string_view key) -> Result<std::string> {
    std::string values;
    RETURN_IF_ERROR(append_value(view, HashedKey(key), scan.version, segment, values, /*uses_cache=*/!scan.is_bulk));
    ByteReader reader(values);
    return std::string(read_optional_value(reader).value_or(""));
  };
  return scan_layers(layers, scan, limit, resolve_delta, budget, reply);
}

Result<RowChanges> RowDatabase::read_changes(const ReadView& view, const WriteScan& scan) const {
  RowLayers layers;
  const Scan newest_scan{.begin = scan.begin, .end = scan.end, .version = scan.last_version};
  view.append_buffer_layers(newest_scan, layers);
  if (scan.base_version < view.flushed->version) {
    RETURN_IF_ERROR(view.flushed->history.append_flush_layers(rows_options_, newest_scan, scan.base_version, layers));
  }
  return collect_changes(layers, scan, kReadReplyBytes);
}

std::uint64_t RowDatabase::estimate_size(std::string_view begin, std::string_view end) const {
  if (begin >= end) return 0;
  const rocksdb::Range range(begin, end);
  std::uint64_t size = 0;
  return database_->GetApproximateSizes(&range, 1, &size).ok() ? size : 0;
}

bool RowDatabase::extend_split_key(const KeyRange& range, std::uint64_t half_size, std::string& key) const {
  const std::string end = std::min(get_prefix_end(key), range.end);
  const rocksdb::Slice upper_bound(end);
  rocksdb::ReadOptions options;
  options.iterate_upper_bound = &upper_bound;
  options.max_skippable_internal_keys = kMaxSkippedSplitKeyCount;
  const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
  iterator->Seek(std::max(key, range.begin));
  if (!iterator->Valid()) return !iterator->status().ok();
  const std::string row_key = iterator->key().ToString();
  const auto contains_middle = [&](std::size_t length) {
    const std::string prefix = row_key.substr(0, length);
    return estimate_size(range.begin, prefix) <= half_size &&
           estimate_size(range.begin, std::min(get_prefix_end(prefix), range.end)) > half_size;
  };
  const auto lengths = std::views::iota(key.size() + 1, row_key.size() + 1);
  key = row_key.substr(0, key.size() + (std::ranges::partition_point(lengths, contains_middle) - lengths.begin()));
  return true;
}

// Extends the key by one byte at a time, each the highest that leaves at most half of the size below the key. That
// takes 8 estimates for each byte, so a long prefix is copied from a row instead.
std::string RowDatabase::find_split_key(const KeyRange& range) const {
  const std::uint64_t total_size = estimate_size(range.begin, range.end);
  std::string key;
  std::uint64_t size_below = 0;
  for (int step = 0; step < kMaxSplitStepCount && size_below * 100 < total_size * 45; ++step) {
    if (step >= kEstimatedSplitStepCount) {
      if (!extend_split_key(range, total_size / 2, key)) break;
      size_below = estimate_size(range.begin, key);
      if (key.size() >= kMaxKeyBytes) break;
    }
    key += '\0';
    for (int bit = 0x80; bit != 0; bit >>= 1) {
      key.back() = static_cast<char>(key.back() | bit);
      const std::uint64_t size = key < range.end ? estimate_size(range.begin, key) : total_size;
      if (size <= total_size / 2) {
        size_below = size;
      } else {
        key.back() = static_cast<char>(key.back() & ~bit);
      }
    }
  }
  return size_below > 0 && key > range.begin && key < range.end ? key : std::string();
}

std::uint64_t RowDatabase::get_written_bytes() const { return listener_->written_bytes; }

bool RowDatabase::do_buffers_shrink_rows(const ReadView& view) const {
  std::uint64_t deleted_bytes = 0;
  for (const auto& buffer : view.buffers) {
    deleted_bytes +=
        plan_deletions(*view.flushed, *buffer).deleted_bytes + estimate_tombstone_bytes(buffer->list_keys());
  }
  FileSizeEstimator added_rows;
  for (auto buffer = view.buffers.begin(); buffer != view.buffers.end(); ++buffer) {
    for (const WriteBuffer::KeyNode* node : (*buffer)->list_keys()) {
      if (added_rows.get_block_bytes() >= deleted_bytes) return false;
      const auto has_key = [&](const auto& newer) {
        return newer->find_row(HashedKey(node->get_key()), kNewestVersion).has_value();
      };
      if (node->get_newest()->is_tombstone || std::any_of(view.buffers.begin(), buffer, has_key)) continue;
      added_rows.add_row(node->get_key(), node->get_newest()->get_row().value.value_or(""));
    }
  }
  return added_rows.compute_total_bytes() < deleted_bytes;
}

void RowDatabase::resize_block_cache() const {
  // After an error, the next flush repeats it.
  const Result<TableContentSizes> sizes = estimate_content_sizes(*database_);
  if (!sizes) return;
  const std::uint64_t index_bytes = std::min(sizes->index_bytes, cache_bytes_ / kMaxIndexCacheDivisor);
  const auto& table = *rows_options_.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
  table.block_cache->SetCapacity(cache_bytes_ / kBlockCacheDivisor + index_bytes);
}

void RowDatabase::take_snapshot(FlushedState& state) const {
  rocksdb::DB* const database = database_.get();
  state.snapshot.reset(database->GetSnapshot(), [database](auto* snapshot) { database->ReleaseSnapshot(snapshot); });
  state.newest_rows = std::make_shared<RocksLayer>(
      [database, snapshot = state.snapshot](rocksdb::ReadOptions& options) {
        options.snapshot = snapshot.get();
        return database->NewIterator(options);
      },
      state.ingested_version);
}

Result<void> RowDatabase::add_checkpoint(FlushedState& state, RowHistory::Files& new_files) const {
  auto file =
      std::make_shared<HistoryFile>(history_directory_, HistoryFile::Type::checkpoint, state.generation, state.version);
  const rocksdb::Status status = create_checkpoint(*database_, file->path);
  // The last step, a sync, follows the rename of the directory.
  if (std::error_code error; status.ok() || fs::exists(file->path, error)) new_files.push_back(file);
  RETURN_IF_ERROR(convert_status(status));
  state.history.add_file(std::move(file));
  return {};
}

RangeDeletions RowDatabase::plan_deletions(const FlushedState& state, const WriteBuffer& buffer,
                                           const Ingestions& ingestions) const {
  return plan_range_deletions(
      buffer, *state.newest_rows,
      [this](std::string_view begin, std::string_view end) { return estimate_size(begin, end); }, ingestions);
}

// Extrapolates from a sample the file bytes of the readable rows that `nodes` delete, and of their tombstones.
std::uint64_t RowDatabase::estimate_tombstone_bytes(KeyNodes nodes) const {
  const std::size_t stride = nodes.size() / kDeletionSampleCount + 1;
  FileSizeEstimator sampled_rows;
  FileSizeEstimator tombstones;
  for (std::size_t index = stride / 2; index < nodes.size(); index += stride) {
    if (!nodes[index]->get_newest()->is_tombstone) continue;
    rocksdb::PinnableSlice row;
    const bool is_found = database_->Get({}, database_->DefaultColumnFamily(), nodes[index]->get_key(), &row).ok();
    if (!is_found) continue;
    sampled_rows.add_row(nodes[index]->get_key(), row.ToStringView());
    tombstones.add_row(nodes[index]->get_key(), "");
  }
  return (sampled_rows.compute_total_bytes() + tombstones.compute_total_bytes()) * stride;
}

}  // namespace tillerkv
