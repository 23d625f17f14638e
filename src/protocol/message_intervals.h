// Each class of periodic message has a fixed budget for each process, so its interval grows with the cluster. The
// timeouts that depend on a class derive from its interval here. See journal/message-budgets.md.
//
//   Class                  Process       Messages/s
//   -----                  -------       ----------
//   Log batches            Log member    3,000
//   Periodic notices       Log member    1,000
//   Keepalives             Any           400 for notices, 400 between nodes, and 63 for each connection to all replicas
//   Statuses               Leader        1,000
//   Reads                  Table server  10,000 writes, once it answers slowly
//   Subscription requests  Table server  10,000 writes
//   Subscription updates   Table server  3,000
//   Subscription points    Node          500, and 1,000 from a table server
//   Progress checks        Node          500, and 2,000 to a table server
#pragma once

#include <algorithm>

#include "common/time.h"
#include "protocol/cluster_context.h"
#include "protocol/release.h"

namespace tillerkv {

#ifdef TILLERKV_TEST_HOOKS
// Gives a small simulated cluster the intervals of one that is this many times larger.
inline int cluster_size_factor = 1;
#else
inline constexpr int cluster_size_factor = 1;
#endif

// With fewer table servers, each of three log members has at most one remote follower, which needs no FollowerHub.
inline constexpr int kMinServerCountForHub = 7;
// Fewer nodes send a replica so many requests each that these share their packets anyway.
inline constexpr int kMinPacedNodeCount = 32;
inline constexpr Duration kMinNoticeInterval = 100ms;
inline constexpr Duration kMinStatusInterval = 20ms;
inline constexpr Duration kMinPointInterval = 100ms;
inline constexpr Duration kMaxPointInterval = 1s;
inline constexpr Duration kMinProgressCheckInterval = 40ms;
inline constexpr Duration kMaxExtendedIdleTimeout = 32s;

// Before cluster version 5, a peer may run a release whose timeouts do not allow for a longer `interval`.
constexpr Duration enable_from_version_5(ClusterSize size, Duration interval) {
  return size.cluster_version >= kClusterVersion5 ? interval : Duration::zero();
}

// Returns the time between two small messages of a FollowerHub.
inline Duration compute_hub_message_interval(ClusterSize size) {
  return enable_from_version_5(size, cluster_size_factor * 333us);
}

// Returns the mean time between two log batches to one table server, from one of three log members.
constexpr Duration compute_follow_interval(ClusterSize size) {
  if (size.server_count < kMinServerCountForHub) return Duration::zero();
  return enable_from_version_5(size, size.server_count / 3 * 333us);
}

// Returns the time between two periodic notices to a process that takes no part in the next election. A node has two
// subscriptions.
constexpr Duration compute_notice_interval(ClusterSize size) {
  const Duration interval = enable_from_version_5(size, (2 * size.node_count + size.server_count) * 1ms);
  return std::max<std::int64_t>(1, (interval + kMinNoticeInterval / 2) / kMinNoticeInterval) * kMinNoticeInterval;
}

// Returns the least idle timeout of such a subscription, and of a connection for watches.
constexpr Duration compute_notice_idle_timeout(ClusterSize size) {
  return std::min(enable_from_version_5(size, (size.node_count + size.server_count) * 20ms), kMaxExtendedIdleTimeout);
}

// The same for a connection for reads, while its FailureDetector has no suspicion.
constexpr Duration compute_read_idle_timeout(ClusterSize size) {
  return std::min(enable_from_version_5(size, (size.node_count + size.server_count) * 64ms), kMaxExtendedIdleTimeout);
}

// The same for a node's connection to a standby, or to a leader that it reaches through a proxy.
constexpr Duration compute_peer_idle_timeout(ClusterSize size) {
  return std::min(enable_from_version_5(size, size.node_count * 20ms), kMaxExtendedIdleTimeout);
}

// Returns the least time between two writes of a node's reads to one replica, which answers them after `latency`. A
// replica that packets saturate becomes slower, and so receives fewer. One that keeps up delays hardly any read.
constexpr Duration compute_read_write_interval(ClusterSize size, Duration latency) {
  return size.node_count < kMinPacedNodeCount ? Duration::zero()
                                              : std::min<Duration>(latency / 2, size.node_count * 100us);
}

// The same for the requests that add and cancel subscriptions.
constexpr Duration compute_subscription_write_interval(ClusterSize size) {
  return size.node_count < kMinPacedNodeCount ? Duration::zero() : size.node_count * 100us;
}

// Returns the time between two unrequested statuses of an active table server.
constexpr Duration compute_status_interval(ClusterSize size) {
  return std::max<Duration>(kMinStatusInterval, size.server_count * 1ms);
}

// Returns the time between two rounds of updates from a shard replica, if the last one went to `node_count` nodes.
inline Duration compute_update_interval(int node_count) {
  return std::max<Duration>(5ms, cluster_size_factor * node_count * 333us);
}

// Returns the time after which a shard replica sends a new commit point to a node without updates.
constexpr Duration compute_point_interval(ClusterSize size) {
  return std::clamp<Duration>(std::max(size.server_count * 2ms, size.node_count * 1ms), kMinPointInterval,
                              kMaxPointInterval);
}

// Returns the time after which a node asks one of its `replica_count` sources of notifications for its commit point.
inline Duration compute_progress_check_interval(ClusterSize size, int replica_count) {
  return std::max<Duration>(
      {kMinProgressCheckInterval, cluster_size_factor * replica_count * 2ms, size.node_count * 500us});
}

}  // namespace tillerkv
