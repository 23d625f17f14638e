#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "common/time.h"

namespace tillerkv {

// Derives how many batches the leader keeps in flight from the shortest recent time that one took to commit. Too few
// make requests wait for a slot; too many only make batches smaller. The minimum excludes queueing, so congestion does
// not raise the limit. See journal/flow-control.md.
class AppendWindow {
 public:
  void add_sample(Duration latency, Instant now) {
    if (now >= period_end_) {
      previous_minimum_ = std::exchange(minimum_, Duration::max());
      period_end_ = now + kPeriod;
    }
    minimum_ = std::min(minimum_, latency);
  }

  // Unbounded before the first sample.
  std::size_t get_batch_limit() const {
    return std::max<std::size_t>(kMinBatchCount, std::min(minimum_, previous_minimum_) / kAppendInterval);
  }

  static constexpr std::size_t kMinBatchCount = 4;

 private:
  static constexpr Duration kAppendInterval = 200us;
  static constexpr Duration kPeriod = 1s;

  Duration minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
  Instant period_end_{};
};

}  // namespace tillerkv
