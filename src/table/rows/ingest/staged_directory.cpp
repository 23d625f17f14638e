#include "table/rows/ingest/staged_directory.h"

#include "protocol/rows.h"
#include "table/rows/rocksdb/flush_files.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kExtension = ".staged";
constexpr Scan kFullScan{.begin = "", .end = kRowKeyLimit, .version = kNewestVersion};

class TableReader final : public StagedFileReader {
 public:
  explicit TableReader(std::unique_ptr<RowLayer> layer) : layer_(std::move(layer)) {}

  Result<std::string> read_rows(std::size_t max_bytes) override {
    std::string rows;
    const LayerCursor::Position& position = cursor_->get_position();
    for (; move_result_ && position.row && (rows.empty() || rows.size() < max_bytes);
         move_result_ = cursor_->advance_key()) {
      append_row(rows, position.key, position.row->value.value_or(""));
    }
    RETURN_IF_ERROR(move_result_);
    return rows;
  }

 private:
  const std::unique_ptr<RowLayer> layer_;
  const std::unique_ptr<LayerCursor> cursor_ = layer_->create_cursor(kFullScan);
  Result<void> move_result_ = cursor_->seek_key("");
};

Result<StagedFile> read_description(const rocksdb::Options& rows_options, const fs::path& path) {
  rocksdb::SstFileReader reader(rows_options);
  RETURN_IF_ERROR(convert_status(reader.Open(path)));
  StagedFile file{.name = path.stem(), .row_count = reader.GetTableProperties()->num_entries};
  file.row_count -= reader.GetTableProperties()->num_range_deletions;
  const RocksLayer layer([&](rocksdb::ReadOptions& options) { return reader.NewIterator(options); });
  for (const bool is_reverse : {false, true}) {
    const auto cursor = layer.create_cursor({kFullScan.begin, kFullScan.end, is_reverse});
    RETURN_IF_ERROR(cursor->seek_key(is_reverse ? kFullScan.end : kFullScan.begin));
    (is_reverse ? file.last_key : file.first_key) = cursor->get_position().key;
  }
  return file;
}

}  // namespace

Result<void> StagedDirectory::write_file(std::string_view name, std::string_view rows) {
  const Result<StagedFile> file = describe_staged_rows(name, rows);
  RETURN_IF_ERROR(file);
  RETURN_IF_ERROR(check_space(name, rows.size()));
  RETURN_IF_ERROR(create_directory());
  std::error_code error;
  const fs::path path = allocate_temporary_path();
  Result<void> result = write_staged_file(rows_options_, path, *file, rows);
  if (result) {
    const std::lock_guard lock(mutex_);
    known_files_.erase(file->name);
    fs::rename(path, get_path(name), error);
    result = convert_file_error(error, path);
    if (result) known_files_.emplace(name, *file);
  }
  if (result) return sync_directory(directory_);
  fs::remove(path, error);
  return result;
}

Result<void> StagedDirectory::write_file_part(std::string_view name, std::uint64_t offset, std::string_view content,
                                              std::uint64_t file_bytes) {
  RETURN_IF_ERROR(validate_staged_name(name));
  RETURN_IF_ERROR(check_space(name, file_bytes - offset));
  if (offset == 0) RETURN_IF_ERROR(create_directory());
  std::unique_ptr<rocksdb::WritableFile> file;
  RETURN_IF_ERROR(convert_status(
      rocksdb::Env::Default()->ReopenWritableFile(get_path(name), &file, rocksdb::EnvOptions(rows_options_))));
  std::uint64_t old_bytes = 0;
  RETURN_IF_ERROR(convert_status(rocksdb::Env::Default()->GetFileSize(get_path(name), &old_bytes)));
  if (old_bytes != offset) {
    return make_error(ErrorCode::invalid_argument, "staged file {} has {} bytes, expected {}", name, old_bytes, offset);
  }
  RETURN_IF_ERROR(convert_status(file->Append(content)));
  // As bytes_per_sync does, this keeps a commit log on the same disk from waiting for a large sync.
  if (offset + content.size() < file_bytes) return convert_status(file->RangeSync(offset, content.size()));
  RETURN_IF_ERROR(convert_status(file->Fsync()));
  RETURN_IF_ERROR(sync_directory(directory_));
  rocksdb::SstFileReader reader(rows_options_);
  RETURN_IF_ERROR(convert_status(reader.Open(get_path(name))));
  RETURN_IF_ERROR(convert_status(reader.VerifyChecksum()));
  const std::lock_guard lock(mutex_);
  known_files_.erase(std::string(name));
  return {};
}

