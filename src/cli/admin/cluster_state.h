// What the servers of a cluster report about themselves. Collecting it needs neither a leader nor a quorum.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/time.h"
#include "wire.pb.h"

namespace tillerkv::cli {

struct TableState {
  std::string address;
  Result<proto::LogStatus> log = make_error(ErrorCode::unavailable, "its address is unknown");
  Result<proto::ShardStatus> shard = make_error(ErrorCode::unavailable, "its address is unknown");
};

struct ClusterState {
  std::string cluster_id;                                  // Empty if no server replied.
  std::map<std::string, Result<proto::NodeStatus>> nodes;  // By address.
  std::map<std::string, TableState> tables;                // By name, or by address if the name is unknown.
  proto::Topology topology;  // The newest that a node knows to be committed; failing that, the newest in a log.
};

// Queries the given servers, and those that their replies name, in parallel. `timeout` bounds each query.
ClusterState collect_cluster_state(const std::vector<std::string>& node_addresses,
                                   const std::vector<std::string>& table_addresses, Duration timeout);

}  // namespace tillerkv::cli
