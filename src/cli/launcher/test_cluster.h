#pragma once

#include "cli/support/output.h"

namespace tillerkv::cli {

// The process behind `start_cluster` of the clients' testing modules; see `test-cluster` in docs/cli.md.
Result<ExitCode> run_test_cluster();

}  // namespace tillerkv::cli
