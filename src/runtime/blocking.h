// How blocking programs, such as restores and the archive's writer, reach time, randomness and threads. The simulator
// replaces these by fibers. Such code may also use std::mutex and atomics, but no other way to block.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <stop_token>

#include "runtime/event_loop.h"
#include "tillerkv/future.h"

namespace tillerkv::blocking {

// Destruction waits for the end of its task.
class Thread {
 public:
  virtual ~Thread() = default;
};

// Thread-safe.
class Runtime {
 public:
  virtual ~Runtime() = default;
  virtual Instant get_time() = 0;
  virtual std::uint64_t get_unix_time_ms() = 0;
  virtual std::uint64_t draw_random() = 0;
  // Returns early once `stop_token` is stopped.
  virtual void sleep_until(Instant time, const std::stop_token& stop_token) = 0;
  virtual std::unique_ptr<Thread> start_thread(Task task) = 0;
  // Precedes a wait of the operating system that `is_ready` would make unnecessary.
  virtual void prepare_wait(absl::FunctionRef<bool()> is_ready) = 0;
};

Runtime& get_runtime();
// Null selects the operating system's again. Requires that no blocking program is running.
void set_runtime(Runtime* runtime);

inline Instant get_time() { return get_runtime().get_time(); }
inline std::uint64_t get_unix_time_ms() { return get_runtime().get_unix_time_ms(); }
inline void sleep_until(Instant time, const std::stop_token& stop_token = {}) {
  get_runtime().sleep_until(time, stop_token);
}
inline void sleep_for(Duration duration) { sleep_until(get_time() + duration); }
inline std::unique_ptr<Thread> start_thread(Task task) { return get_runtime().start_thread(std::move(task)); }

// Returns a number from `minimum` through `maximum`, which must not span all 64-bit numbers.
inline std::uint64_t draw_integer(std::uint64_t minimum, std::uint64_t maximum) {
  return minimum + get_runtime().draw_random() % (maximum - minimum + 1);
}

// Replaces Future::wait.
auto wait_for(auto&& future) {
  get_runtime().prepare_wait([&] { return future.await_ready(); });
  return future.wait();
}

}  // namespace tillerkv::blocking
