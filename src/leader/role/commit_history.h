#pragma once

#include <deque>

#include "common/time.h"
#include "tillerkv/error.h"

namespace tillerkv {

// The cluster's commits over the last minute, as one node has observed them under any leader.
class CommitHistory {
 public:
  // Expects about ten calls per second.
  void add_sample(Instant now, Version version, std::uint64_t log_bytes_per_second);

  std::uint64_t get_peak_bytes_per_second() const;
  // Returns a version that was committed by `time`; 0 if no sample is that old.
  Version find_version(Instant time) const;
  // Returns a time by which `version` was committed, or that of the newest sample.
  Instant find_time(Version version) const;

 private:
  struct Sample {
    Instant time;
    Version version;
    std::uint64_t log_bytes_per_second;
  };

  std::deque<Sample> samples_;
};

}  // namespace tillerkv
