// The action of the workload that uses owner leases.
#pragma once

#include "checker/workload/game.h"

namespace tillerkv::checker {

// Lets a few engines claim, use and release the same actors, while their leases end in every possible way. Then checks
// that no actor is stranded. No client ID or lease name may start with `prefix` yet.
Future<void> run_engines(Recorder& recorder, Game& game, const WorkloadOptions& options, std::string prefix);

}  // namespace tillerkv::checker
