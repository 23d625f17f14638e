#pragma once

#include <algorithm>
#include <deque>

#include "common/commit_point.h"
#include "common/time.h"

namespace tillerkv {

// Samples of a node's newest commit point. In a large cluster, a shard replica receives the log in intervals, so it has
// usually applied an older sample, and a read at that one needs no wait. See journal/message-budgets.md.
class RecentPoints {
 public:
  // Returns the oldest point of the last `max_age` that has at least `min_version`, or else `newest_point`.
  CommitPoint select_point(const CommitPoint& newest_point, Version min_version, Duration max_age, Instant now) {
    while (!samples_.empty() && now - samples_.front().time >= max_age) samples_.pop_front();
    if (samples_.empty() || now - samples_.back().time >= max_age / kSampleCount)
      samples_.push_back({now, newest_point});
    const auto sample =
        std::ranges::find_if(samples_, [&](const Sample& entry) { return entry.point.version >= min_version; });
    return sample == samples_.end() ? newest_point : sample->point;
  }

 private:
  static constexpr int kSampleCount = 16;

  struct Sample {
    Instant time;
    CommitPoint point;
  };

  std::deque<Sample> samples_;
};

}  // namespace tillerkv
