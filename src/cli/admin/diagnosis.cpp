#include "cli/admin/diagnosis.h"

#include <fmt/ranges.h>

#include <ranges>
#include <set>

#include "cli/admin/shard_health.h"
#include "cli/admin/zone_health.h"
#include "cli/support/options.h"
#include "cli/support/text.h"
#include "protocol/conversions.h"
#include "protocol/log_quorum.h"
#include "protocol/restore_state.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

constexpr std::uint64_t kStalledSyncMs = 1000;

std::string describe_error(const proto::Error& error) {
  return fmt::format("{}: {}", get_error_name(decode_error(error).code), error.message());
}

// Adds the problems of one server.
struct ServerProblems {
  void add_problem(ProblemKind kind, std::string_view text) const {
    problems.push_back({kind, server, fmt::format("{} {} {}", role, server, text)});
  }

  void add_query_failure(const Error& error) const {
    if (is_refusal(error))
      return add_problem(ProblemKind::unknown, "refuses the query for its state: " + error.message);
    add_problem(ProblemKind::unreachable, "is unreachable: " + error.message);
  }

  std::string_view role;
  const std::string& server;
  std::vector<Problem>& problems;
};

// A log member counts in the quorum exactly if this adds nothing.
void add_log_problems(const ClusterState& state, const TableState& table, const ServerProblems& output) {
  if (!table.log) return output.add_query_failure(table.log.error());
  const proto::LogStatus& log = *table.log;
  if (!log.fork_reason().empty()) output.add_problem(ProblemKind::failing, "has stopped its service after a fork");
  if (!log.divergence_reason().empty()) {
    return output.add_problem(ProblemKind::failing, "has stopped: " + log.divergence_reason());
  }
  if (log.has_disk_error()) {
    output.add_problem(ProblemKind::failing, "cannot write its log: " + describe_error(log.disk_error()));
  }
  if (log.sync_pending_ms() >= kStalledSyncMs) {
    output.add_problem(ProblemKind::failing,
                       fmt::format("has a stalled disk: a log sync has been pending for {} ms", log.sync_pending_ms()));
  }
  // An empty disk does not know that it is a member.
  if (contains_name(state.topology.log_members(), output.server) && !log.is_verified()) {
    output.add_problem(ProblemKind::unverified,
                       fmt::format("is unverified{} and counts in no quorum until it has caught up from a leader",
                                   log.has_lost_state() ? " (its disk is empty, old or damaged)" : ""));
  } else if (!table.is_disk_bound) {
    output.add_problem(ProblemKind::unverified,
                       "has a disk that counts for nothing: it is new or was replaced, and no leader has bound it");
  }
  if (log.lag_ms() >= kMaxLogLagMs || (table.is_log_behind && log.is_verified())) {
    output.add_problem(
        ProblemKind::lagging,
        fmt::format("has a lagging log: it is at least {} ms behind, so newer commits have one copy fewer",
                    std::max<std::uint64_t>(log.lag_ms(), to_milliseconds(kCatchUpTimeout))));
  }
}

