#include "table/rows/rocksdb/row_database.h"

#include <rocksdb/listener.h>
#include <rocksdb/utilities/checkpoint.h>
#include <sys/stat.h>

#include <atomic>
#include <future>

#include "protocol/rows.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kFormatVersion = 2;
constexpr std::string_view kDatabaseName = "newest";
constexpr std::string_view kDamagedName = "damaged";
constexpr std::string_view kHistoryName = "history";
// The block cache gets this fraction of cache_bytes, and the row cache the rest.
constexpr std::size_t kBlockCacheDivisor = 4;
// Beyond this many cleared rows or bytes, their size is estimated. Reading them delays the flush.
constexpr std::size_t kMaxEnumeratedRows = 500'000;
constexpr std::uint64_t kMaxEnumeratedBytes = std::uint64_t{8} << 20;
constexpr std::size_t kMaxSplitKeyBytes = 256;
constexpr std::size_t kDeletionSampleCount = 1024;
constexpr std::uint64_t kMinFreeBytes = std::uint64_t{4} << 20;

// One rename discards the database atomically. Recovery completes an interrupted deletion.
Result<void> delete_database(const fs::path& directory, std::string_view name) {
  const fs::path erased_path = directory / kHistoryName / "erased";
  std::error_code error;
  fs::remove_all(erased_path, error);
  if (!error) fs::create_directories(directory / kHistoryName, error);
  if (!error) fs::rename(directory / name, erased_path, error);
  RETURN_IF_ERROR(convert_file_error(error, directory));
  RETURN_IF_ERROR(sync_directory(directory));
  fs::remove_all(erased_path, error);
  return convert_file_error(error, erased_path);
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

}  // namespace

class RowDatabase::Listener final : public rocksdb::EventListener {
 public:
  void OnTableFileCreated(const rocksdb::TableFileCreationInfo& file) override { written_bytes += file.file_size; }

  void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status* status) override {
    const std::lock_guard lock(mutex_);
    if (result_) result_ = convert_status(*status);
  }

  Result<void> get_result() const {
    const std::lock_guard lock(mutex_);
    return result_;
  }

  std::atomic<std::uint64_t> written_bytes = 0;

 private:
  mutable std::mutex mutex_;
  Result<void> result_;
};

RowDatabase::RowDatabase(const RocksRowStoreOptions& options)
    : directory_(options.directory),
      history_directory_(directory_ / kHistoryName),
      write_buffer_bytes_(options.write_buffer_bytes),
      listener_(std::make_shared<Listener>()),
      rows_options_(make_rows_options(options.cache_bytes / kBlockCacheDivisor, options.write_buffer_bytes)),
      cached_rows_(options.cache_bytes - options.cache_bytes / kBlockCacheDivisor) {}

// Recovery then deletes the history, which leads to no state.
Result<void> RowDatabase::erase_directory(const fs::path& directory) {
  std::error_code error;
  if (!fs::exists(directory / kDatabaseName, error)) return convert_file_error(error, directory);
  // The present database is an unfinished rebuild of the damaged one.
  if (fs::exists(directory / kDamagedName, error)) return delete_database(directory, kDatabaseName);
  if (!error) fs::rename(directory / kDatabaseName, directory / kDamagedName, error);
  RETURN_IF_ERROR(convert_file_error(error, directory));
  return sync_directory(directory);
}

Result<void> RowDatabase::delete_damaged_database() const {
  std::error_code error;
  if (!fs::exists(directory_ / kDamagedName, error)) return convert_file_error(error, directory_);
  return delete_database(directory_, kDamagedName);
}

