#pragma once

#include "bench/arcade/observations.h"
#include "tillerkv/future.h"

namespace tillerkv::bench {

// Runs actors on one loop. Use it only on that loop, or while the loop is not running.
class TrafficSource {
 public:
  virtual ~TrafficSource() = default;

  // Connects, and opens the actors' sessions if the options ask for them.
  virtual Future<void> prepare() = 0;
  // Generates the traffic from `start_time`, and completes when every action has ended.
  virtual Future<Observations> run_traffic(Instant start_time) = 0;
  // Thread-safe.
  virtual std::int64_t get_commit_count() const = 0;
};

}  // namespace tillerkv::bench