void add_shard_problems(const ClusterState& state, const TableState& table, const ServerProblems& output) {
  if (!table.shard) {
    return output.add_problem(ProblemKind::failing, "does not report its shards: " + table.shard.error().message);
  }
  const proto::ShardStatus& status = *table.shard;
  if (status.has_error()) {
    output.add_problem(ProblemKind::failing, "cannot apply records: " + describe_error(status.error()));
  } else if (table.are_rows_behind) {
    const bool lacks_source =
        !status.is_write_stalled() && status.announced_point().index() <= status.applied_point().index();
    output.add_problem(ProblemKind::lagging,
                       fmt::format("serves no current reads: it has applied the log through index {} of {}{}",
                                   status.applied_point().index(), state.committed_index,
                                   lacks_source ? ", and reaches no log replica with newer records" : ""));
  }
  if (status.is_copying_staged_files()) {
    output.add_problem(ProblemKind::copying, "is sending the staged files of an import to a new replica");
  }
  const auto missing_count = std::ranges::count(status.shards(), 0U, &proto::ShardReport::readable_from);
  if (missing_count > 0) {
    output.add_problem(ProblemKind::copying,
                       fmt::format("is copying {} of its {} shard(s)", missing_count, status.shards_size()));
  } else if (status.copied_bytes() > 0 && !std::ranges::all_of(status.shards(), &proto::ShardReport::is_durable)) {
    // Unlike rows that came from the log, these are not recovered by a restart.
    output.add_problem(ProblemKind::copying, "has not yet flushed the shards that it copied");
  } else if (!status.shards().empty() && !status.has_error() && status.flushed_index() < status.trim_index()) {
    output.add_problem(ProblemKind::copying,
                       fmt::format("has flushed its rows through index {}, and the log may be trimmed through {}",
                                   status.flushed_index(), status.trim_index()));
  }
  if (status.is_write_stalled() || status.is_flush_stalled())
    output.add_problem(ProblemKind::slow, "has stalled row writes: flushes are behind");
  if (status.is_preloading_cache()) {
    output.add_problem(ProblemKind::slow, "is preloading its row cache, and serves reads slowly until then");
  }
}

void add_table_problems(const ClusterState& state, const TableState& table, const ServerProblems& output) {
  if (table.log && contains_name(state.topology.retired_names(), output.server)) return;
  add_log_problems(state, table, output);
  if (!table.log) return;
  if (table.log->damaged_index() != 0) {
    output.add_problem(ProblemKind::failing,
                       fmt::format("has a damaged log segment at index {}, which it repairs once another log replica "
                                   "returns those records",
                                   table.log->damaged_index()));
  }
  if (!table.duplicate_addresses.empty()) {
    output.add_problem(ProblemKind::duplicate,
                       fmt::format("runs more than once, at {} and {}: stop all but the first", table.address,
                                   fmt::join(table.duplicate_addresses, " and ")));
  }
  if (state.topology.index() != 0 && !find_server(state.topology, output.server)) {
    output.add_problem(ProblemKind::joining,
                       "has not joined the cluster yet; a leader adds it only if its --tables name a running table "
                       "server of this cluster");
  }
  add_shard_problems(state, table, output);
}

// Returns a shell command that trusts just enough members for a quorum, those with the best logs first. Empty if the
// members that replied are too few.
std::string format_trust_command(const ClusterState& state) {
  std::vector<std::string> voter_names;
  std::vector<std::string> unverified_names;
  for (const std::string& name : state.topology.log_members()) {
    const TableState& table = state.tables.at(name);
    if (!table.log || table.log->has_disk_error() || !table.log->divergence_reason().empty()) continue;
    if (!table.log->is_verified() || (table.log->is_trusted() && !table.is_disk_bound)) {
      unverified_names.push_back(name);
    } else if (table.is_disk_bound) {
      voter_names.push_back(name);
    }
  }
  std::ranges::stable_sort(unverified_names, std::greater<>(), [&](const std::string& name) {
    const proto::LogStatus& log = *state.tables.at(name).log;
    return std::pair(!log.has_lost_state(), get_log_position(log));
  });
  const LogQuorum quorum(state.topology);
  std::vector<std::string> commands;
  for (const std::string& name : unverified_names) {
    if (quorum.is_reached_by(voter_names)) break;
    voter_names.push_back(name);
    commands.push_back(fmt::format("tillerkv trust {} --accept-risk{}", quote_shell_word(state.tables.at(name).address),
                                   format_tls_option()));
  }
  return quorum.is_reached_by(voter_names) ? fmt::format("{}", fmt::join(commands, " && ")) : "";
}

