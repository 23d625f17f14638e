#include "table/rows/rocksdb/write_pacer.h"

#include <algorithm>

namespace tillerkv {
namespace {

constexpr std::int64_t kMinBytesPerSecond = std::int64_t{100} << 20;
constexpr std::int64_t kMaxBytesPerSecond = std::int64_t{100} << 30;
// A flush writes at most about the size of its buffer, so it ends long before the next buffer is full.
constexpr double kRateFactor = 3;
constexpr std::uint64_t kSampleBytes = std::uint64_t{16} << 20;
constexpr std::int64_t kRefillPeriodUs = 10'000;

}  // namespace

WritePacer::WritePacer(Clock::time_point now)
    : limiter_(rocksdb::NewGenericRateLimiter(kMinBytesPerSecond, kRefillPeriodUs)), sample_start_time_(now) {}

void WritePacer::record_buffered_bytes(std::uint64_t bytes, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  sample_bytes_ += bytes;
  if (sample_bytes_ < kSampleBytes || now <= sample_start_time_) return;
  const std::chrono::duration<double> duration = now - sample_start_time_;
  buffered_bytes_per_second_ = static_cast<double>(sample_bytes_) / duration.count();
  sample_start_time_ = now;
  sample_bytes_ = 0;
  update_limiter();
}

void WritePacer::set_merges_behind(bool are_merges_behind) {
  const std::lock_guard lock(mutex_);
  are_merges_behind_ = are_merges_behind;
  update_limiter();
}

void WritePacer::stop_pacing() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  update_limiter();
}

void WritePacer::update_limiter() {
  const double rate =
      std::clamp<double>(kRateFactor * buffered_bytes_per_second_, kMinBytesPerSecond, kMaxBytesPerSecond);
  limiter_->SetBytesPerSecond(are_merges_behind_ || is_stopped_ ? kMaxBytesPerSecond : static_cast<std::int64_t>(rate));
}

}  // namespace tillerkv
