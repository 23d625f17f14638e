#include <fmt/ranges.h>

#include "cli/admin/topology_change.h"
#include "cli/commands/commands.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

struct ResizeLogArguments {
  ChangeArguments change;
  int member_count = 0;
};

Progress describe_progress(int member_count, const ClusterState& state, std::uint64_t request_index) {
  const proto::Topology& topology = state.topology;
  if (get_target_log_size(topology) != member_count) {
    if (topology.index() <= request_index) return "waiting for a node";
    return make_error(ErrorCode::conflict, "a later request has set the log size to {}", get_target_log_size(topology));
  }
  if (!topology.log_learners().empty())
    return fmt::format("copying the log to {}", fmt::join(topology.log_learners(), ", "));
  if (is_log_changing(topology)) return "waiting until the table servers have stored the change";
  if (topology.log_members_size() != member_count) return "waiting for working table servers";
  return std::nullopt;
}

Result<ExitCode> run_resize_log(const ResizeLogArguments& arguments, bool is_json) {
  proto::AdminRequest request;
  request.set_resize_log(arguments.member_count);
  const auto is_complete = change_topology(arguments.change, request, /*server_name=*/"",
                                           std::bind_front(describe_progress, arguments.member_count));
  RETURN_IF_ERROR(is_complete);
  print_result(is_json, {{"log_replica_count", arguments.member_count}, {"is_complete", *is_complete}},
               fmt::format("the log {} {} replicas", *is_complete ? "has" : "is changing to", arguments.member_count));
  return ExitCode::success;
}

}  // namespace

void add_resize_log_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("resize-log", "Change the number of log replicas");
  const auto arguments = std::make_shared<ResizeLogArguments>();
  command.add_option("count", arguments->member_count, "3 tolerate one failure, and 5 tolerate two")
      ->required()
      ->check(CLI::IsMember({kMinLogReplicaCount, kMaxLogReplicaCount}));
  add_change_options(command, arguments->change);
  set_action(command, [arguments](bool is_json) { return run_resize_log(*arguments, is_json); });
}

}  // namespace tillerkv::cli
