// Checks a history against the promises P1 to P5; see docs/guarantees.md.
//
//   Promise                    Check
//   -------                    -----
//   P1 durability              Every read equals a serial replay of the acknowledged commits at its snapshot version.
//                              That includes rejected and abandoned transactions, stale snapshots, and a final read of
//                              all rows. Two change feeds yield exactly the commits of their ranges, with their
//                              annotations, and commit times that never decrease.
//   P2 strict serializability  No read of a committed transaction was overwritten before its commit version; ranges
//                              include their gaps. Versions follow real time, also for read-only transactions,
//                              snapshot() and application errors from run. The reads of a cached call hold at its
//                              commit, also if it only reads or throws. A cached snapshot shows its version and its
//                              session's later commits. A watch yields a version at which the value differs.
//   P3 fencing                 The log replicas report the same committed record at each index, and epochs never
//                              decrease along the log.
//   P4 exactly once            Commits, resends and get_outcome agree on one outcome for each client ID and sequence. A
//                              rejected commit is never visible. Every unknown outcome is resolved, and none is
//                              discarded before its acknowledgement. A fenced session commits nothing, only a newer
//                              session fences, and a session's commits take effect in order. The calls of a cached
//                              session take effect at most once and in call order, and return no result after a fence.
//                              So do those of an actor on each host. An actor commits only on the host that its group's
//                              row names, and a request ID takes effect at most once and always has the same result.
//   P5 availability            Within every 10 s, some write is both sent and acknowledged. The reads of an open
//                              snapshot never fail. Neither do stale snapshots and those at an explicit version, and
//                              some complete within each outage of 2 s or more. The downtime of restart-all is
//                              excluded.
//
// A `conflict` that a commit returns must name a commit that overwrote one of its reads. That is not checked for resent
// commits, or for attempts that `run` repeats.
//
// A write commit must not fail with `transaction_too_old` if its snapshot is under 5 s old, and the observed logs show
// one leader from before the snapshot until after the rejection. That has the same exceptions, and is not checked in
// cached sessions or with `--node-arg`. If the nodes' `--conflict-retention` or `--conflict-memory-mib` covers less
// than 5 s, give `chaos check` that time as `--min-conflict-history`.
//
// The report lists each `restart-all` and `--downtime` under `excluded_from_p5`. Such an interval counts as no outage,
// and a snapshot that overlaps it is not checked. For 10 s after it, a snapshot may wait until commits resume, but may
// not fail.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "checker/history/history.h"

namespace tillerkv::checker {

enum class Promise : std::uint8_t { durability, serializability, fencing, exactly_once, availability };
inline constexpr std::size_t kPromiseCount = 5;
inline constexpr std::array<std::string_view, kPromiseCount> kPromiseNames = {
    "P1 durability", "P2 strict serializability", "P3 fencing", "P4 exactly once", "P5 availability"};

// A sixth of the default --conflict-retention, as a margin for the memory limit and for clock rates.
inline constexpr Time kDefaultMinConflictHistory = 5'000'000'000;

struct CheckOptions {
  // P5 is checked only if set. It requires continuous load, and an excess_fault event for each fault that the cluster
  // need not tolerate.
  bool checks_availability = false;
  Time max_outage = 10'000'000'000;
  // The longest leaderless snapshot, with all its reads.
  Time max_snapshot_duration = std::numeric_limits<Time>::max();
  // The shortest interval without an acknowledged write that counts as an outage.
  Time min_outage = 20'000'000;
  // A leader keeps the conflict history of its own epoch for at least this long. 0 accepts every transaction_too_old.
  Time min_conflict_history = 0;
  // No owner lease may end while its holder renews it. That requires that no client is paused or cut off.
  bool expects_healthy_leases = false;
  // The begin and end of each interval in which a leader's fast clock shortened the TTLs. Any lease that existed in one
  // may expire.
  std::vector<std::pair<Time, Time>> fast_clock_intervals = {};
};

struct Verdict {
  // The number of facts that were compared. With 0, the history says nothing about the promise.
  std::uint64_t check_count = 0;
  std::uint64_t violation_count = 0;
  std::vector<std::string> counterexamples;  // Of the first few violations.
};

// An interval in which no write was acknowledged, without the parts that an excess_fault covers.
struct Outage {
  Time begin = 0;
  Time duration = 0;
  // Leaderless snapshots that were started and read successfully within the interval.
  std::uint64_t snapshot_count = 0;
};

// An excess_fault. P5 excludes the interval, and every snapshot that overlaps it.
struct Exclusion {
  std::string label;
  Time begin = 0;
  Time end = 0;
  // For this long after `end`, a snapshot may wait for the end of an outage, but not fail.
  Time recovery_duration = 0;
};

struct Report {
  std::array<Verdict, kPromiseCount> verdicts;
  std::uint64_t operation_count = 0;
  std::uint64_t commit_count = 0;  // Distinct committed write transactions.
  std::uint64_t rejection_count = 0;
  std::uint64_t unknown_count = 0;      // Commit calls that returned an unknown outcome.
  std::uint64_t cached_call_count = 0;  // Calls of cached sessions that took effect, also read-only ones.
  std::uint64_t feed_change_count = 0;  // Changes of feeds that equal their commits.
  std::uint64_t owner_lease_count = 0;
  std::uint64_t hosted_commit_count = 0;  // Commits of actors whose host was compared with the directory.
  std::uint64_t epoch_count = 0;          // Distinct epochs in the committed log.
  std::vector<Outage> outages;            // Ascending by `begin`; filled if checks_availability is set.
  std::vector<Exclusion> exclusions;

  Verdict& get_verdict(Promise promise) { return verdicts[static_cast<std::size_t>(promise)]; }
  const Verdict& get_verdict(Promise promise) const { return verdicts[static_cast<std::size_t>(promise)]; }
  bool has_violation() const;
};

// Takes O(n log n) time for n operations and returned rows. A commit whose outcome stays unknown violates P4.
// Throws std::runtime_error if an event's operations are malformed.
Report check_history(const History& history, const CheckOptions& options = {});

// Returns one line per promise, each followed by its counterexamples.
std::string format_verdicts(const Report& report);

}  // namespace tillerkv::checker
