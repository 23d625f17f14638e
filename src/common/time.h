#pragma once

#include <chrono>
#include <cstdint>

namespace tillerkv {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// A reading of a monotonic clock. Protocol logic obtains it only from EventLoop::get_time.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline std::int64_t to_milliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace tillerkv
