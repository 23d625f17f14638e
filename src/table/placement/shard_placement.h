// A replica moves in two topologies. The first adds an `incoming` server and marks a replica as `outgoing`; the second
// exchanges them once the copy is complete. The number of complete copies therefore never decreases.
#pragma once

#include <span>

#include "table/placement/cluster_view.h"

namespace tillerkv {

// Completes and cancels the moves of `next`. Then starts moves: first from dead servers, then from draining ones,
// then out of shared failure domains, then for balance. `next` has the shards of view.topology, to which `usage`
// refers.
void plan_shard_placement(const ClusterView& view, std::span<const ShardUsage> usage, proto::Topology& next);

// Cancels one move of each shard that is leaving server `source`. `next` has the shards of view.topology.
void cancel_moves_from(const ClusterView& view, const std::string& source, proto::Topology& next);

// Returns a server that shards are leaving, if its disk and those of most replicas of one such shard are filling up,
// and these servers each hold over twice the mean size.
// Slower commits then let the moves end before the disks are full. Otherwise returns an empty name.
std::string find_filling_source(const ClusterView& view);

}  // namespace tillerkv
