#pragma once

#include <string_view>

namespace tillerkv {

// Starts NodeStatus.election_obstacle while the node refuses a cluster that has introduced itself.
inline constexpr std::string_view kJoinRefusalPrefix = "not joining the cluster of table server";

}  // namespace tillerkv
