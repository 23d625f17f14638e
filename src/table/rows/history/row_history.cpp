#include "table/rows/history/row_history.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <ranges>
#include <set>

#include "common/bytes.h"
#include "table/rows/rocksdb/flush_files.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;
using Type = HistoryFile::Type;

// Bounds the number of layers in a read.
constexpr std::size_t kFlushesPerCheckpoint = 16;
// Each checkpoint retains files that compaction has replaced. Those of pinned versions are not counted.
constexpr std::size_t kMaxCheckpointCount = 6;
constexpr std::array<std::string_view, 4> kExtensions = {"checkpoint", "rows", "versions", "ingested"};

std::shared_ptr<HistoryFile> parse_path(const fs::path& path) {
  const std::string name = path.filename();
  const char* const end = name.data() + name.size();
  std::uint64_t generation = 0;
  Version version = 0;
  const char* separator = std::from_chars(name.data(), end, generation).ptr;
  if (separator != end) std::from_chars(separator + 1, end, version);
  for (const Type type : {Type::checkpoint, Type::rows, Type::versions, Type::ingested}) {
    auto file = std::make_shared<HistoryFile>(path.parent_path(), type, generation, version);
    if (file->path == path) return file;
  }
  return nullptr;
}

// A checkpoint is renamed first, so that a crash cannot leave an incomplete one under a valid name.
Result<void> delete_path(fs::path path) {
  std::error_code error;
  if (path.extension() == ".checkpoint") {
    const fs::path old_path = path;
    fs::rename(old_path, path += ".deleted", error);
    RETURN_IF_ERROR(convert_file_error(error, old_path));
    RETURN_IF_ERROR(sync_directory(path.parent_path()));
  }
  fs::remove_all(path, error);
  return convert_file_error(error, path);
}

Result<std::unique_ptr<RowLayer>> open_checkpoint(rocksdb::Options options, const fs::path& path,
                                                  std::uint64_t generation) {
  options.create_if_missing = false;
  options.max_open_files = 256;
  auto opened = open_database(options, path, /*is_read_only=*/true);
  if (!opened && opened.error().code == ErrorCode::corruption) {
    opened = open_damaged_database(options, path, /*is_read_only=*/true);
  }
  RETURN_IF_ERROR(opened);
  // RocksDB takes a truncated manifest for an interrupted write, and opens an earlier state without an error.
  std::string record;
  if (const auto status = (*opened)->Get({}, kReservedKey, &record); !status.IsNotFound()) {
    RETURN_IF_ERROR(convert_status(status));
  }
  ByteReader reader(record);
  reader.read_varint();  // The format version.
  if (const std::uint64_t stored_generation = reader.read_varint(); stored_generation != generation) {
    return make_error(ErrorCode::corruption, "checkpoint {} holds generation {}", path.string(), stored_generation);
  }
  return std::make_unique<RocksLayer>([database = std::shared_ptr(std::move(*opened))](rocksdb::ReadOptions& read) {
    return database->NewIterator(read);
  });
}

}  // namespace

std::vector<FileSize> list_file_sizes(const fs::path& path) {
  struct stat file{};
  if (lstat(path.c_str(), &file) != 0) return {};
  if (!S_ISDIR(file.st_mode)) return {{file.st_ino, static_cast<std::uint64_t>(file.st_size)}};
  std::vector<FileSize> sizes;
  std::error_code error;
  for (fs::directory_iterator entry(path, error); !error && entry != fs::directory_iterator(); entry.increment(error)) {
    if (lstat(entry->path().c_str(), &file) == 0)
      sizes.push_back({file.st_ino, static_cast<std::uint64_t>(file.st_size)});
  }
  return sizes;
}

HistoryFile::HistoryFile(const fs::path& directory, Type type, std::uint64_t generation, Version version,
                         BackdatedRanges backdated_ranges)
    : type(type),
      generation(generation),
      version(version),
      path(directory / fmt::format("{}-{}.{}", generation, version, kExtensions[std::to_underlying(type)])),
      backdated_ranges(std::move(backdated_ranges)) {}

Result<void> HistoryFile::append_layers(const rocksdb::Options& rows_options, const Scan& scan, RowLayers& layers) {
  const bool has_writes = backdated_ranges.may_affect_scan(scan);
  const std::lock_guard lock(mutex_);
  if (has_writes && layer_ == nullptr) {
    auto layer = type == Type::checkpoint ? open_checkpoint(rows_options, path, generation)
                 : type == Type::rows     ? open_rows_file(rows_options, path)
                                          : open_versions_file(rows_options, get_versions_path());
    RETURN_IF_ERROR(layer);
    layer_ = std::move(*layer);
  }
  if (type == Type::ingested && ingestions_.empty()) {
    Result<Ingestions> ingestions = load_ingestions(rows_options, path);
    RETURN_IF_ERROR(ingestions);
    ingestions_ = std::move(*ingestions);
  }
  if (has_writes) layers.push_back(layer_.get());
  append_ingested_layers(ingestions_, scan, layers);
  return {};
}

std::span<const FileSize> HistoryFile::get_sizes() {
  if (sizes_.empty()) sizes_ = list_file_sizes(path);
  return sizes_;
}

