#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "runtime/event_loop.h"

namespace tillerkv {

// Measures how late a thread that has no other work completes a timer's iteration. That shows a throttled or
// oversubscribed machine, and stays low on one whose lease thread is merely busy.
class SchedulingDelayMeter {
 public:
  explicit SchedulingDelayMeter(EventLoop& idle_loop);

  // The median of about two seconds, which one long pause does not move. Thread-safe.
  Duration get_delay() const { return delay_.load(std::memory_order_relaxed); }

 private:
  void start_timer();
  void record_delay();

  EventLoop& loop_;
  std::unique_ptr<Timer> timer_;
  Instant due_time_;
  std::array<Duration, 21> samples_{};
  std::size_t sample_count_ = 0;
  std::atomic<Duration> delay_{};
};

}  // namespace tillerkv
