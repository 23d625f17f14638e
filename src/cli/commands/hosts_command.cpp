#include "cli/commands/commands.h"
#include "cli/support/client_options.h"
#include "cli/support/columns.h"
#include "cli/support/text.h"
#include "common/keys.h"

namespace tillerkv::cli {
namespace {

struct HostArguments {
  ClientArguments client;
  std::string actor_set;
  std::string actor_id;
};

Json describe_host(const LeaseRecord& lease) {
  return {{"name", encode_text(lease.name)}, {"value", encode_text(lease.value)}, {"lease_id", lease.id}};
}

Result<ExitCode> run_hosts(const HostArguments& arguments, bool is_json) {
  Result<Database> database = connect_client(arguments.client);
  RETURN_IF_ERROR(database);
  Result<std::vector<ActorHostRecord>> hosts =
      database->list_actor_hosts(arguments.actor_set, arguments.client.timeout).wait();
  RETURN_IF_ERROR(hosts);
  Json rows = Json::array();
  for (const ActorHostRecord& host : *hosts) {
    rows.push_back(describe_host(host.lease));
    rows.back().update({{"group_count", host.group_count}, {"is_draining", host.is_draining}});
    if (is_json) print_result(is_json, rows.back(), "");
  }
  if (rows.empty()) {
    print_diagnostic(fmt::format("the actor set {} has no live host", quote_key(arguments.actor_set)));
    return ExitCode::not_found;
  }
  if (!is_json)
    print_result(is_json, {}, format_columns(rows, {"name", "value", "lease_id", "group_count", "is_draining"}));
  return ExitCode::success;
}

Result<ExitCode> run_locate(const HostArguments& arguments, bool is_json) {
  Result<Database> database = connect_client(arguments.client);
  RETURN_IF_ERROR(database);
  Result<std::optional<LeaseRecord>> owner =
      database->locate_actor(arguments.actor_set, arguments.actor_id, arguments.client.timeout).wait();
  RETURN_IF_ERROR(owner);
  if (!*owner) {
    print_result(is_json, {{"name", nullptr}, {"value", nullptr}, {"lease_id", nullptr}}, "the actor has no live host");
    return ExitCode::not_found;
  }
  const Json host = describe_host(**owner);
  print_result(is_json, host, format_columns(Json::array({host}), {"name", "value", "lease_id"}));
  return ExitCode::success;
}

}  // namespace

void add_hosts_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("hosts", "List the live hosts of an actor set, and their numbers of groups");
  const auto arguments = std::make_shared<HostArguments>();
  add_bytes_option(command, "actor-set", arguments->actor_set, "The name of the actor set")->required();
  add_client_options(command, arguments->client);
  set_action(command, [arguments](bool is_json) { return run_hosts(*arguments, is_json); });
}

void add_locate_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("locate", "Print the host of an actor");
  const auto arguments = std::make_shared<HostArguments>();
  add_bytes_option(command, "actor-set", arguments->actor_set, "The name of the actor set")->required();
  add_bytes_option(command, "actor-id", arguments->actor_id, "The actor's ID")->required();
  add_client_options(command, arguments->client);
  set_action(command, [arguments](bool is_json) { return run_locate(*arguments, is_json); });
}

}  // namespace tillerkv::cli
