#pragma once

#include "tests/simulation/harness/cluster_monitor.h"

namespace tillerkv::simulation {

// Compares the durable rows of every table server, at its oldest and its newest readable version, with a model that
// applies the committed log, and with every other table server. Fails if some key is part of no comparison, or if a
// scrub has found replicas to differ, which no simulated fault may cause.
Result<void> check_replicas(SimulatedCluster& cluster, const ClusterMonitor& monitor);

}  // namespace tillerkv::simulation
