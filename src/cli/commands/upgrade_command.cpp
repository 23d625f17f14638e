#include "cli/admin/topology_change.h"
#include "cli/commands/commands.h"
#include "protocol/cluster_version.h"

namespace tillerkv::cli {
namespace {

Result<ExitCode> run_upgrade(const ChangeArguments& arguments, bool is_json) {
  const ClusterVersion version = get_max_cluster_version();
  proto::AdminRequest request;
  request.set_raise_cluster_version(version);
  RETURN_IF_ERROR(change_topology(arguments, request, /*server_name=*/"", {}));
  print_result(is_json, {{"cluster_version", version}}, fmt::format("the cluster version is {}", version));
  return ExitCode::success;
}

}  // namespace

void add_upgrade_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "upgrade", "Raise the cluster version to that of this release; older releases then cannot run");
  // The reply follows the commit, so nothing remains to wait for.
  const auto arguments = std::make_shared<ChangeArguments>(ChangeArguments{.skips_waiting = true});
  add_node_addresses_option(command, arguments->node_addresses);
  add_duration_option(command, "--timeout", arguments->timeout, 1s, "How long to wait for the request to be accepted");
  set_action(command, [arguments](bool is_json) { return run_upgrade(*arguments, is_json); });
}

}  // namespace tillerkv::cli
