#include "table/rows/rocksdb/rocks_defects.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/utilities/checkpoint.h>
#include <rocksdb/utilities/stackable_db.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <deque>
#include <map>
#include <mutex>
#include <utility>

#include "common/bytes.h"
#include "common/logging.h"
#include "runtime/descriptor.h"
#include "table/rows/ingest/level_assignment.h"
#include "table/rows/rocksdb/descriptor_pool.h"
#include "table/rows/rocksdb/rocks_errors.h"

namespace tillerkv {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

namespace fs = std::filesystem;

thread_local rocksdb::Status first_read_error;
// If not null, it replaces the options of each table iterator.
thread_local rocksdb::ReadOptions* table_read_options = nullptr;

thread_local bool is_ingesting = false;

void record_read_status(const rocksdb::Status& status) {
  if (!status.ok() && first_read_error.ok()) first_read_error = status;
}

// Knows for each writable database whether its manifest is uncertain. Thread-safe.
class OpenDatabases {
 public:
  void add_database(const rocksdb::FileLock* file_lock, const fs::path& directory) {
    const std::lock_guard lock(mutex_);
    databases_[directory] = {.file_lock = file_lock};
  }
  void remove_database(const rocksdb::FileLock* file_lock) {
    const std::lock_guard lock(mutex_);
    std::erase_if(databases_, [&](const auto& entry) { return entry.second.file_lock == file_lock; });
  }
  // Returns `status`, which is that of one step of a change to the manifest in `directory`.
  IOStatus record_status(const fs::path& directory, IOStatus status) {
    if (status.ok()) return status;
    const std::lock_guard lock(mutex_);
    if (const auto entry = databases_.find(directory); entry != databases_.end()) entry->second.is_uncertain = true;
    return status;
  }
  bool has_database(const fs::path& directory) const {
    const std::lock_guard lock(mutex_);
    return databases_.contains(directory);
  }
  bool is_uncertain(const fs::path& directory) const {
    const std::lock_guard lock(mutex_);
    const auto entry = databases_.find(directory);
    return entry != databases_.end() && entry->second.is_uncertain;
  }

 private:
  struct Database {
    const rocksdb::FileLock* file_lock = nullptr;
    bool is_uncertain = false;
  };

  mutable std::mutex mutex_;
  std::map<fs::path, Database> databases_;
};

OpenDatabases& get_open_databases() {
  // Never destroyed, like the environment.
  static auto* const databases = new OpenDatabases();
  return *databases;
}

bool is_manifest_path(const fs::path& path) { return path.filename().string().starts_with(kManifestPrefix); }

fs::path get_mirror_path(const fs::path& manifest_path) {
  return manifest_path.parent_path() /
         manifest_path.filename().string().replace(0, kManifestPrefix.size(), kMirrorPrefix);
}

// Returns `status`, which is that of creating or writing the file at `path`.
IOStatus record_write_status(const fs::path& path, const IOStatus& status) {
  const std::string name = path.filename();
  const bool is_next_current_file = name.ends_with(".dbtmp") && !name.starts_with("OPTIONS-");
  const bool changes_manifest = is_manifest_path(path) || name.starts_with(kMirrorPrefix) || is_next_current_file;
  return changes_manifest ? get_open_databases().record_status(path.parent_path(), status) : status;
}

class DeferringFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  DeferringFile(std::unique_ptr<FSWritableFile> file, fs::path path)
      : FSWritableFileOwnerWrapper(std::move(file)), path_(std::move(path)) {}

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, IODebugContext* context) override {
    if (status_.ok()) status_ = target()->Append(data, options, context);
    return IOStatus::OK();
  }
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, const rocksdb::DataVerificationInfo& /*info*/,
                  IODebugContext* context) override {
    return Append(data, options, context);
  }
  // A range sync that waits consumes a writeback error, which a later fsync would then not report.
  IOStatus RangeSync(std::uint64_t offset, std::uint64_t size, const IOOptions& options,
                     IODebugContext* context) override {
    if (status_.ok()) status_ = target()->RangeSync(offset, size, options, context);
    return IOStatus::OK();
  }
  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    if (status_.ok()) status_ = target()->Sync(options, context);
    return report_status();
  }
  IOStatus Fsync(const IOOptions& options, IODebugContext* context) override {
    if (status_.ok()) status_ = target()->Fsync(options, context);
    return report_status();
  }
  IOStatus Close(const IOOptions& options, IODebugContext* context) override {
    const IOStatus close_status = target()->Close(options, context);
    if (status_.ok()) status_ = close_status;
    return report_status();
  }

 private:
  IOStatus report_status() const { return record_write_status(path_, status_); }

  const fs::path path_;
  IOStatus status_;
};

