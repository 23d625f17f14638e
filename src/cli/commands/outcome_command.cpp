#include "cli/commands/commands.h"
#include "cli/support/client_options.h"

namespace tillerkv::cli {
namespace {

struct OutcomeArguments {
  ClientArguments client;
  std::string client_id;
  std::uint64_t sequence = 0;
};

Result<ExitCode> run_outcome(const OutcomeArguments& arguments, bool is_json) {
  Result<Database> database = connect_client(arguments.client);
  RETURN_IF_ERROR(database);
  Result<Outcome> outcome =
      database->get_outcome(arguments.client_id, arguments.sequence, arguments.client.timeout).wait();
  RETURN_IF_ERROR(outcome);
  if (!outcome->is_committed) {
    print_result(is_json, {{"is_committed", false}, {"version", nullptr}}, "not committed");
    return ExitCode::not_found;
  }
  print_result(is_json, {{"is_committed", true}, {"version", outcome->version}},
               fmt::format("committed at version {}", outcome->version));
  return ExitCode::success;
}

}  // namespace

void add_outcome_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("outcome", "Print whether a commit took effect; aborts it if it is undecided");
  const auto arguments = std::make_shared<OutcomeArguments>();
  add_bytes_option(command, "client-id", arguments->client_id, "The commit's client ID")->required();
  add_positive_option(command, "sequence", arguments->sequence, "The commit's sequence number", UINT64_MAX)->required();
  add_client_options(command, arguments->client);
  set_action(command, [arguments](bool is_json) { return run_outcome(*arguments, is_json); });
}

}  // namespace tillerkv::cli
