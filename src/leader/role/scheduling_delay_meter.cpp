#include "leader/role/scheduling_delay_meter.h"

#include <algorithm>

namespace tillerkv {
namespace {

constexpr Duration kMeanInterval = 100ms;
// A thread is busy if it runs for more than one part in this many.
constexpr int kBusyDivisor = 3;

}  // namespace

SchedulingDelayMeter::SchedulingDelayMeter(EventLoop& loop)
    : loop_(loop),
      timer_(loop.create_timer([this] { loop_.post([this] { record_delay(); }); })),
      sample_time_(loop.get_time()) {
  start_timer();
}

// A random interval cannot stay in phase with a periodic CPU quota.
void SchedulingDelayMeter::start_timer() {
  const Duration interval = kMeanInterval / 2 + loop_.draw_jitter(kMeanInterval);
  due_time_ = loop_.get_time() + interval;
  timer_->start(interval);
}

void SchedulingDelayMeter::record_delay() {
  const Instant now = loop_.get_time();
  const Duration cpu_time = loop_.get_cpu_time();
  const bool is_busy = kBusyDivisor * (cpu_time - cpu_time_) > now - sample_time_;
  cpu_time_ = cpu_time;
  sample_time_ = now;
  samples_[sample_count_++ % samples_.size()] =
      is_busy ? Duration::zero() : std::max(Duration::zero(), now - due_time_);
  auto sorted = samples_;
  std::ranges::sort(sorted);
  delay_ = sorted[2 * sorted.size() / 3];
  start_timer();
}

}  // namespace tillerkv
