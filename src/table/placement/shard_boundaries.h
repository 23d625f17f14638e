#pragma once

#include <span>

#include "table/placement/cluster_view.h"

namespace tillerkv {

void mark_oversized_shards(const ClusterView& view, std::span<ShardUsage> usage);

// Splits large and busy shards of `next`, and merges small idle neighbors with equal replicas.
// `next` has the shard ranges of view.topology, to which `usage` refers.
void plan_shard_boundaries(const ClusterView& view, std::span<const ShardUsage> usage, proto::Topology& next);

}  // namespace tillerkv
