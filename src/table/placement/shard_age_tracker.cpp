#include "table/placement/shard_age_tracker.h"

namespace tillerkv {

void ShardAgeTracker::set_topology(const TopologyPtr& topology, Instant now) {
  if (topology == topology_) return;
  const proto::Topology& previous = topology_ ? *topology_ : proto::Topology::default_instance();
  std::vector<Instant> times(topology->shards_size(), now);
  for (int index = 0, old_index = 0; index < topology->shards_size() && old_index < previous.shards_size();) {
    const int order = topology->shards(index).begin().compare(previous.shards(old_index).begin());
    if (order == 0 && get_shard_end(*topology, index) == get_shard_end(previous, old_index)) {
      times[index] = creation_times_[old_index];
    }
    index += order <= 0;
    old_index += order >= 0;
  }
  creation_times_ = std::move(times);
  topology_ = topology;
}

std::vector<Duration> ShardAgeTracker::compute_ages(Instant now) const {
  std::vector<Duration> ages;
  ages.reserve(creation_times_.size());
  for (const Instant time : creation_times_) ages.push_back(now - time);
  return ages;
}

}  // namespace tillerkv
