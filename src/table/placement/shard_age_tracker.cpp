#include "table/placement/shard_age_tracker.h"

namespace tillerkv {

void ShardAgeTracker::set_topology(const TopologyPtr& topology, Instant now) {
  if (topology == topology_) return;
  std::vector<Instant> times(topology->shards_size(), now);
  const int old_count = topology_ ? topology_->shards_size() : 0;
  for (int index = 0, old_index = 0; index < topology->shards_size(); ++index) {
    const std::string_view end = get_shard_end(*topology, index);
    const int first_index = old_index;
    while (old_index < old_count && topology_->shards(old_index).begin() < end) ++old_index;
    // The result of a merge is as old as its newest part, so that it can merge again at once.
    if (old_index > first_index && topology_->shards(first_index).begin() == topology->shards(index).begin() &&
        get_shard_end(*topology_, old_index - 1) == end) {
      times[index] = *std::max_element(creation_times_.begin() + first_index, creation_times_.begin() + old_index);
    }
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