// Requires: both files are a DeferringFile.
class MirroredFile final : public rocksdb::FSWritableFile {
 public:
  MirroredFile(std::unique_ptr<FSWritableFile> file, std::unique_ptr<FSWritableFile> mirror)
      : file_(std::move(file)), mirror_(std::move(mirror)) {}

  using FSWritableFile::Append;
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, IODebugContext* context) override {
    return apply_to_both([&](FSWritableFile& file) { return file.Append(data, options, context); });
  }
  IOStatus Flush(const IOOptions& options, IODebugContext* context) override {
    return apply_to_both([&](FSWritableFile& file) { return file.Flush(options, context); });
  }
  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    return apply_to_both([&](FSWritableFile& file) { return file.Sync(options, context); });
  }
  IOStatus Close(const IOOptions& options, IODebugContext* context) override {
    return apply_to_both([&](FSWritableFile& file) { return file.Close(options, context); });
  }

 private:
  IOStatus apply_to_both(const auto& operation) {
    const IOStatus status = operation(*file_);
    const IOStatus mirror_status = operation(*mirror_);
    return status.ok() ? mirror_status : status;
  }

  const std::unique_ptr<FSWritableFile> file_;
  const std::unique_ptr<FSWritableFile> mirror_;
};

// The sync of a directory completes the replacement of its manifest.
class GuardedDirectory final : public rocksdb::FSDirectoryWrapper {
 public:
  GuardedDirectory(std::unique_ptr<FSDirectory> directory, fs::path path)
      : FSDirectoryWrapper(std::move(directory)), path_(std::move(path)) {}

  IOStatus Fsync(const IOOptions& options, IODebugContext* context) override {
    return get_open_databases().record_status(path_, FSDirectoryWrapper::Fsync(options, context));
  }
  IOStatus FsyncWithDirOptions(const IOOptions& options, IODebugContext* context,
                               const rocksdb::DirFsyncOptions& sync_options) override {
    return get_open_databases().record_status(path_,
                                              FSDirectoryWrapper::FsyncWithDirOptions(options, context, sync_options));
  }

 private:
  const fs::path path_;
};

class GuardedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  const char* Name() const override { return "tillerkv.GuardedFileSystem"; }

  IOStatus LockFile(const std::string& path, const IOOptions& options, rocksdb::FileLock** lock,
                    IODebugContext* context) override {
    IOStatus status = target()->LockFile(path, options, lock, context);
    if (status.ok()) get_open_databases().add_database(*lock, fs::path(path).parent_path());
    return status;
  }

  IOStatus UnlockFile(rocksdb::FileLock* lock, const IOOptions& options, IODebugContext* context) override {
    get_open_databases().remove_database(lock);
    return target()->UnlockFile(lock, options, context);
  }

  // RocksDB's own lookup reports some errors as an absent file, and fails an assertion at most others.
  IOStatus FileExists(const std::string& path, const IOOptions& /*options*/, IODebugContext* /*context*/) override {
    if (::access(path.c_str(), F_OK) == 0) return IOStatus::OK();
    const int error_number = errno;
    if (error_number == ENOENT) return IOStatus::NotFound();
    return IOStatus::IOError(fmt::format("the lookup of {} failed ({})", path, describe_errno(error_number)));
  }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file, IODebugContext* /*context*/) override {
    IOStatus status = create_file(path, options, *file);
    if (!status.ok() || !is_manifest_path(path) || !get_open_databases().has_database(fs::path(path).parent_path())) {
      return status;
    }
    std::unique_ptr<rocksdb::FSWritableFile> mirror;
    status = create_file(get_mirror_path(path), options, mirror);
    *file = status.ok() ? std::make_unique<MirroredFile>(std::move(*file), std::move(mirror)) : nullptr;
    return status;
  }

  IOStatus NewDirectory(const std::string& path, const IOOptions& options,
                        std::unique_ptr<rocksdb::FSDirectory>* directory, IODebugContext* context) override {
    IOStatus status = target()->NewDirectory(path, options, directory, context);
    if (status.ok()) *directory = std::make_unique<GuardedDirectory>(std::move(*directory), path);
    return status;
  }

  // A rename of CURRENT that reports an error may have taken effect.
  IOStatus RenameFile(const std::string& source_path, const std::string& target_path, const IOOptions& options,
                      IODebugContext* context) override {
    // RocksDB syncs a checkpoint's links only after this rename, but recovery takes the final name as proof of them.
    if (source_path.ends_with(".checkpoint.tmp")) {
      std::unique_ptr<rocksdb::FSDirectory> directory;
      IOStatus status = target()->NewDirectory(source_path, options, &directory, context);
      if (status.ok()) status = directory->Fsync(options, context);
      if (!status.ok()) return status;
    }
    return get_open_databases().record_status(fs::path(target_path).parent_path(),
                                              target()->RenameFile(source_path, target_path, options, context));
  }

  // An ingestion links its file after it has read the key bounds, whether or not those reads succeeded.
  IOStatus LinkFile(const std::string& source_path, const std::string& target_path, const IOOptions& options,
                    IODebugContext* context) override {
    if (is_ingesting && !first_read_error.ok()) return IOStatus::IOError(first_read_error.ToString());
    return target()->LinkFile(source_path, target_path, options, context);
  }

  IOStatus DeleteFile(const std::string& path, const IOOptions& options, IODebugContext* context) override {
    const bool is_table_or_manifest = path.ends_with(".sst") || is_manifest_path(path);
    if ((is_table_or_manifest && is_manifest_uncertain(fs::path(path).parent_path())) ||
        may_be_current_manifest(path)) {
      return IOStatus::IOError("the database may need this file", path);
    }
    if (is_manifest_path(path)) {
      // RocksDB repeats a failed deletion only of the manifest.
      IOStatus status = target()->DeleteFile(get_mirror_path(path), options, context);
      if (!status.ok() && !status.IsPathNotFound()) return status;
    }
    return target()->DeleteFile(path, options, context);
  }

 private:
  IOStatus create_file(const fs::path& path, const rocksdb::FileOptions& options,
                       std::unique_ptr<rocksdb::FSWritableFile>& file) {
    const IOStatus status = target()->NewWritableFile(path, options, &file, nullptr);
    if (status.ok()) file = std::make_unique<DeferringFile>(std::move(file), path);
    return record_write_status(path, status);
  }

  // After a failure to open a new table, RocksDB can adopt the number of a manifest that it never wrote.
  bool may_be_current_manifest(const fs::path& path) {
    if (!is_manifest_path(path)) return false;
    std::string current_name;
    const IOStatus status = rocksdb::ReadFileToString(target(), path.parent_path() / "CURRENT", &current_name);
    return status.ok() ? current_name == path.filename().string() + "\n" : !status.IsPathNotFound();
  }
};

constexpr std::uint64_t kSequenceFormatVersion = 1;

// Earlier releases wrote only these bytes.
std::string encode_sequence_file(std::uint64_t sequence) {
  std::string bytes;
  for (const std::uint64_t field : {kSequenceFormatVersion, sequence, ~sequence}) append_fixed64(bytes, field);
  return bytes;
}

std::string encode_sequence_file(std::uint64_t sequence, std::string_view state_record) {
  std::string bytes = encode_sequence_file(sequence);
  append_fixed64(bytes, XXH3_64bits(state_record.data(), state_record.size()));
  return bytes;
}

