// Queries on a topology.
#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <string_view>

#include "common.pb.h"
#include "common/keys.h"
#include "common/result.h"
#include "protocol/instance_id.h"

namespace tillerkv {

namespace proto {
class Hello;
class LogStatus;
}  // namespace proto

using TopologyPtr = std::shared_ptr<const proto::Topology>;

inline constexpr int kShardReplicaCount = 3;
// A log with fewer members grows once the cluster has this many table servers, unless Topology.is_log_size_fixed.
inline constexpr int kMinLogReplicaCount = 3;
inline constexpr int kMaxLogReplicaCount = 5;
// A log member whose LogStatus.lag_ms reaches this value is reported, and does not count as a spare.
inline constexpr std::uint64_t kMaxLogLagMs = 2000;

template <typename Names>
bool contains_name(const Names& names, std::string_view name) {
  return std::find(names.begin(), names.end(), name) != names.end();
}

// Returns whether `server_name` is a replica of `shard`, or is receiving it.
inline bool is_shard_assigned(const proto::Shard& shard, std::string_view server_name) {
  return contains_name(shard.replicas(), server_name) || contains_name(shard.incoming(), server_name);
}

// Returns whether `server_name` is a log member or a learner.
inline bool is_log_assigned(const proto::Topology& topology, std::string_view server_name) {
  return contains_name(topology.log_members(), server_name) || contains_name(topology.log_learners(), server_name);
}

inline bool can_receive_shards(const proto::Server& server) { return !server.is_draining() && !server.is_log_only(); }

// Returns the name of the servers that can fail together with `server`: its zone, or without one "server NAME".
inline std::string get_failure_domain(const proto::Server& server) {
  return server.zone().empty() ? "server " + server.name() : server.zone();
}

// Returns whether two processes with these `--zone` values are in one zone. Processes without a zone share none.
inline bool is_same_zone(std::string_view left, std::string_view right) { return !left.empty() && left == right; }

// Never 0.
inline std::uint64_t get_instance_id(const proto::Topology& topology) {
  return std::max(topology.instance_id(), kProvisionalInstanceId);
}

// Returns whether `server` binds the newest disk ID of `peer`. No other process counts under that name.
bool is_disk_bound(const proto::Server& server, const proto::Hello& peer);
// Returns whether the disk of `peer`, which reported `status`, is the disk `disk_id`, or that disk after unverified
// starts, or a copy of it.
bool descends_from_disk(std::uint64_t disk_id, const proto::Hello& peer, const proto::LogStatus& status);
// The same for the disk that `server` binds. With an empty `status`, it may miss a descendant after many starts.
bool descends_from_bound_disk(const proto::Server& server, const proto::Hello& peer, const proto::LogStatus& status);
// Returns whether `topology` lets the disk of `peer`, which reported `status`, count in a recovery election.
bool is_disk_bindable(const proto::Topology& topology, const proto::Hello& peer, const proto::LogStatus& status);
// Returns the ID that only the process that sent `peer` and its verified successors have; 0 if it is no table server.
std::uint64_t get_newest_disk_id(const proto::Hello& peer);
// Returns the name, the address, the zone, the role and the newest disk ID in `peer`.
proto::Server describe_server(const proto::Hello& peer);

// Returns the epoch and the index of the last record. An election adopts the log with the highest, and its topology.
std::pair<std::uint64_t, std::uint64_t> get_log_position(const proto::LogStatus& status);

// Returns whether a change of the log members is in progress.
inline bool is_log_changing(const proto::Topology& topology) {
  return topology.is_log_joint() || !topology.log_learners().empty() || !topology.log_outgoing().empty();
}

// Returns the number of log members to which the leader changes the log.
int get_target_log_size(const proto::Topology& topology);

// Returns null if there is no server with `name`.
const proto::Server* find_server(const proto::Topology& topology, std::string_view name);
// Returns whether a table server of this cluster runs or has run at `address`.
bool is_table_address(const proto::Topology& topology, const std::string& address);
// Returns the names of the servers whose name or zone is `name`.
std::vector<std::string> list_named_servers(const proto::Topology& topology, std::string_view name);
// Returns the first of them, or an empty name.
std::string find_first_named_server(const proto::Topology& topology, std::string_view name);
// Returns the log member that a process in `zone` should follow, or an empty name for any. A member follows its own
// log, and the other table servers are divided among the members in their zone, or among all if it has none.
// `server_name` is empty for a node.
std::string_view choose_log_source(const proto::Topology& topology, std::string_view server_name,
                                   std::string_view zone);
// Returns the index of the shard that holds `key`.
int find_shard_index(const proto::Topology& topology, std::string_view key);
std::string_view get_shard_end(const proto::Topology& topology, int shard_index);
KeyRange get_shard_range(const proto::Topology& topology, int shard_index);

Result<void> validate_topology(const proto::Topology& topology);
// Returns the topology of a new cluster: `log_member_count` servers hold the log, and three hold one shard. They are
// the first of `servers` that use the failure domains evenly. Log-only servers are preferred for the log, and hold the
// shard only for lack of others.
proto::Topology create_initial_topology(std::span<const proto::Server> servers, int log_member_count);

}  // namespace tillerkv
