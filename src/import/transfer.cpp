#include "import/transfer.h"

#include <algorithm>
#include <atomic>
#include <vector>

#include "runtime/blocking.h"

namespace tillerkv {
namespace {

constexpr Duration kReportInterval = 1s;
// After a pause, the transfer may exceed its rate limit by the bytes of this duration.
constexpr Duration kMaxBurstDuration = 250ms;
constexpr double kMebibyte = 1 << 20;

}  // namespace

Transfer::Transfer(const TransferOptions& options, std::string_view verb, std::uint64_t expected_bytes)
    : options_(options), verb_(verb), expected_bytes_(expected_bytes) {}

Result<void> Transfer::run_tasks(std::size_t task_count, const std::function<Result<void>(std::size_t)>& run_task) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_worker = [&] {
    for (std::size_t index = next_index++; index < task_count; index = next_index++) {
      Result<void> result = run_task(index);
      const std::lock_guard lock(mutex_);
      if (result_) result_ = std::move(result);
      if (!result_) return;
    }
  };
  std::vector<std::unique_ptr<blocking::Thread>> workers(std::min<std::size_t>(options_.thread_count, task_count));
  for (auto& worker : workers) worker = blocking::start_thread(run_worker);
  workers.clear();
  return result_;
}

Result<void> Transfer::add_progress(const TransferTotals& added) {
  using Seconds = std::chrono::duration<double>;
  Instant resume_time;
  {
    const std::lock_guard lock(mutex_);
    if (!result_) return result_;
    totals_.row_count += added.row_count;
    totals_.byte_count += added.byte_count;
    const Instant now = blocking::get_time();
    if (now >= report_time_ + kReportInterval) {
      report_time_ = now;
      const double mebibytes = static_cast<double>(totals_.byte_count) / kMebibyte;
      const std::string share =
          expected_bytes_ == 0 ? "" : fmt::format(" ({}%)", 100 * totals_.byte_count / expected_bytes_);
      options_.report_progress(fmt::format("{} {} rows, {:.0f} MiB{}, {:.0f} MiB/s", verb_, totals_.row_count,
                                           mebibytes, share, mebibytes / to_seconds(now - start_time_)));
    }
    if (options_.max_bytes_per_second == 0) return {};
    const Seconds cost(static_cast<double>(added.byte_count) / static_cast<double>(options_.max_bytes_per_second));
    resume_time = resume_time_ =
        std::max(resume_time_, now - kMaxBurstDuration) + std::chrono::duration_cast<Duration>(cost);
  }
  blocking::sleep_until(resume_time);
  return {};
}

}  // namespace tillerkv
