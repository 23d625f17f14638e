#pragma once

#include <cstdint>

#include "common/time.h"

namespace tillerkv {

// See journal/shard-placement.md.
struct ManagementOptions {
  // The period of trimming and planning. Each period appends at most one topology.
  Duration planning_interval = 250ms;
  // A server is disconnected after this long without a message. An outage of this length is longer than a reconnect.
  Duration connection_timeout = 2s;
  // After an outage of this length, other servers take over a server's shards and its log membership.
  Duration dead_server_timeout = 60s;

  // Commits wait while the second-best replica of a shard has more than this left to apply.
  std::uint64_t max_apply_lag_bytes = std::uint64_t{32} << 20;
  // The log bytes per planning_interval while disks fill faster than their shards move away.
  std::int64_t filling_disk_commit_bytes = std::int64_t{2} << 20;
  // The log is kept for a dead or lagging server up to the first of these limits. A record can occupy a whole block.
  std::uint64_t max_retained_log_bytes = std::uint64_t{4} << 30;
  std::uint64_t max_retained_log_records = std::uint64_t{1} << 20;

  // A larger shard is split, unless it is below 1/size_limit_shard_count of the data. That bounds the size of the
  // topology, which each election and each change transfers whole.
  std::uint64_t max_shard_bytes = std::uint64_t{1} << 30;
  std::uint64_t size_limit_shard_count = 1024;
  // With more servers than replicas, shards above min_split_bytes are split until each server can hold this many.
  int shards_per_server = 8;
  std::uint64_t min_split_bytes = std::uint64_t{4} << 20;
  // Operations per second and replica below which a shard is not split for its load.
  std::uint64_t min_split_load = 2000;
  // The time for which a shard's range must be unchanged before it is split for its load, and before it is merged.
  Duration load_split_delay = 5s;
  Duration merge_delay = 300s;

  // Shards move while two servers' sizes differ by more than this fraction of the mean.
  double balance_tolerance = 0.2;
  // Shards move for their load only from a server with this many times the mean load. Loads are sampled and vary, so
  // the extremes of many servers always differ by more than balance_tolerance.
  double overload_factor = 1.4;
  // The ShardStatus.utilization from which a server is busy. Any other one keeps all shards that take over a second of
  // their own load to copy, unless it lags.
  double busy_utilization = 0.2;
  // An overload must last this long to cause moves, and balancing leaves a new replica in place for as long.
  Duration balance_delay = 30s;
  // Concurrent copies to one server. The replicas of a shard serve about as many each.
  int max_copies_per_server = 4;
  // Concurrent copies that drain one server or take shards out of its zone, while all their replicas are healthy.
  // Copies to every server at once would leave no replica of a shard undisturbed.
  int max_routine_copies_per_source = 2;
};

}  // namespace tillerkv
