#include <fmt/ranges.h>

#include <thread>

#include "cli/admin/initialization.h"
#include "cli/commands/commands.h"
#include "cli/support/options.h"

namespace tillerkv::cli {
namespace {

struct InitArguments {
  std::string cluster_id;
  std::vector<std::string> table_addresses;
  int log_replica_count = 0;
  Duration timeout = 10s;
};

Result<ExitCode> run_init(const InitArguments& arguments, bool is_json) {
  const Instant deadline = std::chrono::steady_clock::now() + arguments.timeout;
  while (true) {
    const auto topology = initialize_cluster(arguments.cluster_id, arguments.table_addresses,
                                             arguments.log_replica_count, arguments.timeout);
    if (topology) {
      print_result(is_json, {{"cluster_id", arguments.cluster_id}, {"log_members", topology->log_members()}},
                   fmt::format("created cluster {} with the log on {}", arguments.cluster_id,
                               fmt::join(topology->log_members(), ", ")));
      return ExitCode::success;
    }
    const ErrorCode code = topology.error().code;
    if ((code != ErrorCode::unavailable && code != ErrorCode::timeout) ||
        std::chrono::steady_clock::now() >= deadline) {
      return std::unexpected(topology.error());
    }
    std::this_thread::sleep_for(100ms);
  }
}

}  // namespace

void add_init_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("init", "Create a cluster on running, empty table servers");
  const auto arguments = std::make_shared<InitArguments>();
  add_cluster_id_option(command, arguments->cluster_id);
  add_addresses_option(command, "--tables", arguments->table_addresses, "Every table server; the first hold the log")
      ->required();
  add_log_replicas_option(command, arguments->log_replica_count);
  add_duration_option(command, "--timeout", arguments->timeout, 1s, "How long to wait for the servers");
  set_action(command, [arguments](bool is_json) { return run_init(*arguments, is_json); });
}

}  // namespace tillerkv::cli
