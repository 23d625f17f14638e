// Checks a history against the promises P1 to P5; see docs/chaos.md.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <string>
#include <string_view>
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
  std::uint64_t epoch_count = 0;        // Distinct epochs in the committed log.
  std::vector<Outage> outages;          // Ascending by `begin`; filled if checks_availability is set.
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
