#include "table/rows/rocksdb/rocks_errors.h"

#include <algorithm>
#include <array>
#include <span>

#include "runtime/descriptor.h"

namespace tillerkv {
namespace {

// What Linux returns for an unreadable sector, and for a failed checksum or invalid metadata of the file system.
constexpr std::array kMediumErrorNumbers = {EIO, ENODATA, EBADMSG, EUCLEAN};
// A table's footer has no checksum, so a higher format version is taken for damage.
constexpr int kMaxPlausibleTableFormatVersion = 15;

// A status keeps only the description of errno.
bool mentions_errno(std::string_view text, std::span<const int> error_numbers) {
  return std::ranges::any_of(error_numbers, [&](int number) { return text.contains(": " + describe_errno(number)); });
}

bool is_newer_format(std::string_view text) {
  // These follow a valid checksum of the manifest's record.
  if (text.contains("VersionEdit: unknown tag") || text.contains("custom field not supported")) return true;
  for (int version = 1; version <= kMaxPlausibleTableFormatVersion; ++version) {
    const std::string message = fmt::format("unsupported format_version: {} ", version);
    if ((std::string(text) + " ").contains(message)) return true;
  }
  return false;
}

// RocksDB reports some failed system calls as Corruption, with the text of the original status.
ErrorCode classify_status(const rocksdb::Status& status, std::string_view text) {
  if (status.IsNoSpace() || mentions_errno(text, kOutOfSpaceErrorNumbers)) return ErrorCode::out_of_space;
  if (is_newer_format(text)) return ErrorCode::invalid_argument;
  if (status.IsPathNotFound() || mentions_errno(text, std::array{ENOENT})) return ErrorCode::corruption;
  if (text.contains("While pread") || text.contains("While reading file")) {
    return mentions_errno(text, kMediumErrorNumbers) ? ErrorCode::corruption : ErrorCode::io_error;
  }
  return status.IsCorruption() && !text.contains("IO error") ? ErrorCode::corruption : ErrorCode::io_error;
}

}  // namespace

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
