#pragma once

#include <array>
#include <memory>

#include "runtime/event_loop.h"

namespace tillerkv {

// Measures how late a thread completes a timer's iteration while it is not busy. That shows a throttled or
// oversubscribed machine, or a starved thread. A busy thread is late because of its work, so its delay counts as zero.
class SchedulingDelayMeter {
 public:
  explicit SchedulingDelayMeter(EventLoop& loop);

  // What a third of the wake-ups in about two seconds have reached. One long pause does not move it.
  Duration get_delay() const { return delay_; }

 private:
  void start_timer();
  void record_delay();

  EventLoop& loop_;
  std::unique_ptr<Timer> timer_;
  Instant due_time_;
  Instant sample_time_;
  Duration cpu_time_{};  // At sample_time_.
  std::array<Duration, 21> samples_{};
  std::size_t sample_count_ = 0;
  Duration delay_{};
};

}  // namespace tillerkv
