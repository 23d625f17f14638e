#pragma once

#include <deque>

#include "common/time.h"
#include "tillerkv/error.h"

namespace tillerkv {

// The cluster's committed version over the last minute, as one node has observed it under any leader.
// Rates are in versions per second.
class CommitHistory {
 public:
  // Expects about ten calls per second.
  void add_sample(Instant now, Version version);

  // The median of the last second.
  double get_rate() const;
  // The highest such median.
  double get_peak_rate() const;
  // Returns how many more versions would exist if an earlier rate of at most `max_rate` had continued.
  double compute_deficit(double max_rate) const;
  // Returns a version that was committed by `time`; 0 if no sample is that old.
  Version find_version(Instant time) const;
  // Returns a time by which `version` was committed, or that of the newest sample.
  Instant find_time(Version version) const;

 private:
  struct Sample {
    Instant time;
    Version version;
    double rate;  // Since the previous sample.
    double median_rate = 0;
  };

  std::deque<Sample> samples_;
};

}  // namespace tillerkv
