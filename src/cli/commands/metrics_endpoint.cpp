#include "cli/commands/metrics_endpoint.h"

#include "monitoring/server_metrics.h"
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

std::string MetricsEndpoint::get_listen_address(const std::string& value) {
  return value.contains(':') ? value : "127.0.0.1:" + value;
}

Result<void> MetricsEndpoint::serve_node(const ServerArguments& arguments, NodeServer& server) {
  monitor_.add_source("node", [&server](const auto& store_sample) {
    server.collect_status([store_sample](proto::NodeStatus status) {
      store_sample(std::bind_front(format_node_metrics, std::move(status)));
    });
  });
  return start_server(arguments, {.address = get_advertised_address(arguments)});
}

Result<void> MetricsEndpoint::serve_table(const ServerArguments& arguments, TableServer& server,
                                          const std::string& server_name) {
  monitor_.add_source("log", [&server, server_name](const auto& store_sample) {
    server.get_log_replica().collect_status([store_sample, server_name](proto::LogStatus status) {
      store_sample(std::bind_front(format_log_metrics, std::move(status), server_name));
    });
  });
  monitor_.add_source("shard", [&server](const auto& store_sample) {
    server.get_shard_replica().collect_status([store_sample](std::optional<proto::ShardStatus> status) {
      store_sample(status ? std::bind_front(format_shard_metrics, std::move(*status)) : Monitor::MetricFormatter());
    });
  });
  return start_server(arguments,
                      {.address = get_advertised_address(arguments),
                       .table_name = server_name,
                       .publish_summary = std::bind_front(&LogReplica::set_health_summary, &server.get_log_replica())});
}

Result<void> MetricsEndpoint::start_server(const ServerArguments& arguments, ObservedServer server) {
  if (arguments.metrics_address.empty()) return {};
  auto http_server = HttpServer::start_server(get_listen_address(arguments.metrics_address), Monitor::kPollInterval,
                                              {.handle_request = std::bind_front(&Monitor::handle_request, &monitor_),
                                               .handle_tick = std::bind_front(&Monitor::poll_sources, &monitor_)});
  RETURN_IF_ERROR(http_server);
  http_server_ = std::move(*http_server);
  observer_ =
      std::make_unique<HealthObserver>(arguments.cluster_id, std::move(server), arguments.table_addresses, monitor_);
  return {};
}

}  // namespace tillerkv::cli
