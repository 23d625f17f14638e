// Only an operator's request makes a shard lost, never a timeout.
#pragma once

#include "table/placement/cluster_view.h"

namespace tillerkv {

// Returns the shards of which server `name` is a replica, and of which no working server has a complete copy. Fails
// with `overloaded` while that is unknown.
Result<std::vector<int>> list_shards_without_copy(const ClusterView& view, const std::string& name);

// Drains server `name`, and declares its disk lost. Those of `shards_without_copy` whose other replicas have been
// declared lost too become lost.
void declare_disk_lost(const std::string& name, const std::vector<int>& shards_without_copy, proto::Topology& next);

}  // namespace tillerkv
