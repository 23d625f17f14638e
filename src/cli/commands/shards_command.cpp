#include "cli/admin/shard_health.h"
#include "cli/commands/commands.h"
#include "cli/support/columns.h"
#include "cli/support/options.h"
#include "cli/support/text.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

struct ShardsArguments {
  std::vector<std::string> node_addresses;
  std::vector<std::string> table_addresses;
  Duration timeout = 500ms;
};

Json describe_shard(const ClusterState& state, int index) {
  const proto::Shard& shard = state.topology.shards(index);
  const std::optional<std::uint64_t> size_bytes = find_shard_size(state, index);
  return {{"begin", encode_text(shard.begin())},
          {"end", encode_text(get_shard_end(state.topology, index))},
          {"size_bytes", size_bytes ? Json(*size_bytes) : Json()},
          {"replicas", std::vector(shard.replicas().begin(), shard.replicas().end())},
          {"readable_replicas", list_readable_replicas(state, index)},
          {"incoming", std::vector(shard.incoming().begin(), shard.incoming().end())},
          {"is_lost", shard.is_lost()}};
}

Result<ExitCode> run_shards(const ShardsArguments& arguments, bool is_json) {
  const ClusterState state =
      collect_cluster_state(arguments.node_addresses, arguments.table_addresses, arguments.timeout);
  if (state.topology.shards().empty())
    return make_error(ErrorCode::unavailable, "no server that replied knows the shard map");
  Json shards = Json::array();
  for (int index = 0; index < state.topology.shards_size(); ++index) shards.push_back(describe_shard(state, index));
  if (is_json) {
    for (const Json& shard : shards) print_result(is_json, shard, "");
  } else {
    print_result(is_json, {},
                 format_columns(shards, {"begin", "end", "size_bytes", "replicas", "incoming", "is_lost"}));
  }
  return ExitCode::success;
}

}  // namespace

void add_shards_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("shards", "List the shards and their replicas; needs no leader or quorum");
  const auto arguments = std::make_shared<ShardsArguments>();
  add_node_addresses_option(command, arguments->node_addresses);
  add_addresses_option(command, "--tables", arguments->table_addresses, "Table servers to ask even if no node replies");
  add_duration_option(command, "--timeout", arguments->timeout, 1s, "How long to wait for each server");
  set_action(command, [arguments](bool is_json) { return run_shards(*arguments, is_json); });
}

}  // namespace tillerkv::cli
