// Blocking file operations. Errors are out_of_space or io_error, and name the path.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace tillerkv {

// The alignment of offsets, sizes and buffers for a file that is opened with `is_direct`.
inline constexpr std::size_t kBlockBytes = 4096;

// Reads may run concurrently with each other and with writes to other offsets.
class File {
 public:
  virtual ~File() = default;
  // Returns the byte count, which is below buffer.size() only at the end of the file.
  virtual Result<std::size_t> read_at(std::uint64_t offset, std::span<char> buffer) = 0;
  // After an error, any part of `bytes` may have been written.
  virtual Result<void> write_at(std::uint64_t offset, std::string_view bytes) = 0;
  // fdatasync. After an error, earlier writes may be lost although they are readable and a later call succeeds.
  virtual Result<void> sync_data() = 0;
  virtual Result<std::uint64_t> get_size() = 0;
  // ftruncate. A power loss before the next sync_data may undo it.
  virtual Result<void> set_size(std::uint64_t size) = 0;
};

// Thread-safe. Creation, renaming and removal are durable after sync_directory.
class FileSystem {
 public:
  virtual ~FileSystem() = default;
  // Creates the file if it is absent. `is_direct` bypasses the page cache.
  virtual Result<std::unique_ptr<File>> open_file(const std::string& path, bool is_direct) = 0;
  // Creates `path` and its missing parents, durably.
  virtual Result<void> create_directories(const std::string& path) = 0;
  // Returns the sorted names of the entries.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  virtual Result<void> rename_file(const std::string& source_path, const std::string& target_path) = 0;
  // Succeeds if the file is absent.
  virtual Result<void> remove_file(const std::string& path) = 0;
  virtual Result<void> sync_directory(const std::string& path) = 0;
};

}  // namespace tillerkv
