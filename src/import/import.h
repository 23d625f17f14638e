// Loads rows into the table servers without passing them through the leader. See docs/import.md.
#pragma once

#include "import/part_importer.h"
#include "import/transfer.h"

namespace tillerkv {

// Takes the arguments of PartImporter::stage_sorted_run. Thread-safe.
using SortedRunSink = std::function<Result<void>(std::uint64_t run_number, std::string rows)>;

struct ImportSource {
  std::uint64_t expected_bytes = 0;  // Of the part's packed rows, for the progress reports.
  // Passes every sorted run of the part to the sink, in tasks of the transfer. It may be called twice.
  std::function<Result<void>(Transfer&, const SortedRunSink&)> produce_sorted_runs;
};

struct ImportResult {
  std::uint64_t row_count = 0;  // Of the part.
  Version version = 0;          // Of the publication; 0 if other parts are not yet staged.
};

// Stages one part, and publishes the job if that was the last. A duplicate key, or invalid_argument from the source,
// aborts the job. After any other error, the same call resumes it.
Result<ImportResult> import_part(const Database& database, const ImportPlan& plan, const ImportSource& source,
                                 const TransferOptions& options);

// Returns the result of PartImporter::abort_job. An empty `range` stands for that of the job.
Result<proto::ImportJob> abort_import(const Database& database, const std::string& job_name, const KeyRange& range,
                                      Duration timeout);

}  // namespace tillerkv
