// A server in maintenance is expected back. It is never dead, and receives no shard.
#pragma once

#include "client.pb.h"
#include "table/placement/cluster_view.h"

namespace tillerkv {

// Starts, changes or ends the maintenance of the servers that `request` names.
Result<void> plan_maintenance(const ClusterView& view, const proto::AdminRequest::Maintenance& request,
                              proto::Topology& next);

void end_expired_maintenance(const ClusterView& view, proto::Topology& next);

}  // namespace tillerkv
