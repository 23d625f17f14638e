// What the servers of a cluster report about themselves. Collecting it needs neither a leader nor a quorum.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/time.h"
#include "wire.pb.h"

namespace tillerkv::cli {

inline constexpr Duration kCatchUpTimeout = 1s;

class QuerySet;

struct TableState {
  std::string address;
  Result<proto::LogStatus> log = make_error(ErrorCode::unavailable, "its address is unknown");
  Result<proto::ShardStatus> shard = make_error(ErrorCode::unavailable, "its address is unknown");
  bool is_requested = false;                     // It is in StateRequest::table_addresses.
  bool is_disk_bound = true;                     // The topology lets this process count under its name.
  std::vector<std::string> duplicate_addresses;  // Of other processes that replied under the same name.
  std::vector<std::uint64_t> incarnations;       // Of all processes that replied under this name.
  // For kCatchUpTimeout, the log of this member or the rows have not reached ClusterState::committed_index.
  bool is_log_behind = false;
  bool are_rows_behind = false;
};

struct ClusterState {
  std::string cluster_id;                                  // Empty if no server replied.
  std::map<std::string, Result<proto::NodeStatus>> nodes;  // By address.
  std::map<std::string, TableState> tables;                // By name, or by address if the name is unknown.
  // The newest that a node knows to be committed; without a leader, that of the highest log if it is newer.
  proto::Topology topology;
  std::uint64_t committed_index = 0;  // The highest that a table server reported in its first reply.
  bool has_all_nodes = true;          // Otherwise `nodes` holds only those that were asked for.
  std::map<std::string, std::uint32_t> max_cluster_versions;  // Of the servers that replied, by the same keys.
};

struct StateRequest {
  std::vector<std::string> node_addresses;
  std::vector<std::string> table_addresses;
  // Table servers that are reported only if they belong to the cluster.
  std::vector<std::string> seed_addresses;
  bool discovers_nodes = true;
};

// Queries the given servers, and those that their replies name, in parallel. Then it repeats the queries of the table
// servers that are behind another one, because a server that is stuck or cut off does not know that it is behind.
ClusterState collect_cluster_state(QuerySet& queries, const StateRequest& request);
// `timeout` bounds each query.
ClusterState collect_cluster_state(const std::vector<std::string>& node_addresses,
                                   const std::vector<std::string>& table_addresses, Duration timeout);

}  // namespace tillerkv::cli