Result<std::unique_ptr<StagedFileReader>> StagedDirectory::open_file(std::string_view name) {
  // A file that list_files reports as damaged must count as absent here too, or no server would send it again.
  RETURN_IF_ERROR(describe_file(name));
  auto file = std::make_shared<rocksdb::SstFileReader>(rows_options_);
  RETURN_IF_ERROR(convert_status(file->Open(get_path(name))));
  return std::make_unique<TableReader>(std::make_unique<RocksLayer>([file](rocksdb::ReadOptions& options) {
    options.fill_cache = false;
    return file->NewIterator(options);
  }));
}

Result<std::vector<StagedFile>> StagedDirectory::list_files() {
  std::vector<StagedFile> files;
  std::error_code error;
  for (fs::directory_iterator entry(directory_, error), end; !error && entry != end; entry.increment(error)) {
    const std::string name = entry->path().stem();
    if (entry->path().extension() != kExtension || !validate_staged_name(name)) continue;
    Result<StagedFile> file = describe_file(name);
    if (!file && file.error().code == ErrorCode::corruption) file = StagedFile{name, "", std::string(kKeySpaceEnd)};
    RETURN_IF_ERROR(file);
    files.push_back(std::move(*file));
  }
  if (error != std::errc::no_such_file_or_directory) RETURN_IF_ERROR(convert_file_error(error, directory_));
  std::ranges::sort(files, {}, &StagedFile::name);
  return files;
}

Result<void> StagedDirectory::remove_file(std::string_view name) {
  RETURN_IF_ERROR(validate_staged_name(name));
  const std::lock_guard lock(mutex_);
  known_files_.erase(std::string(name));
  std::error_code error;
  fs::remove(get_path(name), error);
  return convert_file_error(error, get_path(name));
}

Result<std::vector<StagedFile>> StagedDirectory::describe_ingestion(const Ingestion& ingestion) {
  std::vector<StagedFile> files;
  for (const std::string& name : ingestion.file_names) {
    Result<StagedFile> file = describe_file(name);
    RETURN_IF_ERROR(file);
    files.push_back(std::move(*file));
  }
  RETURN_IF_ERROR(join_ingested_ranges(ingestion.ranges, files));
  return files;
}

Result<std::shared_ptr<const IngestedRows>> StagedDirectory::link_ingestion(const Ingestion& ingestion) {
  Result<std::vector<StagedFile>> files = describe_ingestion(ingestion);
  RETURN_IF_ERROR(files);
  auto rows = std::make_shared<IngestedRows>(rows_options_, ingestion.version,
                                             *join_ingested_ranges(ingestion.ranges, *files), /*owns_files=*/true);
  for (StagedFile& file : *files) {
    const fs::path path = allocate_temporary_path();
    rows->add_file(path, {std::move(file.first_key), get_successor_key(file.last_key)});
    RETURN_IF_ERROR(link_file(get_path(file.name), path));
  }
  return rows;
}

fs::path StagedDirectory::get_path(std::string_view name) const {
  return directory_ / fmt::format("{}{}", name, kExtension);
}

Result<void> StagedDirectory::check_space(std::string_view name, std::uint64_t bytes) {
  budget_.measure_space();
  const std::uint64_t credit = budget_.get_credit();
  if (credit >= 2 * bytes) return {};
  return make_error(ErrorCode::out_of_space,
                    "staged file {} of {} bytes would take over half of the {} bytes that remain for rows", name, bytes,
                    credit);
}

Result<void> StagedDirectory::create_directory() const {
  std::error_code error;
  fs::create_directory(directory_, error);
  RETURN_IF_ERROR(convert_file_error(error, directory_));
  return sync_directory(directory_.parent_path());
}

fs::path StagedDirectory::allocate_temporary_path() {
  return temporary_directory_ / fmt::format("{}{}.tmp", kStagedLinkPrefix, temporary_path_count_++);
}

Result<StagedFile> StagedDirectory::describe_file(std::string_view name) {
  RETURN_IF_ERROR(validate_staged_name(name));
  const std::lock_guard lock(mutex_);
  std::uint64_t bytes = 0;
  RETURN_IF_ERROR(convert_status(rows_options_.env->GetFileSize(get_path(name), &bytes)));
  if (const auto known = known_files_.find(name); known != known_files_.end()) return known->second;
  Result<StagedFile> file = read_description(rows_options_, get_path(name));
  // One failed read looks like an unreadable sector, and a file that counts as damaged is given up.
  if (!file) file = read_description(rows_options_, get_path(name));
  if (file) known_files_.emplace(name, *file);
  return file;
}

}  // namespace tillerkv
