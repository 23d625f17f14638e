#pragma once

#include "table/rows/history/row_history.h"

namespace tillerkv {

// What the history takes of the disk, beyond the files that the database itself needs.
struct HistoryUsage {
  // Files that compactions have replaced, and that will be deleted within about two retention periods.
  std::uint64_t expiring_bytes = 0;
  PinUsage pins;
  std::uint64_t database_bytes = 0;
  // The database and the whole history together.
  std::uint64_t total_bytes = 0;
};

struct HistoryLimits {
  std::uint64_t free_bytes = 0;
  std::uint64_t write_buffer_bytes = 0;
  // Each flush costs a directory entry, and memory and a file descriptor once a read opens it.
  std::uint64_t max_pinned_flush_count = 8192;
};

// `flushed_version` is the highest in the database at `database_directory`. Files that cannot be examined count as 0.
HistoryUsage measure_history(const RowHistory& history, Version flushed_version, Version retention_version,
                             const std::filesystem::path& database_directory, const HistoryLimits& limits);

}  // namespace tillerkv
