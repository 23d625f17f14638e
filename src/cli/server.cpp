#include "cli/server.h"

#include "cli/metrics_endpoint.h"
#include "cli/process.h"
#include "common/logging.h"
#include "runtime/address.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kShutdownTimeout = 8s;

}  // namespace

void add_server_options(CLI::App& command, ServerArguments& arguments, Duration& lease_duration) {
  command.add_option("--listen", arguments.listen_address, "Address to listen on")->type_name("HOST:PORT");
  command.add_option("--advertise", arguments.advertised_address, "Address for other processes; by default --listen")
      ->type_name("HOST:PORT");
  MetricsEndpoint::add_option(command, arguments.metrics_address);
  add_identifier_option(command, "--cluster-id", arguments.cluster_id, "The same on every server")->required();
  add_addresses_option(command, "--tables", arguments.table_addresses, "Table servers; list all that hold the log")
      ->required();
  add_duration_option(command, "--lease-ms", lease_duration, 1ms, "Lease duration; the same on every server");
  command.add_flag("--verbose", arguments.is_verbose, "Also log debug messages");
}

Result<std::string> prepare_server(const ServerArguments& arguments) {
  prepare_process();
  set_log_level(arguments.is_verbose ? LogLevel::debug : LogLevel::info);
  RETURN_IF_ERROR(parse_address(arguments.listen_address));
  const std::string& text =
      arguments.advertised_address.empty() ? arguments.listen_address : arguments.advertised_address;
  const Result<Address> address = parse_address(text);
  if (!address) return std::unexpected(address.error());
  if (address->host == "0.0.0.0" || address->host == "::" || address->port == 0) {
    return make_error(ErrorCode::invalid_argument, "other processes cannot connect to {}: set --advertise", text);
  }
  return text;
}

void serve_until_signal(AsioHost& host, std::string_view role, const std::string& address, bool is_json) {
  host.start();
  print_result(is_json, {{"role", role}, {"address", address}, {"pid", ::getpid()}},
               fmt::format("{} is listening at {} with pid {}", role, address, ::getpid()));
  wait_for_termination_signal();
  LOG_INFO("shutting down");
  std::thread([] {
    std::this_thread::sleep_for(kShutdownTimeout);
    LOG_WARNING("exiting because the shutdown took more than {} ms", to_milliseconds(kShutdownTimeout));
    std::_Exit(static_cast<int>(ExitCode::failure));
  }).detach();
}

}  // namespace tillerkv::cli
