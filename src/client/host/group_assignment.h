#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace tillerkv::client {

// H7. In group order, rendezvous hashing assigns each group to a host that has under 120% of the mean so far. Returns
// an index of `host_names` for each group. The names are distinct, and there is at least one.
// All hosts must compute the same result, or they keep taking groups from each other, so it can never change.
std::vector<std::uint32_t> assign_groups(std::span<const std::string> host_names, std::uint32_t group_count);

}  // namespace tillerkv::client
