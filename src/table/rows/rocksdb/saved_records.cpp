#include "table/rows/rocksdb/saved_records.h"

#include <charconv>
#include <set>

#include "table/rows/rocksdb/rocks_support.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

fs::path get_file_path(const fs::path& directory, std::uint64_t last_index) {
  return directory / fmt::format("{}{}", kSavedRecordsPrefix, last_index);
}

// Returns the index of the last record of each file.
Result<std::set<std::uint64_t>> list_last_indexes(const fs::path& directory) {
  std::set<std::uint64_t> indexes;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(kSavedRecordsPrefix)) continue;
    std::uint64_t index = 0;
    std::from_chars(name.data() + kSavedRecordsPrefix.size(), name.data() + name.size(), index);
    indexes.insert(index);
  }
  RETURN_IF_ERROR(convert_file_error(error, directory));
  return indexes;
}

}  // namespace

Result<void> write_saved_records(const fs::path& directory, std::uint64_t last_index, std::string_view records) {
  rocksdb::Env* const environment = rocksdb::Env::Default();
  const fs::path temporary_path = directory / "RECORDS.tmp";
  RETURN_IF_ERROR(
      convert_status(rocksdb::WriteStringToFile(environment, records, temporary_path, /*should_sync=*/true)));
  RETURN_IF_ERROR(convert_status(environment->RenameFile(temporary_path, get_file_path(directory, last_index))));
  return sync_directory(directory);
}

Result<std::uint64_t> find_saved_index(const fs::path& directory) {
  const auto indexes = list_last_indexes(directory);
  RETURN_IF_ERROR(indexes);
  return indexes->empty() ? 0 : *indexes->rbegin();
}

Result<std::string> read_saved_records(const fs::path& directory, std::uint64_t index) {
  const auto indexes = list_last_indexes(directory);
  RETURN_IF_ERROR(indexes);
  std::string content;
  if (const auto last_index = indexes->lower_bound(index); last_index != indexes->end()) {
    const fs::path path = get_file_path(directory, *last_index);
    RETURN_IF_ERROR(convert_status(rocksdb::ReadFileToString(rocksdb::Env::Default(), path, &content)));
  }
  return content;
}

}  // namespace tillerkv
