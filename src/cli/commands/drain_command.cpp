#include "cli/admin/topology_change.h"
#include "cli/commands/commands.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

struct DrainArguments {
  ChangeArguments change;
  std::string name;
};

std::optional<std::string> describe_progress(const std::string& name, const ClusterState& state) {
  if (find_server(state.topology, name) == nullptr) return std::nullopt;
  const auto shard_count = std::ranges::count_if(
      state.topology.shards(), [&](const proto::Shard& shard) { return is_shard_assigned(shard, name); });
  std::uint64_t copied_bytes = 0;
  for (const auto& [table_name, table] : state.tables) copied_bytes += table.shard ? table.shard->copied_bytes() : 0;
  return fmt::format("{} still holds {} shard(s){}; the servers have copied {} MiB", name, shard_count,
                     contains_name(state.topology.log_members(), name) ? " and the log" : "", copied_bytes >> 20);
}

Result<ExitCode> run_drain(const DrainArguments& arguments, bool is_json) {
  const std::string& name = arguments.name;
  proto::AdminRequest request;
  request.set_drain_server(name);
  const auto is_complete = change_topology(arguments.change, request, std::bind_front(describe_progress, name));
  if (!is_complete) return std::unexpected(is_complete.error());
  print_result(is_json, {{"name", name}, {"is_complete", *is_complete}},
               name + (*is_complete ? " is drained and can be stopped" : " is draining"));
  return ExitCode::success;
}

}  // namespace

void add_drain_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("drain", "Move the shards and the log off a table server, and remove it");
  const auto arguments = std::make_shared<DrainArguments>();
  add_identifier_option(command, "name", arguments->name, "The table server")->required();
  add_change_options(command, arguments->change);
  set_action(command, [arguments](bool is_json) { return run_drain(*arguments, is_json); });
}

}  // namespace tillerkv::cli
