#pragma once

#include <map>

#include "table/placement/cluster_view.h"

namespace tillerkv {

// Remembers what keeps balancing from following bursts: since when each server's load has been high, and which
// replicas have just arrived. A move takes only seconds, so shards would otherwise move back and forth.
class BalanceDamper {
 public:
  // Call once in each planning interval.
  void add_sample(const ClusterView& view, Instant now);
  // Sets is_load_transient and new_shard_begins of each server.
  void describe_servers(Instant now, ClusterView& view) const;

 private:
  std::map<std::string, Instant> high_load_times_;  // By server: since when its load has been above the mean.
  std::map<std::pair<std::string, std::string>, Instant> arrival_times_;  // By server and first key of the shard.
};

}  // namespace tillerkv
