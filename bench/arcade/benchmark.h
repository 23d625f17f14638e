#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/arcade/options.h"
#include "tillerkv/error.h"

namespace tillerkv::bench {

// Loads, runs and verifies as `options` ask, and prints progress to standard error. The report's "failures" lists the
// violated invariants and the errors after the traffic started; an earlier error is returned instead.
Result<nlohmann::ordered_json> run_benchmark(const BenchOptions& options);

}  // namespace tillerkv::bench
