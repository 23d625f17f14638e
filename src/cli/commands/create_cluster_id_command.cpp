#include "cli/commands/commands.h"
#include "cli/support/cluster_ids.h"
#include "cli/support/log_location.h"
#include "cli/support/options.h"

namespace tillerkv::cli {
namespace {

struct ClusterIdArguments {
  std::string name;
  std::string data_directory;
  std::string log_directory;
};

Result<std::string> determine_cluster_id(const ClusterIdArguments& arguments) {
  if (!arguments.name.empty()) return generate_cluster_id(arguments.name);
  if (arguments.data_directory.empty())
    return make_error(ErrorCode::invalid_argument, "NAME or --data-dir is required");
  Result<std::string> cluster_id = read_cluster_id(
      arguments.log_directory.empty() ? find_log_directory(arguments.data_directory) : arguments.log_directory);
  if (cluster_id) return cluster_id;
  return make_error(cluster_id.error().code,
                    "{}; give the --data-dir and any --log-dir of a table server with an intact log",
                    cluster_id.error().message);
}

Result<ExitCode> print_cluster_id(const ClusterIdArguments& arguments, bool is_json) {
  const Result<std::string> cluster_id = determine_cluster_id(arguments);
  RETURN_IF_ERROR(cluster_id);
  print_result(is_json, {{"cluster_id", *cluster_id}}, *cluster_id);
  return ExitCode::success;
}

}  // namespace

void add_create_cluster_id_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("create-cluster-id", "Print the --cluster-id for a new cluster, or of existing data");
  const auto arguments = std::make_shared<ClusterIdArguments>();
  CLI::Option* name = add_identifier_option(command, "name", arguments->name, "The name of a new cluster");
  CLI::Option* data_directory =
      command
          .add_option("--data-dir", arguments->data_directory, "Print the ID of this table server's cluster instead")
          ->check(CLI::ExistingDirectory)
          ->excludes(name);
  command.add_option("--log-dir", arguments->log_directory, "As given to that table server")
      ->check(CLI::ExistingDirectory)
      ->needs(data_directory);
  set_action(command, [arguments](bool is_json) { return print_cluster_id(*arguments, is_json); });
}

}  // namespace tillerkv::cli
