#include "cli/admin/health_observer.h"

#include <condition_variable>
#include <ranges>

#include "cli/admin/diagnosis.h"
#include "cli/admin/zone_health.h"
#include "monitoring/metric_writer.h"
#include "protocol/channel.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kQueryTimeout = 1s;
constexpr Duration kObservationInterval = 1s;

std::string format_health_metrics(const ClusterState& state, const std::vector<Problem>& problems,
                                  const ObservedServer& server) {
  MetricWriter writer;
  for (std::size_t index = 0; index < kProblemKindNames.size(); ++index) {
    writer.add_value("health_problems", "Problems of the cluster that this server sees, as `status` lists them.",
                     std::ranges::count(problems, static_cast<ProblemKind>(index), &Problem::kind),
                     fmt::format("kind=\"{}\"", kProblemKindNames.at(index)));
  }
  if (state.topology.index() != 0) {
    const FailureTolerance tolerance = get_failure_tolerance(state);
    writer.add_value("health_tolerated_log_failures", "Log replicas that can fail; negative without a quorum.",
                     tolerance.log_replica_count);
    writer.add_value("health_tolerated_shard_failures", "Replicas of any shard that can fail; -1 if one is unreadable.",
                     tolerance.shard_replica_count);
    const std::vector<ZoneHealth> zones = assess_zones(state);
    writer.add_value("health_zones", "Zones with table servers.",
                     std::ranges::count_if(zones, &ZoneHealth::table_count));
    writer.add_value("health_tolerates_zone_loss", "1 if the table servers of any one zone can fail.",
                     tolerates_zone_loss(state, zones));
    writer.add_value("health_misplaced_shards", "Shards that are in fewer zones than they could be.",
                     count_misplaced_shards(state.topology));
  }
  writer.add_value("cross_zone_received_bytes_total", "Bytes received from servers in other zones.",
                   get_cross_zone_received_bytes());
  if (!server.table_name.empty()) {
    writer.add_value("log_counts_in_quorum", "1 for a verified, current member whose disk works.",
                     counts_in_quorum(state, server.table_name));
  }
  return writer.get_text();
}

bool is_own_table_refused(const TableState& table) {
  return table.is_requested && !table.log && table.log.error().code == ErrorCode::wrong_cluster;
}

}  // namespace

HealthReport create_health_report(const ClusterState& state, const ObservedServer& server) {
  const std::vector<Problem> problems = find_problems(state);
  HealthReport report{.metrics = format_health_metrics(state, problems, server)};
  for (const Problem& problem : problems) {
    const bool is_own =
        problem.server == server.address || (!problem.server.empty() && problem.server == server.table_name);
    if (is_own || is_outage(problem.kind)) report.unready_reasons.push_back(problem.description);
  }
  if (report.unready_reasons.empty() && !server.table_name.empty() && !find_server(state.topology, server.table_name)) {
    report.unready_reasons.push_back(fmt::format("table {} is not in the cluster's topology", server.table_name));
  }
  return report;
}

HealthObserver::HealthObserver(std::string cluster_id, ObservedServer server, std::vector<std::string> table_addresses,
                               Monitor& monitor)
    : queries_(std::move(cluster_id), kQueryTimeout) {
  StateRequest request{.discovers_nodes = false};
  if (server.table_name.empty()) {
    request.node_addresses = {server.address};
  } else {
    request.table_addresses = {server.address};
    request.seed_addresses = std::move(table_addresses);
  }
  thread_ = std::jthread([this, request, server = std::move(server), &monitor](const std::stop_token& stop_token) {
    ::pthread_setname_np(::pthread_self(), "health");
    std::mutex mutex;
    std::unique_lock lock(mutex);
    for (std::condition_variable_any condition; !stop_token.stop_requested();) {
      const ClusterState state = collect_cluster_state(queries_, request);
      monitor.set_health_report(create_health_report(state, server));
      // A server of an earlier cluster with the same ID may have replied before this one had joined its own.
      if (std::ranges::any_of(state.tables | std::views::values, is_own_table_refused)) queries_.forget_cluster();
      // An open connection outlives its certificates, so only a new one shows that the server accepts connections.
      queries_.close_channels(server.address);
      condition.wait_for(lock, stop_token, kObservationInterval, [] { return false; });
    }
  });
}

}  // namespace tillerkv::cli
