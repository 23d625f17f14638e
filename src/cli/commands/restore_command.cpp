#include "archive/manifest.h"
#include "archive/timestamps.h"
#include "cli/commands/commands.h"
#include "cli/commands/transfer_options.h"
#include "cli/restore/prefix_preview.h"
#include "cli/support/local_path.h"
#include "cli/support/text.h"
#include "import/archive_wait.h"
#include "restore/archive_follower.h"
#include "restore/lost_shard_restore.h"

namespace tillerkv::cli {
namespace {

struct RestoreArguments {
  TransferArguments transfer;
  std::string location;
  std::optional<Version> version;
  std::optional<std::string> time;
  std::string prefix;
  const CLI::Option* prefix_option = nullptr;
  bool is_verification = false;
  bool restores_lost_shards = false;
  bool follows_archive = false;
  bool is_confirmed = false;
  bool is_forced = false;
  bool is_abort = false;
  RestorePart part;

  KeyRange get_range() const {
    return transfer.client.has_tuple_keys ? KeyRange{prefix, prefix + '\xff'} : get_prefix_range(prefix);
  }
};

// Each run_ method is one mode of the command, and prints its result.
class RestoreCommand {
 public:
  // `version` is the one that the user has selected.
  RestoreCommand(const RestoreArguments& arguments, const ArchiveReader& archive, std::optional<Version> version,
                 bool is_json, Instant start_time = std::chrono::steady_clock::now())
      : arguments_(arguments), archive_(archive), version_(version), is_json_(is_json), start_time_(start_time) {}

  Result<void> run_verification() const {
    const ArchiveSummary summary = archive_.get_summary();
    RETURN_IF_ERROR(archive_.verify_files(options_.thread_count));
    Result<Version> version = find_newest_version(summary, /*allows_partial=*/false);
    RETURN_IF_ERROR(version);
    version = version_.value_or(*version);
    const Result<std::vector<ArchivePartition>> partitions = archive_.list_partitions(get_whole_key_space(), *version);
    RETURN_IF_ERROR(partitions);
    for (const ArchivePartition& partition : *partitions) {
      if (partition.is_uncopied_import) RETURN_IF_ERROR(list_intact_partitions(archive_, partition.range, *version));
    }
    const Result<RowLayout> layout =
        scan_partitions(create_range_reader(archive_, *version), *partitions, options_, {}, LostRanges::skip);
    RETURN_IF_ERROR(layout);
    const TransferTotals totals = layout->sum_totals();
    Json json = describe_transfer(archive_, *version, totals, start_time_);
    json["min_version"] = summary.intervals.front().min_version;
    json["max_version"] = summary.intervals.back().max_version;
    std::string text = fmt::format("backup {:016x} at version {} is intact: {} rows, {} bytes", summary.backup_id,
                                   *version, totals.row_count, totals.byte_count);
    for (const RestorableInterval& interval : summary.intervals) {
      json["intervals"].push_back({{"min_version", interval.min_version},
                                   {"max_version", interval.max_version},
                                   {"min_time", format_time(interval.min_time_ms)},
                                   {"max_time", format_time(interval.max_time_ms)}});
      if (!summary.is_continuous) continue;
      text += fmt::format("\nrestorable: versions {} to {} ({} to {})", interval.min_version, interval.max_version,
                          format_time(interval.min_time_ms), format_time(interval.max_time_ms));
    }
    json["lost_intervals"] = Json::array();
    for (const auto& [min_version, max_version] : archive_.list_lost_versions()) {
      json["lost_intervals"].push_back({{"min_version", min_version}, {"max_version", max_version}});
      text += fmt::format("\nincomplete: versions {} to {} lack a range that the cluster had lost", min_version,
                          max_version);
    }
    if (const Version newest = summary.partial_intervals.back().max_version;
        newest > summary.intervals.back().max_version) {
      text += fmt::format("\nrestorable apart from the ranges of uncopied imports: through version {}", newest);
    }
    print_result(is_json_, json, text);
    return {};
  }

  Result<void> run_cluster_restore(const Database& database) const {
    const LostRanges lost_ranges = arguments_.is_forced ? LostRanges::skip : LostRanges::fail;
    const Result<RestoreResult> result = restore_cluster(
        database, archive_, {.version = version_, .part = arguments_.part, .lost_user_ranges = lost_ranges}, options_);
    RETURN_IF_ERROR(result);
    if (const Version newest = find_newest_version(archive_.get_summary(), /*allows_partial=*/true).value_or(0);
        arguments_.is_forced && !version_ && result->backup_version < newest) {
      print_diagnostic(fmt::format("the restored cluster lacks the archived commits after version {} through {}",
                                   result->backup_version, newest));
    }
    print_cluster_result(*result);
    return {};
  }

