#pragma once

#include <vector>

#include "common/time.h"
#include "protocol/topology.h"

namespace tillerkv {

// For how long this process has seen each shard with its present key range. A node also tracks that without the lease,
// so that an election restarts no delay before a merge or a split.
class ShardAgeTracker {
 public:
  // Takes constant time if `topology` is the previous call's.
  void set_topology(const TopologyPtr& topology, Instant now);
  // By shard index in the last topology.
  std::vector<Duration> compute_ages(Instant now) const;

 private:
  TopologyPtr topology_;
  std::vector<Instant> creation_times_;
};

}  // namespace tillerkv
