// The cluster version is part of the topology, so one log record raises it. A server may use a new format or rule only
// once it has seen that record. See journal/cluster-version.md.
#pragma once

#include <algorithm>

#include "common.pb.h"
#include "common/result.h"
#include "protocol/release.h"

namespace tillerkv {

inline ClusterVersion get_cluster_version(const proto::Topology& topology) {
  return std::max(topology.cluster_version(), kMinClusterVersion);
}

// Fails if this release is too old for `version`. `subject` names what has that version.
Result<void> validate_cluster_version(std::uint64_t version, std::string_view subject);
// Ends the process instead, with the exit code for invalid input. `topology` must come from the server's own cluster.
void require_cluster_version(const proto::Topology& topology, std::string_view subject);

}  // namespace tillerkv
