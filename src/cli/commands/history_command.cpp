#include "archive/archive_reader.h"
#include "archive/timestamps.h"
#include "cli/commands/commands.h"
#include "cli/support/change_output.h"
#include "cli/support/client_options.h"
#include "cli/support/local_path.h"
#include "client/feed/log_page.h"
#include "protocol/validation.h"

namespace tillerkv::cli {
namespace {

struct HistoryArguments {
  ClientArguments client;
  std::string location;
  std::string prefix;
  std::optional<std::string> since_time;
  std::optional<std::string> until_time;
};

std::vector<ChangeMutation> unpack_mutations(std::string_view packed, bool is_import) {
  const KeyRange user_range = get_prefix_range("");
  std::vector<ChangeMutation> mutations;
  visit_mutations(packed, [&](const Mutation& mutation) {
    client::append_clipped_mutation(mutation, user_range, is_import, mutations);
  });
  return mutations;
}

Result<void> print_commit(bool is_json, const ArchivedCommit& commit) {
  const Change change{commit.version, decltype(Change::commit_time)(std::chrono::milliseconds(commit.commit_time_ms)),
                      std::string(commit.client_id), std::string(commit.annotation),
                      unpack_mutations(commit.mutations, commit.is_import)};
  const std::vector<ChangeMutation> others = unpack_mutations(commit.outside_mutations, commit.is_import);
  if (is_json) {
    Json json = format_change_json(change);
    Json& list = json["other_mutations"] = Json::array();
    for (const ChangeMutation& mutation : others) list.push_back(format_mutation_json(mutation));
    fmt::print("{}\n", format_json(json));
  } else {
    fmt::print("{}\n", format_change_text(change));
    for (const ChangeMutation& mutation : others) fmt::print("also\t{}\n", format_mutation_text(mutation));
  }
  return {};
}

Result<Version> find_cursor(const ArchiveReader& reader, const std::optional<std::string>& time,
                            std::uint64_t offset_ms, Version default_version) {
  if (!time) return default_version;
  Result<std::uint64_t> time_ms = parse_time(*time);
  RETURN_IF_ERROR(time_ms);
  return reader.find_cursor_before_time(*time_ms + offset_ms);
}

Result<ExitCode> print_history(const HistoryArguments& arguments, bool is_json) {
  KeyRange range = get_prefix_range(arguments.prefix);
  if (arguments.client.has_tuple_keys) range.end = arguments.prefix + '\xff';
  RETURN_IF_ERROR(validate_range(range.begin, range.end));
  auto archive = ArchiveReader::open_archive(arguments.location);
  RETURN_IF_ERROR(archive);
  const ArchiveReader& reader = **archive;
  const ArchiveSummary summary = reader.get_summary();
  if (!summary.is_continuous) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is a one-time backup; only `backup --continuous` records commits", arguments.location);
  }
  Result<Version> after_version = find_cursor(reader, arguments.since_time, /*offset_ms=*/0, 0);
  RETURN_IF_ERROR(after_version);
  Result<Version> until_version = find_cursor(reader, arguments.until_time, /*offset_ms=*/1, UINT64_MAX);
  RETURN_IF_ERROR(until_version);
  const ArchiveReader::CommitVisitor visit_commit = std::bind_front(print_commit, is_json);
  for (Version previous_version = 0; const LogInterval& interval : summary.log_intervals) {
    if (previous_version != 0) {
      print_diagnostic(fmt::format("the archive lacks the commits of versions {} to {}", previous_version + 1,
                                   interval.after_version));
    }
    previous_version = interval.last_version;
    RETURN_IF_ERROR(reader.read_commits(range, std::max(*after_version, interval.after_version),
                                        std::min(*until_version, interval.last_version),
                                        OutsideMutations::keys_and_values, visit_commit, visit_commit));
  }
  print_diagnostic(fmt::format("read {} of the archive's {} bytes; its log spans versions {} to {}",
                               reader.get_fetched_bytes(), reader.get_stored_bytes(),
                               summary.log_intervals.front().after_version + 1,
                               summary.log_intervals.back().last_version));
  return ExitCode::success;
}

}  // namespace

void add_history_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("history", "Print the archived commits that wrote to a prefix, and what else they wrote");
  const auto arguments = std::make_shared<HistoryArguments>();
  command.add_option("target", arguments->location, "A continuous archive: a directory or s3://BUCKET/PREFIX")
      ->required()
      ->check(check_target_location);
  CLI::Option* prefix =
      add_bytes_option(command, "--prefix", arguments->prefix, "The keys that start with this; by default all");
  add_tuple_flag(command, arguments->client, {prefix});
  command.add_option("--since", arguments->since_time, "The earliest commit time, in RFC 3339")->type_name("TIME");
  command.add_option("--until", arguments->until_time, "The latest commit time, in RFC 3339")->type_name("TIME");
  set_action(command, [arguments](bool is_json) { return print_history(*arguments, is_json); });
}

}  // namespace tillerkv::cli
