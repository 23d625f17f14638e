#include "cli/admin/health_observer.h"

#include <condition_variable>
#include <ranges>

#include "cli/admin/diagnosis.h"
#include "cli/admin/shard_health.h"
#include "cli/admin/zone_health.h"
#include "monitoring/metric_writer.h"
#include "protocol/channel.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kQueryTimeout = 1s;
constexpr Duration kObservationInterval = 1s;

std::string format_cluster_metrics(const ClusterState& state) {
  MetricWriter writer;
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
  return writer.get_text();
}

proto::HealthSummary summarize_health(const ClusterState& state) {
  proto::HealthSummary summary;
  summary.set_metrics(format_cluster_metrics(state));
  for (const Problem& problem : find_problems(state)) {
    ++(*summary.mutable_problem_counts())[std::string(get_kind_name(problem.kind))];
    proto::HealthProblem& entry = *summary.add_problems();
    entry.set_server(problem.server);
    entry.set_description(problem.description);
    entry.set_is_outage(is_outage(problem.kind));
  }
  for (const auto& [name, table] : state.tables) {
    if (!find_server(state.topology, name)) continue;
    summary.mutable_incarnations()->Add(table.incarnations.begin(), table.incarnations.end());
  }
  return summary;
}

// The health endpoint has no authentication, and a description quotes every key that it names. A key can hold quotes.
std::string remove_quoted_text(std::string text) {
  const std::size_t begin = text.find('"');
  return begin == std::string::npos ? text : text.replace(begin, text.rfind('"') + 1 - begin, "...");
}

HealthReport format_report(const proto::HealthSummary& summary, const ObservedServer& server, bool is_in_quorum) {
  MetricWriter writer;
  for (const std::string_view kind : kProblemKindNames) {
    const auto count = summary.problem_counts().find(std::string(kind));
    writer.add_value("health_problems", "Problems of the cluster that this server sees, as `status` lists them.",
                     count == summary.problem_counts().end() ? 0 : count->second, fmt::format("kind=\"{}\"", kind));
  }
  writer.add_value("cross_zone_received_bytes_total", "Bytes received from servers in other zones.",
                   get_cross_zone_received_bytes());
  if (!server.table_name.empty()) {
    writer.add_value("log_counts_in_quorum", "1 for a verified, current member whose disk works.", is_in_quorum);
  }
  HealthReport report{.metrics = writer.get_text() + summary.metrics()};
  for (const proto::HealthProblem& problem : summary.problems()) {
    const bool is_own =
        problem.server() == server.address || (!problem.server().empty() && problem.server() == server.table_name);
    if (is_own || problem.is_outage()) report.unready_reasons.push_back(remove_quoted_text(problem.description()));
  }
  return report;
}

bool is_own_table_refused(const TableState& table) {
  return table.is_requested && !table.log && table.log.error().code == ErrorCode::wrong_cluster;
}

}  // namespace

HealthReport create_health_report(const ClusterState& state, const ObservedServer& server) {
  HealthReport report = format_report(summarize_health(state), server, counts_in_quorum(state, server.table_name));
  if (report.unready_reasons.empty() && !server.table_name.empty() && !find_server(state.topology, server.table_name)) {
    report.unready_reasons.push_back(fmt::format("table {} is not in the cluster's topology", server.table_name));
  }
  return report;
}

HealthObserver::HealthObserver(std::string cluster_id, ObservedServer server, std::vector<std::string> table_addresses,
                               Monitor& monitor)
    : server_(std::move(server)),
      seed_addresses_(std::move(table_addresses)),
      queries_(std::move(cluster_id), kQueryTimeout) {
  thread_ = std::jthread([this, &monitor](const std::stop_token& stop_token) {
    ::pthread_setname_np(::pthread_self(), "health");
    std::mutex mutex;
    std::unique_lock lock(mutex);
    for (std::condition_variable_any condition; !stop_token.stop_requested();) {
      const std::optional<HealthReport> report = fetch_report();
      monitor.set_health_report(report ? *report : observe_cluster());
      queries_.close_unused_channels();
      // An open connection outlives its certificates, so only a new one shows that the server accepts connections.
      queries_.close_channels(server_.address);
      condition.wait_for(lock, stop_token, kObservationInterval, [] { return false; });
    }
  });
}

std::optional<HealthReport> HealthObserver::fetch_report() {
  const bool is_node = server_.table_name.empty();
  Result<QueryReply> own_reply;
  queries_.add_query(is_node ? make_node_status_query(server_.address) : make_log_status_query(server_.address),
                     [&](Result<QueryReply> reply) { own_reply = std::move(reply); });
  queries_.run_queries();
  if (!own_reply || contains_name(own_reply->peer.log_addresses(), server_.address)) return std::nullopt;
  // The log members do not know what this node fails to reach.
  if (has_unreachable_shard(own_reply->message.node_status())) return std::nullopt;
  std::optional<proto::HealthSummary> summary = fetch_summary(own_reply->peer);
  if (!summary) return std::nullopt;
  if (is_node) {
    summary->MergeFrom(
        summarize_health({.nodes = {{server_.address, own_reply->message.node_status()}}, .has_all_nodes = false}));
  }
  HealthReport report = format_report(*summary, server_, false);
  // A summary of this server's previous process says nothing about the present one.
  if (!is_node && summary->incarnations().empty() && report.unready_reasons.empty()) {
    report.unready_reasons.push_back(fmt::format(
        "table {} is not in the cluster's topology, or no log member has observed it yet", server_.table_name));
  }
  return report;
}

std::optional<proto::HealthSummary> HealthObserver::fetch_summary(const proto::Hello& own_hello) {
  std::vector<std::string> addresses(own_hello.log_addresses().begin(), own_hello.log_addresses().end());
  std::vector<proto::HealthSummary> summaries;
  for (const std::string& address : addresses.empty() ? seed_addresses_ : addresses) {
    Query query{address, Service::log, {}, proto::Message::kHealthSummary};
    query.request.mutable_health_request()->set_table_name(server_.table_name);
    query.request.mutable_health_request()->set_incarnation(own_hello.incarnation());
    queries_.add_query(std::move(query), [&](Result<QueryReply> reply) {
      if (reply && reply->peer.incarnation() != own_hello.incarnation() &&
          reply->message.health_summary().is_current()) {
        summaries.push_back(std::move(*reply->message.mutable_health_summary()));
      }
    });
  }
  queries_.run_queries();
  if (summaries.empty()) return std::nullopt;
  // A member that is cut off sees outages that do not exist.
  return std::ranges::min(summaries, {}, [](const proto::HealthSummary& summary) {
    return std::pair(std::ranges::count_if(summary.problems(), &proto::HealthProblem::is_outage),
                     summary.incarnations().empty());
  });
}

HealthReport HealthObserver::observe_cluster() {
  StateRequest request{.discovers_nodes = false};
  if (server_.table_name.empty()) {
    request.node_addresses = {server_.address};
  } else {
    request.table_addresses = {server_.address};
    request.seed_addresses = seed_addresses_;
  }
  const ClusterState state = collect_cluster_state(queries_, request);
  if (server_.publish_summary) server_.publish_summary(summarize_health(state));
  // A server of an earlier cluster with the same ID may have replied before this one had joined its own.
  if (std::ranges::any_of(state.tables | std::views::values, is_own_table_refused)) queries_.forget_cluster();
  return create_health_report(state, server_);
}

}  // namespace tillerkv::cli
