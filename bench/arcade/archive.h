// The archive rows, which no action writes. Their contents depend only on the data set, so verification computes them.
#pragma once

#include <span>

#include "bench/arcade/options.h"
#include "tillerkv/tillerkv.h"

namespace tillerkv::bench {

// Imports this part's share of the archive rows, unless an actor has rows already. Returns once all parts are
// published.
Result<void> import_archive_rows(const Database& client, const BenchOptions& options);

// Reads this part's share of the archive rows. Returns the number of those that are missing, changed or unexpected.
Result<std::uint64_t> count_wrong_archive_rows(std::span<const Database> clients, const BenchOptions& options);

}  // namespace tillerkv::bench
