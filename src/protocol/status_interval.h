#pragma once

#include <algorithm>

#include "common/time.h"

namespace tillerkv {

inline constexpr Duration kMinStatusInterval = 20ms;

// Returns the time between two unrequested statuses of an active table server. The leader receives at most 4,000 of
// them in a second.
constexpr Duration compute_status_interval(int server_count) {
  return std::max<Duration>(kMinStatusInterval, server_count * 250us);
}

}  // namespace tillerkv
