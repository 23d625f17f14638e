#include "cli/admin/cluster_scrub.h"
#include "cli/commands/commands.h"
#include "cli/support/options.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kStatusTimeout = 2s;

struct ScrubArguments {
  std::vector<std::string> node_addresses;
  std::string prefix;
  Duration timeout = 24h;
};

Result<ExitCode> run_scrub(const ScrubArguments& arguments, bool is_json) {
  if (arguments.prefix >= kSystemKeyBegin) {
    return make_error(ErrorCode::invalid_argument, "--prefix {} names system keys; omit it to include them",
                      quote_key(arguments.prefix));
  }
  const ClusterState state = collect_cluster_state(arguments.node_addresses, {}, kStatusTimeout);
  if (state.topology.servers().empty()) {
    return make_error(ErrorCode::unavailable, "no node that replied knows the table servers");
  }
  const KeyRange range =
      arguments.prefix.empty() ? KeyRange{"", std::string(kKeySpaceEnd)} : get_prefix_range(arguments.prefix);
  const ScrubResult result = scrub_cluster(state, range, arguments.timeout);
  const auto& [counts, errors] = result;
  const bool is_complete = result.is_complete();
  std::string text = fmt::format(
      "verified {} bytes of files and compared {} bytes of rows\n{} damaged file(s), {} repaired range(s) that "
      "differed, {} range(s) on which no two replicas agree, {} range(s) without a replica to compare",
      counts.verified_file_bytes(), counts.compared_bytes(), counts.damaged_file_count(),
      counts.divergent_range_count(), counts.disputed_range_count(), counts.skipped_range_count());
  for (const auto& [name, message] : errors) text += fmt::format("\nincomplete on {}: {}", name, message);
  print_result(is_json,
               {{"is_complete", is_complete},
                {"verified_file_bytes", counts.verified_file_bytes()},
                {"compared_bytes", counts.compared_bytes()},
                {"damaged_file_count", counts.damaged_file_count()},
                {"divergent_range_count", counts.divergent_range_count()},
                {"disputed_range_count", counts.disputed_range_count()},
                {"skipped_range_count", counts.skipped_range_count()},
                {"errors", errors}},
               text);
  if (counts.disputed_range_count() > 0) return ExitCode::verification_failure;
  return is_complete ? ExitCode::success : ExitCode::unavailable;
}

}  // namespace

void add_scrub_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("scrub", "Verify the files of all replicas, compare their rows, and repair them");
  const auto arguments = std::make_shared<ScrubArguments>();
  add_node_addresses_option(command, arguments->node_addresses);
  add_bytes_option(command, "--prefix", arguments->prefix, "Only the keys that start with this");
  add_duration_option(command, "--timeout", arguments->timeout, 1s, "How long each server may take");
  set_action(command, [arguments](bool is_json) { return run_scrub(*arguments, is_json); });
}

}  // namespace tillerkv::cli
