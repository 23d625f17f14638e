#pragma once

#include <cstdint>
#include <functional>

#include "common/time.h"

namespace tillerkv {

struct ShardOptions {
  int read_thread_count = 8;
  // Versions stay readable for this much history time.
  Duration version_retention = 60s;
  // A pin expires after this long unless it is renewed.
  Duration pin_duration = 60s;
  // The rows are flushed when either limit is reached, which bounds the log that a restart replays.
  Duration flush_interval = 30s;
  std::uint64_t flush_bytes = std::uint64_t{1} << 30;
  // Called on the apply thread when the rows begin or cease to lack disk space.
  std::function<void(bool is_full)> handle_full_disk = [](bool /*is_full*/) {};
  // Limits on the copying of missing ranges from other replicas.
  std::uint64_t copy_bytes_per_second = std::uint64_t{100} << 20;
  // Small rows cost CPU time long before they reach the limit in bytes.
  int copy_rows_per_second = 2'000'000;
  int parallel_copy_count = 4;
  // Rows whose first page is smaller go through the write buffer instead of a file of their own. No smaller file is
  // copied whole.
  std::size_t min_copy_file_bytes = std::size_t{512} << 10;
  // The recovery of a refill writes the replayed mutations once they reach this size.
  std::size_t refill_write_bytes = std::size_t{32} << 20;
  // Before cluster version 4 they must be one write, of less than this size.
  std::size_t max_single_refill_write_bytes = std::size_t{1} << 30;
  // A background scrub is spread over this time, and then repeated. 0 disables it.
  Duration scrub_interval = 24h;
};

}  // namespace tillerkv
