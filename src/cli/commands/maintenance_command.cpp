#include "cli/admin/topology_change.h"
#include "cli/commands/commands.h"

namespace tillerkv::cli {
namespace {

struct MaintenanceArguments {
  ChangeArguments change{.skips_waiting = true};
  std::string name;
  std::uint32_t duration_seconds = 0;
};

Result<ExitCode> run_maintenance(const MaintenanceArguments& arguments, bool is_json) {
  proto::AdminRequest request;
  request.mutable_maintenance()->set_name(arguments.name);
  request.mutable_maintenance()->set_duration_ms(std::uint64_t{arguments.duration_seconds} * 1000);
  RETURN_IF_ERROR(change_topology(arguments.change, request, arguments.name, {}));
  print_result(is_json, {{"name", arguments.name}, {"duration_seconds", arguments.duration_seconds}},
               arguments.duration_seconds == 0
                   ? arguments.name + " is not in maintenance"
                   : fmt::format("{} is in maintenance for {} s", arguments.name, arguments.duration_seconds));
  return ExitCode::success;
}

}  // namespace

void add_maintenance_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("maintenance", "Expect a table server or a zone back, and rebuild nothing meanwhile");
  const auto arguments = std::make_shared<MaintenanceArguments>();
  add_identifier_option(command, "name", arguments->name, "The table server or zone")->required();
  command.add_option("--duration", arguments->duration_seconds, "Seconds from now; 0 ends the maintenance")
      ->required()
      ->default_str("");
  add_request_options(command, arguments->change);
  set_action(command, [arguments](bool is_json) { return run_maintenance(*arguments, is_json); });
}

}  // namespace tillerkv::cli
