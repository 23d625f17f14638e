// Replaces the C library's file functions in this executable, so that tests can fail the calls of RocksDB, of
// std::filesystem and of the row store itself. Syncs that do not fail return at once.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

namespace tillerkv {

// In place of an error number: the read succeeds, and one bit of its result is inverted.
inline constexpr int kInvertBit = -1;
// In place of an error number: the call blocks until the selector returns another value for it.
inline constexpr int kBlockCall = -2;

struct FileCall {
  std::string_view function;
  std::string path;
  std::uint64_t offset = 0;  // Only for pread and pwrite.
  std::uint64_t size = 0;    // Only for reads and writes.
  bool is_creation = false;  // The call needs an inode.
};

// Returns the error number for a call, or 0. It must not call a file function. Calls are serialized.
using FaultSelector = std::function<int(const FileCall&)>;

// Applies `select_fault` to the calls for paths that start with `directory`, until it is destroyed.
class ScopedFileFaults {
 public:
  ScopedFileFaults(const std::string& directory, FaultSelector select_fault);
  ScopedFileFaults(const ScopedFileFaults&) = delete;
  ScopedFileFaults& operator=(const ScopedFileFaults&) = delete;
  ~ScopedFileFaults();
};

}  // namespace tillerkv
