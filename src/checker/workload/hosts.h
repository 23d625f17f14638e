#pragma once

#include "checker/workload/game.h"

namespace tillerkv::checker {

// Calls a few actors of the new `actor_set` on hosts that join, drain, close, lose their leases and replace each other,
// while the directory is cleared and restored. At the end, every actor must commit, and no ended host may own an ID.
Future<void> run_hosts(Recorder& recorder, Game& game, const WorkloadOptions& options, std::string actor_set);

}  // namespace tillerkv::checker
