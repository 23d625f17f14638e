#include "table/rows/history/history_usage.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace tillerkv {
namespace {

// Counts each file once, however many hard links it has.
class FileCounter {
 public:
  // Returns the size of those of `files` that have not been added before.
  std::uint64_t add_files(std::span<const FileSize> files) {
    std::uint64_t bytes = 0;
    for (const FileSize& file : files) bytes += inodes_.insert(file.inode).second ? file.bytes : 0;
    return bytes;
  }

 private:
  absl::flat_hash_set<std::uint64_t> inodes_;
};

// Pins may take half of the space that would be free without them, and none of what compactions and flushes need.
std::uint64_t compute_max_pinned_bytes(std::uint64_t spare_bytes, std::uint64_t database_bytes,
                                       std::uint64_t write_buffer_bytes) {
  const std::uint64_t required_bytes = database_bytes / 4 + std::min(2 * write_buffer_bytes, spare_bytes * 3 / 4);
  return spare_bytes - std::clamp(required_bytes, spare_bytes / 2, spare_bytes);
}

}  // namespace

HistoryUsage measure_history(const RowHistory& history, Version flushed_version, Version retention_version,
                             const std::filesystem::path& database_directory, const HistoryLimits& limits) {
  const RowHistory::Files& files = history.get_files();
  const std::size_t retained_index = history.find_first_needed_index(retention_version, flushed_version);
  FileCounter counter;
  const std::uint64_t database_bytes = counter.add_files(list_file_sizes(database_directory));

  HistoryUsage usage{.database_bytes = database_bytes, .total_bytes = database_bytes};
  FileCounter lasting_counter = counter;
  for (std::size_t index = 0; index < files.size(); ++index) {
    if (index < retained_index || !files[index]->is_checkpoint()) lasting_counter.add_files(files[index]->get_sizes());
  }
  for (const auto& file : std::span(files).subspan(retained_index)) {
    usage.expiring_bytes += lasting_counter.add_files(file->get_sizes());
    usage.total_bytes += counter.add_files(file->get_sizes());
  }

  // The bytes that pins retain if the history starts at each index.
  std::vector<std::uint64_t> pinned_bytes(retained_index + 1);
  for (std::size_t index = retained_index; index-- > 0;) {
    pinned_bytes[index] = pinned_bytes[index + 1] + counter.add_files(files[index]->get_sizes());
  }
  usage.pins.bytes = pinned_bytes.front();
  usage.total_bytes += usage.pins.bytes;
  usage.pins.max_bytes =
      compute_max_pinned_bytes(limits.free_bytes + usage.pins.bytes, database_bytes, limits.write_buffer_bytes);
  std::size_t first_index = 0;
  for (; first_index < retained_index; ++first_index) {
    if (files[first_index]->is_checkpoint() && pinned_bytes[first_index] <= usage.pins.max_bytes &&
        files[retained_index - 1]->generation - files[first_index]->generation <= limits.max_pinned_flush_count) {
      break;
    }
  }
  if (first_index > 0)
    usage.pins.min_version = first_index < files.size() ? files[first_index]->version : flushed_version;
  return usage;
}

}  // namespace tillerkv
