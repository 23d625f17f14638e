#include "tests/support/simulated_scheduler.h"

#include <algorithm>

namespace tillerkv {

std::int64_t SimulatedRandom::draw_logarithmic(std::int64_t minimum, std::int64_t maximum) {
  // Integer arithmetic, so that a seed does not depend on the math library.
  if (maximum <= minimum) return minimum;
  const int doubling_count = std::bit_width(static_cast<std::uint64_t>((maximum - 1) / minimum));
  const std::int64_t lower = minimum << draw_index(doubling_count);
  return draw_integer(lower, std::min(maximum, 2 * lower));
}

void SimulatedScheduler::schedule_task(Duration delay, Task task) {
  std::uint32_t index = tasks_.size();
  if (free_task_indexes_.empty()) {
    tasks_.push_back(std::move(task));
  } else {
    index = free_task_indexes_.back();
    free_task_indexes_.pop_back();
    tasks_[index] = std::move(task);
  }
  events_.push({time_ + std::max(delay, Duration::zero()), ++event_count_, index});
}

void SimulatedScheduler::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool SimulatedScheduler::run_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  const Duration deadline = time_ + timeout;
  while (!condition()) {
    if (events_.empty() || events_.top().time > deadline) {
      time_ = deadline;
      return false;
    }
    const Event event = events_.top();
    events_.pop();
    time_ = event.time;
    extend_trace(time_.count());
    Task task = std::move(tasks_[event.task_index]);
    free_task_indexes_.push_back(event.task_index);
    task();
  }
  return true;
}

}  // namespace tillerkv