Result<FlushedState> RowDatabase::recover_state(bool is_read_only) {
  std::error_code error;
  fs::create_directories(history_directory_, error);
  // RocksDB would create it, but logs an error first.
  if (!error) fs::create_directory(directory_ / kDatabaseName, error);
  RETURN_IF_ERROR(convert_file_error(error, directory_));
  rocksdb::Options options = rows_options_;
  options.listeners.push_back(listener_);
  options.create_if_missing = !is_read_only;
  compactor_.reset();
  database_.reset();
  auto database = open_database(options, directory_ / kDatabaseName, is_read_only);
  RETURN_IF_ERROR(database);
  database_ = std::move(*database);
  if (is_read_only) RETURN_IF_ERROR(sync_manifest(directory_ / kDatabaseName));
  RETURN_IF_ERROR(sync_directory(directory_));
  RETURN_IF_ERROR(sync_directory(directory_ / ".."));

  FlushedState state;
  std::uint64_t deleted_bytes = 0;
  std::string record;
  if (const auto status = database_->Get({}, kReservedKey, &record); !status.IsNotFound()) {
    RETURN_IF_ERROR(convert_status(status));
    ByteReader reader(record);
    if (const std::uint64_t format_version = reader.read_varint(); format_version != kFormatVersion) {
      return make_error(ErrorCode::invalid_argument, "directory {} has row format version {}; the supported one is {}",
                        directory_.string(), format_version, kFormatVersion);
    }
    state.generation = reader.read_varint();
    state.version = reader.read_varint();
    deleted_bytes = reader.read_varint();
    state.metadata = reader.get_remaining();
  }
  auto history = RowHistory::recover_files(history_directory_, state.generation);
  RETURN_IF_ERROR(history);
  state.history = std::move(*history);
  take_snapshot(state);
  // The flushes keep this range complete until the cache is full.
  if (state.generation == 0) get_cache().fill_segment({"", kRowKeyLimit}, state.flush_count);
  compactor_.emplace(*database_, write_buffer_bytes_, deleted_bytes);
  return state;
}

Result<FlushedState> RowDatabase::flush_buffer(const FlushedState& state, const WriteBuffer& buffer,
                                               std::string_view metadata, Version horizon) {
  FlushedState next = state;
  next.metadata = metadata;
  if (!buffer.is_empty()) {
    if (next.history.needs_checkpoint(horizon)) RETURN_IF_ERROR(add_checkpoint(next));
    ++next.generation;
    next.version = std::max(next.version, buffer.get_max_version());
  }
  const auto make_file = [&](HistoryFile::Type type) {
    return std::make_shared<HistoryFile>(history_directory_, type, next.generation, buffer.get_min_version());
  };
  const auto rows_file = make_file(HistoryFile::Type::rows);
  const auto versions_file = make_file(HistoryFile::Type::versions);
  const std::vector<const WriteBuffer::KeyNode*> nodes = buffer.list_keys();

  ++next.flush_count;
  const auto cleared_bytes = measure_cleared_rows(state, buffer.get_cleared_ranges());
  RETURN_IF_ERROR(cleared_bytes);
  auto versions_task = std::async(std::launch::async, [&]() -> Result<std::uint64_t> {
    get_cache().apply_flush(next.flush_count, buffer, nodes);
    if (buffer.is_empty()) return 0;
    return write_versions_file(rows_options_, versions_file->path, nodes, buffer.get_cleared_ranges());
  });
  const auto tombstone_bytes = estimate_deleted_bytes(nodes);
  RETURN_IF_ERROR(tombstone_bytes);
  const std::vector<KeyRange> cleared_ranges = buffer.get_cleared_ranges().list_ranges();
  compactor_->record_deletions(*cleared_bytes + *tombstone_bytes, cleared_ranges);
  const std::uint64_t deleted_bytes = compactor_->get_deleted_bytes();

  std::string record;
  for (const auto field : {kFormatVersion, next.generation, next.version, deleted_bytes}) append_varint(record, field);
  record += metadata;
  const fs::path ingested_path = history_directory_ / "ingested.tmp";
  const auto rows_bytes = write_rows_file(rows_options_, ingested_path, nodes, cleared_ranges, record);
  const auto versions_bytes = versions_task.get();
  RETURN_IF_ERROR(rows_bytes);
  RETURN_IF_ERROR(versions_bytes);
  listener_->written_bytes += *rows_bytes + *versions_bytes;

  if (!buffer.is_empty()) {
    std::error_code error;
    fs::create_hard_link(ingested_path, rows_file->path, error);
    RETURN_IF_ERROR(convert_file_error(error, rows_file->path));
    RETURN_IF_ERROR(sync_directory(history_directory_));
    next.history.add_file(versions_file);
    next.history.add_file(rows_file);
  }
  // The commit point of the flush.
  RETURN_IF_ERROR(ingest_file(*database_, ingested_path));
  take_snapshot(next);
  return next;
}

