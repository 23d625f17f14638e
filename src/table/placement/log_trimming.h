#pragma once

#include "table/placement/cluster_view.h"

namespace tillerkv {

// Returns the index through which the log may be discarded, or 0.
// Two connected replicas of every shard, or its only one, have durably stored the shard through that index. So has
// every other server with a shard, unless it needs records at or before `retention_index`.
std::uint64_t plan_trim_index(const ClusterView& view, std::uint64_t retention_index);

}  // namespace tillerkv
