#include "tests/support/simulated_host.h"

#include <algorithm>

namespace tillerkv {

SimulatedHost::SimulatedHost(SimulatedNetwork& network, std::string address, FileSystem* file_system)
    : network_(network),
      address_(std::move(address)),
      own_file_system_(file_system ? nullptr : std::make_unique<SimulatedFileSystem>(network.get_scheduler())),
      file_system_(file_system ? file_system : own_file_system_.get()),
      clock_base_(get_scheduler().get_random().draw_logarithmic(Duration(1s), Duration(1000h))),
      clock_base_time_(get_scheduler().get_time()) {
  network_.attach_host(*this);
}

SimulatedHost::~SimulatedHost() {
  crash();
  listeners_.clear();
  for (const auto& loop : loops_) loop->discard_tasks();
}

SimulatedLoop& SimulatedHost::create_loop(std::string_view name) {
  return *loops_.emplace_back(std::make_shared<SimulatedLoop>(*this, name));
}

void SimulatedHost::add_acceptor(Service service, EventLoop& loop, Acceptor acceptor) {
  listeners_[service].push_back(std::make_shared<Listener>(&static_cast<SimulatedLoop&>(loop), std::move(acceptor)));
}

std::shared_ptr<SimulatedHost::Listener> SimulatedHost::select_listener(Service service) {
  auto& listeners = listeners_[service];
  if (listeners.empty() || !is_running()) return nullptr;
  std::ranges::rotate(listeners, listeners.begin() + 1);
  return listeners.back();
}

void SimulatedHost::start_process(std::move_only_function<bool()> construct_server) {
  startup_loop_ = &create_loop("main");
  startup_loop_->post([this, construct = std::move(construct_server)]() mutable {
    if (!construct()) return;
    startup_loop_ = nullptr;
    wake_loops();
  });
}

void SimulatedHost::crash(CrashMode mode) {
  if (std::exchange(is_crashed_, true)) return;
  network_.detach_host(*this, mode == CrashMode::silent);
  for (const auto& loop : loops_) loop->stop_thread();
}

void SimulatedHost::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  wake_loops();
}

void SimulatedHost::wake_loops() {
  for (const auto& loop : loops_) {
    get_scheduler().schedule_task(loop_delay_.draw_delay(get_scheduler().get_random()), [loop] { loop->wake_up(); });
  }
}

void SimulatedHost::set_clock_rate(double rate) {
  clock_base_ = get_clock_time();
  clock_base_time_ = get_scheduler().get_time();
  clock_rate_ = rate;
  for (const auto& loop : loops_) loop->reschedule_timers();
}

void SimulatedHost::advance_clock(Duration jump) {
  clock_base_ += jump;
  for (const auto& loop : loops_) loop->reschedule_timers();
}

Instant SimulatedHost::get_clock_time() const {
  return clock_base_ +
         std::chrono::duration_cast<Duration>((get_scheduler().get_time() - clock_base_time_) * clock_rate_);
}

Duration SimulatedHost::get_true_delay(Instant deadline) const {
  const Duration remaining = std::max(deadline - get_clock_time(), Duration::zero());
  return std::chrono::duration_cast<Duration>(remaining / clock_rate_) + 2ns;
}

}  // namespace tillerkv
