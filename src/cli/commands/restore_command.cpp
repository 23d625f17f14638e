#include <unistd.h>

#include <iostream>

#include "backup/backup.h"
#include "backup/prefix_restore.h"
#include "cli/commands/commands.h"
#include "cli/commands/transfer_options.h"
#include "common/keys.h"

namespace tillerkv::cli {
namespace {

struct RestoreArguments {
  TransferArguments transfer;
  std::string prefix;
  const CLI::Option* prefix_option = nullptr;
  bool is_verification = false;
  bool is_confirmed = false;
  bool is_forced = false;
  bool is_abort = false;
  RestorePart part;
};

std::string describe_plan(const PrefixRestorePlan& plan) {
  const bool has_backup_rows = plan.overwritten.key_count + plan.created.key_count + plan.unchanged.key_count > 0;
  return fmt::format(
      "{}restoring prefix {} overwrites {}, deletes {} and creates {} key(s), and leaves {} unchanged, in {} "
      "transaction(s)",
      has_backup_rows ? "" : "the backup has no key with this prefix: ", quote_key(plan.prefix),
      plan.overwritten.key_count, plan.deleted.key_count, plan.created.key_count, plan.unchanged.key_count,
      plan.has_changes() ? 1 : 0);
}

void print_keys(std::string_view verb, const KeySummary& summary) {
  for (const std::string& key : summary.first_keys) print_diagnostic(fmt::format("  {} {}", verb, quote_key(key)));
  if (summary.key_count > summary.first_keys.size()) {
    print_diagnostic(fmt::format("  {} {} more", verb, summary.key_count - summary.first_keys.size()));
  }
}

void print_preview(const PrefixRestorePlan& plan) {
  print_diagnostic(describe_plan(plan));
  print_keys("overwrite", plan.overwritten);
  print_keys("delete", plan.deleted);
  print_keys("create", plan.created);
}

Result<void> ask_for_confirmation(const PrefixRestorePlan& plan) {
  if (::isatty(STDIN_FILENO) == 1 && ::isatty(STDERR_FILENO) == 1) {
    print_diagnostic("type yes to proceed");
    if (std::string answer; std::getline(std::cin, answer) && answer == "yes") return {};
  }
  return make_error(ErrorCode::invalid_argument, "{}. Nothing was changed; to proceed, add --yes", describe_plan(plan));
}

Result<ExitCode> run_restore(const RestoreArguments& arguments, bool is_json) {
  const Instant start_time = std::chrono::steady_clock::now();
  const TransferOptions options = get_transfer_options(arguments.transfer);
  if (arguments.is_abort) {
    const KeyRange range =
        arguments.prefix.empty() ? KeyRange{"", std::string(kKeySpaceEnd)} : get_prefix_range(arguments.prefix);
    return run_abort(arguments.transfer.client, derive_job_name("restore", range), range, is_json);
  }
  const BackupDirectory directory(arguments.transfer.directory);
  Result<proto::BackupManifest> manifest = directory.read_manifest();
  RETURN_IF_ERROR(manifest);
  print_lost_ranges(*manifest);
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
  std::optional<PrefixRestorePlan> plan;
  if (arguments.prefix_option->count() > 0) {
    Result<PrefixRestorePlan> planned = plan_prefix_restore(*database, arguments.prefix, directory, *manifest, options);
    RETURN_IF_ERROR(planned);
    plan = std::move(*planned);
    print_preview(*plan);
    if (plan->has_changes() && !arguments.is_forced) {
      return make_error(
          ErrorCode::invalid_argument,
          "restoring prefix {} can duplicate or destroy an item: a commit after the backup may also have written "
          "outside the prefix, as a trade does, and only its writes inside would be undone. A backup does not record "
          "those "
          "commits. Nothing was changed; to accept that, add --force",
          quote_key(plan->prefix));
    }
    if (!arguments.is_confirmed) RETURN_IF_ERROR(ask_for_confirmation(*plan));
  }
  Result<RestoreResult> result = plan ? restore_prefix(*database, *plan, directory, *manifest, options)
                                      : restore_cluster(*database, directory, *manifest, options, arguments.part);
  RETURN_IF_ERROR(result);
  Json json = describe_transfer(*manifest, result->totals, start_time);
  json["version"] = result->version != 0 ? Json(result->version) : Json();
  std::string text = fmt::format("restored {} rows of backup {:016x} at version {}", result->totals.row_count,
                                 manifest->backup_id(), result->version);
  if (result->version == 0) text = "staged this part; the cluster serves the rows when the last part ends";
  if (plan) {
    json["transactions"] = result->transaction_count;
    json["overwritten_rows"] = plan->overwritten.key_count;
    json["deleted_rows"] = plan->deleted.key_count;
    json["created_rows"] = plan->created.key_count;
    text += fmt::format(", in {} transaction(s): {} overwritten, {} deleted, {} created", result->transaction_count,
                        plan->overwritten.key_count, plan->deleted.key_count, plan->created.key_count);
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
                                         "Replace only the keys that start with this, in one commit");
  arguments->prefix_option = prefix;
  command.add_flag("--yes", arguments->is_confirmed, "Confirm the changes of --prefix without a prompt")->needs(prefix);
  command.add_flag("--force", arguments->is_forced, "Restore --prefix although that can undo half of a trade")
      ->needs(prefix);
  command.add_flag("--abort", arguments->is_abort,
                   "Delete the staged files of an interrupted restore, and free its prefix");
  add_part_option(command, arguments->part.index, arguments->part.count,
                  "Restore from N machines, each with the whole backup")
      ->excludes(prefix);
  command.add_flag("--verify-only", arguments->is_verification, "Check every file, and contact no cluster")
      ->excludes(prefix);
  set_action(command, [arguments](bool is_json) { return run_restore(*arguments, is_json); });
}

}  // namespace tillerkv::cli
