// What the `import`, `backup` and `restore` commands share.
#pragma once

#include "backup.pb.h"
#include "cli/support/client_options.h"
#include "common/keys.h"
#include "import/transfer.h"

namespace tillerkv::cli {

struct TransferArguments {
  ClientArguments client{.timeout = TransferOptions().request_timeout};
  std::string directory;
  int thread_count = TransferOptions().thread_count;
  std::uint32_t max_mib_per_second = 0;
};

void add_transfer_options(CLI::App& command, TransferArguments& arguments);
// Also adds the directory of a backup.
void add_transfer_options(CLI::App& command, TransferArguments& arguments, const std::string& directory_description);
TransferOptions get_transfer_options(const TransferArguments& arguments);
// Calls abort_import, and prints its result.
Result<ExitCode> run_abort(const ClientArguments& client, const std::string& job_name, const KeyRange& range,
                           bool is_json);
void print_lost_ranges(const proto::BackupManifest& manifest);
Json describe_transfer(const proto::BackupManifest& manifest, const TransferTotals& totals, Instant start_time);

}  // namespace tillerkv::cli
