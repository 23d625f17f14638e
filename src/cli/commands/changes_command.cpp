#include "cli/commands/commands.h"
#include "cli/support/change_output.h"
#include "cli/support/client_options.h"
#include "common/keys.h"

namespace tillerkv::cli {
namespace {

struct ChangesArguments {
  ClientArguments client;
  KeyRange range{.end = std::string(kSystemKeyBegin)};
  std::string prefix;
  std::optional<Version> after_version;
  std::optional<Version> until_version;
};

Result<Version> choose_after_version(const ChangesArguments& arguments, const Database& database) {
  if (arguments.after_version) return *arguments.after_version;
  const Result<Snapshot> snapshot = database.snapshot({.timeout = arguments.client.timeout}).wait();
  RETURN_IF_ERROR(snapshot);
  print_diagnostic(fmt::format("reading the changes after version {}", snapshot->get_version()));
  return snapshot->get_version();
}

Result<ExitCode> print_changes(const ChangesArguments& arguments, bool is_json) {
  KeyRange range = arguments.prefix.empty() ? arguments.range : get_prefix_range(arguments.prefix);
  if (arguments.client.has_tuple_keys && !arguments.prefix.empty()) range.end = arguments.prefix + '\xff';
  const Result<Database> database = connect_client(arguments.client);
  RETURN_IF_ERROR(database);
  // The feed waits through any outage, and so would never report a wrong address.
  RETURN_IF_ERROR(database->snapshot({.allow_stale = true, .timeout = arguments.client.timeout}).wait());
  const Result<Version> after_version = choose_after_version(arguments, *database);
  RETURN_IF_ERROR(after_version);
  const ChangeFeed feed = database->read_changes(range.begin, range.end, *after_version,
                                                 {.until_version = arguments.until_version.value_or(UINT64_MAX)});
  while (true) {
    const Result<ChangeBatch> batch = feed.read_batch().wait();
    RETURN_IF_ERROR(batch);
    for (const Change& change : batch->changes) {
      fmt::print("{}\n", is_json ? format_json(format_change_json(change)) : format_change_text(change));
    }
    if (std::fflush(stdout) != 0) return make_error(ErrorCode::io_error, "cannot write to standard output");
    if (batch->is_last) return ExitCode::success;
  }
}

}  // namespace

void add_changes_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("changes", "Print the commits that write to a key range, as they happen");
  const auto arguments = std::make_shared<ChangesArguments>();
  CLI::Option* begin =
      add_bytes_option(command, "begin", arguments->range.begin, "The first key; by default the lowest");
  CLI::Option* end = add_bytes_option(command, "end", arguments->range.end,
                                      "The key after the range; by default the end of the key space");
  CLI::Option* prefix =
      add_bytes_option(command, "--prefix", arguments->prefix, "Follow the keys that start with this")->excludes(begin);
  add_tuple_flag(command, arguments->client, {begin, end, prefix});
  command.add_option("--after-version", arguments->after_version, "Start after this version; by default the newest")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--until-version", arguments->until_version, "Exit after this version; by default never")
      ->check(CLI::NonNegativeNumber);
  add_client_options(command, arguments->client);
  set_action(command, [arguments](bool is_json) { return print_changes(*arguments, is_json); });
}

}  // namespace tillerkv::cli
