#include "table/rows/rocksdb/rocks_errors.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <span>

#include "runtime/descriptor.h"

namespace tillerkv {
namespace {

// What a read returns for an unreadable sector.
constexpr std::array kMediumErrorNumbers = {EIO, ENODATA};
// What any call returns for a missing file, and for a failed checksum or invalid metadata of the file system.
constexpr std::array kDamagedFileErrorNumbers = {ENOENT, EBADMSG, EUCLEAN};
// From format_version 6 on, a table's footer has this magic number after its first byte.
constexpr std::string_view kNewerFooterMagic("\x3e\x00\x7a\x00", 4);
constexpr std::streamoff kFooterBytes = 53;

// A status keeps only the description of errno.
bool mentions_errno(std::string_view text, std::span<const int> error_numbers) {
  return std::ranges::any_of(error_numbers, [&](int number) { return text.contains(": " + describe_errno(number)); });
}

// These follow a valid checksum of the manifest's record.
bool is_newer_format(std::string_view text) {
  return text.contains("VersionEdit: unknown tag") || text.contains("custom field not supported");
}

// RocksDB reports some failed system calls as Corruption, with the text of the original status.
ErrorCode classify_status(const rocksdb::Status& status, std::string_view text) {
  if (status.IsNoSpace() || mentions_errno(text, kOutOfSpaceErrorNumbers)) return ErrorCode::out_of_space;
  if (is_newer_format(text)) return ErrorCode::invalid_argument;
  if (status.IsPathNotFound() || mentions_errno(text, kDamagedFileErrorNumbers)) return ErrorCode::corruption;
  if (is_failed_read_call(text)) {
    return mentions_errno(text, kMediumErrorNumbers) ? ErrorCode::corruption : ErrorCode::io_error;
  }
  return status.IsCorruption() && !text.contains("IO error") ? ErrorCode::corruption : ErrorCode::io_error;
}

}  // namespace

bool is_failed_read_call(std::string_view message) {
  return message.contains("While pread") || message.contains("While reading file");
}

Result<void> check_table_formats(const std::filesystem::path& directory) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().extension() != ".sst") continue;
    std::string magic(kNewerFooterMagic.size(), '\0');
    std::ifstream(entry->path()).seekg(1 - kFooterBytes, std::ios::end).read(magic.data(), std::ssize(magic));
    if (magic == kNewerFooterMagic) {
      return make_error(ErrorCode::invalid_argument, "table {} has an unsupported format_version above 5",
                        entry->path().string());
    }
  }
  return convert_file_error(error, directory);
}

Result<void> convert_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  const std::string text = status.ToString();
  return make_error(classify_status(status, text), "RocksDB: {}", text);
}

Result<void> convert_file_error(const std::error_code& error, const std::filesystem::path& path) {
  if (!error) return {};
  const bool is_full = std::ranges::count(kOutOfSpaceErrorNumbers, error.value()) != 0;
  return make_error(is_full ? ErrorCode::out_of_space : ErrorCode::io_error, "path {}: {}", path.string(),
                    error.message());
}

}  // namespace tillerkv
