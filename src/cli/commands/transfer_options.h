// What the `import`, `backup` and `restore` commands share.
#pragma once

#include "archive/archive_reader.h"
#include "cli/support/client_options.h"
#include "common/keys.h"
#include "import/archive_wait.h"

namespace tillerkv::cli {

struct TransferArguments {
  ClientArguments client{.timeout = TransferOptions().request_timeout};
  int thread_count = TransferOptions().thread_count;
  std::uint32_t max_mib_per_second = 0;
};

void add_transfer_options(CLI::App& command, TransferArguments& arguments);
TransferOptions get_transfer_options(const TransferArguments& arguments);
// Calls abort_import, and prints its result.
Result<ExitCode> run_abort(const ClientArguments& client, const std::string& job_name, const KeyRange& range,
                           bool is_json);
// Also warns of the lost ones among `partitions`, which are by default those that `backup_version` has now.
Json describe_transfer(const ArchiveReader& archive, Version backup_version, const TransferTotals& totals,
                       Instant start_time, std::optional<std::vector<ArchivePartition>> partitions = {});

// Adds `is_archived` and `archives` to the result of a command that has published rows, and a warning to its text.
void describe_coverage(const ArchiveCoverage& coverage, Json& json, std::string& text);

}  // namespace tillerkv::cli
