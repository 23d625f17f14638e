#include <future>

#include "cli/commands.h"
#include "cli/metrics_endpoint.h"
#include "cli/process.h"
#include "cli/server.h"
#include "node/node_server.h"

namespace tillerkv::cli {
namespace {

struct NodeArguments {
  ServerArguments server{.listen_address = "127.0.0.1:7100"};
  NodeOptions options;
};

Result<ExitCode> run_node(NodeArguments arguments, bool is_json) {
  const Result<std::string> address = prepare_server(arguments.server);
  if (!address) return std::unexpected(address.error());
  const auto host = create_listening_host(arguments.server.listen_address);
  if (!host) return std::unexpected(host.error());
  arguments.options.cluster_id = arguments.server.cluster_id;
  arguments.options.address = *address;
  arguments.options.table_addresses = arguments.server.table_addresses;
  NodeServer server(**host, arguments.options);
  MetricsEndpoint metrics;
  RETURN_IF_ERROR(metrics.serve_node(arguments.server.metrics_address, server));

  serve_until_signal(**host, "node", *address, is_json);
  std::promise<void> completion;
  server.shut_down([&] { completion.set_value(); });
  completion.get_future().wait();
  (*host)->stop();
  return ExitCode::success;
}

}  // namespace

void add_node_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("node", "Run one engine node, which has no durable state");
  const auto arguments = std::make_shared<NodeArguments>();
  LeaderOptions& leader = arguments->options.leader;
  add_server_options(command, arguments->server, arguments->options.store.lease_duration);
  add_duration_option(command, "--conflict-retention", leader.conflict_retention, 1s,
                      "Age of the oldest snapshot from which a transaction can commit");
  add_mebibytes_option(command, "--conflict-memory-mib", leader.conflict_memory_bytes,
                       "Memory limit of the conflict index on a leader or standby");
  ManagementOptions& management = arguments->options.store.management;
  add_duration_option(command, "--dead-server-timeout", management.dead_server_timeout, 1s,
                      "Outage of a table server after which others take over its data");
  add_mebibytes_option(command, "--max-shard-mib", management.max_shard_bytes, "Size above which a shard is split");
  set_action(command, [arguments](bool is_json) { return run_node(*arguments, is_json); });
}

}  // namespace tillerkv::cli
