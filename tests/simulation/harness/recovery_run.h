#pragma once

#include "tests/simulation/harness/simulation.h"

namespace tillerkv::simulation {

// Archives a cluster through trades, imports, prefix restores, refills and faults, loses it at a random time, and
// restores or promotes a second one. All of these run the production code. It checks that:
// - every version of the archive, and the second cluster, equal the first at that version, outside the reported ranges;
// - the second cluster has no part of a commit that wrote to the range of an uncopied import;
// - a command that reports its rows as archived is restorable, and no import leaves a gap beside a working writer.
SeedResult run_recovery_seed(std::uint64_t seed);

}  // namespace tillerkv::simulation
