#include "table/rows/rocksdb/manifest_recovery.h"

#include <charconv>
#include <ranges>
#include <set>

#include "common/logging.h"
#include "table/rows/rocksdb/rocks_defects.h"
#include "table/rows/rocksdb/rocks_support.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

// One sync covers at most a record of the flush thread and one of each compaction.
constexpr std::size_t kMaxUnsyncedRecordCount = 5;

// The records that RocksDB accepts of a manifest or mirror. A greater one holds more changes.
struct ValidPrefix {
  auto operator<=>(const ValidPrefix&) const = default;

  std::uint64_t sequence = 0;
  bool has_all_tables = false;
  bool is_whole_file = false;
  std::string content;
};

// Returns the offsets in `manifest` at which records end, by their headers alone. See db/log_format.h of RocksDB.
std::vector<std::size_t> list_record_ends(std::string_view manifest) {
  constexpr std::size_t kBlockBytes = 32768;
  // A checksum of 4 bytes, a length of 2 and a type.
  constexpr std::size_t kHeaderBytes = 7;
  constexpr char kFullType = 1;
  constexpr char kLastFragmentType = 4;
  std::vector<std::size_t> ends;
  for (std::size_t offset = 0; offset + kHeaderBytes <= manifest.size();) {
    const std::string_view header = manifest.substr(offset, kHeaderBytes);
    offset += kHeaderBytes + static_cast<std::uint8_t>(header[4]) + (static_cast<std::uint8_t>(header[5]) << 8);
    if (header[6] == kFullType || header[6] == kLastFragmentType) ends.push_back(offset);
    if (const std::size_t padding = kBlockBytes - offset % kBlockBytes; padding < kHeaderBytes) offset += padding;
  }
  return ends;
}

// Links the tables of `database_path` into `trial_path`, and returns the numbers of its manifests and mirrors.
Result<std::set<std::uint64_t, std::greater<>>> prepare_trial(const fs::path& database_path,
                                                              const fs::path& trial_path) {
  std::set<std::uint64_t, std::greater<>> numbers;
  std::error_code error;
  fs::remove_all(trial_path, error);
  if (!error) fs::create_directory(trial_path, error);
  RETURN_IF_ERROR(convert_file_error(error, trial_path));
  for (fs::directory_iterator entry(database_path, error), end; !error && entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.ends_with(".sst")) {
      fs::create_hard_link(entry->path(), trial_path / name, error);
      RETURN_IF_ERROR(convert_file_error(error, entry->path()));
    } else if (name.starts_with(kManifestPrefix) || name.starts_with(kMirrorPrefix)) {
      std::uint64_t number = 0;
      std::from_chars(name.data() + name.find('-') + 1, name.data() + name.size(), number);
      numbers.insert(number);
    }
  }
  RETURN_IF_ERROR(convert_file_error(error, database_path));
  return numbers;
}

std::string format_name(std::string_view prefix, std::uint64_t number) {
  return fmt::format("{}{:06}", prefix, number);
}

Result<void> write_manifest(const fs::path& directory, const std::string& name, std::string_view content) {
  rocksdb::Env* const environment = rocksdb::Env::Default();
  RETURN_IF_ERROR(
      convert_status(rocksdb::WriteStringToFile(environment, content, directory / name, /*should_sync=*/true)));
  return convert_status(
      rocksdb::WriteStringToFile(environment, name + "\n", directory / "CURRENT", /*should_sync=*/true));
}

// A power loss can tear an append, which RocksDB then reports as damage. Only that report removes a record: neither a
// failed system call nor the state of a table does.
Result<ValidPrefix> find_valid_prefix(rocksdb::Options options, const fs::path& trial_path, const std::string& name,
                                      std::string content) {
  // The open then ignores all errors of tables.
  options.create_if_missing = options.paranoid_checks = false;
  std::vector<std::size_t> ends = list_record_ends(content);
  std::erase_if(ends, [&](std::size_t end) { return end >= content.size(); });
  ends.push_back(content.size());
  for (const std::size_t end :
       std::views::reverse(std::span(ends).last(std::min(ends.size(), kMaxUnsyncedRecordCount + 1)))) {
    content.resize(end);
    RETURN_IF_ERROR(write_manifest(trial_path, name, content));
    const auto database = open_database(options, trial_path, /*is_read_only=*/true);
    if (!database && database.error().code == ErrorCode::corruption && !database.error().message.contains("IO error")) {
      continue;
    }
    RETURN_IF_ERROR(database);
    std::vector<rocksdb::LiveFileMetaData> tables;
    (*database)->GetLiveFilesMetaData(&tables);
    std::error_code error;
    const bool has_all_tables = std::ranges::all_of(
        tables, [&](const auto& table) { return fs::exists(trial_path / table.relative_filename, error); });
    RETURN_IF_ERROR(convert_file_error(error, trial_path));
    return ValidPrefix{(*database)->GetLatestSequenceNumber(), has_all_tables, end == ends.back(), content};
  }
  return ValidPrefix{};
}