std::string describe_missing_quorum(const ClusterState& state, int missing_count) {
  std::vector<std::string> unreachable_names;
  for (const std::string& name : state.topology.log_members()) {
    if (!state.tables.at(name).log) unreachable_names.push_back(name);
  }
  std::string text =
      fmt::format("the log has no quorum: it needs {} more verified, writable replica(s).", missing_count);
  if (!unreachable_names.empty()) text += fmt::format(" Start {}.", fmt::join(unreachable_names, ", "));
  if (const std::string command = format_trust_command(state); !command.empty()) {
    text += fmt::format(
        " Intact disks are verified once all log replicas run on their previous disks, and at most one other table "
        "server is down. If that cannot happen, run `{}`. It can lose commits if one of those disks is empty or an old "
        "copy, or if the log has moved to servers that are down.",
        command);
  }
  return text;
}

void add_replication_problems(const ClusterState& state, std::vector<Problem>& problems) {
  const proto::Topology& topology = state.topology;
  const FailureTolerance tolerance = get_failure_tolerance(state);
  if (tolerance.log_replica_count < 0) {
    problems.push_back({ProblemKind::no_log_quorum, "", describe_missing_quorum(state, -tolerance.log_replica_count)});
  }
  add_range_problems(state, problems);
  add_placement_problems(state, problems);
  const auto server_count = std::ranges::count(topology.servers(), false, &proto::Server::is_draining);
  if (server_count >= kMinLogReplicaCount && topology.log_members_size() < kMinLogReplicaCount &&
      !topology.is_log_size_fixed()) {
    problems.push_back({ProblemKind::under_replicated, "",
                        fmt::format("the log has {} of {} replicas; the leader adds more once {} table servers work",
                                    topology.log_members_size(), kMinLogReplicaCount, kMinLogReplicaCount)});
  }
  const auto expected_count = std::min<std::ptrdiff_t>(server_count, kShardReplicaCount);
  const auto shard_count = std::ranges::count_if(topology.shards(), [&](const proto::Shard& shard) {
    return !shard.is_lost() && shard.replicas_size() < expected_count;
  });
  if (shard_count > 0) {
    problems.push_back({ProblemKind::under_replicated, "",
                        fmt::format("{} shard(s) have fewer than {} replicas", shard_count, expected_count)});
  }
}

std::string find_fork_reason(const ClusterState& state) {
  for (const auto& [name, table] : state.tables) {
    if (table.log && !table.log->fork_reason().empty()) return table.log->fork_reason();
  }
  for (const auto& [address, node] : state.nodes) {
    if (node && !node->fork_reason().empty()) return node->fork_reason();
  }
  return "";
}

// The leader itself may refuse this caller, or be cut off from it, so the other nodes' word counts too.
bool is_leader_reached(const ClusterState& state) {
  return std::ranges::any_of(state.nodes,
                             [](const auto& entry) { return entry.second && !entry.second->leader_address().empty(); });
}