  Result<void> run_prefix_restore(const Database& database) const {
    const Result<Version> version = select_version();
    RETURN_IF_ERROR(version);
    Result<PrefixRestorePlan> plan =
        plan_prefix_restore(database, arguments_.get_range(), archive_, *version, options_);
    RETURN_IF_ERROR(plan);
    print_preview(*plan);
    print_crossing_commits(plan->crossing_commits);
    if (!arguments_.is_forced) RETURN_IF_ERROR(check_crossing_commits(*plan));
    if (!arguments_.is_confirmed) RETURN_IF_ERROR(ask_for_confirmation(*plan));
    const std::uint64_t printed_count = plan->crossing_commits.commit_count;
    const Result<RestoreResult> result = restore_prefix(database, *plan, archive_, arguments_.is_forced, options_);
    print_crossing_commits(plan->crossing_commits, printed_count);
    RETURN_IF_ERROR(result);
    const Result<ArchiveCoverage> coverage = wait_for_archives(database, plan->range, result->version, options_);
    RETURN_IF_ERROR(coverage);
    Json json = describe_result(*result);
    json.update(describe_changes(*plan));
    std::string text = fmt::format("{}, in {} transaction(s): {} overwritten, {} deleted, {} created",
                                   format_result(*result), plan->has_changes() ? 1 : 0, plan->overwritten.key_count,
                                   plan->deleted.key_count, plan->created.key_count);
    describe_coverage(*coverage, json, text);
    print_result(is_json_, json, text);
    return {};
  }

  Result<void> run_lost_shard_restore(const Database& database) const {
    const Result<std::vector<RestoredRange>> ranges =
        restore_lost_shards(database, archive_, arguments_.is_forced, options_);
    RETURN_IF_ERROR(ranges);
    // Without a lost range, this may be the repetition of a command that was interrupted during that wait.
    const Result<Version> version = ranges->empty()
                                        ? client::RawClient(database, options_.request_timeout).confirm_version().wait()
                                        : ranges->back().result.version;
    RETURN_IF_ERROR(version);
    const Result<ArchiveCoverage> coverage = wait_for_archives(database, get_whole_key_space(), *version, options_);
    RETURN_IF_ERROR(coverage);
    Json json = Json::array();
    std::string text = fmt::format("restored {} lost range(s)", ranges->size());
    for (const auto& [range, result, missing_versions] : *ranges) {
      Json gaps = Json::array();
      for (const LogInterval& gap : missing_versions) {
        gaps.push_back({{"min_version", gap.after_version + 1}, {"max_version", gap.last_version}});
      }
      json.push_back({{"begin", encode_text(range.begin)},
                      {"end", encode_text(range.end)},
                      {"rows", result.totals.row_count},
                      {"version", result.version},
                      {"missing_versions", gaps}});
      text += fmt::format("\n{}: {} rows at version {}", quote_range(range), result.totals.row_count, result.version);
      if (!missing_versions.empty()) text += ", without the writes of " + describe_versions(missing_versions);
    }
    Json result{{"ranges", json}};
    describe_coverage(*coverage, result, text);
    print_result(is_json_, result, text);
    return {};
  }

  void print_cluster_result(const RestoreResult& result) const {
    print_result(is_json_, describe_result(result), format_result(result));
  }

 private:
  Result<Version> select_version() const {
    return version_ ? *version_ : find_newest_version(archive_.get_summary(), /*allows_partial=*/true);
  }

  Json describe_result(const RestoreResult& result) const {
    Json json =
        describe_transfer(archive_, result.backup_version, result.totals, start_time_, result.skipped_partitions);
    json["version"] = result.version != 0 ? Json(result.version) : Json();
    return json;
  }

  std::string format_result(const RestoreResult& result) const {
    if (result.version == 0) return "staged this part; the cluster serves the rows when the last part ends";
    return fmt::format("restored {} rows from version {} of backup {:016x}, as the cluster's version {}",
                       result.totals.row_count, result.backup_version, archive_.get_summary().backup_id,
                       result.version);
  }

