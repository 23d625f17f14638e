#include "cli/commands/server.h"

#include <sys/resource.h>

#include "cli/admin/query_set.h"
#include "cli/commands/metrics_endpoint.h"
#include "cli/support/config_file.h"
#include "cli/support/memory_holder.h"
#include "cli/support/process.h"
#include "common/detached_thread.h"
#include "common/logging.h"
#include "protocol/cluster_version.h"
#include "runtime/address.h"
#include "runtime/connector.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kShutdownTimeout = 8s;
// A server that this check misses is harmless: release 0.3.0 is refused by each channel, and 0.4.0 supports version 4.
constexpr Duration kUpgradeCheckTimeout = 2s;

HostOptions get_host_options(const ServerArguments& arguments) {
  return {.listen_address = arguments.listen_address,
          .is_insecure = arguments.is_insecure,
          .limits = {.max_client_count = arguments.max_client_count},
          .busy_poll_duration = std::chrono::microseconds(arguments.busy_poll_us),
          .prioritized_loop_name = "lease"};
}

// The default handler writes to standard error itself, so a full pipe would leave the server running without a thread.
[[noreturn]] void abort_on_exception() {
  std::string description = "no standard exception is active";
  try {
    if (const std::exception_ptr exception = std::current_exception()) std::rethrow_exception(exception);
  } catch (const std::exception& error) {
    description = error.what();
  } catch (...) {  // NOLINT(bugprone-empty-catch): the description stays.
  }
  write_fatal_log("terminating: " + description);
  std::abort();
}

}  // namespace

void add_server_options(CLI::App& command, ServerArguments& arguments, Duration& lease_duration) {
  add_config_options(command);
  add_address_option(command, "--listen", arguments.listen_address, "Address to listen on");
  add_address_option(command, "--advertise", arguments.advertised_address,
                     "Address for other processes; by default --listen");
  MetricsEndpoint::add_option(command, arguments.metrics_address);
  add_cluster_id_option(command, arguments.cluster_id);
  add_identifier_option(command, "--zone", arguments.zone,
                        "Failure domain, such as an availability zone; by default the server alone");
  add_addresses_option(command, "--tables", arguments.table_addresses, "Table servers; list all that hold the log")
      ->required();
  add_duration_option(command, "--lease-ms", lease_duration, 1ms, "Time after which a stuck leader is replaced");
  command.add_option("--max-connections", arguments.max_client_count, "Limit on clients; servers have their own")
      ->check(CLI::Range(1, 1'000'000));
  command
      .add_option("--busy-poll-us", arguments.busy_poll_us, "Poll this long before sleeping: less latency, more CPU")
      ->check(CLI::Range(0, 100'000));
  command.add_flag("--insecure", arguments.is_insecure, "Permit a non-loopback --listen address without TLS");
  command.add_flag("--verbose", arguments.is_verbose, "Also log debug messages");
}

const std::string& get_advertised_address(const ServerArguments& arguments) {
  return arguments.advertised_address.empty() ? arguments.listen_address : arguments.advertised_address;
}

Result<std::string> prepare_server(const ServerArguments& arguments) {
  prepare_process();
  set_log_level(arguments.is_verbose ? LogLevel::debug : LogLevel::info);
  std::set_terminate(abort_on_exception);
  const std::string& text = get_advertised_address(arguments);
  const Result<Address> address = parse_address(text);
  if (!address) return std::unexpected(address.error());
  if (address->host == "0.0.0.0" || address->host == "::" || address->port == 0) {
    return make_error(ErrorCode::invalid_argument, "other processes cannot connect to {}: set --advertise", text);
  }
  if (!arguments.metrics_address.empty()) {
    RETURN_IF_ERROR(parse_address(MetricsEndpoint::get_listen_address(arguments.metrics_address)));
  }
  RETURN_IF_ERROR(Connector::validate_options(get_host_options(arguments)));
  if (const Result<void> started = start_memory_holder(); !started) {
    LOG_WARNING("{}; peers will notice a crash later", started.error().message);
  }
  return text;
}

Result<void> check_rolling_upgrade(const ServerArguments& arguments) {
  Result<void> result;
  QuerySet queries(arguments.cluster_id, kUpgradeCheckTimeout);
  for (const std::string& address : arguments.table_addresses) {
    queries.add_query(make_log_status_query(address), [&](const Result<QueryReply>& reply) {
      if (!reply || reply->message.log_status().topology().index() == 0) return;
      if (get_cluster_version(reply->message.log_status().topology()) >= kClusterVersion4) {
        result = {};
        queries.cancel_queries();
      } else if (reply->peer.max_cluster_version() < kClusterVersion5) {
        result = std::unexpected(make_rolling_upgrade_refusal(address));
      }
    });
  }
  queries.run_queries();
  return result;
}

Result<std::unique_ptr<PosixHost>> create_server_host(const ServerArguments& arguments) {
  HostOptions options = get_host_options(arguments);
  // Whatever clients do, half of the descriptors remain for servers and files.
  if (rlimit limit{}; ::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    ConnectionLimits& limits = options.limits;
    limits.max_handshake_count = std::min<std::size_t>(limits.max_handshake_count, limit.rlim_cur / 8);
    if (const std::size_t count = limit.rlim_cur / 2 - limits.max_handshake_count; count < limits.max_client_count) {
      LOG_WARNING("the limit of {} open files reduces --max-connections to {}", limit.rlim_cur, count);
      limits.max_client_count = count;
    }
  }
  return create_listening_host(options);
}

void serve_until_signal(PosixHost& host, std::string_view role, const std::string& address, bool is_json) {
  host.start();
  // Standard output may be a full pipe, which must not prevent a shutdown. The line bypasses the buffer of `stdout`,
  // which `exit` would flush.
  const std::string line = is_json ? format_json({{"role", role}, {"address", address}, {"pid", ::getpid()}})
                                   : fmt::format("{} is listening at {} with pid {}", role, address, ::getpid());
  start_detached_thread([text = line + "\n"] { std::ignore = ::write(STDOUT_FILENO, text.data(), text.size()); });
  wait_for_termination_signal();
  LOG_INFO("shutting down");
  start_detached_thread([] {
    std::this_thread::sleep_for(kShutdownTimeout);
    write_fatal_log(
        fmt::format("exiting because the shutdown took more than {} ms", to_milliseconds(kShutdownTimeout)));
    std::_Exit(static_cast<int>(ExitCode::failure));
  });
}

}  // namespace tillerkv::cli
