// Changes to the set of table servers, and the requests of operators.
#pragma once

#include "client.pb.h"
#include "table/placement/cluster_view.h"

namespace tillerkv {

// Adds present servers to `next`, updates addresses, disks and the list of nodes, and removes the servers that have
// been drained.
void plan_server_list(const ClusterView& view, proto::Topology& next);

// Records the start of the operation in `next`, which stays unchanged if the operation has already started or ended.
Result<void> plan_admin_request(const ClusterView& view, const proto::AdminRequest& request, proto::Topology& next);

}  // namespace tillerkv
