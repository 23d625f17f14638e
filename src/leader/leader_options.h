#pragma once

#include <cstddef>

#include "common/time.h"

namespace tillerkv {

struct LeaderOptions {
  // Conflict history is kept for this much history time, within this much memory.
  Duration conflict_retention = 30s;
  std::size_t conflict_memory_bytes = std::size_t{1} << 30;
  // The estimated CPU time after which a large request lets the lease thread do other work.
  Duration conflict_step_duration = 500us;
  // Fewer reads are always checked in one step.
  std::size_t min_stepped_read_count = 33;
  // The sum of the delays that one reservation may cause to commits that ask for none.
  Duration reservation_delay_budget = 20s;
  std::size_t max_cached_clients = 4'000'000;
  // A node starts to follow just after a failover, when the table servers are busy with the backlog.
  Duration client_preload_delay = 500ms;
  // The limit follows the round trip to the log replicas, up to this.
  std::size_t max_batches_in_flight = 32;
  std::size_t max_batch_bytes = std::size_t{256} << 10;
  // Shared by the nodes, according to their demand.
  std::size_t total_credit_count = 16'384;
  std::size_t total_credit_bytes = std::size_t{64} << 20;
  // The batches that all nodes together send in one round trip. Each costs the leader packets in both directions.
  std::size_t total_node_batch_count = 80;
  // The mean time between two batches from any nodes, at the leader and at one proxy. See journal/proxies.md.
  Duration direct_batch_gap = 100us;
  Duration proxied_batch_gap = 250us;
  // From this many nodes on, about `proxy_count` of them pass on the batches of all.
  std::size_t min_proxied_node_count = 64;
  std::size_t proxy_count = 12;
  // The shortest time between two frames from a proxy to the leader, and between two back.
  Duration proxy_frame_interval = 2ms;
  // How much of the log a node replays when it starts to follow.
  std::size_t replay_tail_bytes = std::size_t{8} << 20;
  Duration broadcast_interval = 10ms;
  // Threads that exchange messages with the nodes, apart from the one that decides commits.
  int io_thread_count = 3;
};

}  // namespace tillerkv
