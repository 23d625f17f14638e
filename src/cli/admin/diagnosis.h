// Conclusions from the state of a cluster.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/admin/cluster_state.h"

namespace tillerkv::cli {

// Returns the address of the serving leader with the highest epoch among the nodes that replied.
std::optional<std::string> find_leader(const ClusterState& state);

// How many more servers of each kind can fail while the cluster still serves. Negative: that many must return first.
struct FailureTolerance {
  int node_count = 0;
  int log_replica_count = 0;
  int shard_replica_count = 0;  // Of the shard with the fewest readable replicas.
};
FailureTolerance get_failure_tolerance(const ClusterState& state);

// Returns one sentence for each condition that an operator should know, with the remedy if there is one.
std::vector<std::string> list_problems(const ClusterState& state);

}  // namespace tillerkv::cli
