// The one definition of health, for `status`, `wait`, readiness, metrics and alerts. What is unknown is a problem.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "cli/admin/cluster_state.h"

namespace tillerkv::cli {

enum class ProblemKind {
  // Outages: clients get errors, or it is unknown whether they do.
  forked,
  unobservable,
  no_leader,
  no_log_quorum,
  unreadable_shard,
  incomplete_restore,
  // Other problems of the cluster.
  lost_range,
  degraded,
  misplaced,
  throttled,
  under_replicated,
  // Problems of one server, the most severe first.
  unreachable,
  unknown,
  duplicate,
  failing,
  unverified,
  lagging,
  joining,
  copying,
  slow,
};

// Indexed by ProblemKind.
inline constexpr std::array<std::string_view, 20> kProblemKindNames = {
    "forked",     "unobservable", "no_leader", "no_log_quorum", "unreadable_shard", "incomplete_restore",
    "lost_range", "degraded",     "misplaced", "throttled",     "under_replicated", "unreachable",
    "unknown",    "duplicate",    "failing",   "unverified",    "lagging",          "joining",
    "copying",    "slow"};
static_assert(kProblemKindNames.size() == static_cast<std::size_t>(ProblemKind::slow) + 1);

inline std::string_view get_kind_name(ProblemKind kind) { return kProblemKindNames.at(static_cast<std::size_t>(kind)); }
inline bool is_outage(ProblemKind kind) { return kind <= ProblemKind::incomplete_restore; }

struct Problem {
  ProblemKind kind;
  std::string server;       // A key of ClusterState::nodes or ClusterState::tables. Empty for the cluster.
  std::string description;  // One sentence, with the remedy if there is one.
};

// How many more servers of each kind can fail while the cluster still serves. Negative: that many must return first.
struct FailureTolerance {
  int node_count = 0;
  int log_replica_count = 0;
  int shard_replica_count = 0;  // Of the shard with the fewest readable replicas.
};

// Returns the address of the serving leader with the highest epoch among the nodes that replied.
std::optional<std::string> find_leader(const ClusterState& state);
// Whether a server that failed a query with `error` runs, and refused to answer this caller.
bool is_refusal(const Error& error);
// Returns a refusal if no table server answered and one refused. Nothing is then known about the replicas.
std::optional<Error> find_table_refusal(const ClusterState& state);
bool counts_in_quorum(const ClusterState& state, const std::string& name);
// Counts only the replicas that are known to work.
FailureTolerance get_failure_tolerance(const ClusterState& state);

// The cluster is healthy if there is none.
std::vector<Problem> find_problems(const ClusterState& state);
// Returns the description of each.
std::vector<std::string> list_problems(const ClusterState& state);

}  // namespace tillerkv::cli