// Lists the files of a checkpoint without the write-ahead logs, which are empty. Before RocksDB lists those, it waits
// until no thread searches for obsolete files, and a search that finds none omits the signal that ends the wait.
class CheckpointSource final : public rocksdb::StackableDB {
 public:
  explicit CheckpointSource(DB& database) : StackableDB(std::shared_ptr<DB>(&database, [](DB* /*unowned*/) {})) {}

  rocksdb::Status GetLiveFilesStorageInfo(const rocksdb::LiveFilesStorageInfoOptions& /*options*/,
                                          std::vector<rocksdb::LiveFileStorageInfo>* files) override {
    std::vector<std::string> paths;
    std::uint64_t manifest_bytes = 0;
    if (auto status = GetLiveFiles(paths, &manifest_bytes, /*flush_memtable=*/false); !status.ok()) return status;
    // After some failed changes, RocksDB records this size and the number of a manifest that it has abandoned.
    if (manifest_bytes == 0) return rocksdb::Status::IOError("the last change of the manifest failed", GetName());
    for (const std::string& path : paths) {
      if (!path.ends_with(".sst") && !is_manifest_path(path)) continue;
      rocksdb::LiveFileStorageInfo file;
      file.directory = GetName();
      file.relative_filename = fs::path(path).filename();
      file.trim_to_size = is_manifest_path(path);
      if (file.trim_to_size) file.size = manifest_bytes;
      files->push_back(file);
      if (!is_manifest_path(path)) continue;
      file.file_type = rocksdb::kCurrentFile;
      file.replacement_contents = std::exchange(file.relative_filename, "CURRENT") + "\n";
      file.size = file.replacement_contents.size();
      files->push_back(std::move(file));
    }
    return rocksdb::Status::OK();
  }
};

class ForwardingLogger final : public rocksdb::Logger {
 public:
  ForwardingLogger() : Logger(rocksdb::ERROR_LEVEL) {}

  using Logger::Logv;
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> text{};
    std::vsnprintf(text.data(), text.size(), format, arguments);
    LOG_ERROR("RocksDB: {}", text.data());
  }
};

}  // namespace

bool is_manifest_mirrored(const fs::path& directory) {
  const auto read_file = [](const fs::path& path, std::string& content) {
    return rocksdb::ReadFileToString(rocksdb::Env::Default(), path, &content).ok();
  };
  std::string name;
  if (!read_file(directory / "CURRENT", name)) return false;
  const fs::path path = directory / name.substr(0, name.find('\n'));
  std::string manifest;
  std::string mirror;
  return read_file(path, manifest) && read_file(get_mirror_path(path), mirror) && manifest == mirror;
}

rocksdb::Env* get_rocks_environment() {
  // Never destroyed, because RocksDB's background threads outlive static objects.
  static rocksdb::Env* const environment =
      rocksdb::NewCompositeEnv(
          std::make_shared<GuardedFileSystem>(create_descriptor_pool(rocksdb::FileSystem::Default())))
          .release();
  return environment;
}

std::shared_ptr<rocksdb::Logger> create_rocks_logger() { return std::make_shared<ForwardingLogger>(); }

bool is_manifest_uncertain(const fs::path& directory) { return get_open_databases().is_uncertain(directory); }

rocksdb::Status take_read_error() { return std::exchange(first_read_error, {}); }

rocksdb::Status ingest_file(rocksdb::DB& database, const fs::path& path, std::vector<std::string> older_paths) {
  std::vector<std::string> paths = std::move(older_paths);
  paths.push_back(path);
  // RocksDB takes the key bounds from the first and the last block. It stores empty bounds if it cannot read the first,
  // and aborts if it cannot read the last. These iterators pin both in the block cache, so that it reads neither.
  std::deque<rocksdb::SstFileReader> files;
  std::vector<std::unique_ptr<rocksdb::Iterator>> iterators;
  for (const std::string& file_path : paths) {
    rocksdb::SstFileReader& file = files.emplace_back(database.GetOptions());
    if (rocksdb::Status status = file.Open(file_path); !status.ok()) return status;
    take_read_error();
    iterators.emplace_back(file.NewIterator({}))->SeekToFirst();
    iterators.emplace_back(file.NewIterator({}))->SeekToLast();
    if (rocksdb::Status status = take_read_error(); !status.ok()) return status;
  }

  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.failed_move_fall_back_to_copy = false;
  // The history shares the file.
  options.write_global_seqno = false;
  is_ingesting = true;
  rocksdb::Status status = ingest_at_levels(database, paths, options);
  is_ingesting = false;
  return status;
}

