#pragma once

#include <cstddef>

#include "common/time.h"

namespace tillerkv {

// Predicts how long the leader takes to answer a node's backlog, from the latency of recent requests and the number
// that were in flight before each. The prediction is too high while the leader has spare capacity, and falls within a
// few round trips as the backlog grows. See journal/retry-storm.md.
class BacklogModel {
 public:
  // A backlog this short is always accepted: it provides the samples, and may consist of commits that reservations
  // hold.
  static constexpr std::size_t kMinBacklogCount = 256;

  // `backlog_count` includes the request itself.
  void add_sample(Duration latency, std::size_t backlog_count) {
    mean_latency_ += (latency - mean_latency_) / kSampleCount;
    mean_backlog_count_ += (static_cast<double>(backlog_count) - mean_backlog_count_) / kSampleCount;
  }

  // Returns whether a request behind `backlog_count` others is expected to be answered within `duration`.
  bool can_finish_within(Duration duration, std::size_t backlog_count) const {
    return backlog_count < kMinBacklogCount ||
           mean_latency_ * static_cast<double>(backlog_count) <= duration * mean_backlog_count_;
  }

 private:
  static constexpr double kSampleCount = 64;

  std::chrono::duration<double> mean_latency_{};
  double mean_backlog_count_ = 1;
};

}  // namespace tillerkv
