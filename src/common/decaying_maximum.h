#pragma once

#include <algorithm>
#include <cmath>

#include "common/time.h"

namespace tillerkv {

// The maximum of a series of durations, in which each sample halves with every `half_life` of its age.
class DecayingMaximum {
 public:
  explicit DecayingMaximum(Duration half_life) : half_life_(half_life) {}

  void add_sample(Duration sample, Instant now) {
    maximum_ = std::max(sample, get_maximum(now));
    time_ = now;
  }

  Duration get_maximum(Instant now) const {
    if (maximum_ == Duration::zero()) return maximum_;
    return std::chrono::duration_cast<Duration>(maximum_ *
                                                std::exp2(-to_seconds(now - time_) / to_seconds(half_life_)));
  }

 private:
  Duration half_life_;
  Duration maximum_{};  // As of time_.
  Instant time_;
};

}  // namespace tillerkv
