#include "backup/backup_directory.h"

#include <xxhash.h>

#include <algorithm>

#include "common/bytes.h"
#include "common/keys.h"
#include "protocol/validation.h"
#include "runtime/posix_file_system.h"

namespace tillerkv {
namespace {

constexpr std::string_view kMagic = "TKBACKUP";
constexpr std::uint64_t kFormatVersion = 1;
constexpr std::size_t kHeaderBytes = kMagic.size() + 2 * sizeof(std::uint64_t);
constexpr std::size_t kMaxFileBytes = std::size_t{256} << 20;
constexpr const char* kManifestName = "manifest";

std::uint64_t compute_checksum(std::string_view payload) { return XXH3_64bits(payload.data(), payload.size()); }

// Returns the checksum of `payload`.
Result<std::uint64_t> write_file(const std::string& path, std::string_view payload) {
  if (payload.size() > kMaxFileBytes - kHeaderBytes) {
    return make_error(ErrorCode::too_large, "{} would exceed the limit of {} bytes", path, kMaxFileBytes);
  }
  const std::uint64_t checksum = compute_checksum(payload);
  std::string header(kMagic);
  append_fixed64(header, kFormatVersion);
  append_fixed64(header, checksum);
  auto file = PosixFileSystem().open_file(path, /*is_direct=*/false);
  RETURN_IF_ERROR(file);
  RETURN_IF_ERROR((*file)->write_at(0, header));
  RETURN_IF_ERROR((*file)->write_at(header.size(), payload));
  RETURN_IF_ERROR((*file)->sync_data());
  return checksum;
}

struct FileContent {
  std::string payload;
  std::uint64_t checksum = 0;
};

Result<FileContent> read_file(const std::string& path) {
  auto file = PosixFileSystem::open_for_reading(path);
  RETURN_IF_ERROR(file);
  auto size = (*file)->get_size();
  RETURN_IF_ERROR(size);
  if (*size < kHeaderBytes || *size > kMaxFileBytes) {
    return make_error(ErrorCode::corruption, "{} has the invalid size of {} bytes", path, *size);
  }
  std::string header(kHeaderBytes, '\0');
  FileContent content{std::string(*size - kHeaderBytes, '\0')};
  RETURN_IF_ERROR((*file)->read_at(0, header));
  RETURN_IF_ERROR((*file)->read_at(kHeaderBytes, content.payload));
  ByteReader reader(header);
  if (reader.read_bytes(kMagic.size()) != kMagic) {
    return make_error(ErrorCode::corruption, "{} is not a file of a tillerkv backup", path);
  }
  if (const std::uint64_t format_version = reader.read_fixed64(); format_version != kFormatVersion) {
    return make_error(ErrorCode::corruption, "{} has format version {}, and this program reads {}", path,
                      format_version, kFormatVersion);
  }
  content.checksum = reader.read_fixed64();
  if (content.checksum != compute_checksum(content.payload)) {
    return make_error(ErrorCode::corruption, "{} is damaged: its checksum does not match its content", path);
  }
  return content;
}

bool covers_key_space(const proto::BackupManifest& manifest) {
  std::string_view next_key;
  for (const proto::BackupFile& file : manifest.files()) {
    const bool mixes_row_kinds = file.begin() < kSystemKeyBegin && file.end() > kSystemKeyBegin;
    if (file.begin() != next_key || file.end() <= file.begin() || mixes_row_kinds) return false;
    next_key = file.end();
  }
  return next_key == kKeySpaceEnd;
}

}  // namespace

std::string BackupDirectory::get_rows_path(const proto::BackupFile& file) const {
  return fmt::format("{}/{:08}.rows", path_, file.number());
}

Result<void> BackupDirectory::create_directory() const {
  RETURN_IF_ERROR(PosixFileSystem().create_directories(path_));
  auto names = PosixFileSystem().list_directory(path_);
  RETURN_IF_ERROR(names);
  // The root of a new ext4 volume has this directory.
  std::erase(*names, "lost+found");
  if (names->empty()) return {};
  return make_error(ErrorCode::invalid_argument, "{} is not empty: a backup needs a directory of its own", path_);
}

Result<void> BackupDirectory::write_rows(std::string_view rows, proto::BackupFile& file) const {
  auto checksum = write_file(get_rows_path(file), rows);
  RETURN_IF_ERROR(checksum);
  file.set_payload_bytes(rows.size());
  file.set_checksum(*checksum);
  return {};
}

Result<void> BackupDirectory::write_manifest(const proto::BackupManifest& manifest) const {
  const std::string path = path_ + "/" + kManifestName;
  RETURN_IF_ERROR(write_file(path + ".tmp", manifest.SerializeAsString()));
  // The names of the other files must be durable before the manifest's is.
  RETURN_IF_ERROR(PosixFileSystem().sync_directory(path_));
  RETURN_IF_ERROR(PosixFileSystem().rename_file(path + ".tmp", path));
  return PosixFileSystem().sync_directory(path_);
}

Result<proto::BackupManifest> BackupDirectory::read_manifest() const {
  auto names = PosixFileSystem().list_directory(path_);
  RETURN_IF_ERROR(names);
  if (!std::ranges::binary_search(*names, kManifestName)) {
    return make_error(ErrorCode::corruption, "{} has no manifest: it is not a backup, or an incomplete one", path_);
  }
  auto content = read_file(path_ + "/" + kManifestName);
  RETURN_IF_ERROR(content);
  proto::BackupManifest manifest;
  if (!manifest.ParseFromString(content->payload) || manifest.backup_id() == 0 || !covers_key_space(manifest)) {
    return make_error(ErrorCode::corruption, "the manifest in {} is malformed", path_);
  }
  return manifest;
}

Result<void> BackupDirectory::read_rows(const proto::BackupFile& file, const RowVisitor& visit_row) const {
  const std::string path = get_rows_path(file);
  auto content = read_file(path);
  RETURN_IF_ERROR(content);
  if (content->checksum != file.checksum() || content->payload.size() != file.payload_bytes()) {
    return make_error(ErrorCode::corruption, "{} is not the file that the manifest lists", path);
  }
  std::uint64_t row_count = 0;
  std::string_view previous_key;
  for (ByteReader rows(content->payload); !rows.is_at_end(); ++row_count) {
    const std::string_view key = rows.read_string();
    const std::string_view value = rows.read_string();
    const bool is_in_order = (row_count == 0 ? key >= file.begin() : key > previous_key) && key < file.end();
    if (!rows.is_valid() || !is_in_order || !validate_restored_row(key, value)) {
      return make_error(ErrorCode::corruption, "row {} of {} is invalid", row_count, path);
    }
    RETURN_IF_ERROR(visit_row(key, value));
    previous_key = key;
  }
  if (row_count == file.row_count()) return {};
  return make_error(ErrorCode::corruption, "{} has {} rows, expected {}", path, row_count, file.row_count());
}

}  // namespace tillerkv
