#pragma once

#include "tests/simulation/harness/simulation.h"

namespace tillerkv::simulation {

// Three or four zones, with the production timeouts of the lease, and shards that keep splitting and moving.
ClusterOptions draw_zone_options(SimulatedRandom& random);

// Checks I17: the log members outside any zone are a quorum, and every shard has replicas in three zones.
Result<void> check_zone_placement(const proto::Topology& topology);

// Kills, pauses, partitions or erases one whole zone at a time, while servers join and drain. Checks every committed
// topology.
Result<void> run_zone_faults(Simulation& simulation);

}  // namespace tillerkv::simulation
