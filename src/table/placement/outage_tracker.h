#pragma once

#include <deque>
#include <optional>

#include "table/placement/cluster_view.h"

namespace tillerkv {

// Measures for how long a log index has been below the commit index without advancing.
class StallTimer {
 public:
  // `inherited_duration` is what earlier lease holders have measured.
  explicit StallTimer(Duration inherited_duration = {}) : inherited_duration_(inherited_duration) {}

  // `index` is absent while the server is disconnected or reports an error.
  void add_sample(std::optional<std::uint64_t> index, std::uint64_t commit_index, Instant now);
  // True if this timer's own samples show the stall.
  bool is_stalled() const;
  // Includes the inherited duration until a sample shows progress.
  Duration get_duration() const;

 private:
  Duration inherited_duration_;
  std::optional<std::uint64_t> index_;
  std::optional<Instant> start_time_;
  Instant sample_time_;
};

// Detects that a log index advances, but is seconds behind the commit index and comes no closer to it.
class LagDetector {
 public:
  void add_sample(std::uint64_t index, std::uint64_t commit_index, Instant now);
  bool is_falling_behind() const;

 private:
  struct Sample {
    std::uint64_t index;
    std::uint64_t commit_index;
    Instant time;
  };

  std::deque<Sample> samples_;  // Only the first can be older than the tolerated lag.
};

// Detects that the rows or the log of one table server make no progress, whether or not the server answers. The
// durations pass to the next lease holder through the topology. Performs no I/O.
class OutageTracker {
 public:
  explicit OutageTracker(const proto::Server& server);

  // Call both in each planning period. `status` is null while the server is disconnected.
  void sample_rows(const proto::ShardStatus* status, std::uint64_t commit_index, Instant now);
  void sample_log(bool is_assigned, std::optional<std::uint64_t> durable_index, std::uint64_t commit_index,
                  Instant now);

  // True if the server could apply records, but no log replica announces newer ones to it.
  bool lacks_log_source() const { return source_timer_.is_stalled() && row_timer_.is_stalled(); }
  void describe_outages(const ManagementOptions& options, ServerView& server) const;

 private:
  StallTimer row_timer_;
  StallTimer source_timer_;
  StallTimer log_timer_;  // Keeps its last duration while the server is neither a log member nor the learner.
  bool was_log_assigned_ = true;
  LagDetector log_lag_;
  Instant log_sample_time_;
  std::optional<Instant> slow_log_time_;  // When log_lag_ last detected a lag.
};

}  // namespace tillerkv
