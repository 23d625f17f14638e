#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/host.h"
#include "tests/support/simulated_file_system.h"
#include "tests/support/simulated_loop.h"
#include "tests/support/simulated_network.h"

namespace tillerkv {

inline constexpr Duration kInitialUnixTime = 1'800'000'000s;

enum class CrashMode {
  reset,   // The process dies and the kernel closes its connections.
  silent,  // The machine disappears: peers get no reply until another host is created at the address.
};

// One process. To restart it: crash(), destroy the server, destroy the host, and create both again.
class SimulatedHost : public Host {
 public:
  // Listens on `address`. Without a `file_system`, which must outlive it, the host has an empty one of its own.
  SimulatedHost(SimulatedNetwork& network, std::string address, FileSystem* file_system = nullptr);
  ~SimulatedHost() override;

  SimulatedLoop& create_loop(std::string_view name) override;
  void add_acceptor(Service service, EventLoop& loop, Acceptor acceptor) override;
  FileSystem& get_file_system() override { return *file_system_; }
  Traffic get_traffic() const override { return traffic_; }

  // Optional. Runs `construct_server` on a thread of its own, where file operations take time and a crash can
  // interrupt them. Other loops run and connections are accepted only after it has returned true.
  void start_process(std::move_only_function<bool()> construct_server);
  // Stops all loops, also in the middle of a blocking call. Must not be called from one of them.
  void crash(CrashMode mode = CrashMode::reset);
  void set_paused(bool is_paused);
  bool is_running() const { return !is_crashed_ && startup_loop_ == nullptr; }

  // `rate` is the clock's speed relative to true time.
  void set_clock_rate(double rate);
  void advance_clock(Duration jump);
  void set_wall_clock_error(Duration error) { wall_clock_error_ = error; }
  // The delay of a wakeup, and the duration of an iteration. A spike stalls one loop.
  void set_loop_delay(const DelayDistribution& delay) { loop_delay_ = delay; }

  const std::string& get_address() const { return address_; }
  const std::vector<std::shared_ptr<SimulatedLoop>>& get_loops() const { return loops_; }
  SimulatedNetwork& get_network() const { return network_; }
  SimulatedScheduler& get_scheduler() const { return network_.get_scheduler(); }

  // The remaining methods are for the simulated loop and network.

  struct Listener {
    SimulatedLoop* loop;
    Acceptor acceptor;
  };

  // Returns the next listener in rotation, or null.
  std::shared_ptr<Listener> select_listener(Service service);
  bool may_run(const SimulatedLoop& loop) const { return !is_paused_ && (!startup_loop_ || startup_loop_ == &loop); }
  const DelayDistribution& get_loop_delay() const { return loop_delay_; }
  void record_socket_operation(std::size_t sent_bytes, std::size_t received_bytes) {
    traffic_.sent_bytes += sent_bytes;
    traffic_.received_bytes += received_bytes;
    ++traffic_.operation_count;
  }
  Instant get_clock_time() const;
  std::uint64_t get_unix_time_ms() const {
    return to_milliseconds(kInitialUnixTime + get_scheduler().get_time() + wall_clock_error_);
  }
  // Returns the true time until the clock reaches `deadline`.
  Duration get_true_delay(Instant deadline) const;

 private:
  void wake_loops();

  SimulatedNetwork& network_;
  std::string address_;
  std::unique_ptr<SimulatedFileSystem> own_file_system_;
  FileSystem* file_system_;
  std::vector<std::shared_ptr<SimulatedLoop>> loops_;
  SimulatedLoop* startup_loop_ = nullptr;
  std::map<Service, std::vector<std::shared_ptr<Listener>>> listeners_;
  DelayDistribution loop_delay_{.minimum = 1us, .maximum = 30us};
  // The clock read `clock_base_` at the true time `clock_base_time_`.
  Instant clock_base_;
  Duration clock_base_time_;
  double clock_rate_ = 1;
  Duration wall_clock_error_{};
  Traffic traffic_;
  bool is_paused_ = false;
  bool is_crashed_ = false;
};

}  // namespace tillerkv
