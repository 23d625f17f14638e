#include <fmt/ranges.h>

#include <thread>

#include "cli/admin/diagnosis.h"
#include "cli/commands/commands.h"
#include "cli/support/options.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kQueryTimeout = 2s;
constexpr Duration kPollInterval = 100ms;

struct WaitArguments {
  std::vector<std::string> node_addresses;
  Duration timeout = 300s;
};

// A shard replica that has just restarted is no problem, and yet cannot serve the reads of one that stops.
void add_lagging_replicas(const ClusterState& state, Version required_version, std::vector<std::string>& problems) {
  for (const auto& [name, table] : state.tables) {
    if (table.shard && table.shard->applied_point().version() < required_version) {
      problems.push_back(fmt::format("table server {} has applied version {} of {}", name,
                                     table.shard->applied_point().version(), required_version));
    }
  }
}

Result<ExitCode> run_wait(const WaitArguments& arguments, bool is_json) {
  const Instant start_time = std::chrono::steady_clock::now();
  // The committed version at the previous poll, so that success proves a lag of less than one poll.
  std::optional<Version> required_version;
  for (WaitReporter reporter;; std::this_thread::sleep_for(kPollInterval)) {
    const ClusterState state = collect_cluster_state(arguments.node_addresses, {}, kQueryTimeout);
    std::vector<std::string> problems = list_problems(state);
    if (required_version) add_lagging_replicas(state, *required_version, problems);
    if (problems.empty() && required_version) break;
    if (const auto leader = find_leader(state)) required_version = state.nodes.at(*leader)->known_point().version();
    if (!problems.empty() && std::chrono::steady_clock::now() >= start_time + arguments.timeout) {
      return make_error(ErrorCode::timeout, "the cluster is not healthy: {}", fmt::join(problems, "; "));
    }
    reporter.report_problems(problems);
  }
  print_result(is_json, {{"state", "healthy"}}, "healthy");
  return ExitCode::success;
}

}  // namespace

void add_wait_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("wait", "Wait until every server is up and has caught up, as after a restart");
  const auto arguments = std::make_shared<WaitArguments>();
  add_node_addresses_option(command, arguments->node_addresses)->description("Nodes; each of them must be up");
  add_duration_option(command, "--timeout", arguments->timeout, 1s, "How long to wait");
  set_action(command, [arguments](bool is_json) { return run_wait(*arguments, is_json); });
}

}  // namespace tillerkv::cli
