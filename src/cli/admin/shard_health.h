// What the table servers report about each shard.
#pragma once

#include "cli/admin/diagnosis.h"

namespace tillerkv::cli {

bool has_unreachable_shard(const proto::NodeStatus& node);
// Returns the replicas that are known to serve current reads of the whole shard, to at least one node.
std::vector<std::string> list_readable_replicas(const ClusterState& state, int shard_index);
// Returns the median of the sizes that the replicas report.
std::optional<std::uint64_t> find_shard_size(const ClusterState& state, int shard_index);
// Describes the shards that cannot leave the draining or unreachable server `name`, because all possible targets lack
// the space. Empty if there are none.
std::string describe_missing_space(const ClusterState& state, const std::string& name);
// Adds one problem for each key range without a readable replica, and others for the shards that lack some.
void add_range_problems(const ClusterState& state, std::vector<Problem>& problems);

}  // namespace tillerkv::cli
