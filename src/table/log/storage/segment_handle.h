#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>

#include "runtime/file_system.h"

namespace tillerkv {

// A segment file whose descriptor can be closed. Each failed append ends a segment, so their number has no bound.
// Thread-safe; no lock is held while a file is opened.
class SegmentHandle final : public File {
 public:
  SegmentHandle(FileSystem& file_system, std::string path, bool is_direct, std::unique_ptr<File> file)
      : file_system_(file_system), path_(std::move(path)), is_direct_(is_direct), file_(std::move(file)) {}

  // Each later operation opens the file for its own duration.
  void close_descriptor();
  // Call it before the file is removed, since opening would create it again. Each later operation fails.
  void mark_removed();

  Result<std::size_t> read_at(std::uint64_t offset, std::span<char> buffer) override;
  Result<void> write_at(std::uint64_t offset, std::string_view bytes) override;
  Result<void> sync_data() override;
  Result<std::uint64_t> get_size() override;
  Result<void> set_size(std::uint64_t size) override;

 private:
  Result<std::shared_ptr<File>> acquire_file();

  FileSystem& file_system_;
  const std::string path_;
  const bool is_direct_;
  std::mutex mutex_;
  std::shared_ptr<File> file_;
  std::atomic<bool> is_removed_ = false;
};

}  // namespace tillerkv