rocksdb::Status list_table_entries(rocksdb::DB& database, rocksdb::ReadOptions& options, const KeyRange& range,
                                   std::size_t max_count, std::vector<rocksdb::KeyVersion>& entries) {
  take_read_error();
  table_read_options = &options;
  const rocksdb::Status status = rocksdb::GetAllKeyVersions(&database, range.begin, range.end, max_count, &entries);
  table_read_options = nullptr;
  return status.ok() ? take_read_error() : status;
}

rocksdb::Status create_checkpoint(rocksdb::DB& database, const fs::path& path) {
  CheckpointSource source(database);
  rocksdb::Checkpoint* checkpoint = nullptr;
  if (rocksdb::Status status = rocksdb::Checkpoint::Create(&source, &checkpoint); !status.ok()) return status;
  return std::unique_ptr<rocksdb::Checkpoint>(checkpoint)->CreateCheckpoint(path);
}

rocksdb::Status delete_obsolete_files(rocksdb::DB& database) {
  const rocksdb::Status status = database.DisableFileDeletions();
  return status.ok() ? database.EnableFileDeletions(/*force=*/false) : status;
}

std::set<std::string, std::less<>> list_split_keys(rocksdb::DB& database) {
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(&metadata);
  std::set<std::string, std::less<>> keys;
  for (const rocksdb::LevelMetaData& level : metadata.levels) {
    for (std::size_t index = 1; index < level.files.size(); ++index) {
      const std::string& key = level.files[index].smallestkey;
      if (key == level.files[index - 1].largestkey) keys.insert(key);
    }
  }
  return keys;
}

// Overwrites one sector, which needs no free space.
Result<void> write_sequence_file(const rocksdb::DB& database, std::string_view state_record) {
  const fs::path path = fs::path(database.GetName()) / kSequenceFileName;
  const std::string bytes = encode_sequence_file(database.GetLatestSequenceNumber(), state_record);
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  const ssize_t size = file.is_open() ? ::pwrite(file.get_number(), bytes.data(), bytes.size(), 0) : -1;
  if (size < 0 || ::ftruncate(file.get_number(), std::ssize(bytes)) != 0 || ::fdatasync(file.get_number()) != 0) {
    return convert_file_error({errno, std::system_category()}, path);
  }
  return size == std::ssize(bytes) ? Result<void>()
                                   : make_error(ErrorCode::io_error, "short write to {}", path.string());
}

bool matches_sequence_file(const fs::path& directory, std::uint64_t sequence, std::string_view state_record) {
  std::string bytes;
  return rocksdb::ReadFileToString(rocksdb::Env::Default(), directory / kSequenceFileName, &bytes).ok() &&
         bytes == encode_sequence_file(sequence, state_record);
}

Result<std::uint64_t> read_sequence_file(const fs::path& directory) {
  std::string bytes;
  const auto status = rocksdb::ReadFileToString(rocksdb::Env::Default(), directory / kSequenceFileName, &bytes);
  if (const Result<void> result = convert_status(status); !result) {
    if (status.IsPathNotFound() || (result.error().code == ErrorCode::corruption && is_manifest_mirrored(directory))) {
      return 0;
    }
    return std::unexpected(result.error());
  }
  ByteReader reader(bytes);
  reader.read_fixed64();  // The format version.
  const std::uint64_t sequence = reader.read_fixed64();
  return bytes.starts_with(encode_sequence_file(sequence)) ? sequence : 0;
}

Result<void> delete_damaged_sequence_file(const fs::path& directory) {
  std::error_code error;
  if (const auto sequence = read_sequence_file(directory); sequence && *sequence == 0) {
    fs::remove(directory / kSequenceFileName, error);
  }
  return convert_file_error(error, directory / kSequenceFileName);
}

