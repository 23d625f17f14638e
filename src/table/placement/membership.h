// Changes to the set of table servers and to the log members.
#pragma once

#include "client.pb.h"
#include "table/placement/cluster_view.h"

namespace tillerkv {

// Adds present servers to `next`, updates addresses, disks and the list of nodes, and removes the servers that have
// been drained.
void plan_server_list(const ClusterView& view, proto::Topology& next);

// Takes the next step in replacing a log member: name a learner, add it as a member, remove the outgoing member.
// Changes at most one member, and only if the current replicas are a quorum of the new members.
void plan_log_members(const ClusterView& view, proto::Topology& next);

// Records the start of the operation in `next`, which stays unchanged if the operation has already started or ended.
Result<void> plan_admin_request(const ClusterView& view, const proto::AdminRequest& request, proto::Topology& next);

}  // namespace tillerkv
