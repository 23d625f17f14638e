#include "cli/admin/diagnosis.h"

#include <fmt/ranges.h>

#include <set>

#include "cli/support/text.h"
#include "protocol/conversions.h"
#include "protocol/restore_state.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

constexpr std::uint64_t kStalledSyncMs = 1000;

bool counts_in_quorum(const TableState& table) {
  return table.log && table.log->is_verified() && !table.log->has_disk_error() &&
         table.log->sync_pending_ms() < kStalledSyncMs && table.log->lag_ms() < kMaxLogLagMs;
}

std::uint64_t count_unapplied_records(const proto::ShardStatus& status) {
  return std::max(status.announced_point().index(), status.applied_point().index()) - status.applied_point().index();
}

bool can_read_shard(const TableState& table, const proto::Shard& shard) {
  if (!table.shard) return false;
  // A replica with a full disk applies records in memory, and serves reads for as long as they fit.
  const bool is_current_in_memory = decode_error(table.shard->error()).code == ErrorCode::out_of_space &&
                                    table.shard->applied_point().version() >= table.shard->announced_point().version();
  if (table.shard->has_error() && !is_current_in_memory) return false;
  return std::ranges::any_of(table.shard->shards(), [&](const proto::ShardReport& report) {
    return report.begin() <= shard.begin() && shard.begin() < report.end() && report.readable_from() != 0;
  });
}

int count_readable_replicas(const ClusterState& state, const proto::Shard& shard) {
  return static_cast<int>(std::ranges::count_if(
      shard.replicas(), [&](const std::string& name) { return can_read_shard(state.tables.at(name), shard); }));
}

std::string describe_unreadable_shards(const ClusterState& state) {
  const auto& shards = state.topology.shards();
  const auto is_unreadable = [&](const proto::Shard& shard) { return count_readable_replicas(state, shard) == 0; };
  const auto first = std::ranges::find_if(shards, is_unreadable);
  if (first == shards.end()) return "the topology has no shard";
  return fmt::format("a shard has no readable replica: {} on {} ({} such shard(s) in all)", quote_key(first->begin()),
                     fmt::join(first->replicas(), ", "), std::ranges::count_if(shards, is_unreadable));
}

std::string describe_error(const proto::Error& error) {
  return fmt::format("{}: {}", get_error_name(decode_error(error).code), error.message());
}

void add_table_problems(const std::string& name, const TableState& table, bool is_log_member,
                        std::vector<std::string>& problems) {
  const auto add_problem = [&](std::string_view text) { problems.push_back(fmt::format("table {} {}", name, text)); };
  if (!table.log) return add_problem("is unreachable: " + table.log.error().message);
  if (table.log->has_disk_error()) add_problem("cannot write its log: " + describe_error(table.log->disk_error()));
  if (table.log->sync_pending_ms() >= kStalledSyncMs) {
    add_problem(fmt::format("has a stalled disk: a log sync has been pending for {} ms", table.log->sync_pending_ms()));
  }
  if (is_log_member && !table.log->is_verified()) {
    add_problem(fmt::format("is unverified{} and counts in no quorum until it has caught up from a leader",
                            table.log->has_lost_state() ? " (its disk is empty, old or damaged)" : ""));
  }
  if (table.log->lag_ms() >= kMaxLogLagMs) {
    add_problem(fmt::format("has a lagging log: it is {} ms behind, so newer commits have one copy fewer",
                            table.log->lag_ms()));
  }
  if (!table.shard) return add_problem("does not report its shards: " + table.shard.error().message);
  if (table.shard->has_error()) add_problem("cannot apply records: " + describe_error(table.shard->error()));
  if (const std::uint64_t record_count = count_unapplied_records(*table.shard); record_count > kMaxApplyLagRecords) {
    add_problem(fmt::format("serves no current reads: its rows are {} records behind the log", record_count));
  }
  if (table.shard->is_write_stalled()) add_problem("has stalled row writes: compaction is behind");
  if (table.shard->is_preloading_cache())
    add_problem("is preloading its row cache, and serves reads slowly until then");
}

