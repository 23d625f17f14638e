// The files of a backup; docs/backup.md gives their format.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "backup.pb.h"
#include "common/result.h"

namespace tillerkv {

// Thread-safe. A file that is damaged or inconsistent with the manifest gives `corruption`.
class BackupDirectory {
 public:
  using RowVisitor = std::function<Result<void>(std::string_view key, std::string_view value)>;

  // A file of rows ends with the first read that takes it past this size.
  static constexpr std::size_t kTargetFileBytes = std::size_t{8} << 20;

  explicit BackupDirectory(std::string path) : path_(std::move(path)) {}

  // Fails if the directory exists and is not empty.
  Result<void> create_directory() const;
  // Durably writes the packed `rows` of `file`, and sets its size and checksum.
  Result<void> write_rows(std::string_view rows, proto::BackupFile& file) const;
  // Makes the backup complete. Every file of `manifest` must have been written.
  Result<void> write_manifest(const proto::BackupManifest& manifest) const;

  Result<proto::BackupManifest> read_manifest() const;
  // Checks the file's checksum, then visits its rows in order until the first error.
  Result<void> read_rows(const proto::BackupFile& file, const RowVisitor& visit_row) const;

 private:
  std::string get_rows_path(const proto::BackupFile& file) const;

  std::string path_;
};

}  // namespace tillerkv
