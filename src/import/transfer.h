// What the phases of an import and a backup share: worker threads, a rate limit and progress reports.
#pragma once

#include <functional>
#include <mutex>
#include <string_view>

#include "common/result.h"
#include "common/time.h"
#include "runtime/blocking.h"

namespace tillerkv {

struct TransferOptions {
  int thread_count = 8;
  std::uint64_t max_bytes_per_second = 0;  // 0: no limit.
  // Bounds each request with its resends, and so the outage that a transfer survives. It outlasts the
  // replacement of a dead table server.
  Duration request_timeout = 120s;
  // Called about once a second, by one thread at a time.
  std::function<void(std::string_view)> report_progress = [](std::string_view) {};
};

struct TransferTotals {
  std::uint64_t row_count = 0;
  std::uint64_t byte_count = 0;
};

// One phase. Thread-safe.
class Transfer {
 public:
  // `verb` starts each progress report. `expected_bytes` is 0 if it is unknown.
  Transfer(const TransferOptions& options, std::string_view verb, std::uint64_t expected_bytes);

  // Calls `run_task` for each index below `task_count`, in parallel, and returns the first error.
  Result<void> run_tasks(std::size_t task_count, const std::function<Result<void>(std::size_t index)>& run_task);
  // Counts finished work, and sleeps as the rate limit requires. Fails once any task has failed.
  Result<void> add_progress(const TransferTotals& added);
  // Requires that no task is running.
  const TransferTotals& get_totals() const { return totals_; }

 private:
  const TransferOptions& options_;
  std::string_view verb_;
  std::uint64_t expected_bytes_;
  Instant start_time_ = blocking::get_time();

  std::mutex mutex_;
  Instant report_time_ = start_time_;
  Instant resume_time_ = start_time_;  // When the rate limit allows further bytes.
  TransferTotals totals_;
  Result<void> result_;
};

}  // namespace tillerkv
