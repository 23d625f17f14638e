#pragma once

#include "checker/workload/recorder.h"

namespace tillerkv::checker {

// Follows the changes of `range` for a while, resuming from its cursor through other databases, and records each batch.
// It ends only once it has caught up, so that a stalled feed keeps the workload from finishing.
Future<void> run_feed(Recorder& recorder, const WorkloadOptions& options, CacheRange range);

}  // namespace tillerkv::checker