  const RestoreArguments& arguments_;
  const ArchiveReader& archive_;
  std::optional<Version> version_;
  bool is_json_;
  Instant start_time_;
  TransferOptions options_ = get_transfer_options(arguments_.transfer);
};

Result<ExitCode> run_follower(const RestoreArguments& arguments, bool is_json) {
  const Result<Database> database = connect_client(arguments.transfer.client);
  RETURN_IF_ERROR(database);
  const Result<std::shared_ptr<Target>> target = open_target(arguments.location);
  RETURN_IF_ERROR(target);
  const auto report_load = [&, start_time = std::chrono::steady_clock::now()](const ArchiveReader& archive,
                                                                              const RestoreResult& result) {
    RestoreCommand(arguments, archive, std::nullopt, is_json, start_time).print_cluster_result(result);
  };
  const Result<std::optional<proto::StandbyCursor>> cursor =
      follow_archive(*database, {*target, arguments.part, report_load}, get_transfer_options(arguments.transfer));
  RETURN_IF_ERROR(cursor);
  if (*cursor) {
    print_result(is_json, {{"backup_version", (*cursor)->version()}, {"is_promoted", true}},
                 fmt::format("the cluster was promoted at version {} of the archive", (*cursor)->version()));
  }
  return ExitCode::success;
}

Result<ExitCode> abort_restore(const RestoreArguments& arguments, bool is_json) {
  if (arguments.restores_lost_shards) {
    const Result<Database> database = connect_client(arguments.transfer.client);
    RETURN_IF_ERROR(database);
    const Result<std::string> job_name = find_lost_shard_job_name({*database, arguments.transfer.client.timeout});
    RETURN_IF_ERROR(job_name);
    return run_abort(arguments.transfer.client, *job_name, {}, is_json);
  }
  const KeyRange range = arguments.prefix.empty() ? get_whole_key_space() : arguments.get_range();
  return run_abort(arguments.transfer.client, derive_job_name(proto::ImportJob::PREFIX_RESTORE, range), range, is_json);
}

Result<ExitCode> run_restore(const RestoreArguments& arguments, bool is_json) {
  const bool has_prefix = arguments.prefix_option->count() > 0;
  if (arguments.is_confirmed && !has_prefix && !arguments.restores_lost_shards) {
    return make_error(ErrorCode::invalid_argument, "--yes requires --prefix or --lost-shards");
  }
  if (arguments.is_abort) return abort_restore(arguments, is_json);
  if (arguments.follows_archive) return run_follower(arguments, is_json);
  const Result<std::unique_ptr<ArchiveReader>> archive = ArchiveReader::open_archive(arguments.location);
  RETURN_IF_ERROR(archive);
  std::optional<Version> version = arguments.version;
  if (arguments.time) {
    const Result<std::uint64_t> time_ms = parse_time(*arguments.time);
    RETURN_IF_ERROR(time_ms);
    const Result<Version> version_at_time = (*archive)->find_version_at_time(*time_ms);
    RETURN_IF_ERROR(version_at_time);
    version = *version_at_time;
  }
  const RestoreCommand command(arguments, **archive, version, is_json);
  if (arguments.is_verification) {
    RETURN_IF_ERROR(command.run_verification());
    return ExitCode::success;
  }
  const Result<Database> database = connect_client(arguments.transfer.client);
  RETURN_IF_ERROR(database);
  RETURN_IF_ERROR(has_prefix                       ? command.run_prefix_restore(*database)
                  : arguments.restores_lost_shards ? command.run_lost_shard_restore(*database)
                                                   : command.run_cluster_restore(*database));
  return ExitCode::success;
}

}  // namespace

void add_restore_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "restore", "Load a backup into an empty cluster, or one prefix or the lost shards into a live one");
  const auto arguments = std::make_shared<RestoreArguments>();
  command.add_option("target", arguments->location, "The backup or archive: a directory or s3://BUCKET/PREFIX")
      ->required()
      ->check(check_target_location);
  add_transfer_options(command, arguments->transfer);
  CLI::Option* version =
      command.add_option("--version", arguments->version, "The version to restore; by default the newest")
          ->check(CLI::PositiveNumber);
  CLI::Option* time =
      command.add_option("--time", arguments->time, "The time to restore, in RFC 3339")->excludes(version);
  CLI::Option* prefix = add_bytes_option(command, "--prefix", arguments->prefix,
                                         "Replace only the keys that start with this, in one commit");
  arguments->prefix_option = prefix;
  add_tuple_flag(command, arguments->transfer.client, {prefix});
  CLI::Option* lost_shards =
      command
          .add_flag("--lost-shards", arguments->restores_lost_shards, "Recreate the shards that have no replica left")
          ->excludes(prefix, version, time);
  CLI::Option* follow =
      command
          .add_flag("--follow", arguments->follows_archive, "Keep a standby cluster current until `tillerkv promote`")
          ->excludes(prefix, lost_shards, version, time);
  command.add_flag("--yes", arguments->is_confirmed, "Confirm the changes of --prefix without a prompt");
  CLI::Option* force = command
                           .add_flag("--force", arguments->is_forced,
                                     "Restore although the backup lacks a lost range, --prefix can undo half of a "
                                     "trade, or --lost-shards lacks commits")
                           ->excludes(follow);
  CLI::Option* abort = command.add_flag("--abort", arguments->is_abort,
                                        "Delete the staged files of an interrupted restore, and free its prefix");
  add_part_option(command, arguments->part.index, arguments->part.count,
                  "Restore from N machines, each with the whole backup")
      ->excludes(prefix, lost_shards);
  command.add_flag("--verify-only", arguments->is_verification, "Check every file, and contact no cluster")
      ->excludes(prefix, lost_shards, follow, abort, force);
  set_action(command, [arguments](bool is_json) { return run_restore(*arguments, is_json); });
}

}  // namespace tillerkv::cli
