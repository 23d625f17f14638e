// The limits and intervals of PinRequest, on which clients, nodes and table servers agree.
#pragma once

#include <vector>

#include "client.pb.h"
#include "common/time.h"
#include "tillerkv/error.h"

namespace tillerkv {

// A client repeats its pins at this interval.
inline constexpr Duration kPinRenewalInterval = 1s;
inline constexpr std::size_t kMaxPinsPerClient = 64;
inline constexpr std::size_t kMaxPinsPerNode = 1024;

// Adds at most `max_count` of the ascending `versions` to `request`: the oldest, and evenly spaced ones through the
// newest. An omitted version stays readable for as long as a lower one does.
inline void encode_pins(const std::vector<Version>& versions, std::size_t max_count, proto::PinRequest& request) {
  const std::size_t oldest_count = versions.size() <= max_count ? versions.size() : max_count / 2;
  request.mutable_versions()->Add(versions.begin(), versions.begin() + static_cast<std::ptrdiff_t>(oldest_count));
  if (oldest_count == versions.size()) return;
  const std::size_t step_count = max_count - oldest_count;
  for (std::size_t step = 1; step <= step_count; ++step) {
    request.add_versions(versions[oldest_count - 1 + (versions.size() - oldest_count) * step / step_count]);
  }
}

}  // namespace tillerkv
