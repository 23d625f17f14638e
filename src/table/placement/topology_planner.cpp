#include "table/placement/topology_planner.h"

#include "table/placement/import_steps.h"
#include "table/placement/log_placement.h"
#include "table/placement/maintenance.h"
#include "table/placement/membership.h"
#include "table/placement/shard_boundaries.h"
#include "table/placement/shard_placement.h"

namespace tillerkv {

proto::Topology plan_topology(const ClusterView& view) {
  proto::Topology next = *view.topology;
  std::vector<ShardUsage> usage = view.compute_shard_usage();
  mark_oversized_shards(view, usage);
  mark_merge_runs(view, usage);
  plan_log_members(view, next);
  plan_shard_placement(view, usage, next);
  // After placement, because it changes the shard indexes.
  plan_shard_boundaries(view, usage, next);
  plan_server_list(view, next);
  end_expired_maintenance(view, next);
  drop_shard_totals(next);
  return next;
}

}  // namespace tillerkv