Result<void> RowDatabase::advance_compaction(const FlushedState& state) {
  RETURN_IF_ERROR(listener_->get_result());
  return compactor_->advance_merges(
      {.free_bytes = measure_free_disk_bytes(),
       .generation = state.generation,
       .oldest_generation = state.history.get_oldest_generation().value_or(state.generation)});
}

Result<void> RowDatabase::append_value(const ReadView& view, const HashedKey& key, Version version, RowSegment& segment,
                                       std::string& values) {
  if (!segment.contains_key(key.bytes)) segment = get_cache().find_segment({key.bytes});
  if (segment) {
    if (const RowVersion row = segment.find_row(key.bytes); row.version <= version) {
      append_optional_value(values, row.value);
      return {};
    }
  }
  const FlushedState& state = *view.flushed;
  rocksdb::ReadOptions options;
  options.snapshot = state.snapshot.get();
  rocksdb::PinnableSlice encoded_row;
  RowVersion row{state.version, std::nullopt};
  if (const auto status = database_->Get(options, database_->DefaultColumnFamily(), key.bytes, &encoded_row);
      !status.IsNotFound()) {
    RETURN_IF_ERROR(convert_status(status));
    row = decode_row(encoded_row.ToStringView());
  }
  if (row.version <= version) {
    if (!segment) cached_rows_.fill_row(view, key, row);
    append_optional_value(values, row.value);
    return {};
  }
  RowLayers layers;
  RETURN_IF_ERROR(state.history.append_layers(rows_options_, version, layers));
  return append_layered_value(layers, key.bytes, version, values);
}

Result<void> RowDatabase::scan_rows(const ReadView& view, const Scan& scan, std::uint32_t limit, ReadBudget& budget,
                                    proto::RangeReply& reply) {
  const FlushedState& state = *view.flushed;
  RowLayers layers;
  for (const auto& buffer : view.buffers) layers.push_back(buffer.get());
  if (scan.version < state.version) {
    RETURN_IF_ERROR(state.history.append_layers(rows_options_, scan.version, layers));
    return scan_layers(layers, scan, limit, budget, reply);
  }
  const CachedRows::Layer flushed_rows(cached_rows_, view);
  layers.push_back(&flushed_rows);
  return scan_layers(layers, scan, limit, budget, reply);
}

std::uint64_t RowDatabase::estimate_size(std::string_view begin, std::string_view end) const {
  if (begin >= end) return 0;
  const rocksdb::Range range(begin, end);
  std::uint64_t size = 0;
  return database_->GetApproximateSizes(&range, 1, &size).ok() ? size : 0;
}

