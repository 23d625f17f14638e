#pragma once

#include <CLI/CLI.hpp>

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

  // Both do nothing if `address` is empty.
  Result<void> serve_node(const std::string& address, NodeServer& server);
  Result<void> serve_table(const std::string& address, TableServer& server, const std::string& server_name);

 private:
  Result<void> start_server(const std::string& address);

  Monitor monitor_{std::chrono::steady_clock::now};
  std::unique_ptr<HttpServer> http_server_;
};

}  // namespace tillerkv::cli
