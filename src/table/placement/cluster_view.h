// The input of the planning functions, which are pure: what the lease holder knows about the table servers.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "protocol/topology.h"
#include "shard.pb.h"
#include "table/placement/management_options.h"

namespace tillerkv {

struct ServerView {
  // The open connection has delivered a status.
  bool is_connected = false;
  // Connected, without an error, and within max_apply_lag_bytes.
  bool is_healthy = false;
  // It has applied no record for some seconds, although it lacks committed ones.
  bool is_stalled = false;
  bool is_log_current = false;
  // As a log member or the learner, it has stored no record for dead_server_timeout.
  bool is_log_dead = false;
  // As a log member or learner, it stores records, but is seconds behind and does not catch up.
  bool is_log_slow = false;
  bool was_log_slow = false;  // Now, or recently under this lease.
  // It reports out_of_space. That is an outage, but it still serves reads and copies.
  bool is_disk_full = false;
  // Its free disk space has halved within the last one to two minutes.
  bool is_disk_filling = false;
  // For how long the server has been disconnected, has reported an error or has lacked a log source. It includes
  // earlier leases and stalled row writes once the sum has reached dead_server_timeout.
  Duration outage_duration{};
  // For how long it has neither copied a byte nor waited for its rate limits, and has reported the same incomplete
  // shards.
  Duration copy_stall_duration{};
  // The next values of Server.outage_ms and Server.log_outage_ms.
  std::uint64_t recorded_outage_ms = 0;
  std::uint64_t recorded_log_outage_ms = 0;
  std::uint64_t unapplied_log_bytes = 0;  // The next value of that field of Server.
  // The last value reported under this lease, possibly on a closed connection; otherwise 0.
  std::uint64_t flushed_index = 0;
  // The last status with shards, in ascending order, from the open connection; otherwise null.
  std::shared_ptr<const proto::ShardStatus> status;
  // The address of the open connection.
  std::string address;
  Instant connection_time;  // Of its first status.
  // Not 0: the connected process has this newest disk ID, and the topology binds another one.
  std::uint64_t unbound_disk_id = 0;
  // These two are the options of the connected process.
  std::string zone;
  bool is_log_only = false;
  bool is_in_maintenance = false;
  // See BalanceDamper. The keys are ascending.
  bool is_load_transient = false;
  std::vector<std::string> new_shard_begins;
};

struct ShardUsage {
  bool is_known = false;  // Some replica holds the whole shard and has measured it, or the shard is lost.
  // The median of the replicas, whose sizes differ by what their compactions have not yet removed.
  std::uint64_t size_bytes = 0;
  // The same for their recent maxima. It follows growth at once, but not the cycles of overwrites and compactions.
  std::uint64_t peak_size_bytes = 0;
  std::uint64_t load = 0;     // Operations per second, averaged over the replicas.
  double sustained_load = 0;  // The same over about 20 s.
  std::string size_split_key;
  std::string load_split_key;
  // Set by mark_oversized_shards. The shard is about to be split, and its parts should be placed separately.
  bool is_oversized = false;
  // Set by mark_merge_runs. The shard will merge with its neighbors that have the same value, on the replicas of the
  // shard with this index.
  std::optional<int> merge_index;
};

// The shards of system rows are sized and balanced apart from the others. Every commit writes a client's row there, so
// they need all servers, however small a part of the data they are.
inline bool is_system_shard(const proto::Shard& shard) { return shard.begin() >= kSystemKeyBegin; }

struct ClusterView {
  struct NameHash : std::hash<std::string_view> {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
  };

  ManagementOptions options;
  TopologyPtr topology;
  std::unordered_map<std::string, ServerView, NameHash, std::equal_to<>> servers;
  // The servers, in the topology or not, that are connected to a log replica.
  std::vector<proto::Server> present_servers;
  std::vector<std::string> node_addresses;  // The same for nodes.
  // For how long each shard has had its range under this lease.
  std::vector<Duration> shard_ages;
  // No log replica is known to have discarded a record after this one.
  std::uint64_t trim_index = 0;
  std::uint64_t unix_time_ms = 0;  // The median of the log members' clocks.

  // Returns a disconnected server for an unknown `name`.
  const ServerView& get_server(std::string_view name) const;
  // Returns null unless server `name` has reported the shard for this topology on its open connection.
  const proto::ShardReport* find_report(std::string_view name, int shard_index) const;
  bool has_durable_copy(std::string_view name, int shard_index) const;
  std::vector<ShardUsage> compute_shard_usage() const;

  bool is_down(std::string_view name) const { return get_server(name).outage_duration >= options.connection_timeout; }
  bool is_dead(std::string_view name) const {
    const ServerView& server = get_server(name);
    return server.outage_duration >= options.dead_server_timeout && !server.is_in_maintenance;
  }
  bool can_serve_reads(std::string_view name) const { return !is_down(name) || get_server(name).is_disk_full; }
  bool is_draining(std::string_view name) const;
  // True if the server must transfer its shards to others and must not receive any.
  bool is_leaving(std::string_view name) const { return is_dead(name) || is_draining(name); }
  // True if the server can receive a shard or the log now.
  bool is_eligible(std::string_view name) const {
    return get_server(name).is_healthy && !get_server(name).is_in_maintenance && !is_draining(name);
  }
};

}  // namespace tillerkv
