#include "table/rows/rocksdb/write_pacer.h"

#include <algorithm>
#include <atomic>
#include <thread>

namespace tillerkv {
namespace {

constexpr std::int64_t kMinBytesPerSecond = std::int64_t{100} << 20;
constexpr std::int64_t kMaxBytesPerSecond = std::int64_t{100} << 30;
// A flush writes at most about the size of its buffer, so it ends long before the next buffer is full.
constexpr double kRateFactor = 3;
constexpr std::uint64_t kSampleBytes = std::uint64_t{16} << 20;
constexpr std::int64_t kMaxRequestBytes = std::int64_t{1} << 20;
// This much unused time may be made up for.
constexpr std::chrono::milliseconds kBurstDuration(10);

// Replaces RocksDB's GenericRateLimiter, which in 7.8 can stop granting concurrent requests for good, and which
// waits on the wall clock. Here no request depends on another thread to wake it.
class SleepingRateLimiter final : public rocksdb::RateLimiter {
 public:
  void SetBytesPerSecond(std::int64_t bytes_per_second) override { bytes_per_second_ = bytes_per_second; }
  std::int64_t GetBytesPerSecond() const override { return bytes_per_second_; }
  std::int64_t GetSingleBurstBytes() const override { return kMaxRequestBytes; }
  std::int64_t GetTotalBytesThrough(rocksdb::Env::IOPriority /*priority*/) const override { return total_bytes_; }
  std::int64_t GetTotalRequests(rocksdb::Env::IOPriority /*priority*/) const override { return request_count_; }

  using RateLimiter::Request;
  void Request(std::int64_t bytes, rocksdb::Env::IOPriority priority, rocksdb::Statistics* /*statistics*/) override {
    total_bytes_ += bytes;
    ++request_count_;
    std::this_thread::sleep_until(reserve_bytes(bytes, priority >= rocksdb::Env::IO_HIGH));
  }

 private:
  using TimePoint = WritePacer::Clock::time_point;

  // Returns when the write may start. A flush waits only for other flushes, and a compaction for both.
  TimePoint reserve_bytes(std::int64_t bytes, bool is_flush) {
    const std::lock_guard lock(mutex_);
    const TimePoint earliest_time = WritePacer::Clock::now() - kBurstDuration;
    const auto cost = std::chrono::nanoseconds(std::chrono::seconds(1)) * bytes / bytes_per_second_.load();
    end_time_ = std::max(end_time_, earliest_time) + cost;
    if (!is_flush) return end_time_;
    return flush_end_time_ = std::max(flush_end_time_, earliest_time) + cost;
  }

  std::atomic<std::int64_t> bytes_per_second_ = kMinBytesPerSecond;
  std::atomic<std::int64_t> total_bytes_ = 0;
  std::atomic<std::int64_t> request_count_ = 0;
  std::mutex mutex_;
  TimePoint end_time_;
  TimePoint flush_end_time_;
};

}  // namespace

WritePacer::WritePacer(Clock::time_point now)
    : limiter_(std::make_shared<SleepingRateLimiter>()), sample_start_time_(now) {}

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

void WritePacer::set_compactions_behind(bool are_compactions_behind) {
  const std::lock_guard lock(mutex_);
  are_compactions_behind_ = are_compactions_behind;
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
  limiter_->SetBytesPerSecond(are_compactions_behind_ || is_stopped_ ? kMaxBytesPerSecond
                                                                     : static_cast<std::int64_t>(rate));
}

}  // namespace tillerkv
