// What the `node` and `table` commands share.
#pragma once

#include <string>
#include <vector>

#include "cli/support/options.h"
#include "runtime/posix_host.h"

namespace tillerkv::cli {

struct ServerArguments {
  std::string listen_address;
  std::string advertised_address;  // Empty: listen_address.
  std::string metrics_address;     // Empty: no HTTP endpoint.
  std::string cluster_id;
  std::string zone;
  std::vector<std::string> table_addresses;
  std::size_t max_client_count = ConnectionLimits().max_client_count;
  std::uint32_t busy_poll_us = 0;  // See HostOptions::busy_poll_duration.
  bool is_insecure = false;
  bool is_verbose = false;
};

void add_server_options(CLI::App& command, ServerArguments& arguments, Duration& lease_duration);
const std::string& get_advertised_address(const ServerArguments& arguments);
// Prepares the process and its logging, and returns the address at which other processes reach the server.
Result<std::string> prepare_server(const ServerArguments& arguments);
// Fails if a server in --tables runs an earlier release, and none is at cluster version 4 or later. It writes nothing.
// Requires prepare_server.
Result<void> check_rolling_upgrade(const ServerArguments& arguments);
// Requires prepare_server.
Result<std::unique_ptr<PosixHost>> create_server_host(const ServerArguments& arguments);
// Starts `host`, prints a line that says so, and blocks until SIGINT or SIGTERM. From then on, the process ends after
// a timeout even if its shutdown does not: servers recover from that as from a crash.
void serve_until_signal(PosixHost& host, std::string_view role, const std::string& address, bool is_json);

}  // namespace tillerkv::cli
