#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/event_loop.h"
#include "tests/support/simulated_fiber.h"
#include "tests/support/simulated_scheduler.h"

namespace tillerkv {

class SimulatedHost;

// Blocks the running loop for `duration` while other loops run. Outside a loop it returns at once.
// If the host crashes meanwhile, the call does not return: the stack is unwound by an exception.
void block_running_loop(Duration duration);

// One thread of a SimulatedHost. An iteration runs the ready tasks, then the zero-delay timers, then writes output.
class SimulatedLoop : public EventLoop, public std::enable_shared_from_this<SimulatedLoop> {
 public:
  SimulatedLoop(SimulatedHost& host, std::string_view name);
  ~SimulatedLoop() override;

  // Null outside every loop.
  static SimulatedLoop* get_running_loop();

  Instant get_time() const override;
  std::uint64_t get_unix_time_ms() const override;
  Duration get_cpu_time() const override { return cpu_time_; }
  std::uint64_t draw_random() override { return scheduler_.get_random().draw_bits(); }
  void post(Task task) override;
  std::unique_ptr<Timer> create_timer(Task task) override;
  std::unique_ptr<Connection> connect(const std::string& address, Service service) override;

  SimulatedHost& get_host() const { return host_; }
  const std::string& get_name() const { return name_; }
  // Starts no iteration for `duration`.
  void stall_for(Duration duration);
  // Posts a task that computes for `duration`. No other time counts as CPU time.
  void post_computation(Duration duration);

  // The remaining methods are for the simulated host and network.

  // Like post, but an idle loop runs `task` before the call returns. Requires that no loop is running.
  void deliver_input(Task task);
  // Runs `task` at the end of the current iteration.
  void schedule_output(Task task);
  // Continues after the host was paused or starting.
  void wake_up();
  // Recomputes the expiry of every timer after a change of the host's clock.
  void reschedule_timers();
  // Ends the thread, unwinding a blocked task.
  void stop_thread();
  void discard_tasks();

 private:
  friend void block_running_loop(Duration duration);
  struct TimerState;
  class SimulatedTimer;

  bool has_work() const { return !ready_tasks_.empty() || !zero_delay_tasks_.empty() || !output_tasks_.empty(); }
  void request_iteration();
  void schedule_wakeup(Duration delay);
  void enter_fiber();
  void run_thread();
  void run_tasks(std::vector<Task>& tasks);
  void start_timer(const std::shared_ptr<TimerState>& timer, Duration delay);
  void schedule_expiry(const std::shared_ptr<TimerState>& timer);
  void handle_expiry(const std::shared_ptr<TimerState>& timer);
  static Task make_timer_task(const std::shared_ptr<TimerState>& timer);

  SimulatedHost& host_;
  SimulatedScheduler& scheduler_;
  std::string name_;
  std::optional<SimulatedFiber> fiber_;
  std::vector<Task> ready_tasks_;
  std::vector<Task> zero_delay_tasks_;
  std::vector<Task> output_tasks_;
  std::vector<Task> running_tasks_;
  std::vector<std::shared_ptr<TimerState>> timers_;
  Duration busy_until_{};
  Duration cpu_time_{};
  bool is_wakeup_scheduled_ = false;
  bool is_in_iteration_ = false;
  bool is_stopped_ = false;
};

}  // namespace tillerkv
