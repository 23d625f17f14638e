// P2: the version order extends the real-time order.
#include <algorithm>

#include "checker/history/findings.h"
#include "checker/history/stages.h"

namespace tillerkv::checker {
namespace {

// By `completion`, a client knew that `version` was committed.
struct Observation {
  Time completion = 0;
  std::uint64_t version = 0;
  const Event* event = nullptr;
};

// Answers which version had been observed before a given time.
class ObservationIndex {
 public:
  explicit ObservationIndex(const History& history) : clock_uncertainty_(history.clock_uncertainty) {
    for (const Event& event : history.events) {
      const bool has_succeeded = event.outcome == Outcome::succeeded;
      const bool has_read = has_succeeded || !event.operations.bytes.empty();
      const std::uint64_t version = std::max(has_succeeded ? event.version : 0, has_read ? event.snapshot_version : 0);
      if (version != 0) observations_.push_back({event.completion, version, &event});
    }
    std::ranges::sort(observations_, {}, &Observation::completion);
    std::size_t kept_count = 0;
    for (const Observation& observation : observations_) {
      if (kept_count == 0 || observation.version > observations_[kept_count - 1].version) {
        observations_[kept_count++] = observation;
      }
    }
    observations_.resize(kept_count);
  }

  // Returns the highest version that was certainly observed before `event` was invoked; version 0 if there is none.
  Observation get_newest_before(const Event& event) const {
    const auto end =
        std::ranges::lower_bound(observations_, event.invocation - clock_uncertainty_, {}, &Observation::completion);
    return end == observations_.begin() ? Observation{} : *std::prev(end);
  }

 private:
  Time clock_uncertainty_;
  std::vector<Observation> observations_;  // Ascending by completion and by version.
};

}  // namespace

std::vector<ReadOnlyPosition> check_real_time_order(const History& history, const Decisions& decisions,
                                                    Report& report) {
  const ObservationIndex index(history);
  const auto check_order = [&](const Event& event, std::uint64_t version, bool is_write) {
    count_check(report, Promise::serializability);
    const Observation newest = index.get_newest_before(event);
    if (newest.event && (is_write ? version <= newest.version : version < newest.version)) {
      add_violation(report, Promise::serializability, "real-time order: ", event, " has version ", version,
                    ", but started after the completion of ", *newest.event);
    }
  };
  for (const Commit& commit : decisions.commits) check_order(*commit.first_copy, commit.version, /*is_write=*/true);
  for (const Event& event : history.events) {
    if (event.kind == EventKind::strict_snapshot && event.outcome == Outcome::succeeded) {
      check_order(event, event.snapshot_version, /*is_write=*/false);
    }
  }
  std::vector<ReadOnlyPosition> positions;
  for (const Event* event : decisions.read_only_transactions) {
    if (event->version != 0) check_order(*event, event->version, /*is_write=*/false);
    // Without a version, the reads must still hold at the earliest position that the real-time order allows.
    const std::uint64_t version = event->version != 0 ? event->version : index.get_newest_before(*event).version;
    positions.push_back({std::max(version, event->snapshot_version), event});
  }
  return positions;
}

}  // namespace tillerkv::checker