std::string describe_missing_quorum(const ClusterState& state, int missing_count) {
  std::vector<std::string> unreachable_names;
  const TableState* newest_unverified = nullptr;
  const auto get_rank = [](const proto::LogStatus& log) {
    return std::tuple(!log.has_lost_state(), log.epochs().empty() ? 0 : log.epochs().rbegin()->epoch(),
                      log.last_index());
  };
  for (const std::string& name : state.topology.log_members()) {
    const TableState& table = state.tables.at(name);
    if (!table.log) {
      unreachable_names.push_back(name);
    } else if (!table.log->is_verified() &&
               (!newest_unverified || get_rank(*table.log) > get_rank(*newest_unverified->log))) {
      newest_unverified = &table;
    }
  }
  std::string text =
      fmt::format("the log has no quorum: it needs {} more verified, writable replica(s).", missing_count);
  if (!unreachable_names.empty()) text += fmt::format(" Start {}.", fmt::join(unreachable_names, ", "));
  if (newest_unverified) {
    text += fmt::format(
        " An election that hears from every log replica verifies intact disks. If that cannot happen, run "
        "`tillerkv trust {}`, which explains its risk.",
        quote_shell_word(newest_unverified->address));
  }
  return text;
}

}  // namespace

std::optional<std::string> find_leader(const ClusterState& state) {
  std::optional<std::string> leader;
  std::uint64_t epoch = 0;
  for (const auto& [address, node] : state.nodes) {
    if (node && node->role() == "leader" && node->epoch() > epoch) {
      leader = address;
      epoch = node->epoch();
    }
  }
  return leader;
}

FailureTolerance get_failure_tolerance(const ClusterState& state) {
  const auto count_tables = [&](const auto& names, auto predicate) {
    return static_cast<int>(std::ranges::count_if(names, [&](auto& name) { return predicate(state.tables.at(name)); }));
  };
  FailureTolerance tolerance{
      .node_count =
          static_cast<int>(std::ranges::count_if(state.nodes, [](auto& node) { return node.second.has_value(); })) - 1,
      .log_replica_count =
          count_tables(state.topology.log_members(), counts_in_quorum) - get_quorum_size(state.topology),
      .shard_replica_count = state.topology.shards().empty() ? -1 : INT_MAX};
  for (const proto::Shard& shard : state.topology.shards()) {
    tolerance.shard_replica_count = std::min(tolerance.shard_replica_count, count_readable_replicas(state, shard) - 1);
  }
  return tolerance;
}

std::vector<std::string> list_problems(const ClusterState& state) {
  std::vector<std::string> problems;
  const std::optional<std::string> leader = find_leader(state);
  const FailureTolerance tolerance = get_failure_tolerance(state);
  if (!leader) {
    std::set<std::string> obstacles;
    for (const auto& [address, node] : state.nodes) {
      if (node && !node->election_obstacle().empty()) obstacles.insert(node->election_obstacle());
    }
    problems.emplace_back(tolerance.node_count < 0 ? "no node replied" : "there is no leader");
    for (const std::string& obstacle : obstacles) problems.push_back("election: " + obstacle);
  } else if (const std::string& reason = state.nodes.at(*leader)->throttle_reason(); !reason.empty()) {
    problems.push_back("commits are throttled: " + reason);
  }
  if (is_restore_incomplete(state.topology.restore())) {
    problems.push_back(make_restore_refusal(state.topology.restore()).message);
  }
  if (state.topology.index() != 0) {
    if (tolerance.log_replica_count < 0)
      problems.push_back(describe_missing_quorum(state, -tolerance.log_replica_count));
    if (tolerance.shard_replica_count < 0) problems.push_back(describe_unreadable_shards(state));
  } else if (!state.cluster_id.empty()) {
    problems.emplace_back("no table server that replied holds a log. For a new cluster, run `tillerkv init`");
  }
  for (const auto& [name, table] : state.tables) {
    add_table_problems(name, table, contains_name(state.topology.log_members(), name), problems);
  }
  for (const auto& [address, node] : state.nodes) {
    if (!node) {
      problems.push_back(fmt::format("node {} is unreachable: {}", address, node.error().message));
    } else if (leader && node->leader_address().empty()) {
      problems.push_back(fmt::format("node {} does not reach the leader", address));
    }
  }
  return problems;
}

}  // namespace tillerkv::cli
