#include "table/rows/rocksdb/manifest_recovery.h"

#include <charconv>
#include <set>

#include "common/logging.h"
#include "table/rows/rocksdb/rocks_defects.h"
#include "table/rows/rocksdb/rocks_support.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

// One sync covers at most a record of the flush thread and one of each merge.
constexpr std::size_t kMaxUnsyncedRecordCount = 5;

// Ordered by age, oldest first.
struct ManifestCopy {
  auto operator<=>(const ManifestCopy&) const = default;

  std::uint64_t number = 0;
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

// Links the tables of `database_path` into `trial_path`, and returns its readable manifests and mirrors,
// each also without its last records: a power loss can tear an append, which RocksDB then reports as damage.
Result<std::set<ManifestCopy, std::greater<>>> prepare_trial(const fs::path& database_path,
                                                             const fs::path& trial_path) {
  std::set<ManifestCopy, std::greater<>> copies;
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
      ManifestCopy copy;
      std::from_chars(name.data() + name.find('-') + 1, name.data() + name.size(), copy.number);
      if (!rocksdb::ReadFileToString(rocksdb::Env::Default(), entry->path(), &copy.content).ok()) continue;
      const std::vector<std::size_t> ends = list_record_ends(copy.content);
      for (const std::size_t end : std::span(ends).last(std::min(ends.size(), kMaxUnsyncedRecordCount + 1))) {
        copies.insert({copy.number, copy.content.substr(0, end)});
      }
      copies.insert(std::move(copy));
    }
  }
  RETURN_IF_ERROR(convert_file_error(error, database_path));
  return copies;
}

Result<void> install_complete_copy(const rocksdb::Options& options, const fs::path& database_path,
                                   const fs::path& trial_path) {
  const std::uint64_t sequence = read_sequence_file(database_path);
  if (sequence == 0) return make_error(ErrorCode::corruption, "{} has no valid sequence file", database_path.string());
  const auto copies = prepare_trial(database_path, trial_path);
  RETURN_IF_ERROR(copies);
  for (const auto& [number, manifest] : *copies) {
    const std::string manifest_name = fmt::format("{}{:06}", kManifestPrefix, number);
    const std::vector<std::pair<std::string, std::string>> files = {{manifest_name, manifest},
                                                                    {"CURRENT", manifest_name + "\n"}};
    for (const auto& [name, content] : files) {
      RETURN_IF_ERROR(convert_status(
          rocksdb::WriteStringToFile(rocksdb::Env::Default(), content, trial_path / name, /*should_sync=*/true)));
    }
    if (!check_manifest_complete(options, trial_path, sequence).ok()) continue;
    for (const auto& [name, content] : files) {
      RETURN_IF_ERROR(convert_status(rocksdb::Env::Default()->RenameFile(trial_path / name, database_path / name)));
      RETURN_IF_ERROR(sync_directory(database_path));
    }
    return {};
  }
  return make_error(ErrorCode::corruption, "{} has no complete manifest", database_path.string());
}

}  // namespace

Result<void> recover_manifest(const rocksdb::Options& options, const RowsDirectory& directory) {
  // The recovery of the history deletes it after a crash or an error.
  const fs::path trial_path = directory.get_history_path() / "trial";
  Result<void> result = install_complete_copy(options, directory.get_database_path(), trial_path);
  std::error_code error;
  fs::remove_all(trial_path, error);
  return result;
}

}  // namespace tillerkv
