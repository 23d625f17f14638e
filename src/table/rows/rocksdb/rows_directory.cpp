#include "table/rows/rocksdb/rows_directory.h"

#include <fcntl.h>

#include <mutex>
#include <set>

#include "runtime/descriptor.h"
#include "table/rows/rocksdb/rocks_support.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

// Small files reserve inodes too.
constexpr std::uint64_t kReserveFileBytes = std::uint64_t{1} << 20;
// Together about what opening the database needs.
constexpr int kProbeFileCount = 8;
constexpr std::size_t kProbeFileBytes = std::size_t{512} << 10;

Result<void> probe_files(const fs::path& directory) {
  rocksdb::Env* const environment = rocksdb::Env::Default();
  RETURN_IF_ERROR(convert_status(environment->CreateDirIfMissing(directory)));
  std::string content(kProbeFileBytes, 'p');
  for (int index = kProbeFileCount - 1; index >= 0; --index) {
    const fs::path path = directory / std::to_string(index);
    RETURN_IF_ERROR(convert_status(rocksdb::WriteStringToFile(environment, content, path, /*should_sync=*/index == 0)));
  }
  std::unique_ptr<rocksdb::RandomAccessFile> file;
  RETURN_IF_ERROR(convert_status(environment->NewRandomAccessFile(directory / "0", &file, {})));
  // The read must reach the device.
  std::ignore = file->InvalidateCache(0, 0);
  rocksdb::Slice bytes;
  return convert_status(file->Read(0, content.size(), &bytes, content.data()));
}

Result<void> replace_with_copy(const fs::path& path, const fs::path& temporary_path) {
  std::error_code error;
  fs::copy_file(path, temporary_path, fs::copy_options::overwrite_existing, error);
  RETURN_IF_ERROR(convert_file_error(error, temporary_path));
  std::unique_ptr<rocksdb::RandomRWFile> file;
  RETURN_IF_ERROR(convert_status(rocksdb::Env::Default()->NewRandomRWFile(temporary_path, &file, {})));
  RETURN_IF_ERROR(convert_status(file->Fsync()));
  fs::rename(temporary_path, path, error);
  RETURN_IF_ERROR(convert_file_error(error, path));
  return sync_directory(path.parent_path());
}

bool allocate_file(const fs::path& path, std::uint64_t bytes) {
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (file.is_open() && ::posix_fallocate(file.get_number(), 0, static_cast<off_t>(bytes)) == 0) return true;
  ::unlink(path.c_str());
  return false;
}

}  // namespace

Result<void> RowsDirectory::create_directories() const {
  std::error_code error;
  fs::create_directories(get_history_path(), error);
  // RocksDB would create it, but logs an error first.
  if (!error) fs::create_directory(get_database_path(), error);
  RETURN_IF_ERROR(convert_file_error(error, path_));
  RETURN_IF_ERROR(sync_directory(path_));
  return sync_directory(path_ / "..");
}

Result<bool> RowsDirectory::has_table_files() const {
  std::error_code error;
  for (fs::directory_iterator entry(get_database_path(), error), end; !error && entry != end; entry.increment(error)) {
    if (entry->path().extension() == ".sst") return true;
  }
  RETURN_IF_ERROR(convert_file_error(error, get_database_path()));
  return false;
}

Result<void> RowsDirectory::detach_links(const std::string& name) const {
  const fs::path table_path = get_database_path() / fs::path(name).filename();
  // Recovery deletes it after a crash.
  const fs::path copy_path = get_history_path() / "detached.tmp";
  for (const fs::path& directory : {get_staged_path(), get_erased_path(), get_restored_path(), get_suspended_path()}) {
    std::error_code error;
    std::vector<fs::path> link_paths;
    for (fs::directory_iterator entry(directory, error), end; !error && entry != end; entry.increment(error)) {
      if (fs::equivalent(entry->path(), table_path, error)) link_paths.push_back(entry->path());
      if (error != std::errc::no_such_file_or_directory) RETURN_IF_ERROR(convert_file_error(error, entry->path()));
    }
    if (error != std::errc::no_such_file_or_directory) RETURN_IF_ERROR(convert_file_error(error, directory));
    for (const fs::path& link_path : link_paths) {
      RETURN_IF_ERROR(replace_with_copy(link_path, copy_path));
    }
  }
  return {};
}

// Recovery then deletes the history, which leads to no state.
Result<void> RowsDirectory::erase_database() {
  // The new database needs space before the old one may be deleted.
  resize_reserve(0);
  std::error_code error;
  if (!fs::exists(get_database_path(), error)) return convert_file_error(error, path_);
  // The present database is an unfinished rebuild of the erased one.
  if (fs::exists(get_erased_path(), error)) return delete_database(get_database_path());
  RETURN_IF_ERROR(convert_file_error(error, path_));
  return move_database(get_database_path(), get_erased_path());
}

Result<void> RowsDirectory::restore_erased_database() const {
  return move_database(get_erased_path(), get_restored_path());
}

