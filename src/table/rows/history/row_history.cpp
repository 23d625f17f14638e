#include "table/rows/history/row_history.h"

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
// Each checkpoint retains files that compaction has replaced.
constexpr std::size_t kMaxCheckpointCount = 6;
constexpr std::array<std::string_view, 3> kExtensions = {"checkpoint", "rows", "versions"};

std::shared_ptr<HistoryFile> parse_path(const fs::path& path) {
  const std::string name = path.filename();
  const char* const end = name.data() + name.size();
  std::uint64_t generation = 0;
  Version version = 0;
  const char* separator = std::from_chars(name.data(), end, generation).ptr;
  if (separator != end) std::from_chars(separator + 1, end, version);
  for (const Type type : {Type::checkpoint, Type::rows, Type::versions}) {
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

HistoryFile::HistoryFile(const fs::path& directory, Type type, std::uint64_t generation, Version version)
    : type(type),
      generation(generation),
      version(version),
      path(directory / fmt::format("{}-{}.{}", generation, version, kExtensions[std::to_underlying(type)])) {}

Result<const RowLayer*> HistoryFile::open_layer(const rocksdb::Options& rows_options) {
  const std::lock_guard lock(mutex_);
  if (layer_ == nullptr) {
    auto layer = type == Type::checkpoint ? open_checkpoint(rows_options, path, generation)
                 : type == Type::rows     ? open_rows_file(rows_options, path)
                                          : open_versions_file(rows_options, path);
    RETURN_IF_ERROR(layer);
    layer_ = std::move(*layer);
  }
  return layer_.get();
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
    const auto versions = files[{generation, Type::versions}];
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

Result<void> RowHistory::append_layers(const rocksdb::Options& rows_options, Version version, RowLayers& layers) const {
  for (auto file = files_.rbegin(); file != files_.rend(); ++file) {
    if ((*file)->version > version) continue;
    const auto layer = (*file)->open_layer(rows_options);
    RETURN_IF_ERROR(layer);
    layers.push_back(*layer);
    if ((*file)->type == Type::checkpoint) return {};
  }
  return make_error(ErrorCode::transaction_too_old, "no checkpoint is at or below version {}", version);
}

std::optional<Version> RowHistory::get_oldest_version() const {
  if (files_.empty()) return std::nullopt;
  return files_.front()->version;
}

std::optional<std::uint64_t> RowHistory::get_oldest_generation() const {
  if (files_.empty()) return std::nullopt;
  return files_.front()->generation;
}

bool RowHistory::needs_checkpoint(Version horizon) const {
  if (files_.empty()) return true;
  const HistoryFile& checkpoint = *files_[list_checkpoint_indexes().back()];
  const std::uint64_t flush_count = files_.back()->generation - checkpoint.generation;
  // With infrequent flushes, the second condition limits the history to about twice the retention period.
  return flush_count >= kFlushesPerCheckpoint || (flush_count > 0 && checkpoint.version <= horizon);
}

RowHistory::Files RowHistory::extract_obsolete_files(Version horizon, Version flushed_version) {
  if (horizon >= flushed_version) return std::exchange(files_, {});
  auto first_kept = files_.begin();
  for (const std::size_t index : list_checkpoint_indexes()) {
    if (files_[index]->version <= horizon) first_kept = files_.begin() + index;
  }
  Files obsolete(files_.begin(), first_kept);
  files_.erase(files_.begin(), first_kept);
  // The oldest checkpoints are the next to allow deletions, and the newest serves the most reads.
  if (const auto indexes = list_checkpoint_indexes(); indexes.size() > kMaxCheckpointCount) {
    const auto redundant = files_.begin() + indexes[indexes.size() - 3];
    obsolete.push_back(*redundant);
    files_.erase(redundant);
  }
  return obsolete;
}

Version RowHistory::get_next_collection_horizon(Version flushed_version) const {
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
