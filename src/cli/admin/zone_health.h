// Whether the cluster would keep serving after the loss of a zone.
#pragma once

#include "cli/admin/diagnosis.h"

namespace tillerkv::cli {

struct ZoneHealth {
  std::string name;
  int table_count = 0;
  int node_count = 0;  // Of those that replied.
  // What the loss of the zone would leave the cluster without, given the servers that work now. Empty if it is
  // tolerated.
  std::vector<std::string> loss_effects;
};

// Returns the zones of the table servers and the nodes, sorted by name.
std::vector<ZoneHealth> assess_zones(const ClusterState& state);
// True if every table server has a zone, and the loss of each of `zones` is tolerated.
bool tolerates_zone_loss(const ClusterState& state, const std::vector<ZoneHealth>& zones);
// States what is tolerated, and why not more.
std::string describe_zone_tolerance(const ClusterState& state, const std::vector<ZoneHealth>& zones);

// Counts the shards whose replicas are in fewer failure domains than the servers of `topology` allow.
int count_misplaced_shards(const proto::Topology& topology);
void add_placement_problems(const ClusterState& state, std::vector<Problem>& problems);

}  // namespace tillerkv::cli
