// The stages of check_history.
#pragma once

#include <set>
#include <vector>

#include "checker/history/checker.h"

namespace tillerkv::checker {

// A write transaction that took effect.
struct Commit {
  std::uint64_t version = 0;
  // The transaction events of which one took effect. All have the same writes; their reads may differ.
  std::vector<const Event*> copies;
  const Event* first_copy = nullptr;       // The copy with the earliest invocation.
  const Event* acknowledgement = nullptr;  // The earliest event that reported the commit.
};

struct Decisions {
  std::vector<Commit> commits;  // Ascending by version.
  // Read-only transactions that succeeded.
  std::vector<const Event*> read_only_transactions;
  // Transactions for which the history does not say whether they took effect.
  std::vector<const Event*> unresolved_transactions;
};

// A read-only transaction whose reads must hold at `version`.
struct ReadOnlyPosition {
  std::uint64_t version = 0;
  const Event* event = nullptr;
};

// Returns each cached snapshot with the writes of its session's later commits before its reads.
std::vector<Event> expand_cached_snapshots(const History& history, const Decisions& decisions);
// Derives one outcome per commit from all events that concern it.
Decisions check_outcomes(const History& history, Report& report);
// Returns the events whose session_fenced a release or the end of a lease explains.
std::set<const Event*> check_ownership(const History& history, const Decisions& decisions, const CheckOptions& options,
                                       Report& report);
void check_sessions(const History& history, const Decisions& decisions, const std::set<const Event*>& explained_fences,
                    Report& report);
void check_actor_hosts(const History& history, const Decisions& decisions, Report& report);
std::vector<ReadOnlyPosition> check_real_time_order(const History& history, const Decisions& decisions, Report& report);
void check_reads(const History& history, const Decisions& decisions, const std::vector<ReadOnlyPosition>& positions,
                 Report& report);
void check_conflicts(const History& history, const Decisions& decisions, Report& report);
void check_conflict_history(const History& history, const Decisions& decisions, const CheckOptions& options,
                            Report& report);
void check_log(const History& history, Report& report);
void check_commit_metadata(const History& history, const Decisions& decisions, Report& report);
void check_change_feeds(const History& history, const Decisions& decisions, Report& report);
void check_availability(const History& history, const Decisions& decisions, const CheckOptions& options,
                        Report& report);

}  // namespace tillerkv::checker