Result<RowHistory> RowHistory::recover_files(const fs::path& directory, std::uint64_t generation) {
  std::set<fs::path> unused_paths;
  std::map<std::pair<std::uint64_t, Type>, std::shared_ptr<HistoryFile>> files;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    unused_paths.insert(entry->path());
    if (const auto file = parse_path(entry->path())) files[{file->generation, file->type}] = file;
  }
  RETURN_IF_ERROR(convert_file_error(error, directory));

  // The database is new or erased.
  if (generation == 0) files.clear();
  // Goes back in time until a flush is missing, then keeps everything from the oldest checkpoint on.
  Files chain;
  for (;; --generation) {
    if (const auto checkpoint = files[{generation, Type::checkpoint}]) chain.push_back(checkpoint);
    const auto rows = files[{generation, Type::rows}];
    const auto ingested = files[{generation, Type::ingested}];
    const auto versions = ingested ? ingested : files[{generation, Type::versions}];
    if (rows == nullptr || versions == nullptr) break;
    chain.insert(chain.end(), {rows, versions});
  }
  while (!chain.empty() && chain.back()->type != Type::checkpoint) chain.pop_back();
  RowHistory history;
  history.files_.assign(chain.rbegin(), chain.rend());
  for (const auto& file : chain) unused_paths.erase(file->path);
  for (const fs::path& path : unused_paths) RETURN_IF_ERROR(delete_path(path));
  return history;
}

Result<void> RowHistory::delete_files(const Files& files) {
  for (const auto& file : files) RETURN_IF_ERROR(delete_path(file->path));
  return {};
}

Result<void> RowHistory::append_layers(const rocksdb::Options& rows_options, const Scan& scan,
                                       RowLayers& layers) const {
  for (auto file = files_.rbegin(); file != files_.rend(); ++file) {
    if ((*file)->version > scan.version) continue;
    RETURN_IF_ERROR((*file)->append_layers(rows_options, scan, layers));
    if ((*file)->type == Type::checkpoint) return {};
  }
  return make_error(ErrorCode::transaction_too_old, "no checkpoint is at or below version {}", scan.version);
}

Result<void> RowHistory::append_flush_layers(const rocksdb::Options& rows_options, const Scan& scan, Version version,
                                             RowLayers& layers) const {
  for (auto file = files_.rbegin(); file != files_.rend(); ++file) {
    if (!(*file)->is_checkpoint()) {
      RETURN_IF_ERROR((*file)->append_layers(rows_options, scan, layers));
    } else if ((*file)->version <= version) {
      return {};
    }
  }
  return make_error(ErrorCode::transaction_too_old, "no checkpoint is at or below version {}", version);
}

std::optional<Version> RowHistory::get_oldest_version() const {
  if (files_.empty()) return std::nullopt;
  return files_.front()->version;
}

std::size_t RowHistory::find_first_needed_index(Version version, Version flushed_version) const {
  if (version >= flushed_version) return files_.size();
  std::size_t first_index = 0;
  for (const std::size_t index : list_checkpoint_indexes()) {
    if (files_[index]->version <= version) first_index = index;
  }
  return first_index;
}

void RowHistory::add_file(std::shared_ptr<HistoryFile> file) {
  has_new_checkpoint_ |= file->is_checkpoint();
  files_.push_back(std::move(file));
}

bool RowHistory::needs_checkpoint(Version retention_version) const {
  if (files_.empty()) return true;
  const HistoryFile& checkpoint = *files_[list_checkpoint_indexes().back()];
  const std::uint64_t flush_count = files_.back()->generation - checkpoint.generation;
  // With infrequent flushes, the second condition limits the history to about twice the retention period.
  return flush_count >= kFlushesPerCheckpoint || (flush_count > 0 && checkpoint.version <= retention_version);
}

RowHistory::Files RowHistory::extract_obsolete_files(Version gc_watermark, const RetainedVersions& retained,
                                                     Version flushed_version) {
  const auto first_kept = files_.begin() + find_first_needed_index(gc_watermark, flushed_version);
  Files obsolete(files_.begin(), first_kept);
  files_.erase(files_.begin(), first_kept);
  if (has_new_checkpoint_) extract_redundant_checkpoints(retained, flushed_version, obsolete);
  return obsolete;
}

// A read merges every flush since the last checkpoint below its version, so each pin keeps that checkpoint.
void RowHistory::extract_redundant_checkpoints(const RetainedVersions& retained, Version flushed_version,
                                               Files& obsolete) {
  const std::size_t retained_index = find_first_needed_index(retained.retention_version, flushed_version);
  const std::vector<std::size_t> indexes = list_checkpoint_indexes();
  std::vector<std::size_t> redundant_indexes;
  std::vector<std::size_t> recent_indexes;  // Between the first of the retention period and the newest.
  for (std::size_t rank = 1; rank + 1 < indexes.size(); ++rank) {
    const auto pin = std::ranges::lower_bound(retained.pinned_versions, files_[indexes[rank]]->version);
    const bool is_pinned = pin != retained.pinned_versions.end() && *pin < files_[indexes[rank + 1]]->version;
    if (is_pinned || indexes[rank] == retained_index) continue;
    (indexes[rank] < retained_index ? redundant_indexes : recent_indexes).push_back(indexes[rank]);
  }
  // The oldest checkpoints are the next to allow deletions, and the newest serves the most reads.
  if (recent_indexes.size() + 2 > kMaxCheckpointCount)
    redundant_indexes.push_back(recent_indexes[recent_indexes.size() - 2]);
  for (const std::size_t index : std::views::reverse(redundant_indexes)) {
    obsolete.push_back(std::move(files_[index]));
    files_.erase(files_.begin() + index);
  }
}

Version RowHistory::get_next_collection_gc_watermark(Version flushed_version) const {
  if (files_.empty()) return kNewestVersion;
  const auto indexes = list_checkpoint_indexes();
  return indexes.size() > 1 ? files_[indexes[1]]->version : flushed_version;
}

std::vector<std::size_t> RowHistory::list_checkpoint_indexes() const {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < files_.size(); ++index) {
    if (files_[index]->type == Type::checkpoint) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace tillerkv
