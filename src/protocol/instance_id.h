// Each `tillerkv init` creates an instance with a random ID, which a process takes from its first topology; until then
// it has 0. It stops the clients and nodes of an erased cluster if an operator reuses the cluster ID for a new one.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tillerkv {

// Shared by the clusters that were created without an ID, until a leader has committed one for each.
inline constexpr std::uint64_t kProvisionalInstanceId = 1;
// Such a leader generates an ID below this value, and `tillerkv init` does not.
inline constexpr std::uint64_t kMinInitialInstanceId = std::uint64_t{1} << 36;

// Returns whether the two IDs are equal, or one can replace the other.
inline bool are_instances_compatible(std::uint64_t first_id, std::uint64_t second_id) {
  const auto [lower_id, higher_id] = std::minmax(first_id, second_id);
  return lower_id == higher_id || (lower_id == kProvisionalInstanceId && higher_id < kMinInitialInstanceId);
}

}  // namespace tillerkv
