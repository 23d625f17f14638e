#pragma once

#include "runtime/file_system.h"

namespace tillerkv {

// The machine's file system. It has no state. Files and directories are created accessible to their owner only.
class PosixFileSystem final : public FileSystem {
 public:
  Result<std::unique_ptr<File>> open_file(const std::string& path, bool is_direct) override;
  // Fails if the file is absent. Needs no write permission.
  static Result<std::unique_ptr<File>> open_for_reading(const std::string& path);
  Result<void> create_directories(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Result<void> rename_file(const std::string& source_path, const std::string& target_path) override;
  Result<void> remove_file(const std::string& path) override;
  Result<void> sync_directory(const std::string& path) override;
};

}  // namespace tillerkv