void add_leader_problems(const ClusterState& state, std::vector<Problem>& problems) {
  if (const std::optional<std::string> leader = find_leader(state)) {
    const std::string& reason = state.nodes.at(*leader)->throttle_reason();
    if (!reason.empty()) problems.push_back({ProblemKind::throttled, "", "commits are throttled: " + reason});
    if (const std::uint64_t missing_ms = state.nodes.at(*leader)->missing_history_ms(); missing_ms != 0) {
      problems.push_back({ProblemKind::under_replicated, "",
                          fmt::format("the first standby lacks the conflict history for up to {} s more; a failover "
                                      "until then fails the older open transactions",
                                      (missing_ms + 999) / 1000)});
    }
    return;
  }
  if (is_leader_reached(state) || (state.nodes.empty() && !state.has_all_nodes)) return;
  if (std::ranges::none_of(state.nodes, [](const auto& entry) { return entry.second.has_value(); })) {
    return problems.push_back({ProblemKind::unobservable, "", "no node replied"});
  }
  problems.push_back(
      {ProblemKind::no_leader, "", state.has_all_nodes ? "there is no leader" : "the node reaches no leader"});
  std::set<std::string> failure_reasons;
  for (const auto& [address, node] : state.nodes) {
    if (node && !node->election_failure_reason().empty()) failure_reasons.insert(node->election_failure_reason());
  }
  for (const std::string& reason : failure_reasons)
    problems.push_back({ProblemKind::no_leader, "", "election: " + reason});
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

bool is_refusal(const Error& error) {
  return error.code == ErrorCode::permission_denied || error.code == ErrorCode::overloaded;
}

std::optional<Error> find_table_refusal(const ClusterState& state) {
  std::optional<Error> refusal;
  for (const auto& [name, table] : state.tables) {
    if (table.log) return std::nullopt;
    if (is_refusal(table.log.error())) refusal = table.log.error();
  }
  return refusal;
}

bool counts_in_quorum(const ClusterState& state, const std::string& name) {
  if (!contains_name(state.topology.log_members(), name)) return false;
  std::vector<Problem> problems;
  add_log_problems(state, state.tables.at(name), {"table", name, problems});
  return problems.empty();
}

FailureTolerance get_failure_tolerance(const ClusterState& state) {
  const auto node_count = std::ranges::count_if(state.nodes, [](const auto& entry) {
    return entry.second || entry.second.error().code == ErrorCode::overloaded;
  });
  FailureTolerance tolerance{
      .node_count = static_cast<int>(node_count) - 1,
      .log_replica_count =
          LogQuorum(state.topology).count_spare_members(std::bind_front(counts_in_quorum, std::cref(state))),
      .shard_replica_count = std::ranges::all_of(state.topology.shards(), &proto::Shard::is_lost) ? -1 : INT_MAX};
  for (int index = 0; index < state.topology.shards_size(); ++index) {
    if (state.topology.shards(index).is_lost()) continue;
    const auto readable_count = static_cast<int>(list_readable_replicas(state, index).size());
    tolerance.shard_replica_count = std::min(tolerance.shard_replica_count, readable_count - 1);
  }
  return tolerance;
}

std::vector<Problem> find_problems(const ClusterState& state) {
  std::vector<Problem> problems;
  const std::string fork_reason = find_fork_reason(state);
  if (!fork_reason.empty()) {
    problems.push_back({ProblemKind::forked, "", fork_reason});
  } else {
    add_leader_problems(state, problems);
  }
  if (decode_restore_state(state.topology.restore()).is_in_progress()) {
    problems.push_back(
        {ProblemKind::incomplete_restore, "", decode_restore_state(state.topology.restore()).make_refusal().message});
  }
  const std::optional<Error> refusal = find_table_refusal(state);
  if (refusal) {
    problems.push_back({ProblemKind::unobservable, "",
                        fmt::format("the state of the table servers is unknown{}: {}",
                                    refusal->code == ErrorCode::permission_denied ? " without the admin role" : "",
                                    refusal->message)});
  } else if (state.topology.index() != 0) {
    // The remedies for a missing quorum could destroy one of two histories, or override a member of another release.
    if (fork_reason.empty()) add_replication_problems(state, problems);
  } else if (!state.cluster_id.empty()) {
    problems.push_back({ProblemKind::no_log_quorum, "",
                        "no table server that replied holds a log. For a new cluster, run `tillerkv init`"});
  }
  for (const auto& [name, table] : state.tables) {
    if (!refusal || !is_refusal(table.log.error())) add_table_problems(state, table, {"table", name, problems});
  }
  const bool are_shards_readable = std::ranges::count(problems, ProblemKind::unreadable_shard, &Problem::kind) == 0;
  const bool has_leader = find_leader(state) || is_leader_reached(state);
  for (const auto& [address, node] : state.nodes) {
    const ServerProblems output{"node", address, problems};
    if (!node) {
      output.add_query_failure(node.error());
    } else if (has_leader && node->leader_address().empty()) {
      output.add_problem(ProblemKind::failing, "does not reach the leader");
    } else if (are_shards_readable && has_unreachable_shard(*node)) {
      output.add_problem(ProblemKind::failing, "has no connection to any replica of some shard");
    }
  }
  return problems;
}

std::vector<std::string> list_problems(const ClusterState& state) {
  std::vector<std::string> descriptions;
  for (Problem& problem : find_problems(state)) descriptions.push_back(std::move(problem.description));
  return descriptions;
}

}  // namespace tillerkv::cli
