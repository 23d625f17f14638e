#include "cli/admin/zone_health.h"

#include <fmt/ranges.h>

#include <ranges>

#include "cli/admin/shard_health.h"
#include "protocol/failure_domains.h"
#include "protocol/log_quorum.h"

namespace tillerkv::cli {
namespace {

// Returns by zone the number of shards whose readable replicas are all in it. A shard without any counts under "".
std::map<std::string, int> count_dependent_shards(const ClusterState& state, const FailureDomains& domains) {
  std::map<std::string, int> counts;
  for (int index = 0; index < state.topology.shards_size(); ++index) {
    if (state.topology.shards(index).is_lost()) continue;
    const std::vector<std::string> names = list_readable_replicas(state, index);
    if (domains.list_domains(names).count_domains() > 1) continue;
    ++counts[names.empty() ? "" : domains.get_names()[domains.get_domain(names.front())]];
  }
  return counts;
}

std::vector<std::string> list_tables_without_zone(const proto::Topology& topology) {
  std::vector<std::string> names;
  for (const proto::Server& server : topology.servers()) {
    if (server.zone().empty()) names.push_back(server.name());
  }
  return names;
}

// Draining servers do not count, because they receive nothing.
int count_usable_domains(const proto::Topology& topology, bool is_for_shards) {
  std::set<std::string> domains;
  for (const proto::Server& server : topology.servers()) {
    if (is_for_shards ? can_receive_shards(server) : !server.is_draining()) domains.insert(get_failure_domain(server));
  }
  return static_cast<int>(domains.size());
}

}  // namespace

std::vector<ZoneHealth> assess_zones(const ClusterState& state) {
  std::map<std::string, ZoneHealth> zones_by_name;
  for (const proto::Server& server : state.topology.servers()) ++zones_by_name[server.zone()].table_count;
  int node_count = 0;
  for (const auto& node : state.nodes | std::views::values) {
    if (!node) continue;
    ++zones_by_name[node->zone()].node_count;
    ++node_count;
  }
  zones_by_name.erase("");
  if (zones_by_name.empty()) return {};

  const FailureDomains domains(state.topology);
  std::map<std::string, int> shard_counts = count_dependent_shards(state, domains);
  std::vector<ZoneHealth> zones;
  for (auto& [name, zone] : zones_by_name) {
    zone.name = name;
    const auto remains_in_quorum = [&](const std::string& member) {
      return find_server(state.topology, member)->zone() != name && counts_in_quorum(state, member);
    };
    if (!LogQuorum(state.topology).is_reached(remains_in_quorum)) zone.loss_effects.emplace_back("no log quorum");
    if (const int shard_count = shard_counts[name] + shard_counts[""]; shard_count > 0) {
      zone.loss_effects.push_back(fmt::format("no replica of {} shard(s)", shard_count));
    }
    if (state.has_all_nodes && zone.node_count == node_count) zone.loss_effects.emplace_back("no node");
    zones.push_back(std::move(zone));
  }
  return zones;
}

bool tolerates_zone_loss(const ClusterState& state, const std::vector<ZoneHealth>& zones) {
  return !zones.empty() && list_tables_without_zone(state.topology).empty() &&
         std::ranges::all_of(zones, [](const ZoneHealth& zone) { return zone.loss_effects.empty(); });
}

std::string describe_zone_tolerance(const ClusterState& state, const std::vector<ZoneHealth>& zones) {
  std::vector<ZoneHealth> table_zones = zones;
  std::erase_if(table_zones, [](const ZoneHealth& zone) { return zone.table_count == 0; });
  if (table_zones.empty()) return "no table server has a --zone, so only failures of single servers are tolerated";
  std::vector<std::string> clauses;
  if (tolerates_zone_loss(state, zones))
    clauses.push_back(fmt::format("any one of the {} zones can fail", zones.size()));
  if (const std::vector<std::string> names = list_tables_without_zone(state.topology); !names.empty()) {
    clauses.push_back(
        fmt::format("{} of the table servers ({}{}) have no --zone, so the loss of a zone that includes one of them "
                    "may not be tolerated",
                    names.size(), names.front(), names.size() > 1 ? ", ..." : ""));
  }
  if (std::ssize(table_zones) < kShardReplicaCount) {
    clauses.push_back(fmt::format("the table servers are in {} zone(s), and tolerating the loss of any takes {}",
                                  table_zones.size(), kShardReplicaCount));
  }
  for (const ZoneHealth& zone : tolerates_zone_loss(state, zones) ? std::span<const ZoneHealth>() : zones) {
    clauses.push_back(zone.loss_effects.empty()
                          ? zone.name + " can fail"
                          : fmt::format("losing {} would leave {}", zone.name, fmt::join(zone.loss_effects, " and ")));
  }
  const auto [smallest, largest] = std::ranges::minmax(table_zones, {}, &ZoneHealth::table_count);
  if (std::ssize(table_zones) <= kShardReplicaCount && smallest.table_count < largest.table_count) {
    clauses.push_back(fmt::format(
        "each zone holds every shard, so the {} table server(s) of {} limit the capacity, although {} has {}",
        smallest.table_count, smallest.name, largest.name, largest.table_count));
  }
  return fmt::format("{}", fmt::join(clauses, "; "));
}

int count_misplaced_shards(const proto::Topology& topology) {
  const FailureDomains domains(topology);
  const int usable_count = count_usable_domains(topology, /*is_for_shards=*/true);
  return static_cast<int>(std::ranges::count_if(topology.shards(), [&](const proto::Shard& shard) {
    return domains.list_domains(shard.replicas()).count_domains() < std::min(shard.replicas_size(), usable_count);
  }));
}

void add_placement_problems(const ClusterState& state, std::vector<Problem>& problems) {
  const proto::Topology& topology = state.topology;
  if (const int shard_count = count_misplaced_shards(topology); shard_count > 0) {
    problems.push_back({ProblemKind::misplaced, "",
                        fmt::format("{} shard(s) have several replicas in one zone; the leader moves them if a working "
                                    "server in another zone has space",
                                    shard_count)});
  }
  if (topology.log_members_size() < kMinLogReplicaCount ||
      count_usable_domains(topology, /*is_for_shards=*/false) < kMinLogReplicaCount)
    return;
  const FailureDomains domains(topology);
  for (int domain = 0; domain < std::ssize(domains.get_names()); ++domain) {
    if (LogQuorum(topology).is_reached([&](const std::string& name) { return domains.get_domain(name) != domain; }))
      continue;
    problems.push_back(
        {ProblemKind::misplaced, "",
         fmt::format("every log quorum needs {}; the leader moves a log member if a server in another zone works",
                     domains.get_names()[domain])});
  }
}

}  // namespace tillerkv::cli
