#pragma once

#include <span>

#include "table/placement/cluster_view.h"

namespace tillerkv {

void mark_oversized_shards(const ClusterView& view, std::span<ShardUsage> usage);
// Selects runs of small idle neighbors, but only while the cluster has far more shards than it needs. Rows whose load
// comes and goes would otherwise be split and merged in turn.
void mark_merge_runs(const ClusterView& view, std::span<ShardUsage> usage);

// Splits large and busy shards of `next`, and merges the neighbors of a run that have equal replicas.
// `next` has the shard ranges of view.topology, to which `usage` refers.
void plan_shard_boundaries(const ClusterView& view, std::span<const ShardUsage> usage, proto::Topology& next);

}  // namespace tillerkv
