#pragma once

#include <deque>
#include <utility>

#include "common/time.h"

namespace tillerkv {

// The sum of the byte counts that were added within `period` before the last one.
class RecentBytes {
 public:
  explicit RecentBytes(Duration period) : period_(period) {}

  void add_bytes(std::size_t byte_count, Instant now) {
    for (; !samples_.empty() && now - samples_.front().first > period_; samples_.pop_front()) {
      sum_ -= samples_.front().second;
    }
    samples_.emplace_back(now, byte_count);
    sum_ += byte_count;
  }
  std::size_t get_sum() const { return sum_; }

 private:
  Duration period_;
  std::deque<std::pair<Instant, std::size_t>> samples_;
  std::size_t sum_ = 0;
};

}  // namespace tillerkv
