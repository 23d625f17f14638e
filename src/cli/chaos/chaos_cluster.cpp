#include "cli/chaos/chaos_cluster.h"

#include <fmt/ranges.h>

#include <csignal>

#include "cli/admin/cluster_scrub.h"
#include "cli/admin/diagnosis.h"
#include "cli/admin/query_set.h"
#include "cli/admin/zone_health.h"
#include "protocol/log_quorum.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kPollInterval = 5ms;
constexpr Duration kQueryTimeout = 1s;
constexpr Duration kWaitTimeout = 60s;

}  // namespace

std::vector<std::size_t> ChaosCluster::list_servers(std::string_view role) const {
  std::vector<std::size_t> servers;
  for (std::size_t server = 0; server < cluster_.get_processes().get_children().size(); ++server) {
    if (get_server(server).role == role) servers.push_back(server);
  }
  return servers;
}

ClusterState ChaosCluster::collect_state() const {
  return collect_cluster_state(cluster_.get_node_addresses(), cluster_.get_table_addresses(), kQueryTimeout);
}

Result<void> ChaosCluster::suspend_servers(const std::vector<std::size_t>& servers, int signal) {
  for (const std::size_t server : servers) {
    suspended_servers_.insert(server);
    if (get_server(server).is_running) ::kill(get_server(server).pid, signal);
  }
  if (signal == SIGSTOP) return {};
  return wait_until("the exit of a server", [&] {
    return std::ranges::none_of(servers, [&](std::size_t server) { return get_server(server).is_running; });
  });
}

Result<void> ChaosCluster::resume_server(std::size_t server, const std::vector<std::string>& added_arguments) {
  if (suspended_servers_.erase(server) == 0) return {};
  if (!get_server(server).is_running) return cluster_.get_processes().restart_child(server, added_arguments);
  ::kill(get_server(server).pid, SIGCONT);
  return {};
}

Result<void> ChaosCluster::resume_all_servers() {
  while (!suspended_servers_.empty()) RETURN_IF_ERROR(resume_server(*suspended_servers_.begin()));
  return {};
}

std::optional<ChaosCluster::Leader> ChaosCluster::find_leader() const {
  std::optional<Leader> leader;
  const std::vector<std::size_t> nodes = list_servers("node");
  QuerySet queries("", kQueryTimeout);
  for (const std::size_t node : nodes) {
    if (suspended_servers_.contains(node)) continue;
    Query query{get_server(node).address, Service::admin, {}, proto::Message::kNodeStatus};
    query.request.mutable_node_status_request();
    queries.add_query(std::move(query), [&, node](const Result<QueryReply>& reply) {
      if (!reply) return;
      const proto::NodeStatus& status = reply->message.node_status();
      if (status.role() != "leader" || (leader && leader->epoch > status.epoch())) return;
      leader = {.server = node, .epoch = status.epoch()};
      std::ranges::copy_if(nodes, std::back_inserter(leader->standbys), [&](std::size_t standby) {
        return contains_name(status.standbys(), get_server(standby).address);
      });
    });
  }
  queries.run_queries();
  return leader;
}

Result<ChaosCluster::Leader> ChaosCluster::wait_for_leader(std::uint64_t previous_epoch) {
  std::optional<Leader> leader;
  RETURN_IF_ERROR(wait_until(fmt::format("a leader with an epoch above {}", previous_epoch), [&] {
    leader = find_leader();
    return leader && leader->epoch > previous_epoch;
  }));
  const std::uint64_t commit_count = load_.get_commit_count();
  RETURN_IF_ERROR(wait_until("an acknowledged commit", [&] { return load_.get_commit_count() > commit_count; }));
  return *leader;
}

Result<void> ChaosCluster::wait_for_redundancy() {
  ClusterState state;
  Result<void> result = wait_until("all replicas", [&] {
    state = collect_state();
    const FailureTolerance tolerance = get_failure_tolerance(state);
    return std::ranges::all_of(state.tables, [](const auto& table) { return table.second.log.has_value(); }) &&
           tolerance.log_replica_count ==
               state.topology.log_members_size() - LogQuorum(state.topology).get_majority_size() &&
           tolerance.shard_replica_count >= kShardReplicaCount - 1 &&
           (get_server(0).zone.empty() || tolerates_zone_loss(state, assess_zones(state)));
  });
  if (!result) result.error().message += fmt::format("; {}", fmt::join(list_problems(state), "; "));
  return result;
}

Result<void> ChaosCluster::scrub_replicas() {
  std::uint64_t difference_count = 0;
  ScrubResult scrub;
  Result<void> result = wait_until("a complete scrub", [&] {
    scrub = scrub_cluster(collect_state(), {"", std::string(kKeySpaceEnd)}, kWaitTimeout);
    difference_count = scrub.counts.divergent_range_count() + scrub.counts.disputed_range_count();
    return difference_count > 0 || (scrub.is_complete() && scrub.counts.compared_bytes() > 0);
  });
  if (!result) {
    result.error().message += fmt::format("; the last one compared {} bytes and skipped {} range(s)",
                                          scrub.counts.compared_bytes(), scrub.counts.skipped_range_count());
    for (const auto& [name, message] : scrub.errors) result.error().message += fmt::format("; {}: {}", name, message);
    return result;
  }
  if (difference_count == 0) return {};
  return make_error(ErrorCode::corruption, "the replicas differ in {} range(s), which their logs name",
                    difference_count);
}

Result<void> ChaosCluster::wait_until(std::string_view description, const std::function<bool()>& is_satisfied) {
  const Instant deadline = std::chrono::steady_clock::now() + kWaitTimeout;
  while (true) {
    RETURN_IF_ERROR(check_processes());
    if (is_satisfied()) return {};
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::timeout, "waited {} s for {}", kWaitTimeout / 1s, description);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Result<void> ChaosCluster::sleep_for(Duration duration) {
  std::this_thread::sleep_for(duration);
  return check_processes();
}

Result<void> ChaosCluster::check_processes() {
  const std::vector<std::string> exits = cluster_.get_processes().reap_children();
  for (std::size_t server = 0; server < cluster_.get_processes().get_children().size(); ++server) {
    if (get_server(server).is_running || !suspended_servers_.insert(server).second) continue;
    return make_error(ErrorCode::io_error, "{} exited by itself: {}", get_server(server).name, fmt::join(exits, "; "));
  }
  return {};
}

}  // namespace tillerkv::cli
