#pragma once

#include "tests/simulation/harness/simulation.h"

namespace tillerkv::simulation {

// The default timeouts and retention, with a random cluster size and network.
ClusterOptions draw_availability_options(SimulatedRandom& random);
// Limits for run_tolerated_faults. They are stricter than P5, so that short faults suffice.
checker::CheckOptions get_availability_checks();
// Runs faults of one machine at a time, each of which outlasts those limits, and waits for the recovery after each.
Result<void> run_tolerated_faults(Simulation& simulation);

}  // namespace tillerkv::simulation
