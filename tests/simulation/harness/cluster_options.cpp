#include "tests/simulation/harness/cluster_options.h"

#include <algorithm>

#include "protocol/log_quorum.h"
#include "protocol/topology.h"

namespace tillerkv::simulation {
namespace {

// Replaces `value` in three runs of four, and keeps the default in the fourth.
template <typename T>
void vary_value(SimulatedRandom& random, T& value, std::int64_t minimum, std::int64_t maximum) {
  if (random.draw_bool(0.75)) value = static_cast<T>(random.draw_logarithmic(minimum, maximum));
}

void vary_value(SimulatedRandom& random, Duration& value, Duration minimum, Duration maximum) {
  vary_value(random, value, minimum.count(), maximum.count());
}

void vary_table_options(SimulatedRandom& random, TableOptions& table) {
  table.log.storage.segment_bytes = kBlockBytes * random.draw_logarithmic(2, 32);
  vary_value(random, table.log.cache_bytes, 1, 64 * kBlockBytes);
  table.log.storage.scanned_tail_bytes = 2 * table.log.cache_bytes;
  vary_value(random, table.log.relayed_chunk_bytes, 1, 4 * kBlockBytes);
  table.shard.read_thread_count = static_cast<int>(random.draw_integer(1, 2));
  vary_value(random, table.shard.version_retention, 100ms, 2s);
  vary_value(random, table.shard.pin_duration, 500ms, 5s);
  table.shard.flush_interval = random.draw_logarithmic(Duration(20ms), Duration(500ms));
  vary_value(random, table.shard.flush_bytes, 500, 100'000);
  vary_value(random, table.shard.copy_bytes_per_second, 20'000, 1'000'000);
  vary_value(random, table.shard.copy_rows_per_second, 1'000, 100'000);
  vary_value(random, table.shard.parallel_copy_count, 1, 4);
  table.shard.min_copy_file_bytes = random.draw_logarithmic(1, 2'000);
  vary_value(random, table.shard.scrub_interval, 200ms, 5s);
}

void vary_management_options(SimulatedRandom& random, ManagementOptions& management) {
  vary_value(random, management.planning_interval, 20ms, 250ms);
  vary_value(random, management.connection_timeout, 200ms, 2s);
  vary_value(random, management.dead_server_timeout, 200ms, 5s);
  vary_value(random, management.max_apply_lag_bytes, 2'000, 1'000'000);
  vary_value(random, management.max_retained_log_bytes, 1'000, 1'000'000);
  vary_value(random, management.max_retained_log_records, 4, 500);
  vary_value(random, management.max_shard_bytes, 800, 50'000);
  vary_value(random, management.shards_per_server, 1, 4);
  vary_value(random, management.min_split_bytes, 100, 2'000);
  vary_value(random, management.min_split_load, 10, 500);
  vary_value(random, management.load_split_delay, 100ms, 2s);
  vary_value(random, management.merge_delay, 200ms, 5s);
  management.balance_delay = management.load_split_delay;
  vary_value(random, management.max_copies_per_server, 1, 4);
}

// Lets splits, moves and rebuilds complete while the faults last.
void accelerate_sharding(SimulatedRandom& random, ClusterOptions& options) {
  options.table_count = std::max<int>(options.table_count, random.draw_integer(4, 6));
  options.table.shard.version_retention = random.draw_logarithmic(Duration(100ms), Duration(400ms));
  options.table.shard.pin_duration = options.table.shard.version_retention;
  options.table.shard.flush_interval = 50ms;
  ManagementOptions& management = options.node.store.management;
  management.planning_interval = random.draw_logarithmic(Duration(20ms), Duration(80ms));
  management.connection_timeout = 200ms;
  management.dead_server_timeout = random.draw_logarithmic(Duration(200ms), Duration(800ms));
  management.min_split_bytes = random.draw_logarithmic(100, 1'000);
  options.fault_duration *= 2;
}

void vary_node_options(SimulatedRandom& random, SimulatedNodeOptions& node) {
  vary_management_options(random, node.store.management);
  vary_value(random, node.store.retained_log_bytes, 1, 10'000);
  vary_value(random, node.store.replica_window_bytes, 100, 10'000);
  node.store.catch_up_window_bytes = node.store.replica_window_bytes / 16;
  if (random.draw_bool(0.5)) node.store.min_relay_bytes_per_second = 0;
  vary_value(random, node.store.min_compressed_record_bytes, 50, 2'000);
  LeaderOptions& leader = node.leader;
  vary_value(random, leader.conflict_retention, 50ms, 2s);
  vary_value(random, leader.conflict_memory_bytes, 2'000, 1'000'000);
  vary_value(random, leader.conflict_step_duration, 20ns, 5us);
  vary_value(random, leader.min_stepped_read_count, 1, 2);
  leader.reservation_delay_budget = leader.min_stepped_read_count == 1 ? 10ms : 20s;
  vary_value(random, leader.max_cached_clients, 1, 32);
  vary_value(random, leader.client_preload_delay, 1ms, 5s);
  vary_value(random, leader.max_batches_in_flight, 1, 8);
  vary_value(random, leader.max_batch_bytes, 50, 5'000);
  vary_value(random, leader.total_credit_count, 4, 200);
  vary_value(random, leader.total_credit_bytes, 1'000, 100'000);
  vary_value(random, leader.replay_tail_bytes, 1, 64 * kBlockBytes);
  if (random.draw_bool(0.4)) {
    leader.min_proxied_node_count = 2;
    leader.proxy_count = random.draw_integer(1, 2);
    vary_value(random, leader.proxy_frame_interval, 100us, 20ms);
    vary_value(random, leader.direct_batch_gap, 100us, 2ms);
  }
  leader.broadcast_interval = random.draw_logarithmic(Duration(10ms), Duration(200ms));
}

void vary_workload_options(SimulatedRandom& random, const SeedFocus& focus, checker::WorkloadOptions& workload) {
  workload.player_count = random.draw_logarithmic(2, 12);
  workload.actions_per_second = static_cast<double>(random.draw_logarithmic(20, 200));
  if (focus.has_actors || random.draw_bool(0.4)) {
    workload.actor_percent = random.draw_logarithmic(focus.has_actors ? 50 : 3, 100);
    // An actor makes about 20 calls.
    workload.actions_per_second /= 1 + static_cast<double>(workload.actor_percent) / 7;
  }
  if (random.draw_bool(0.3)) workload.watch_percent = random.draw_logarithmic(2, 20);
  workload.max_concurrency = random.draw_logarithmic(4, 32);
  // Padding makes frames of several blocks.
  workload.max_value_padding_bytes = random.draw_bool(0.15) ? 6'000 : 16;
  workload.timeout = random.draw_logarithmic(Duration(200ms), Duration(15s));
  workload.max_short_timeout = random.draw_logarithmic(Duration(1ms), Duration(50ms));
  workload.max_open_duration = random.draw_logarithmic(Duration(10ms), Duration(500ms));
}

}  // namespace

ClusterOptions get_default_options() {
  ClusterOptions options;
  options.table.log.storage.segment_bytes = 64 * kBlockBytes;
  options.table.shard.read_thread_count = 2;
  options.table.shard.flush_interval = 500ms;
  options.node.store.recovery_delay = 300ms;
  // Scenarios load the links with values of one repeated byte.
  options.node.store.min_compressed_record_bytes = kMaxFrameBytes;
  options.node.store.absent_server_delay = 2s;
  options.workload.player_count = 8;
  options.workload.actions_per_second = 50;
  options.workload.leaderless_snapshots_per_second = 10;
  return options;
}

void add_owner_leases(checker::WorkloadOptions& workload) {
  workload.engine_percent = 40;
  workload.actions_per_second = 15;
}

ClusterOptions draw_cluster_options(SimulatedRandom& random, const SeedFocus& focus) {
  ClusterOptions options = get_default_options();
  options.cluster_version = focus.cluster_version;
  options.log_member_count = random.draw_bool(0.8) ? 3 : 5;
  options.table_count =
      std::max<int>(options.log_member_count, random.draw_bool(0.5) ? 3 : random.draw_logarithmic(3, 7));
  options.node_count = static_cast<int>(random.draw_bool(0.6) ? random.draw_integer(2, 3) : random.draw_integer(2, 6));
  vary_table_options(random, options.table);
  vary_node_options(random, options.node);
  vary_workload_options(random, focus, options.workload);
  options.workload.may_exceed_reservation_budget =
      options.node.leader.reservation_delay_budget < LeaderOptions().reservation_delay_budget;
  if (focus.has_owner_leases) add_owner_leases(options.workload);
  if (focus.has_actor_hosts) {
    options.workload.actor_set_count = 2;
    options.workload.actions_per_second /= 4;
  }
  vary_value(random, options.table.log.lease_duration, 60ms, 300ms);
  options.node.store.lease_duration = options.table.log.lease_duration;
  // A bound near the round trip causes many wrong suspicions.
  if (focus.has_wrong_suspicions || random.draw_bool(0.2))
    options.table.log.max_suspicion = random.draw_logarithmic(Duration(4ms), Duration(30ms));
  if (random.draw_bool(0.3)) options.client.cache_memory_bytes = random.draw_logarithmic(200, 20'000);
  vary_value(random, options.rows.reply_bytes, 100, 5'000);
  vary_value(random, options.rows.max_scanned_keys, 4, 100);
  options.row_flush_probability = random.draw_bool(0.5) ? 0.1 : 0;
  options.network_latency.maximum = random.draw_logarithmic(Duration(100us), Duration(4ms));
  options.sync_latency.maximum = random.draw_logarithmic(Duration(200us), Duration(8ms));
  options.loop_delay.maximum = random.draw_logarithmic(Duration(10us), Duration(500us));
  options.loop_delay.spike_probability = random.draw_bool(0.3) ? 0.002 : 0;
  options.loop_delay.maximum_spike = 20ms;
  options.fault_duration = random.draw_bool(0.98) ? random.draw_duration(400ms, 2s) : random.draw_duration(2s, 12s);
  if (random.draw_bool(focus.has_actors ? 0.5 : 0.15)) accelerate_sharding(random, options);
  if (focus.has_imports) {
    accelerate_sharding(random, options);
    options.workload.imports_per_second = 50;
  }
  if (random.draw_bool(0.05)) {
    options.table_count = options.log_member_count + 6;
    options.node.store.absent_server_delay = options.node.store.recovery_delay;
  }
  options.spare_table_count = options.table_count < 7 ? 1 : 0;
  if (random.draw_bool(0.25)) options.zone_count = static_cast<int>(random.draw_integer(1, 4));
  if (random.draw_bool(0.4)) {
    options.workload.feed_count = random.draw_integer(1, 3);
    if (random.draw_bool(0.5)) options.table.log.retention_bytes = random.draw_logarithmic(1, 1'000) * kBlockBytes;
  }
  if (random.draw_bool(0.3)) options.workload.deletion_percent = random.draw_logarithmic(2, 20);
  if (random.draw_bool(0.2)) options.workload.queue_percent = random.draw_logarithmic(2, 10);
  if (random.draw_bool(0.2)) options.size_factor = static_cast<int>(random.draw_logarithmic(3, 100));
  if (options.table_count > kShardReplicaCount && random.draw_bool(0.3)) {
    options.log_only_count = static_cast<int>(random.draw_integer(1, options.table_count - kShardReplicaCount));
  }
  return options;
}

}  // namespace tillerkv::simulation
