#pragma once

#include <deque>

#include "common/time.h"
#include "protocol/conversions.h"

namespace tillerkv {

// For how long a log replica has known of a committed record that it does not hold.
class ReplicationLag {
 public:
  // Call periodically. `holds_record` takes a CommitPoint.
  void add_sample(const CommitPoint& commit_point, Instant now, auto holds_record) {
    // When it is full, the newest sample covers more records, which overstates their lag.
    if (samples_.size() < kMaxSampleCount) samples_.push_back({commit_point, now});
    samples_.back().point = commit_point;
    while (!samples_.empty() && holds_record(samples_.front().point)) samples_.pop_front();
  }

  Duration get_lag(Instant now) const { return samples_.empty() ? Duration::zero() : now - samples_.front().time; }

 private:
  static constexpr std::size_t kMaxSampleCount = 4096;

  struct Sample {
    CommitPoint point;
    Instant time;
  };

  std::deque<Sample> samples_;
};

}  // namespace tillerkv
