#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "table/log/storage/log_storage.h"
#include "table/log/storage/segment_handle.h"

namespace tillerkv {

// Precedes the name of a segment that recovery has discarded.
inline constexpr std::string_view kQuarantinePrefix = "damaged-";

struct SegmentFile {
  std::uint64_t number = 0;
  std::uint64_t allocated_blocks = 0;
  std::shared_ptr<SegmentHandle> file;
};

std::string format_segment_name(std::uint64_t file_number);
// Returns the file number, unless `file_name` is not the name of a segment.
std::optional<std::uint64_t> parse_segment_name(std::string_view file_name);

// The segment files that are not part of the log. Thread-safe; no lock is held during I/O.
class SegmentPool {
 public:
  SegmentPool(FileSystem& file_system, LogStorageOptions options);

  std::string get_path(std::uint64_t file_number) const;
  // Creates the file if it is absent.
  Result<std::shared_ptr<SegmentHandle>> open_file(std::uint64_t file_number) const;
  // Records that a file with `file_number` exists or has existed.
  void reserve_number(std::uint64_t file_number);

  bool has_spare() const;
  // Returns a spare, or else a new empty file. Its directory entry is durable.
  Result<SegmentFile> acquire_file();
  // Keeps `segment` as a spare if it is reusable and useful, or else queues its removal. Performs no I/O.
  void release_file(SegmentFile segment, bool is_reusable);

  // Queues the removal of the spares, and makes every other existing file unusable as a spare. Performs no I/O.
  // Returns the next file number.
  std::uint64_t retire_files();

  // Removes the queued files.
  Result<void> remove_obsolete_files();
  // Creates a spare with written blocks if there is none.
  Result<void> prepare_spare();

 private:
  Result<SegmentFile> create_file(std::uint64_t block_count);
  Result<void> write_zeros(File& file, std::uint64_t block_count) const;

  FileSystem& file_system_;
  const LogStorageOptions options_;
  const std::uint64_t full_block_count_;

  mutable std::mutex mutex_;
  std::deque<SegmentFile> spares_;
  std::vector<SegmentFile> obsolete_files_;
  std::uint64_t next_number_ = 1;
  std::uint64_t first_reusable_number_ = 0;
  // The size of the next new spare. It starts small, so that a new or idle replica needs little time and space.
  std::uint64_t next_block_count_;
};

}  // namespace tillerkv
