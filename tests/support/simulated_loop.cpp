#include "tests/support/simulated_loop.h"

#include <pthread.h>

#include <exception>

#include "common/logging.h"
#include "tests/support/simulated_host.h"

namespace tillerkv {
namespace {

thread_local SimulatedLoop* running_loop = nullptr;

// Unwinds a task that was blocked when its host crashed.
struct HostCrashed {};

}  // namespace

struct SimulatedLoop::TimerState {
  Task task;
  SimulatedLoop* loop;  // Null after the timer or the loop was destroyed.
  std::size_t index;    // In timers_.
  bool is_pending = false;
  std::uint64_t start_count = 0;
  // Present while the timer waits for the clock.
  std::optional<Instant> deadline;
  // The time of the scheduler event that checks `deadline`. A restart with a later deadline needs no new event.
  std::optional<Duration> event_time;
  bool is_running = false;
};

class SimulatedLoop::SimulatedTimer : public Timer {
 public:
  explicit SimulatedTimer(std::shared_ptr<TimerState> state) : state_(std::move(state)) {}

  ~SimulatedTimer() override {
    SimulatedTimer::cancel();
    if (SimulatedLoop* loop = std::exchange(state_->loop, nullptr)) {
      loop->timers_.back()->index = state_->index;
      std::swap(loop->timers_[state_->index], loop->timers_.back());
      loop->timers_.pop_back();
    }
    if (!state_->is_running) state_->task = nullptr;
  }

  void start(Duration delay) override {
    if (state_->loop) state_->loop->start_timer(state_, delay);
  }

  void cancel() override {
    state_->is_pending = false;
    state_->deadline.reset();
  }

  bool is_pending() const override { return state_->is_pending; }

