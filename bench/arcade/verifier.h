// Verification, and the rows that carry the expected counter sum and checksum from one run to the next.
#pragma once

#include <span>

#include "bench/arcade/options.h"
#include "bench/arcade/totals.h"
#include "tillerkv/tillerkv.h"

namespace tillerkv::bench {

// Adds every row but the archive rows to `totals`, from one snapshot.
Result<void> scan_data(std::span<const Database> clients, const DataSet& data_set, Totals& totals);

// Adds the rows of this part's guilds. Each guild has its own snapshot, so no run may be in progress.
Result<void> scan_part(std::span<const Database> clients, const BenchOptions& options, Totals& totals);

struct RecordedRuns {
  // The counter increments of all finished runs.
  std::int64_t increment_count = 0;
  // Runs that are in progress, were interrupted or failed. Their increments are not in `increment_count`.
  std::size_t unfinished_count = 0;
  // After the finished runs. Absent if it is incomplete.
  std::optional<std::uint64_t> checksum;
};

Result<RecordedRuns> read_recorded_runs(const Database& client);
// Forgets the unfinished runs, and replaces the recorded sums with those that a scan found.
Result<void> reset_recorded_runs(const Database& client, const Totals& totals);
Result<void> record_run_start(const Database& client, std::uint64_t run_id);
Result<void> record_run_end(const Database& client, std::uint64_t run_id, std::int64_t increment_count,
                            std::uint64_t checksum_change);

}  // namespace tillerkv::bench