rocksdb::Status check_manifest_complete(const rocksdb::Options& options, const fs::path& directory,
                                        std::uint64_t expected_sequence) {
  if (expected_sequence == 0) return rocksdb::Status::OK();
  rocksdb::DB* opened = nullptr;
  if (rocksdb::Status status = rocksdb::DB::OpenForReadOnly(options, directory, &opened); !status.ok()) return status;
  const std::uint64_t sequence = std::unique_ptr<rocksdb::DB>(opened)->GetLatestSequenceNumber();
  if (sequence >= expected_sequence) return rocksdb::Status::OK();
  return rocksdb::Status::Corruption(fmt::format("the manifest in {} ends at sequence number {}, but {} was durable",
                                                 directory.string(), sequence, expected_sequence));
}

// The linker routes four functions of RocksDB through the following ones.
// CMakeLists.txt defines the symbol names. If RocksDB loses one, linking fails, or for the last one a unit test.
// NOLINTBEGIN(misc-use-internal-linkage)
rocksdb::IOStatus read_block(void* fetcher) asm("__real_" ROCKSDB_READ_BLOCK);
rocksdb::IOStatus intercept_read_block(void* fetcher) asm("__wrap_" ROCKSDB_READ_BLOCK);
void* create_error_iterator(const rocksdb::Status& status, void* arena) asm("__real_" ROCKSDB_ERROR_ITERATOR);
void* intercept_error_iterator(const rocksdb::Status& status, void* arena) asm("__wrap_" ROCKSDB_ERROR_ITERATOR);
using TableIteratorFactory = void*(void* cache, void* read_options, void* file_options, void* comparator, void* file,
                                   void* aggregator, void* prefix_extractor, void* reader, void* histogram, char caller,
                                   void* arena, bool skips_filters, int level, std::size_t max_pinned_bytes,
                                   void* smallest_key, void* largest_key, bool allows_unprepared_value,
                                   void** tombstone_iterator);
TableIteratorFactory create_table_iterator asm("__real_" ROCKSDB_TABLE_ITERATOR);
TableIteratorFactory intercept_table_iterator asm("__wrap_" ROCKSDB_TABLE_ITERATOR);
void reject_hash_index(void* index, const char* data, std::uint16_t size,
                       std::uint16_t* map_offset) asm("__wrap_" ROCKSDB_HASH_INDEX);
// NOLINTEND(misc-use-internal-linkage)

rocksdb::IOStatus intercept_read_block(void* fetcher) {
  rocksdb::IOStatus status = read_block(fetcher);
  record_read_status(status);
  return status;
}

void* intercept_error_iterator(const rocksdb::Status& status, void* arena) {
  record_read_status(status);
  return create_error_iterator(status, arena);
}

// If the table does not open, RocksDB leaves `tombstone_iterator` unchanged. For level 0 it then holds that of the
// preceding table, which would be used and freed twice.
void* intercept_table_iterator(void* cache, void* read_options, void* file_options, void* comparator, void* file,
                               void* aggregator, void* prefix_extractor, void* reader, void* histogram, char caller,
                               void* arena, bool skips_filters, int level, std::size_t max_pinned_bytes,
                               void* smallest_key, void* largest_key, bool allows_unprepared_value,
                               void** tombstone_iterator) {
  if (tombstone_iterator != nullptr) *tombstone_iterator = nullptr;
  if (table_read_options != nullptr) read_options = table_read_options;
  return create_table_iterator(cache, read_options, file_options, comparator, file, aggregator, prefix_extractor,
                               reader, histogram, caller, arena, skips_filters, level, max_pinned_bytes, smallest_key,
                               largest_key, allows_unprepared_value, tombstone_iterator);
}

// No row file has a hash index. RocksDB parses a properties block before it verifies the checksum, and aborts if damage
// makes the block claim one. With this offset, it reports the block as corrupt.
void reject_hash_index(void* /*index*/, const char* /*data*/, std::uint16_t /*size*/, std::uint16_t* map_offset) {
  *map_offset = 0;
}

}  // namespace tillerkv
