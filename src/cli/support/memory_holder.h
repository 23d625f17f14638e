#pragma once

#include "common/result.h"

namespace tillerkv::cli {

// Linux frees the memory of a dying process before it closes its sockets, which delays the peers' reaction to a crash
// by about 0.2 s for each GB. This starts an idle process that shares the memory and exits just after this one, so that
// the sockets close first. Call it before any thread starts. See journal/crash-detection.md.
Result<void> start_memory_holder();

}  // namespace tillerkv::cli
