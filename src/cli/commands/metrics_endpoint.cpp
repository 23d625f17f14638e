#include "cli/commands/metrics_endpoint.h"

#include "node/node_server.h"
#include "table/log/log_replica.h"
#include "table/shard/shard_replica.h"
#include "table/table_server.h"

namespace tillerkv::cli {

void MetricsEndpoint::add_option(CLI::App& command, std::string& address) {
  command
      .add_option("--metrics-listen", address,
                  "Serve /metrics, /health/live and /health/ready over plain HTTP; HOST is 127.0.0.1 if omitted")
      ->type_name("[HOST:]PORT");
}

Result<void> MetricsEndpoint::serve_node(const std::string& address, NodeServer& server) {
  monitor_.add_source("node", [&server](const auto& store_sample) {
    server.collect_status([store_sample](proto::NodeStatus status) {
      store_sample(std::bind_front(create_node_report, std::move(status)));
    });
  });
  return start_server(address);
}

Result<void> MetricsEndpoint::serve_table(const std::string& address, TableServer& server,
                                          const std::string& server_name) {
  monitor_.add_source("log", [&server, server_name](const auto& store_sample) {
    server.get_log_replica().collect_status([store_sample, server_name](proto::LogStatus status) {
      store_sample(std::bind_front(create_log_report, std::move(status), server_name));
    });
  });
  monitor_.add_source("shard", [&server](const auto& store_sample) {
    server.get_shard_replica().collect_status([store_sample](std::optional<proto::ShardStatus> status) {
      store_sample(status ? std::bind_front(create_shard_report, std::move(*status)) : Monitor::ReportFactory());
    });
  });
  return start_server(address);
}

Result<void> MetricsEndpoint::start_server(const std::string& address) {
  if (address.empty()) return {};
  auto server =
      HttpServer::start_server(address.contains(':') ? address : "127.0.0.1:" + address, Monitor::kPollInterval,
                               {.handle_request = std::bind_front(&Monitor::handle_request, &monitor_),
                                .handle_tick = std::bind_front(&Monitor::poll_sources, &monitor_)});
  RETURN_IF_ERROR(server);
  http_server_ = std::move(*server);
  return {};
}

}  // namespace tillerkv::cli
