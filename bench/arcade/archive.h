// The archive rows, which no action writes. Their contents depend only on the data set, so verification computes them.
#pragma once

#include <span>

#include "bench/arcade/schema.h"
#include "tillerkv/tillerkv.h"

namespace tillerkv::bench {

// Writes the archive rows of the actors of `guild`.
Future<void> load_archive_rows(Database client, DataSet data_set, std::uint32_t guild);

// Reads every archive row. Returns the number of those that are missing, changed or unexpected.
Result<std::uint64_t> count_wrong_archive_rows(std::span<const Database> clients, const DataSet& data_set);

}  // namespace tillerkv::bench
