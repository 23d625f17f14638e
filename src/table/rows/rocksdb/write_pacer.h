#pragma once

#include <rocksdb/rate_limiter.h>

#include <chrono>
#include <memory>
#include <mutex>

namespace tillerkv {

// Spreads the writes of flushes and compactions over time. At full speed they saturate the disk for seconds, and the
// syncs of a commit log on it wait. The rate follows that at which the write buffers fill. Thread-safe. See
// journal/aging.md.
class WritePacer {
 public:
  using Clock = std::chrono::steady_clock;

  explicit WritePacer(Clock::time_point now);

  // For rocksdb::Options. Flushes have the higher priority.
  const std::shared_ptr<rocksdb::RateLimiter>& get_limiter() const { return limiter_; }
  void record_buffered_bytes(std::uint64_t bytes, Clock::time_point now);
  // There is no limit while compactions are behind, and none after stop_pacing.
  void set_compactions_behind(bool are_compactions_behind);
  void stop_pacing();

 private:
  void update_limiter();

  const std::shared_ptr<rocksdb::RateLimiter> limiter_;
  std::mutex mutex_;
  Clock::time_point sample_start_time_;
  std::uint64_t sample_bytes_ = 0;
  double buffered_bytes_per_second_ = 0;
  bool are_compactions_behind_ = false;
  bool is_stopped_ = false;
};

}  // namespace tillerkv
