#include "backup/backup.h"
#include "backup/restore.h"
#include "cli/commands/commands.h"
#include "cli/commands/transfer_options.h"

namespace tillerkv::cli {
namespace {

struct RestoreArguments {
  TransferArguments transfer;
  std::string prefix;
  const CLI::Option* prefix_option = nullptr;
  bool is_verification = false;
};

Result<ExitCode> run_restore(const RestoreArguments& arguments, bool is_json) {
  const Instant start_time = std::chrono::steady_clock::now();
  const TransferOptions options = get_transfer_options(arguments.transfer);
  const BackupDirectory directory(arguments.transfer.directory);
  Result<proto::BackupManifest> manifest = directory.read_manifest();
  RETURN_IF_ERROR(manifest);
  if (arguments.is_verification) {
    RETURN_IF_ERROR(verify_backup(directory, *manifest, options));
    const TransferTotals totals = get_manifest_totals(*manifest);
    print_result(is_json, describe_transfer(*manifest, totals, start_time),
                 fmt::format("backup {:016x} at version {} is intact: {} rows, {} bytes", manifest->backup_id(),
                             manifest->version(), totals.row_count, totals.byte_count));
    return ExitCode::success;
  }

  Result<Database> database = connect_client(arguments.transfer.client);
  RETURN_IF_ERROR(database);
  const bool has_prefix = arguments.prefix_option->count() > 0;
  Result<RestoreResult> result = has_prefix ? restore_prefix(*database, arguments.prefix, directory, *manifest, options)
                                            : restore_cluster(*database, directory, *manifest, options);
  RETURN_IF_ERROR(result);
  Json json = describe_transfer(*manifest, result->totals, start_time);
  json["version"] = result->version;
  std::string text = fmt::format("restored {} rows of backup {:016x} at version {}", result->totals.row_count,
                                 manifest->backup_id(), result->version);
  if (has_prefix) {
    json["transactions"] = result->transaction_count;
    text += fmt::format(", in {} transaction(s)", result->transaction_count);
  }
  print_result(is_json, json, text);
  return ExitCode::success;
}

}  // namespace

void add_restore_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("restore", "Load a backup into an empty cluster, or one prefix into a live one");
  const auto arguments = std::make_shared<RestoreArguments>();
  add_transfer_options(command, arguments->transfer, "The directory of the backup");
  CLI::Option* prefix = add_bytes_option(command, "--prefix", arguments->prefix,
                                         "Replace only the keys that start with this, by ordinary transactions");
  arguments->prefix_option = prefix;
  command.add_flag("--verify-only", arguments->is_verification, "Check every file, and contact no cluster")
      ->excludes(prefix);
  set_action(command, [arguments](bool is_json) { return run_restore(*arguments, is_json); });
}

}  // namespace tillerkv::cli
