// The action of the workload that uses cached sessions.
#pragma once

#include "checker/workload/game.h"

namespace tillerkv::checker {

// Opens a cached session for one player and sends bursts of calls, while other clients write to the same rows. Between
// the bursts the actor may be idle, or move to another database. `client_id` must be unused.
Future<void> run_actor(Recorder& recorder, Game& game, const WorkloadOptions& options, std::string client_id);

}  // namespace tillerkv::checker