Result<bool> RowsDirectory::select_database() const {
  std::set<fs::path> paths;
  std::error_code error;
  for (const fs::path& path : {get_database_path(), get_restored_path(), get_suspended_path()}) {
    if (fs::exists(path, error)) paths.insert(path);
    RETURN_IF_ERROR(convert_file_error(error, path));
  }
  const bool is_restoring = paths.contains(get_restored_path());
  if (paths.contains(get_database_path())) {
    if (!is_restoring) return paths.contains(get_suspended_path());
    RETURN_IF_ERROR(move_database(get_database_path(), get_suspended_path()));
  } else if (paths.empty()) {
    return false;
  }
  // The history is that of the other database, whose generations may have the same numbers.
  fs::remove_all(get_history_path(), error);
  RETURN_IF_ERROR(convert_file_error(error, get_history_path()));
  RETURN_IF_ERROR(sync_directory(path_));
  RETURN_IF_ERROR(move_database(is_restoring ? get_restored_path() : get_suspended_path(), get_database_path()));
  return is_restoring;
}

Result<void> RowsDirectory::move_database(const fs::path& source_path, const fs::path& target_path) const {
  std::error_code error;
  fs::rename(source_path, target_path, error);
  RETURN_IF_ERROR(convert_file_error(error, source_path));
  return sync_directory(path_);
}

bool RowsDirectory::has_erased_database() const {
  std::error_code error;
  return fs::exists(get_erased_path(), error);
}

Result<void> RowsDirectory::delete_erased_database() const {
  return has_erased_database() ? delete_database(get_erased_path()) : Result<void>();
}

// One rename discards the database atomically. Recovery completes an interrupted deletion.
Result<void> RowsDirectory::delete_database(const fs::path& path) const {
  const fs::path deleted_path = get_history_path() / "erased";
  std::error_code error;
  fs::remove_all(deleted_path, error);
  if (!error) fs::create_directories(get_history_path(), error);
  if (!error) fs::rename(path, deleted_path, error);
  RETURN_IF_ERROR(convert_file_error(error, path));
  RETURN_IF_ERROR(sync_directory(path_));
  fs::remove_all(deleted_path, error);
  return convert_file_error(error, deleted_path);
}

std::uint64_t RowsDirectory::measure_free_bytes() const {
  std::error_code error;
  const fs::space_info space = fs::space(path_, error);
  return error ? 0 : space.available;
}

std::optional<std::uint64_t> RowsDirectory::measure_available_bytes() const {
  const std::uint64_t old_file_count = reserve_file_count_;
  std::error_code error;
  const fs::space_info space = fs::space(path_, error);
  if (error) return std::nullopt;
  // Another thread may resize the reserve meanwhile.
  return space.available + std::max(old_file_count, reserve_file_count_.load()) * kReserveFileBytes;
}

Result<void> RowsDirectory::probe_disk() const {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  // Recovery deletes it after a crash.
  const fs::path directory = get_history_path() / "probe";
  Result<void> result = probe_files(directory);
  std::error_code error;
  fs::remove_all(directory, error);
  return result;
}

fs::path RowsDirectory::get_reserve_file_path(std::uint64_t index) const {
  return get_reserve_path() / std::to_string(index);
}

std::atomic<std::uint64_t>& RowsDirectory::get_reserve_file_count() {
  if (!std::exchange(is_reserve_counted_, true)) {
    for (std::error_code error; fs::exists(get_reserve_file_path(reserve_file_count_), error);) ++reserve_file_count_;
  }
  return reserve_file_count_;
}

std::uint64_t RowsDirectory::get_reserve_bytes() { return get_reserve_file_count() * kReserveFileBytes; }

void RowsDirectory::resize_reserve(std::uint64_t bytes) {
  std::uint64_t target_count = bytes / kReserveFileBytes;
  std::atomic<std::uint64_t>& file_count = get_reserve_file_count();
  std::error_code error;
  for (; file_count > target_count; --file_count) {
    if (fs::remove(get_reserve_file_path(file_count - 1), error); error) return;
  }
  if (file_count >= std::min(target_count, owed_file_count_)) owed_file_count_ = 0;
  if (file_count == target_count) return;
  if (const std::uint64_t free_count = measure_free_bytes() / kReserveFileBytes;
      free_count < 2 * (target_count - file_count)) {
    target_count = std::min(target_count, std::max(owed_file_count_, (file_count + free_count) / 2));
  }
  fs::create_directory(get_reserve_path(), error);
  while (file_count < target_count && allocate_file(get_reserve_file_path(file_count), kReserveFileBytes)) ++file_count;
}

void RowsDirectory::lend_reserve(std::uint64_t bytes) {
  const std::uint64_t file_count = std::max(owed_file_count_, get_reserve_file_count().load());
  resize_reserve(get_reserve_bytes() - std::min(get_reserve_bytes(), bytes));
  owed_file_count_ = file_count;
}

Result<void> RowsDirectory::run_with_reserve(absl::FunctionRef<Result<void>()> write_files) {
  const std::uint64_t reserve_bytes = get_reserve_bytes();
  Result<void> result = write_files();
  for (std::uint64_t bytes = kReserveFileBytes;
       !result && result.error().code == ErrorCode::out_of_space && bytes <= reserve_bytes; bytes *= 2) {
    lend_reserve(bytes);
    result = write_files();
  }
  resize_reserve(reserve_bytes);
  return result;
}

}  // namespace tillerkv
