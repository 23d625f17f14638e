// The moves that a shard needs, as opposed to those for balance.
#pragma once

#include "table/placement/move_plan.h"

namespace tillerkv {

// Redirects the copies that make no progress.
void replace_stalled_targets(MovePlan& plan);

// Replaces the replicas on dead and draining servers, adds missing ones, and separates those that share a failure
// domain. A move lowers the number of a shard's domains only for a drain or for a shard with a single copy, and only if
// no server with space would preserve it.
void start_repairs(MovePlan& plan);

}  // namespace tillerkv
