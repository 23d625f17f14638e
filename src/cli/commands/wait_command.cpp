#include <fmt/ranges.h>

#include <thread>

#include "cli/admin/diagnosis.h"
#include "cli/admin/query_set.h"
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

Result<ExitCode> run_wait(const WaitArguments& arguments, bool is_json) {
  const Instant start_time = std::chrono::steady_clock::now();
  QuerySet queries("", kQueryTimeout);
  for (WaitReporter reporter;; std::this_thread::sleep_for(kPollInterval)) {
    const ClusterState state = collect_cluster_state(queries, {.node_addresses = arguments.node_addresses});
    const std::vector<std::string> problems = list_problems(state);
    if (problems.empty()) break;
    if (const auto refusal = find_table_refusal(state); refusal && refusal->code == ErrorCode::permission_denied) {
      return make_error(refusal->code, "{}", fmt::join(problems, "; "));
    }
    if (std::chrono::steady_clock::now() >= start_time + arguments.timeout) {
      return make_error(ErrorCode::timeout, "the cluster is not healthy: {}", fmt::join(problems, "; "));
    }
    reporter.report_problems(problems);
  }
  print_result(is_json, {{"state", "healthy"}}, "healthy");
  return ExitCode::success;
}

}  // namespace

void add_wait_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("wait", "Wait until `status` shows no problem, as after a restart");
  const auto arguments = std::make_shared<WaitArguments>();
  add_node_addresses_option(command, arguments->node_addresses)->description("Nodes; each of them must be up");
  add_duration_option(command, "--timeout", arguments->timeout, 1s, "How long to wait");
  set_action(command, [arguments](bool is_json) { return run_wait(*arguments, is_json); });
}

}  // namespace tillerkv::cli
