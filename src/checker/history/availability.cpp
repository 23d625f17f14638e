// P5: commit outages are bounded, and leaderless snapshots keep working.
#include <algorithm>
#include <limits>

#include "checker/history/findings.h"
#include "checker/history/stages.h"

namespace tillerkv::checker {
namespace {

// In a longer outage, a snapshot that only succeeds after the outage did not keep working.
constexpr Time kMinOutageWithSnapshots = 2'000'000'000;

// The cluster counts as serving from `begin` to `end`. An acknowledgement proves only that it decided a commit at some
// time after `request_time`, because a node without a leader can report an outcome from the stored rows.
struct ServedInterval {
  Time begin = 0;
  Time end = 0;
  Time request_time = 0;
};

// Returns the intervals without an acknowledged write, from the first transaction to the last. If no write was both
// sent and acknowledged within `options.max_outage`, the acknowledgements in that time do not divide the outage.
std::vector<Outage> find_outages(const History& history, const Decisions& decisions,
                                 const std::vector<const Event*>& faults, const CheckOptions& options) {
  std::vector<ServedInterval> served_intervals;
  served_intervals.reserve(decisions.commits.size());
  for (const Commit& commit : decisions.commits) {
    const Time time = commit.acknowledgement->completion;
    served_intervals.push_back({time, time, commit.first_copy->invocation});
  }
  Time begin = std::numeric_limits<Time>::max();
  Time end = std::numeric_limits<Time>::min();
  for (const Event& event : history.events) {
    if (event.kind != EventKind::transaction) continue;
    begin = std::min(begin, event.invocation);
    end = std::max(end, event.outcome == Outcome::succeeded ? event.invocation : event.completion);
  }
  if (begin > end) return {};
  served_intervals.push_back({end, end, end});
  for (const Event* fault : faults)
    served_intervals.push_back({fault->invocation, fault->completion, fault->completion});
  std::ranges::sort(served_intervals, {}, &ServedInterval::begin);

  std::vector<Outage> outages;
  Time last_request_time = begin;
  for (const ServedInterval& interval : served_intervals) {
    if (interval.begin > end) break;
    if (interval.begin - last_request_time > options.max_outage) {
      while (!outages.empty() && outages.back().begin + outages.back().duration > last_request_time) {
        begin = outages.back().begin;
        outages.pop_back();
      }
    }
    if (interval.begin - begin >= options.min_outage) {
      outages.push_back({.begin = begin, .duration = interval.begin - begin});
    }
    begin = std::max(begin, interval.end);
    last_request_time = std::max(last_request_time, interval.request_time);
  }
  return outages;
}

// Returns whether `event` overlaps a fault or the following `recovery_duration`.
bool is_excused(const Event& event, const std::vector<const Event*>& faults, Time recovery_duration) {
  return std::ranges::any_of(faults, [&](const Event* fault) {
    return event.completion >= fault->invocation && event.invocation <= fault->completion + recovery_duration;
  });
}

}  // namespace

void check_availability(const History& history, const Decisions& decisions, const CheckOptions& options,
                        Report& report) {
  std::vector<const Event*> faults;
  for (const Event& event : history.events) {
    if (event.kind != EventKind::excess_fault) continue;
    faults.push_back(&event);
    report.exclusions.push_back({event.label, event.invocation, event.completion, options.max_outage});
  }
  report.outages = find_outages(history, decisions, faults, options);
  std::vector<const Event*> delayed_snapshots(report.outages.size());
  for (const Event& event : history.events) {
    if (event.kind != EventKind::leaderless_snapshot || is_excused(event, faults, 0)) continue;
    count_check(report, Promise::availability);
    if (event.outcome != Outcome::succeeded) {
      add_violation(report, Promise::availability, "a snapshot read that needs no leader failed: ", event);
    } else if (event.completion - event.invocation > options.max_snapshot_duration) {
      add_violation(report, Promise::availability, "a snapshot read that needs no leader took ",
                    (event.completion - event.invocation) / 1'000'000, " ms: ", event);
    }
    const auto next = std::ranges::upper_bound(report.outages, event.invocation, {}, &Outage::begin);
    if (next == report.outages.begin()) continue;
    Outage& outage = *std::prev(next);
    const Time outage_end = outage.begin + outage.duration;
    outage.snapshot_count += event.outcome == Outcome::succeeded && event.completion < outage_end;
    if (event.invocation + kMinOutageWithSnapshots <= outage_end && !is_excused(event, faults, options.max_outage)) {
      delayed_snapshots[next - report.outages.begin() - 1] = &event;
    }
  }
  for (std::size_t index = 0; index < report.outages.size(); ++index) {
    const Outage& outage = report.outages[index];
    count_check(report, Promise::availability);
    if (outage.duration > options.max_outage) {
      add_violation(report, Promise::availability, "no write was acknowledged for ", outage.duration / 1'000'000,
                    " ms from time_ns=", outage.begin);
    }
    if (delayed_snapshots[index] && outage.snapshot_count == 0) {
      add_violation(report, Promise::availability, "no snapshot read completed in the outage of ",
                    outage.duration / 1'000'000, " ms that delayed ", *delayed_snapshots[index]);
    }
  }
}

}  // namespace tillerkv::checker
