#pragma once

#include "checker/workload/recorder.h"

namespace tillerkv::checker {

// Runs one import job in one to three parts, which are interrupted, resumed and aborted at random, while transactions,
// snapshots and a cached session use its range. The history holds its publication as a transaction.
// Calls of one workload must not overlap.
Future<void> run_import(Recorder& recorder, const WorkloadOptions& options);

}  // namespace tillerkv::checker
