#pragma once

#include "table/placement/move_plan.h"

namespace tillerkv {

// Starts moves that even out the sizes and the loads of the servers. None lowers the number of a shard's failure
// domains.
void start_balancing(MovePlan& plan);

}  // namespace tillerkv