// Extends the key by one byte at a time, each the highest that leaves at most half of the size below the key.
std::string RowDatabase::find_split_key(const KeyRange& range) const {
  const std::uint64_t total_size = estimate_size(range.begin, range.end);
  std::string key;
  std::uint64_t size_below = 0;
  while (total_size > 0 && size_below * 100 < total_size * 45 && key.size() < kMaxSplitKeyBytes) {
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

std::uint64_t RowDatabase::measure_disk_bytes() const {
  // Each hard link accounts for an equal share of its file. Entries may vanish during the walk.
  std::uint64_t disk_bytes = 0;
  std::vector<fs::path> directories = {directory_};
  while (!directories.empty()) {
    std::error_code error;
    fs::directory_iterator entry(directories.back(), error);
    for (directories.pop_back(); !error && entry != fs::directory_iterator(); entry.increment(error)) {
      struct stat file{};
      if (lstat(entry->path().c_str(), &file) != 0 || file.st_nlink == 0) continue;
      if (S_ISDIR(file.st_mode)) {
        directories.push_back(entry->path());
      } else {
        disk_bytes += file.st_size / file.st_nlink;
      }
    }
  }
  return disk_bytes;
}

bool RowDatabase::is_disk_full() const {
  std::error_code error;
  return fs::space(directory_, error).available < kMinFreeBytes;
}

std::uint64_t RowDatabase::measure_free_disk_bytes() const {
  std::error_code error;
  const fs::space_info space = fs::space(directory_, error);
  return error ? 0 : space.available;
}

void RowDatabase::take_snapshot(FlushedState& state) const {
  rocksdb::DB* const database = database_.get();
  state.snapshot.reset(database->GetSnapshot(), [database](auto* snapshot) { database->ReleaseSnapshot(snapshot); });
  state.newest_rows =
      std::make_shared<RocksLayer>([database, snapshot = state.snapshot](rocksdb::ReadOptions& options) {
        options.snapshot = snapshot.get();
        return database->NewIterator(options);
      });
}

Result<void> RowDatabase::add_checkpoint(FlushedState& state) const {
  auto file =
      std::make_shared<HistoryFile>(history_directory_, HistoryFile::Type::checkpoint, state.generation, state.version);
  rocksdb::Checkpoint* created = nullptr;
  RETURN_IF_ERROR(convert_status(rocksdb::Checkpoint::Create(database_.get(), &created)));
  RETURN_IF_ERROR(convert_status(std::unique_ptr<rocksdb::Checkpoint>(created)->CreateCheckpoint(file->path)));
  state.history.add_file(std::move(file));
  return {};
}

// Returns the size of the rows that `cleared_ranges` removes from `state`.
Result<std::uint64_t> RowDatabase::measure_cleared_rows(const FlushedState& state,
                                                        const ClearedRanges& cleared_ranges) {
  std::size_t row_count = 0;
  std::uint64_t cleared_bytes = 0;
  for (const KeyRange& range : cleared_ranges.list_ranges()) {
    const auto cursor = state.newest_rows->create_cursor({range.begin, range.end, false, kNewestVersion});
    RETURN_IF_ERROR(cursor->seek_key(range.begin));
    for (const LayerCursor::Position& position = cursor->get_position(); !position.is_at_end;) {
      row_count += 1 + position.skipped_count;
      if (position.is_suspended || row_count > kMaxEnumeratedRows || cleared_bytes > kMaxEnumeratedBytes) {
        cleared_bytes += estimate_size(position.key, range.end);
        break;
      }
      cleared_bytes += position.key.size() + position.row->value->size();
      RETURN_IF_ERROR(cursor->advance_key());
    }
  }
  return cleared_bytes;
}

// Extrapolates from a sample the size of the tombstones in `nodes` and of the rows that they delete.
Result<std::uint64_t> RowDatabase::estimate_deleted_bytes(KeyNodes nodes) const {
  const std::size_t stride = nodes.size() / kDeletionSampleCount + 1;
  std::uint64_t sampled_bytes = 0;
  for (std::size_t index = stride / 2; index < nodes.size(); index += stride) {
    if (!nodes[index]->get_newest()->is_tombstone) continue;
    rocksdb::PinnableSlice row;
    const auto status = database_->Get({}, database_->DefaultColumnFamily(), nodes[index]->get_key(), &row);
    if (!status.IsNotFound()) RETURN_IF_ERROR(convert_status(status));
    sampled_bytes += 2 * nodes[index]->key_size + row.size();
  }
  return sampled_bytes * stride;
}

}  // namespace tillerkv
