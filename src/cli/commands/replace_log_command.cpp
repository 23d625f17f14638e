#include "cli/admin/topology_change.h"
#include "cli/commands/commands.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

struct ReplaceLogArguments {
  ChangeArguments change;
  std::string old_name;
  std::string new_name;
};

Progress describe_progress(const ReplaceLogArguments& arguments, const ClusterState& state,
                           std::uint64_t request_index) {
  const auto& members = state.topology.log_members();
  const bool is_member = contains_name(members, arguments.new_name);
  if (is_member && !contains_name(members, arguments.old_name)) return std::nullopt;
  const bool is_running = contains_name(state.topology.log_outgoing(), arguments.old_name) &&
                          (is_member || contains_name(state.topology.log_learners(), arguments.new_name));
  if (!is_running && state.topology.index() > request_index) {
    return make_error(ErrorCode::conflict,
                      "the replacement of {} was canceled: {} is dead or draining, or another request has replaced it",
                      arguments.old_name, arguments.new_name);
  }
  if (is_member) return fmt::format("{} is a log member; removing {}", arguments.new_name, arguments.old_name);
  const auto table = state.tables.find(arguments.new_name);
  if (table == state.tables.end() || !table->second.log) return arguments.new_name + " is unreachable";
  return fmt::format("{} has copied the log through index {}", arguments.new_name, table->second.log->last_index());
}

Result<ExitCode> run_replace_log(const ReplaceLogArguments& arguments, bool is_json) {
  proto::AdminRequest request;
  request.mutable_replace_log()->set_old_name(arguments.old_name);
  request.mutable_replace_log()->set_new_name(arguments.new_name);
  const auto is_complete =
      change_topology(arguments.change, request, arguments.old_name, std::bind_front(describe_progress, arguments));
  if (!is_complete) return std::unexpected(is_complete.error());
  print_result(is_json,
               {{"old_name", arguments.old_name}, {"new_name", arguments.new_name}, {"is_complete", *is_complete}},
               fmt::format("{} {} {} as a log replica", arguments.new_name,
                           *is_complete ? "has replaced" : "is replacing", arguments.old_name));
  return ExitCode::success;
}

}  // namespace

void add_replace_log_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("replace-log", "Move a log replica to another table server");
  const auto arguments = std::make_shared<ReplaceLogArguments>();
  add_identifier_option(command, "old", arguments->old_name, "A log member, running or not")->required();
  add_identifier_option(command, "new", arguments->new_name, "A running table server")->required();
  add_change_options(command, arguments->change);
  set_action(command, [arguments](bool is_json) { return run_replace_log(*arguments, is_json); });
}

}  // namespace tillerkv::cli
