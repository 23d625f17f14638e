#pragma once

#include <optional>

#include "backup.pb.h"
#include "common/time.h"
#include "protocol/log_record.h"

namespace tillerkv {

// The cluster's clocks at one moment between two readings of the writer's monotonic clock.
struct ClockSample {
  Version version = 0;  // Includes all commits that were acknowledged before start_time.
  std::uint64_t clock_time_ms = 0;
  std::uint64_t commit_time_ms = 0;  // Of the newest commit.
  std::uint64_t writer_time_ms = 0;  // The writer's wall clock at end_time.
  Instant start_time;
  Instant end_time;
};

// Derives the times of an ArchiveState from the cluster's clock, which it checks against monotonic clocks. Commit times
// never decrease, so after a clock that was ahead they stand still until the present has caught up with them.
// It reads no clock. Not thread-safe.
class TimeTracker {
 public:
  explicit TimeTracker(const proto::ArchiveState& state);

  // Call it before the first record, and then in the order of the samples. Returns whether the sample has begun a
  // period of ambiguous times.
  bool check_sample(ClockSample sample);
  // Call it once all records through sample.version are added.
  void complete_sample(const ClockSample& sample);
  void add_record(const RecordHeader& header, Instant arrival_time);
  // Returns last_time_ms, ambiguous_times, expiry_time_ms and history_time_ms for the added records.
  const proto::ArchiveState& advance_state();

 private:
  void add_ambiguous_times(std::uint64_t min_time_ms, std::uint64_t max_time_ms);

  proto::ArchiveState state_;
  std::uint64_t opening_time_ms_;  // The first last_time_ms. No writer has sampled the clock from it to first_sample_.
  ClockSample first_sample_;
  std::optional<ClockSample> last_sample_;
  bool was_clock_reliable_ = true;
  std::optional<RecordHeader> last_record_;
  // The least time at last_record_ that the earlier records and the history time allow.
  double expected_time_ms_ = 0;
};

}  // namespace tillerkv
