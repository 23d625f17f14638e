// The limits and intervals of PinRequest, on which clients, nodes and table servers agree.
#pragma once

#include <cstddef>

#include "common/time.h"

namespace tillerkv {

// A client repeats its pins at this interval.
inline constexpr Duration kPinRenewalInterval = 1s;
// The shortest --version-retention: the time in which the first pin of a snapshot must reach the table servers.
inline constexpr Duration kMinVersionRetention = 1s;
// The versions in one request of a client, and of a node.
inline constexpr std::size_t kMaxPinsPerClient = 64;
inline constexpr std::size_t kMaxPinsPerNode = 1024;

}  // namespace tillerkv
