#include "cli/admin/shard_health.h"

#include <fmt/ranges.h>

#include <set>

#include "protocol/conversions.h"
#include "protocol/failure_domains.h"
#include "protocol/lost_ranges.h"
#include "table/placement/copy_space.h"

namespace tillerkv::cli {
namespace {

// Returns the size of the reports that cover the shard, if `status` holds every key of it. Its reports may divide the
// keys differently.
std::optional<std::uint64_t> find_held_bytes(const proto::ShardStatus& status, const proto::Topology& topology,
                                             int shard_index) {
  std::string_view missing_key = topology.shards(shard_index).begin();
  std::uint64_t size_bytes = 0;
  auto report = std::partition_point(status.shards().begin(), status.shards().end(),
                                     [&](const proto::ShardReport& entry) { return entry.end() <= missing_key; });
  for (; report != status.shards().end() && report->begin() <= missing_key && report->readable_from() != 0; ++report) {
    missing_key = report->end();
    size_bytes += report->size_bytes();
    if (missing_key >= get_shard_end(topology, shard_index)) return size_bytes;
  }
  return std::nullopt;
}

bool serves_current_reads(const TableState& table) {
  if (!table.shard || table.are_rows_behind || !table.is_disk_bound) return false;
  if (table.log && !table.log->fork_reason().empty()) return false;
  // A replica with a full disk applies records in memory, and serves reads for as long as they fit.
  return !table.shard->has_error() || decode_error(table.shard->error()).code == ErrorCode::out_of_space;
}

bool is_unreached_by_all_nodes(const ClusterState& state, const std::string& table_name) {
  bool is_unreached = false;
  for (const auto& [address, node] : state.nodes) {
    // A node without a topology has not tried.
    if (!node || !node->has_topology()) continue;
    if (!contains_name(node->unreached_tables(), table_name)) return false;
    is_unreached = true;
  }
  return is_unreached;
}

void add_connection_problems(const ClusterState& state, std::vector<Problem>& problems) {
  std::map<std::string, std::vector<std::string>> addresses_by_table;
  for (const auto& [address, node] : state.nodes) {
    if (!node) continue;
    for (const std::string& name : node->unreached_tables()) addresses_by_table[name].push_back(address);
  }
  for (const auto& [name, addresses] : addresses_by_table) {
    const auto table = state.tables.find(name);
    if (table == state.tables.end() || !serves_current_reads(table->second)) continue;
    problems.push_back(
        {ProblemKind::degraded, "",
         fmt::format("table {} runs, but node(s) {} cannot connect to it", name, fmt::join(addresses, ", "))});
  }
}

// Returns the lowest version at which `status` serves the whole shard, which it holds.
Version find_oldest_version(const proto::ShardStatus& status, const KeyRange& range) {
  Version version = 0;
  auto report = std::partition_point(status.shards().begin(), status.shards().end(),
                                     [&](const proto::ShardReport& entry) { return entry.end() <= range.begin; });
  for (; report != status.shards().end() && report->begin() < range.end; ++report) {
    version = std::max<Version>(version, report->readable_from());
  }
  return version;
}

// Returns the oldest version and the name of each readable replica, in ascending order.
std::vector<std::pair<Version, std::string>> list_replicas_by_history(const ClusterState& state, int shard_index) {
  const KeyRange range = get_shard_range(state.topology, shard_index);
  std::vector<std::pair<Version, std::string>> replicas;
  for (const std::string& name : list_readable_replicas(state, shard_index)) {
    replicas.emplace_back(find_oldest_version(*state.tables.at(name).shard, range), name);
  }
  std::ranges::sort(replicas);
  return replicas;
}

// A replaced disk copies old versions from any replica that has them, so only the last such replica is irreplaceable.
void add_snapshot_problems(const ClusterState& state, std::vector<Problem>& problems) {
  std::set<Version> pinned_versions;
  Version gc_watermark = 0;
  for (const auto& [name, table] : state.tables) {
    if (!table.shard) continue;
    gc_watermark = std::max<Version>(gc_watermark, table.shard->gc_watermark());
    for (const proto::PinReport& pin : table.shard->pins()) pinned_versions.insert(pin.version());
  }
  std::map<std::string, int> shard_counts;  // By the name of that replica.
  for (int index = 0; index < state.topology.shards_size() && !pinned_versions.empty(); ++index) {
    const auto replicas = list_replicas_by_history(state, index);
    if (replicas.size() < 2) continue;
    const auto pin = pinned_versions.lower_bound(std::max(replicas[0].first, gc_watermark));
    if (pin != pinned_versions.end() && *pin < replicas[1].first) ++shard_counts[replicas[0].second];
  }
  for (const auto& [name, shard_count] : shard_counts) {
    problems.push_back(
        {ProblemKind::degraded, "",
         fmt::format(
             "only table {} holds the version of an open snapshot for {} shard(s), until that snapshot is closed", name,
             shard_count)});
  }
}

// Whether `status` serves every version of the retention period in `range`, which it holds.
bool has_full_history(const proto::ShardStatus& status, const KeyRange& range) {
  auto report = std::partition_point(status.shards().begin(), status.shards().end(),
                                     [&](const proto::ShardReport& entry) { return entry.end() <= range.begin; });
  for (; report != status.shards().end() && report->begin() < range.end; ++report) {
    if (!report->has_full_history()) return false;
  }
  return true;
}

void add_retention_problems(const ClusterState& state, std::vector<Problem>& problems) {
  std::map<std::string, int> shard_counts;  // By the name of the only replica with the full history.
  for (int index = 0; index < state.topology.shards_size(); ++index) {
    const KeyRange range = get_shard_range(state.topology, index);
    const auto replicas = list_replicas_by_history(state, index);
    const auto is_complete = [&](const auto& replica) {
      return has_full_history(*state.tables.at(replica.second).shard, range);
    };
    // Replicas with equal histories can disagree briefly on the start of the retention period.
    if (replicas.size() >= 2 && replicas[0].first < replicas[1].first && is_complete(replicas[0]) &&
        std::ranges::count_if(replicas, is_complete) == 1) {
      ++shard_counts[replicas[0].second];
    }
  }
  for (const auto& [name, shard_count] : shard_counts) {
    problems.push_back({ProblemKind::degraded, "",
                        fmt::format("only table {} holds all retained versions of {} shard(s), until those expire",
                                    name, shard_count)});
  }
}

// Whether a running replica still holds the shard, so that a forced drain would discard rows.
bool has_running_holder(const ClusterState& state, int shard_index) {
  return std::ranges::any_of(state.topology.shards(shard_index).replicas(), [&](const std::string& name) {
    const auto& status = state.tables.at(name).shard;
    return status && find_held_bytes(*status, state.topology, shard_index);
  });
}

}  // namespace

bool has_unreachable_shard(const proto::NodeStatus& node) {
  const auto counter = node.counters().find("shard_unreachable_seconds");
  return counter != node.counters().end() && counter->second > 0;
}

std::vector<std::string> list_readable_replicas(const ClusterState& state, int shard_index) {
  std::vector<std::string> names;
  for (const std::string& name : state.topology.shards(shard_index).replicas()) {
    const TableState& table = state.tables.at(name);
    if (serves_current_reads(table) && find_held_bytes(*table.shard, state.topology, shard_index) &&
        !is_unreached_by_all_nodes(state, name)) {
      names.push_back(name);
    }
  }
  return names;
}

std::optional<std::uint64_t> find_shard_size(const ClusterState& state, int shard_index) {
  std::vector<std::uint64_t> sizes;
  for (const std::string& name : state.topology.shards(shard_index).replicas()) {
    const auto& status = state.tables.at(name).shard;
    if (const auto size = status ? find_held_bytes(*status, state.topology, shard_index) : std::nullopt)
      sizes.push_back(*size);
  }
  if (sizes.empty()) return std::nullopt;
  std::ranges::sort(sizes);
  return sizes[sizes.size() / 2];
}

std::string describe_missing_space(const ClusterState& state, const std::string& name) {
  const proto::Topology& topology = state.topology;
  const bool is_draining = find_server(topology, name)->is_draining();
  if (!is_draining && state.tables.at(name).log) return "";
  const FailureDomains domains(topology);
  int shard_count = 0;
  std::uint64_t max_bytes = 0;
  for (int index = 0; index < topology.shards_size(); ++index) {
    const proto::Shard& shard = topology.shards(index);
    if (!contains_name(shard.replicas(), name) || !shard.incoming().empty()) continue;
    const std::uint64_t bytes = find_shard_size(state, index).value_or(0);
    DomainList other_domains = domains.list_domains(shard.replicas());
    other_domains.remove_domain(domains.get_domain(name));
    // Only a drain gives up a failure domain.
    const bool allows_shared_domain = is_draining || other_domains.count_servers(domains.get_domain(name)) > 0;
    bool has_target = false;
    const bool has_space = std::ranges::any_of(topology.servers(), [&](const proto::Server& server) {
      const auto& status = state.tables.at(server.name()).shard;
      if (!status || !can_receive_shards(server) || is_shard_assigned(shard, server.name()) ||
          (!allows_shared_domain && other_domains.count_servers(domains.get_domain(server.name())) > 0)) {
        return false;
      }
      has_target = true;
      return has_copy_space(*status, bytes) && decode_error(status->error()).code != ErrorCode::out_of_space;
    });
    if (!has_target || has_space) continue;
    ++shard_count;
    max_bytes = std::max(max_bytes, bytes);
  }
  if (shard_count == 0) return "";
  return fmt::format(
      "{} shard(s) cannot leave {}: no possible target has the space for a copy, which needs up to {} MiB free; "
      "add a table server or disk space",
      shard_count, name, (kCopySpaceFactor * max_bytes >> 20) + 1);
}

void add_range_problems(const ClusterState& state, std::vector<Problem>& problems) {
  std::map<std::size_t, int> degraded_counts;  // By the number of readable replicas.
  for (int index = 0; index < state.topology.shards_size(); ++index) {
    const proto::Shard& shard = state.topology.shards(index);
    const std::size_t readable_count = list_readable_replicas(state, index).size();
    if (readable_count > 0 && std::cmp_less(readable_count, shard.replicas_size())) ++degraded_counts[readable_count];
    if (shard.is_lost() || readable_count > 0) continue;
    const std::string_view remedy =
        has_running_holder(state, index)
            ? "A running replica still holds its rows. Resolve the problem of that server, or start the others"
            : "Start one of them, or if all their disks are lost, run `tillerkv drain --force` for each";
    problems.push_back(
        {ProblemKind::unreadable_shard, "",
         fmt::format("a shard has no readable replica: {} on {}. {}",
                     quote_range(get_shard_range(state.topology, index)), fmt::join(shard.replicas(), ", "), remedy)});
  }
  for (const auto& [readable_count, shard_count] : degraded_counts) {
    problems.push_back(
        {ProblemKind::degraded, "",
         fmt::format("{} shard(s) run on {} until their other replicas return or are rebuilt", shard_count,
                     readable_count == 1 ? "a single copy" : fmt::format("{} copies", readable_count))});
  }
  for (const proto::Server& server : state.topology.servers()) {
    if (std::string text = describe_missing_space(state, server.name()); !text.empty()) {
      problems.push_back({ProblemKind::misplaced, "", std::move(text)});
    }
  }
  add_connection_problems(state, problems);
  add_snapshot_problems(state, problems);
  add_retention_problems(state, problems);
  for (const KeyRange& range : list_lost_ranges(state.topology)) {
    const std::string message = make_lost_range_error(range).message;
    problems.push_back(
        {ProblemKind::lost_range, "", message + ". Reads and writes of these keys fail with range_lost"});
    if (range.end > kSystemKeyBegin) {
      problems.push_back({ProblemKind::unreadable_shard, "",
                          fmt::format("commits have stopped, because the lost range {} held outcomes and sessions. "
                                      "Run `tillerkv restore TARGET --lost-shards`",
                                      quote_range(range))});
    }
  }
}

}  // namespace tillerkv::cli
