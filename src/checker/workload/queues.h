#pragma once

#include "checker/workload/recorder.h"

namespace tillerkv::checker {

// Enqueues, replaces and cancels messages of a new queue while two consumers handle, release or abandon their claims.
// It ends once no message is pending, so that a lost one keeps the workload from finishing.
Future<void> run_queue(Recorder& recorder, const WorkloadOptions& options);

}  // namespace tillerkv::checker
