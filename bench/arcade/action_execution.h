#pragma once

#include "bench/arcade/action.h"
#include "tillerkv/tillerkv.h"

namespace tillerkv::bench {

// Performs the reads and writes of one attempt, without the commit. `action` must outlive the call's completion.
// Fails with ErrorCode::corruption if a loaded row is missing.
Future<void> execute_action(Transaction transaction, Action& action);

}  // namespace tillerkv::bench
