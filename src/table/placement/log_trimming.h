#pragma once

#include "table/placement/cluster_view.h"

namespace tillerkv {

// Returns the index through which the log may be discarded, or 0.
// Two connected replicas of every shard, or its only one, have durably stored the shard through that index. So has
// every other server with a shard, unless it needs records at or before `retention_index`.
// While a shard is lost, the whole log is kept for its refill, unless a log member is short of disk space.
std::uint64_t plan_trim_index(const ClusterView& view, std::uint64_t retention_index);
// The same while full log disks prevent commits. The log is not kept for a refill, or for a server that has been
// disconnected for dead_server_timeout. The result is also safe under an uncommitted successor of the view's topology.
std::uint64_t plan_full_log_trim_index(const ClusterView& view);

}  // namespace tillerkv
