#include "table/placement/gc_planning.h"

#include <algorithm>
#include <ranges>

namespace tillerkv {
namespace {

// Returns the highest version below which most replicas of some shard have discarded their history.
Version find_revoked_version(const proto::Topology& topology, const ShardStatuses& statuses) {
  Version revoked_version = 0;
  std::vector<Version> versions;
  for (const proto::Shard& shard : topology.shards()) {
    versions.clear();
    for (const std::string& name : shard.replicas()) {
      const auto status = statuses.find(name);
      versions.push_back(status == statuses.end() ? 0 : status->second->revoked_version());
    }
    std::ranges::sort(versions, std::greater<>());
    if (!versions.empty()) revoked_version = std::max(revoked_version, versions[versions.size() / 2]);
  }
  return revoked_version;
}

}  // namespace

GcState plan_gc_state(const proto::Topology& topology, const ShardStatuses& statuses, Version min_watermark) {
  Version max_proposal = 0;
  Version max_revoked_version = 0;
  for (const proto::ShardStatus* status : std::views::values(statuses)) {
    min_watermark = std::max(min_watermark, status->gc_watermark());
    max_proposal = std::max(max_proposal, status->proposed_gc_watermark());
    max_revoked_version = std::max(max_revoked_version, status->revoked_version());
  }
  if (max_revoked_version > min_watermark) {
    min_watermark = std::max(min_watermark, find_revoked_version(topology, statuses));
  }
  GcState state{.watermark = max_proposal};
  for (const proto::ShardStatus* status : std::views::values(statuses)) {
    // A server that is a whole retention period behind must not fill the disks of the others.
    if (status->proposed_gc_watermark() != 0 && status->applied_point().version() >= max_proposal) {
      state.watermark = std::min(state.watermark, status->proposed_gc_watermark());
    }
    if (const Version pin = status->unlogged_pin_version(); pin != 0 && pin >= min_watermark) {
      state.watermark = std::min(state.watermark, pin);
      if (state.pinned_version == 0 || pin < state.pinned_version) state.pinned_version = pin;
    }
  }
  state.watermark = std::max(state.watermark, min_watermark);
  return state;
}

}  // namespace tillerkv
