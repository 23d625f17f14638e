#pragma once

#include <algorithm>

#include "common/time.h"

namespace tillerkv {

// The wall clock of a log replica, as the lease holder estimates it from the replica's replies.
class ReplicaClock {
 public:
  void record_reading(std::uint64_t unix_time_ms, Instant now) {
    unix_time_ms_ = unix_time_ms;
    reading_time_ = now;
  }

  // Returns 0 without a reading.
  std::uint64_t estimate_unix_time_ms(Instant now) const {
    return unix_time_ms_ == 0 ? 0 : unix_time_ms_ + to_milliseconds(std::min(now - reading_time_, kMaxExtrapolation));
  }

 private:
  // Bounds the effect of a jump of the lease holder's own clock. Replies come far more often.
  static constexpr Duration kMaxExtrapolation = 1s;

  std::uint64_t unix_time_ms_ = 0;
  Instant reading_time_;
};

}  // namespace tillerkv