 private:
  std::shared_ptr<TimerState> state_;
};

void block_running_loop(Duration duration) {
  SimulatedLoop* loop = running_loop;
  if (loop == nullptr || std::uncaught_exceptions() > 0) return;
  loop->stall_for(duration);
  loop->schedule_wakeup(duration);
  loop->fiber_->suspend();
  if (loop->is_stopped_) throw HostCrashed{};
}

SimulatedLoop::SimulatedLoop(SimulatedHost& host, std::string_view name)
    : host_(host), scheduler_(host.get_scheduler()), name_(name) {}

SimulatedLoop::~SimulatedLoop() = default;

SimulatedLoop* SimulatedLoop::get_running_loop() { return running_loop; }

Instant SimulatedLoop::get_time() const { return host_.get_clock_time(); }

std::uint64_t SimulatedLoop::get_unix_time_ms() const { return host_.get_unix_time_ms(); }

void SimulatedLoop::post(Task task) {
  ready_tasks_.push_back(std::move(task));
  request_iteration();
}

std::unique_ptr<Timer> SimulatedLoop::create_timer(Task task) {
  timers_.push_back(std::make_shared<TimerState>(std::move(task), this, timers_.size()));
  return std::make_unique<SimulatedTimer>(timers_.back());
}

std::unique_ptr<Connection> SimulatedLoop::connect(const std::string& address, Service service) {
  return host_.get_network().open_connection(*this, address, service);
}

void SimulatedLoop::stall_for(Duration duration) {
  busy_until_ = std::max(busy_until_, scheduler_.get_time() + duration);
}

void SimulatedLoop::post_computation(Duration duration) {
  post([this, duration] {
    block_running_loop(duration);
    cpu_time_ += duration;
  });
}

void SimulatedLoop::deliver_input(Task task) {
  ready_tasks_.push_back(std::move(task));
  if (!is_wakeup_scheduled_ && !is_in_iteration_) wake_up();
}

void SimulatedLoop::schedule_output(Task task) {
  output_tasks_.push_back(std::move(task));
  request_iteration();
}

void SimulatedLoop::request_iteration() {
  if (is_wakeup_scheduled_ || is_in_iteration_ || is_stopped_) return;
  schedule_wakeup(host_.get_loop_delay().draw_delay(scheduler_.get_random()));
}

void SimulatedLoop::schedule_wakeup(Duration delay) {
  is_wakeup_scheduled_ = true;
  scheduler_.schedule_task(delay, [loop = shared_from_this()] {
    loop->is_wakeup_scheduled_ = false;
    loop->wake_up();
  });
}

void SimulatedLoop::wake_up() {
  if (is_stopped_ || is_wakeup_scheduled_ || !host_.may_run(*this) || !(is_in_iteration_ || has_work())) return;
  if (running_loop != nullptr || busy_until_ > scheduler_.get_time()) {
    return schedule_wakeup(busy_until_ - scheduler_.get_time());
  }
  if (!fiber_) fiber_.emplace([this] { run_thread(); });
  enter_fiber();
  if (is_in_iteration_) return;
  stall_for(host_.get_loop_delay().draw_delay(scheduler_.get_random()));
  if (has_work()) schedule_wakeup(busy_until_ - scheduler_.get_time());
}

void SimulatedLoop::enter_fiber() {
  SimulatedLoop* const outer_loop = std::exchange(running_loop, this);
  fiber_->resume();
  running_loop = outer_loop;
}

void SimulatedLoop::run_thread() {
  try {
    while (!is_stopped_) {
      is_in_iteration_ = true;
      run_tasks(ready_tasks_);
      run_tasks(zero_delay_tasks_);
      run_tasks(output_tasks_);
      is_in_iteration_ = false;
      fiber_->suspend();
    }
  } catch (const HostCrashed&) {
    is_in_iteration_ = false;
  }
}

void SimulatedLoop::run_tasks(std::vector<Task>& tasks) {
  if (tasks.empty()) return;
  running_tasks_.swap(tasks);
  for (Task& task : running_tasks_) std::exchange(task, nullptr)();
  running_tasks_.clear();
}

void SimulatedLoop::stop_thread() {
  CHECK(running_loop != this);
  is_stopped_ = true;
  if (fiber_) enter_fiber();
  fiber_.reset();
}

void SimulatedLoop::discard_tasks() {
  // The destructor of a task may add another.
  while (has_work() || !running_tasks_.empty()) {
    for (auto* tasks : {&running_tasks_, &ready_tasks_, &zero_delay_tasks_, &output_tasks_}) std::exchange(*tasks, {});
  }
  for (const auto& timer : std::exchange(timers_, {})) timer->loop = nullptr;
}

void SimulatedLoop::start_timer(const std::shared_ptr<TimerState>& timer, Duration delay) {
  timer->is_pending = true;
  ++timer->start_count;
  if (delay > Duration::zero()) {
    timer->deadline = get_time() + std::min<Duration>(delay, 24h * 365);
    return schedule_expiry(timer);
  }
  timer->deadline.reset();
  zero_delay_tasks_.push_back(make_timer_task(timer));
  request_iteration();
}

void SimulatedLoop::schedule_expiry(const std::shared_ptr<TimerState>& timer) {
  const Duration delay = host_.get_true_delay(*timer->deadline);
  const Duration event_time = scheduler_.get_time() + delay;
  if (timer->event_time && *timer->event_time <= event_time) return;
  timer->event_time = event_time;
  scheduler_.schedule_task(delay, [state = std::shared_ptr(timer), event_time] {
    if (state->loop && state->event_time == event_time) state->loop->handle_expiry(state);
  });
}

void SimulatedLoop::handle_expiry(const std::shared_ptr<TimerState>& timer) {
  timer->event_time.reset();
  if (!timer->deadline) return;
  if (*timer->deadline > get_time()) return schedule_expiry(timer);
  timer->deadline.reset();
  deliver_input(make_timer_task(timer));
}

Task SimulatedLoop::make_timer_task(const std::shared_ptr<TimerState>& timer) {
  return [state = std::shared_ptr(timer), start_count = timer->start_count] {
    if (!state->is_pending || state->start_count != start_count) return;
    state->is_pending = false;
    state->is_running = true;
    state->task();
    state->is_running = false;
    if (!state->loop) state->task = nullptr;
  };
}

void SimulatedLoop::reschedule_timers() {
  for (const auto& timer : timers_) {
    if (timer->deadline) schedule_expiry(timer);
  }
}

}  // namespace tillerkv

// The linker routes every std::mutex here (--wrap), so that a loop can wait for a mutex whose owner is blocked.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __real_pthread_mutex_lock(pthread_mutex_t* mutex);
extern "C" int __wrap_pthread_mutex_lock(pthread_mutex_t* mutex) {
  using namespace std::chrono_literals;
  if (tillerkv::running_loop == nullptr) return __real_pthread_mutex_lock(mutex);
  for (tillerkv::Duration delay = 50us; pthread_mutex_trylock(mutex) != 0; delay += delay / 8) {
    tillerkv::block_running_loop(delay);
    delay = std::min<tillerkv::Duration>(delay, 10ms);
  }
  return 0;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