// Returns the greatest prefix, and the name under which it is the manifest of `trial_path`, if there is one.
Result<std::pair<ValidPrefix, std::string>> select_newest_prefix(const rocksdb::Options& options,
                                                                 const fs::path& database_path,
                                                                 const fs::path& trial_path, bool has_sequence_file) {
  rocksdb::Env* const environment = rocksdb::Env::Default();
  const auto numbers = prepare_trial(database_path, trial_path);
  RETURN_IF_ERROR(numbers);
  ValidPrefix newest;
  std::string newest_name;
  for (const std::uint64_t number : *numbers) {
    const std::string name = format_name(kManifestPrefix, number);
    rocksdb::Status read_error;
    bool has_intact_copy = false;
    for (const std::string_view name_prefix : {kManifestPrefix, kMirrorPrefix}) {
      std::string content;
      const auto status =
          rocksdb::ReadFileToString(environment, database_path / format_name(name_prefix, number), &content);
      if (!status.ok() && !status.IsPathNotFound()) read_error = status;
      if (!status.ok()) continue;
      Result<ValidPrefix> prefix = find_valid_prefix(options, trial_path, name, std::move(content));
      RETURN_IF_ERROR(prefix);
      has_intact_copy |= prefix->is_whole_file;
      if (*prefix <= newest) continue;
      newest = std::move(*prefix);
      newest_name = name;
    }
    // A change is durable only when both copies hold it, so an intact one replaces an unreadable one.
    if (!has_intact_copy || !has_sequence_file) RETURN_IF_ERROR(convert_status(read_error));
  }
  if (!newest_name.empty()) RETURN_IF_ERROR(write_manifest(trial_path, newest_name, newest.content));
  return std::pair(std::move(newest), std::move(newest_name));
}

Result<void> install_complete_copy(const rocksdb::Options& options, const fs::path& database_path,
                                   const fs::path& trial_path) {
  rocksdb::Env* const environment = rocksdb::Env::Default();
  const Result<std::uint64_t> sequence = read_sequence_file(database_path);
  RETURN_IF_ERROR(sequence);
  const auto selection = select_newest_prefix(options, database_path, trial_path, *sequence != 0);
  RETURN_IF_ERROR(selection);
  const auto& [newest, newest_name] = *selection;
  bool is_complete = newest.has_all_tables && newest.sequence >= *sequence;
  if (*sequence == 0) {
    std::string current_name;
    RETURN_IF_ERROR(convert_status(rocksdb::ReadFileToString(environment, database_path / "CURRENT", &current_name)));
    is_complete &= newest.is_whole_file && current_name == newest_name + "\n";
  }
  if (!is_complete) return make_error(ErrorCode::corruption, "{} has no complete manifest", database_path.string());
  for (const char* const name : {newest_name.c_str(), "CURRENT"}) {
    RETURN_IF_ERROR(convert_status(environment->RenameFile(trial_path / name, database_path / name)));
    RETURN_IF_ERROR(sync_directory(database_path));
  }
  return {};
}

}  // namespace

Result<void> recover_manifest(const rocksdb::Options& options, const RowsDirectory& directory) {
  const fs::path trial_path = directory.get_trial_path();
  Result<void> result = install_complete_copy(options, directory.get_database_path(), trial_path);
  std::error_code error;
  fs::remove_all(trial_path, error);
  return result;
}

Result<std::uint64_t> link_newest_manifest(const rocksdb::Options& options, const RowsDirectory& directory) {
  const auto selection = select_newest_prefix(options, directory.get_database_path(), directory.get_trial_path(),
                                              /*has_sequence_file=*/true);
  RETURN_IF_ERROR(selection);
  return selection->first.sequence;
}

}  // namespace tillerkv
