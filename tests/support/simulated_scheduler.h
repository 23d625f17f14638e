// The simulated runtime: every loop, connection and disk runs in one thread, as a function of one seed.
//
//   SimulatedScheduler scheduler(seed);
//   SimulatedNetwork network(scheduler);
//   SimulatedHost host(network, "table0:1");
//   Server server(host);  // Destroyed before the host, and after host.crash() if a loop may be in a blocking call.
//   scheduler.run_until([&] { return is_done; }, 10s);
#pragma once

#include <absl/functional/function_ref.h>

#include <bit>
#include <cstdint>
#include <queue>
#include <vector>

#include "runtime/event_loop.h"

namespace tillerkv {

// The only source of randomness in a simulation (SplitMix64).
class SimulatedRandom {
 public:
  explicit SimulatedRandom(std::uint64_t seed) : state_(seed) { state_ = draw_bits(); }

  std::uint64_t draw_bits() {
    std::uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }
  // Uniform in [0, count).
  std::uint64_t draw_index(std::uint64_t count) { return draw_bits() % count; }
  // Uniform in [minimum, maximum].
  std::int64_t draw_integer(std::int64_t minimum, std::int64_t maximum) {
    return minimum + static_cast<std::int64_t>(draw_index(maximum - minimum + 1));
  }
  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  bool draw_bool(double probability) { return probability > 0 && draw_fraction() < probability; }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_integer(minimum.count(), maximum.count()));
  }
  // Every order of magnitude in [minimum, maximum] is equally likely. Requires a positive `minimum`.
  std::int64_t draw_logarithmic(std::int64_t minimum, std::int64_t maximum);
  Duration draw_logarithmic(Duration minimum, Duration maximum) {
    return Duration(draw_logarithmic(minimum.count(), maximum.count()));
  }
  template <typename Container>
  decltype(auto) draw_element(Container&& container) {
    return *std::next(container.begin(), draw_index(container.size()));
  }

 private:
  std::uint64_t state_;
};

// A delay that is uniform in [minimum, maximum], except for rare spikes.
struct DelayDistribution {
  Duration minimum{};
  Duration maximum{};
  double spike_probability = 0;
  Duration maximum_spike = 1s;

  Duration draw_delay(SimulatedRandom& random) const {
    if (random.draw_bool(spike_probability)) return random.draw_logarithmic(maximum + 1ns, maximum_spike);
    return random.draw_duration(minimum, maximum);
  }
};

// Runs events in the order of simulated time. It must outlive every other simulated object.
class SimulatedScheduler {
 public:
  explicit SimulatedScheduler(std::uint64_t seed = 1) : random_(seed) {}

  // True time since the start. Each host has its own clock.
  Duration get_time() const { return time_; }
  SimulatedRandom& get_random() { return random_; }

  // Runs `task` outside every loop. Tasks with the same time run in order.
  void schedule_task(Duration delay, Task task);

  // Neither may be called from a task.
  void run_for(Duration duration);
  // Evaluates `condition` between events. Returns false if it did not hold within `timeout`.
  bool run_until(absl::FunctionRef<bool()> condition, Duration timeout = 60s);

  // Covers the time of every event and the bytes of every frame: equal hashes mean an exact replay.
  std::uint64_t get_trace_hash() const { return trace_hash_; }
  void extend_trace(std::uint64_t value) { trace_hash_ = (std::rotl(trace_hash_, 23) ^ value) * 0x9e3779b97f4a7c15; }
  std::uint64_t get_event_count() const { return event_count_; }

 private:
  struct Event {
    Duration time;
    std::uint32_t sequence;
    std::uint32_t task_index;

    bool operator>(const Event& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  SimulatedRandom random_;
  Duration time_{};
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Task> tasks_;
  std::vector<std::uint32_t> free_task_indexes_;
  std::uint32_t event_count_ = 0;
  std::uint64_t trace_hash_ = 0;
};

}  // namespace tillerkv
