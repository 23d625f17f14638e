#include "archive/timestamps.h"
#include "cli/commands/commands.h"
#include "cli/commands/transfer_options.h"
#include "cli/support/text.h"
#include "restore/standby_cluster.h"

namespace tillerkv::cli {
namespace {

Result<ExitCode> run_promote(const TransferArguments& arguments, bool is_forced, bool is_json) {
  Result<Database> database = connect_client(arguments.client);
  RETURN_IF_ERROR(database);
  const Result<StandbyPosition> position = promote_standby(*database, is_forced, get_transfer_options(arguments));
  RETURN_IF_ERROR(position);
  const proto::StandbyCursor& cursor = position->cursor;
  const bool has_time = cursor.time_ms() != 0;
  Json lost_ranges = Json::array();
  std::string exceptions;
  for (const proto::KeyRange& range : cursor.skipped_ranges()) {
    lost_ranges.push_back({{"begin", encode_text(range.begin())}, {"end", encode_text(range.end())}});
    exceptions +=
        fmt::format("\nlost: the rows in {}, which an import or a restore wrote, and the writer had not copied",
                    quote_range({range.begin(), range.end()}));
  }
  for (const KeyRange& range : position->lost_ranges) {
    lost_ranges.push_back({{"begin", encode_text(range.begin)}, {"end", encode_text(range.end)}});
    exceptions += fmt::format("\nlost: the rows in {}, which have no replica in this cluster", quote_range(range));
  }
  print_result(is_json,
               {{"backup_version", cursor.version()},
                {"backup_time", has_time ? Json(format_time(cursor.time_ms())) : Json()},
                {"lost_ranges", lost_ranges}},
               fmt::format("the cluster is promoted, and holds the archive's commits through version {}{}{}",
                           cursor.version(), has_time ? " of " + format_time(cursor.time_ms()) : "", exceptions));
  return ExitCode::success;
}

}  // namespace

void add_promote_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("promote", "Let a standby cluster accept commits; stop the original cluster first");
  const auto arguments = std::make_shared<TransferArguments>();
  add_client_options(command, arguments->client);
  const auto is_forced = std::make_shared<bool>(false);
  command.add_flag("--force", *is_forced,
                   "Give up the commits that are not yet replayed, and the ranges of uncopied imports");
  set_action(command, [arguments, is_forced](bool is_json) { return run_promote(*arguments, *is_forced, is_json); });
}

}  // namespace tillerkv::cli
