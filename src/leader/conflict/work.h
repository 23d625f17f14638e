// Estimates of CPU time. They divide large requests into steps without a clock, so that a simulation is deterministic.
#pragma once

#include <cstdint>

#include "protocol/operations.h"

namespace tillerkv::conflict {

// About one nanosecond.
using Work = std::int64_t;

inline constexpr Work kDefaultStepWork = 500'000;

inline Work estimate_comparison(const ReadRange& range) {
  return 10 + static_cast<Work>(range.begin.size() + range.end.size()) / 32;
}

// A binary search with cache misses.
inline Work estimate_search(const ReadRange& range) { return 32 * estimate_comparison(range); }

// Includes the write's share of sorts and merges, which the caller's thread does while the executor lags.
inline Work estimate_insertion(const Mutation& mutation) {
  const auto key_bytes = static_cast<Work>(mutation.key.size());
  if (mutation.type != MutationType::clear_range) return 120 + key_bytes;
  return 120 + key_bytes + 6 * estimate_search({mutation.key, mutation.operand});
}

}  // namespace tillerkv::conflict
