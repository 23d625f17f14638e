#include "backup/backup.h"
#include "cli/admin/cluster_state.h"
#include "cli/commands/commands.h"
#include "cli/commands/transfer_options.h"
#include "cli/support/process.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kStatusTimeout = 2s;

Result<ExitCode> run_backup(const TransferArguments& arguments, bool is_json) {
  const Instant start_time = std::chrono::steady_clock::now();
  Result<Database> database = connect_client(arguments.client);
  RETURN_IF_ERROR(database);
  const ClusterState state = collect_cluster_state(arguments.client.node_addresses, {}, kStatusTimeout);
  Result<Descriptor> lock = lock_directory(arguments.directory);
  RETURN_IF_ERROR(lock);
  std::vector<Database> databases = {*database};
  for (ClientArguments client = arguments.client; std::ssize(databases) < arguments.thread_count;) {
    std::ranges::rotate(client.node_addresses, client.node_addresses.begin() + 1);
    database = connect_client(client);
    RETURN_IF_ERROR(database);
    databases.push_back(*database);
  }
  auto manifest = write_backup(databases, state.cluster_id, state.topology, BackupDirectory(arguments.directory),
                               get_transfer_options(arguments));
  RETURN_IF_ERROR(manifest);
  print_lost_ranges(*manifest);
  const TransferTotals totals = get_manifest_totals(*manifest);
  print_result(is_json, describe_transfer(*manifest, totals, start_time),
               fmt::format("wrote backup {:016x} at version {}: {} rows, {} bytes", manifest->backup_id(),
                           manifest->version(), totals.row_count, totals.byte_count));
  return ExitCode::success;
}

}  // namespace

void add_backup_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("backup", "Write a consistent snapshot of a running cluster to a directory");
  const auto arguments = std::make_shared<TransferArguments>();
  add_transfer_options(command, *arguments, "A new or empty directory");
  set_action(command, [arguments](bool is_json) { return run_backup(*arguments, is_json); });
}

}  // namespace tillerkv::cli
