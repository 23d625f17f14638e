#pragma once

#include "cli/support/output.h"

namespace tillerkv::cli {

// The process behind `start_cluster` of the clients' testing modules; see `tillerkv test-cluster --help`.
Result<ExitCode> run_test_cluster();

}  // namespace tillerkv::cli
