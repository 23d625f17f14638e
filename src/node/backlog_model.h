#pragma once

#include <algorithm>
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
  void add_sample(Instant send_time, Instant now, std::size_t backlog_count) {
    // It has overtaken a long backlog without any other reply. That backlog is held and no queue, so earlier samples
    // predict nothing.
    const bool has_overtaken_backlog = backlog_count >= kMinBacklogCount && send_time >= sample_time_ + kProbeInterval;
    const double weight = has_overtaken_backlog ? 1 : 1 / kSampleCount;
    mean_latency_ += (now - send_time - mean_latency_) * weight;
    mean_backlog_count_ += (static_cast<double>(backlog_count) - mean_backlog_count_) * weight;
    sample_time_ = now;
  }

  // Returns whether a request must be accepted against the prediction, which nothing else would correct.
  // `last_acceptance_time` is that of the previous request.
  bool needs_probe(Instant last_acceptance_time, Instant now) const {
    return now >= std::max(sample_time_, last_acceptance_time) + kProbeInterval;
  }

  // Returns whether a request behind `backlog_count` others is expected to be answered within `duration`.
  bool can_finish_within(Duration duration, std::size_t backlog_count) const {
    return backlog_count < kMinBacklogCount ||
           mean_latency_ * static_cast<double>(backlog_count) <= duration * mean_backlog_count_;
  }

 private:
  static constexpr double kSampleCount = 64;
  static constexpr Duration kProbeInterval = 10ms;

  std::chrono::duration<double> mean_latency_{};
  double mean_backlog_count_ = 1;
  Instant sample_time_;
};

}  // namespace tillerkv
