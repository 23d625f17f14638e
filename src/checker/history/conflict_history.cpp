// P2: a commit fails with transaction_too_old only after an election, or if its snapshot is old.
#include <algorithm>
#include <map>

#include "checker/history/findings.h"
#include "checker/history/stages.h"

namespace tillerkv::checker {
namespace {

// Returns the intervals (value, key] of versions that the observed records attribute to one leader each.
std::map<std::uint64_t, std::uint64_t> find_epoch_intervals(const History& history) {
  std::map<std::uint64_t, std::pair<std::uint64_t, std::uint64_t>> bounds_by_epoch;
  for (const CommittedRecord& record : history.records) {
    const std::uint64_t version = record.last_version;
    if (version == 0) continue;
    auto& bounds = bounds_by_epoch.try_emplace(record.epoch, version, version).first->second;
    bounds = {std::min(bounds.first, version), std::max(bounds.second, version)};
  }
  std::map<std::uint64_t, std::uint64_t> intervals;
  for (const auto& [epoch, bounds] : bounds_by_epoch) {
    if (bounds.first < bounds.second) intervals.emplace(bounds.second, bounds.first);
  }
  return intervals;
}

// Returns the newest commit at or below `version`, or null.
const Commit* find_last_commit(const Decisions& decisions, std::uint64_t version) {
  const auto next = std::ranges::upper_bound(decisions.commits, version, {}, &Commit::version);
  return next == decisions.commits.begin() ? nullptr : &*std::prev(next);
}

}  // namespace

void check_conflict_history(const History& history, const Decisions& decisions, const CheckOptions& options,
                            Report& report) {
  if (options.min_conflict_history == 0) return;
  const auto intervals = find_epoch_intervals(history);
  for (const Event& event : history.events) {
    if (!event.is_too_old) continue;
    // One leader must have decided a commit within the snapshot, and one that was sent after the rejection.
    const auto interval = intervals.lower_bound(event.snapshot_version);
    const Commit* earlier_commit = find_last_commit(decisions, event.snapshot_version);
    if (interval == intervals.end() || !earlier_commit || earlier_commit->version <= interval->second) continue;
    const Commit* later_commit = find_last_commit(decisions, interval->first);
    if (later_commit->first_copy->invocation <= event.completion + history.clock_uncertainty) continue;
    count_check(report, Promise::serializability);
    const Time max_age = event.completion - earlier_commit->first_copy->invocation + history.clock_uncertainty;
    if (max_age < options.min_conflict_history) {
      add_violation(report, Promise::serializability,
                    "needless transaction_too_old: no election followed the snapshot, whose age was at most ",
                    max_age / 1'000'000 + 1, " ms, of ", event);
    }
  }
}

}  // namespace tillerkv::checker
