#pragma once

#include <map>
#include <vector>

#include "common/result.h"
#include "common/time.h"

namespace tillerkv::bench {

// Measures the CPU time of processes on this machine. A process that ends keeps its last sample.
class CpuMeter {
 public:
  // Fails if one of the processes does not exist.
  static Result<CpuMeter> start(const std::vector<int>& pids);
  // Takes a sample, and returns the total since `start`.
  Duration sample_cpu_time();

 private:
  std::map<int, Duration> last_samples_;
  Duration total_{};
};

}  // namespace tillerkv::bench
