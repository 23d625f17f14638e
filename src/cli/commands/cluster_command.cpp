#include <fmt/ranges.h>

#include <filesystem>

#include "cli/commands/commands.h"
#include "cli/launcher/local_cluster.h"
#include "cli/launcher/test_cluster.h"
#include "cli/support/local_path.h"
#include "cli/support/options.h"
#include "cli/support/process.h"

namespace tillerkv::cli {
namespace {

Result<ExitCode> run_cluster(ClusterArguments arguments, bool is_json) {
  prepare_process();
  arguments.directory = std::filesystem::weakly_canonical(std::filesystem::absolute(arguments.directory));
  Result<Descriptor> lock = lock_directory(arguments.directory);
  RETURN_IF_ERROR(lock);
  Result<ClusterRecord> record = load_cluster_record(arguments.directory);
  RETURN_IF_ERROR(record);
  if (arguments.table_count != 0) {
    if (record->is_initialized && arguments.table_count < record->table_count) {
      print_diagnostic(fmt::format("--tables {} omits servers of the last run, which had {}", arguments.table_count,
                                   record->table_count));
    }
    record->table_count = arguments.table_count;
  }
  const int port_count = (arguments.node_count + record->table_count) * (arguments.has_metrics ? 2 : 1);
  if (const int last_port = arguments.base_port + port_count - 1; last_port > UINT16_MAX) {
    return make_error(ErrorCode::invalid_argument, "--base-port {} needs ports through {}", arguments.base_port,
                      last_port);
  }
  const int table_count = record->table_count;
  LocalCluster cluster(arguments, std::move(*record));
  // There is no deadline: an operator may have to act on the problems that are printed.
  RETURN_IF_ERROR(cluster.start_cluster(Instant::max()));
  if (cluster.is_terminating()) return ExitCode::success;

  const std::string addresses = fmt::format("{}", fmt::join(cluster.get_node_addresses(), ","));
  const std::string tls_option = arguments.uses_tls ? " --tls-dir " + get_default_tls_directory() : "";
  print_result(is_json, {{"state", "ready"}, {"addresses", addresses}, {"data_dir", arguments.directory}},
               fmt::format("ready: --addresses {}{} ({} table servers, data in {})", addresses, tls_option, table_count,
                           arguments.directory));
  while (!cluster.is_terminating()) cluster.wait_for_next_poll();
  return ExitCode::success;
}

void add_test_cluster_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("test-cluster", "Run a cluster with free ports and temporary data until standard input ends");
  command.footer("Prints the addresses as JSON. Each line of standard input kills the leader.");
  set_action(command, [](bool /*is_json*/) { return run_test_cluster(); });
}

}  // namespace

void add_cluster_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("cluster", "Run a whole cluster on this machine, one process per server");
  const auto arguments = std::make_shared<ClusterArguments>();
  command.add_option("--nodes", arguments->node_count, "Node count")->check(CLI::Range(1, 1000));
  command.add_option("--tables", arguments->table_count, "Table server count; by default 3, or as in the last run")
      ->check(CLI::Range(1, 1000))
      ->default_str("");
  command
      .add_option("--zones", arguments->zone_count,
                  "Assign zone-0, zone-1, ... to the servers in turn; by default none, or as in the last run")
      ->check(CLI::Range(0, 1000))
      ->default_str("");
  add_log_replicas_option(command, arguments->log_replica_count);
  command.add_option("--data-dir", arguments->directory, "Directory for data and logs; existing data is reused")
      ->check(check_local_path);
  command.add_option("--base-port", arguments->base_port, "Node i listens on this port + i; the table servers follow")
      ->check(CLI::Range(1, UINT16_MAX));
  command.add_flag("--metrics", arguments->has_metrics,
                   "Serve metrics and health checks on the ports after the table servers'");
  add_duration_option(command, "--lease-ms", arguments->lease_duration, 1ms, "Lease duration");
  command.add_flag("--tls", arguments->uses_tls, "Use TLS, with certificates in the subdirectory tls of --data-dir");
  command.add_option("--node-arg", arguments->node_arguments, "An argument for every node, as --node-arg=--verbose")
      ->default_str("")
      ->take_all();
  command.add_option("--table-arg", arguments->table_arguments, "An argument for every table server")
      ->default_str("")
      ->take_all();
  set_action(command, [arguments](bool is_json) { return run_cluster(*arguments, is_json); });
  add_test_cluster_command(app);
}

}  // namespace tillerkv::cli
