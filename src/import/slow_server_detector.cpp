#include "import/slow_server_detector.h"

#include <algorithm>

namespace tillerkv {
namespace {

// A server is slow if, in one window, it delays most of its files kSlowdownFactor times as long as any other replica,
// and the delays add up to half of the window. A single pause delays only the files in flight.
constexpr Duration kMinWindowDuration = 10s;
constexpr int kMinWindowFileCount = 10;
constexpr int kSlowdownFactor = 4;

}  // namespace

std::optional<std::string> SlowServerDetector::add_file(const Delays& delays, Instant now) {
  std::optional<std::string> slow_name;
  if (delays.size() < 2) return slow_name;
  for (const auto& [name, delay] : delays) {
    Window& window = windows_.try_emplace(name, Window{.start_time = now - delay}).first->second;
    ++window.file_count;
    window.delay += delay;
    window.delayed_file_count += std::ranges::all_of(
        delays, [&](const auto& other) { return other.first == name || delay > kSlowdownFactor * other.second; });
    const Duration duration = now - window.start_time;
    if (duration < kMinWindowDuration || window.file_count < kMinWindowFileCount) continue;
    if (2 * window.delayed_file_count > window.file_count && 2 * window.delay > duration) slow_name = name;
    windows_.erase(name);
  }
  return slow_name;
}

}  // namespace tillerkv
