#include "cli/admin/shard_health.h"
#include "cli/admin/topology_change.h"
#include "cli/commands/commands.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

struct DrainArguments {
  ChangeArguments change;
  std::string name;
  bool cancels_drain = false;
  bool is_forced = false;
};

// Returns the replicas that are not declared lost, of the unreadable shards of server `name`.
std::set<std::string> list_blocking_servers(const std::string& name, const ClusterState& state) {
  std::set<std::string> names;
  for (int index = 0; index < state.topology.shards_size(); ++index) {
    const auto& replicas = state.topology.shards(index).replicas();
    if (contains_name(replicas, name) && list_readable_replicas(state, index).empty())
      names.insert(replicas.begin(), replicas.end());
  }
  std::erase_if(names,
                [&](const std::string& replica) { return find_server(state.topology, replica)->is_disk_lost(); });
  return names;
}

Progress describe_progress(const std::string& name, const ClusterState& state, std::uint64_t request_index) {
  const proto::Server* server = find_server(state.topology, name);
  if (server == nullptr) return std::nullopt;
  if (!server->is_draining() && state.topology.index() > request_index) {
    return make_error(ErrorCode::conflict, "the drain of {} was canceled", name);
  }
  if (std::string text = describe_missing_space(state, name); !text.empty()) return text;
  const auto shard_count = std::ranges::count_if(
      state.topology.shards(), [&](const proto::Shard& shard) { return is_shard_assigned(shard, name); });
  std::uint64_t copied_bytes = 0;
  for (const auto& [table_name, table] : state.tables) copied_bytes += table.shard ? table.shard->copied_bytes() : 0;
  return fmt::format("{} still holds {} shard(s){}; the servers have copied {} MiB", name, shard_count,
                     contains_name(state.topology.log_members(), name) ? " and the log" : "", copied_bytes >> 20);
}

Result<ExitCode> cancel_drain(DrainArguments arguments, bool is_json) {
  proto::AdminRequest request;
  request.set_cancel_drain(arguments.name);
  arguments.change.skips_waiting = true;
  RETURN_IF_ERROR(change_topology(arguments.change, request, arguments.name, {}));
  print_result(is_json, {{"name", arguments.name}, {"is_canceled", true}}, arguments.name + " is not draining");
  return ExitCode::success;
}

Result<ExitCode> run_drain(const DrainArguments& arguments, bool is_json) {
  if (arguments.cancels_drain) return cancel_drain(arguments, is_json);
  const std::string& name = arguments.name;
  proto::AdminRequest request;
  arguments.is_forced ? request.set_force_drain(name) : request.set_drain_server(name);
  std::set<std::string> blocking_names;
  const auto is_complete = change_topology(
      arguments.change, request, name, [&](const ClusterState& state, std::uint64_t request_index) -> Progress {
        if (const proto::Server* server = find_server(state.topology, name); server && server->is_disk_lost()) {
          blocking_names = list_blocking_servers(name, state);
        }
        return blocking_names.empty() ? describe_progress(name, state, request_index) : std::nullopt;
      });
  if (!is_complete) return std::unexpected(is_complete.error());
  if (!blocking_names.empty()) {
    print_result(
        is_json, {{"name", name}, {"is_complete", false}, {"blocking_servers", blocking_names}},
        fmt::format("the disk of {} is declared lost. Its drain ends once {} return or are drained with --force", name,
                    fmt::join(blocking_names, ", ")));
    return ExitCode::success;
  }
  print_result(is_json, {{"name", name}, {"is_complete", *is_complete}},
               name + (*is_complete ? " is drained and can be stopped" : " is draining"));
  return ExitCode::success;
}

}  // namespace

void add_drain_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("drain", "Move the shards and the log off a table server, and remove it");
  const auto arguments = std::make_shared<DrainArguments>();
  add_identifier_option(command, "name", arguments->name, "The table server")->required();
  CLI::Option* cancel =
      command.add_flag("--cancel", arguments->cancels_drain, "Cancel the drain; the server keeps what it still holds");
  command
      .add_flag("--force", arguments->is_forced,
                "Declare its disk lost; a shard whose disks are all lost is given up for good")
      ->excludes(cancel);
  add_change_options(command, arguments->change);
  set_action(command, [arguments](bool is_json) { return run_drain(*arguments, is_json); });
}

}  // namespace tillerkv::cli
