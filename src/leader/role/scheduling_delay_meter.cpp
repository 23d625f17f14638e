#include "leader/role/scheduling_delay_meter.h"

#include <algorithm>

namespace tillerkv {
namespace {

constexpr Duration kMeanInterval = 100ms;

}  // namespace

SchedulingDelayMeter::SchedulingDelayMeter(EventLoop& idle_loop)
    : loop_(idle_loop), timer_(idle_loop.create_timer([this] { loop_.post([this] { record_delay(); }); })) {
  start_timer();
}

// A random interval cannot stay in phase with a periodic CPU quota.
void SchedulingDelayMeter::start_timer() {
  const Duration interval = kMeanInterval / 2 + loop_.draw_jitter(kMeanInterval);
  due_time_ = loop_.get_time() + interval;
  timer_->start(interval);
}

void SchedulingDelayMeter::record_delay() {
  samples_[sample_count_++ % samples_.size()] = std::max(Duration::zero(), loop_.get_time() - due_time_);
  auto sorted = samples_;
  std::ranges::sort(sorted);
  delay_.store(sorted[sorted.size() / 2], std::memory_order_relaxed);
  start_timer();
}

}  // namespace tillerkv
