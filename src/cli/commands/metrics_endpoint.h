#pragma once

#include <CLI/CLI.hpp>

#include "cli/admin/health_observer.h"
#include "cli/commands/server.h"
#include "monitoring/monitor.h"

namespace tillerkv {
class NodeServer;
class TableServer;
}  // namespace tillerkv

namespace tillerkv::cli {

// The HTTP endpoint of --metrics-listen. Destroy it after the host has stopped, and before the server.
class MetricsEndpoint {
 public:
  static void add_option(CLI::App& command, std::string& address);
  // Returns the HOST:PORT that a value of the option stands for.
  static std::string get_listen_address(const std::string& value);

  // Both do nothing without a metrics address.
  Result<void> serve_node(const ServerArguments& arguments, NodeServer& server);
  Result<void> serve_table(const ServerArguments& arguments, TableServer& server, const std::string& server_name);

 private:
  Result<void> start_server(const ServerArguments& arguments, ObservedServer server);

  Monitor monitor_{std::chrono::steady_clock::now};
  std::unique_ptr<HttpServer> http_server_;
  std::unique_ptr<HealthObserver> observer_;
};

}  // namespace tillerkv::cli
