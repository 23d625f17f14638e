#pragma once

#include "table/placement/cluster_view.h"

namespace tillerkv {

// Returns view.topology with all changes that are due now, which may be none.
proto::Topology plan_topology(const ClusterView& view);

}  // namespace tillerkv
