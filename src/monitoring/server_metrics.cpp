#include "monitoring/server_metrics.h"

#include <map>

#include "monitoring/metric_writer.h"
#include "protocol/log_quorum.h"
#include "protocol/restore_state.h"
#include "protocol/topology.h"

namespace tillerkv {
namespace {

std::uint64_t subtract_saturating(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

// scripts/generate_references.py copies these descriptions into docs/metrics.md.
std::string_view describe_node_counter(std::string_view metric_name) {
  static const std::map<std::string_view, std::string_view> kDescriptions{
      {"node_cached_clients", "Client IDs that a leader or standby keeps in memory."},
      {"node_commit_batches_total", "Batches sent to a leader."},
      {"node_commit_refusals_total", "Commits and validations refused."},
      {"node_commit_requests_total", "Commits and validations received."},
      {"node_commit_sends_total", "Requests sent to a leader, including resends."},
      {"node_conflict_floor_version", "The oldest snapshot from which a transaction can commit."},
      {"node_conflict_index_bytes", "Memory of the conflict index."},
      {"node_delayed_transactions", "Transactions that wait for a snapshot because of overload."},
      {"node_election_attempts_total", "Elections started."},
      {"node_elections_won_total", "Elections won."},
      {"node_held_commit_bytes", "Size of the requests that the leader has not answered."},
      {"node_held_commits", "Requests that the leader has not answered."},
      {"node_leader_batches_in_flight", "Batches that are decided and not yet durable."},
      {"node_leader_batches_total", "Batches decided."},
      {"node_leader_commits_total", "Commits acknowledged, including resends."},
      {"node_leader_expired_owner_leases_total", "Owner leases ended for lack of renewals."},
      {"node_leader_owner_leases", "Live owner leases."},
      {"node_leader_requests_total", "Requests received."},
      {"node_leader_reservations_over_budget_total",
       "Reservations ended because they would delay other commits too long."},
      {"node_leader_reservations_total", "Ranges reserved after repeated conflicts."},
      {"node_leader_standby_cursor_version", "The last version that a standby cluster has replayed."},
      {"node_leader_throttle_waits_total", "Waits for lagging replicas."},
      {"node_leader_waiting_requests", "Requests that are not yet decided."},
      {"node_path_changes_total", "Changes between the proxy and the direct connection to a leader."},
      {"node_read_errors_total", "Read requests that failed."},
      {"node_reads_total", "Read requests received."},
      {"node_shard_unreachable_seconds", "For how long the node has reached no replica of some shard."},
      {"node_uses_proxy", "1 if the node reaches the leader through a proxy."},
      {"node_watches", "Watches of the node's clients."},
      {"node_wrong_suspicions_total", "Times that this node was deposed before its lease could have expired."},
  };
  const auto entry = kDescriptions.find(metric_name);
  return entry == kDescriptions.end() ? "A counter of the node's status." : entry->second;
}

void add_node_counters(const proto::NodeStatus& status, MetricWriter& writer) {
  constexpr std::string_view kRejectionPrefix = "leader_rejections_";
  constexpr std::string_view kCounterSuffix = "_total";
  // The common causes start at 0, so that rate() sees their first increase.
  std::map<std::string, std::uint64_t> abort_counts{{"conflict", 0}, {"transaction_too_old", 0}, {"session_fenced", 0}};
  for (const auto& [name, value] : std::map(status.counters().begin(), status.counters().end())) {
    if (name.starts_with(kRejectionPrefix)) {
      abort_counts[name.substr(kRejectionPrefix.size(),
                               name.size() - kRejectionPrefix.size() - kCounterSuffix.size())] = value;
    } else if (name == "leader_standby_lag_ms") {
      writer.add_value("node_leader_standby_lag_seconds", "The age of a standby cluster's rows; 0 in other clusters.",
                       static_cast<double>(value) / 1000);
    } else {
      const std::string metric_name = "node_" + name;
      writer.add_value(metric_name, describe_node_counter(metric_name), value);
    }
  }
  if (status.role() != "leader") return;
  for (const auto& [cause, count] : abort_counts) {
    writer.add_value("node_leader_aborts_total", "Commits that this leader rejected.", count,
                     fmt::format("cause=\"{}\"", cause));
  }
}

void add_topology_metrics(const proto::Topology& topology, MetricWriter& writer) {
  writer.add_value("cluster_table_servers", "Table servers in the topology.", topology.servers_size());
  writer.add_value("cluster_log_quorum_size", "Log replicas that a commit needs.",
                   LogQuorum(topology).get_majority_size());
  writer.add_value("cluster_log_members", "Log replicas in the topology.", topology.log_members_size());
  writer.add_value("cluster_shards", "Shards in the topology.", topology.shards_size());
  writer.add_value("cluster_moving_shards", "Shards that are being copied to a new replica.",
                   std::ranges::count_if(topology.shards(), &proto::Shard::incoming_size));
  writer.add_value("cluster_restore_incomplete", "1 while a restore is running or interrupted.",
                   decode_restore_state(topology.restore()).is_in_progress());
  writer.add_value("cluster_standby", "1 while the cluster follows an archive, until its promotion.",
                   topology.restore().is_standby());
}

}  // namespace

std::string format_node_metrics(const proto::NodeStatus& status) {
  MetricWriter writer;
  for (const std::string_view role : {"leader", "recovering", "standby", "follower"}) {
    writer.add_value("node_role", "1 for the node's role.", status.role() == role, fmt::format("role=\"{}\"", role));
  }
  writer.add_value("node_reaches_leader", "1 if the node reaches a serving leader.", !status.leader_address().empty());
  writer.add_value("node_relayed", "1 if the node reaches the leader through another node.", status.is_relayed());
  writer.add_value("node_epoch", "The epoch of the newest commit that the node knows.", status.known_point().epoch());
  writer.add_value("node_committed_version", "The newest version that the node knows.", status.known_point().version());
  writer.add_value("node_throttled", "1 while this leader waits for shard or log replicas.",
                   !status.throttle_reason().empty());
  for (const auto& [stage, histogram] : std::map(status.latencies().begin(), status.latencies().end())) {
    writer.add_histogram("node_latency_seconds", "Latency of a sample of requests, by stage.", histogram,
                         fmt::format("stage=\"{}\"", stage));
  }
  add_node_counters(status, writer);
  if (status.has_topology()) add_topology_metrics(status.topology(), writer);
  return writer.get_text();
}

std::string format_log_metrics(const proto::LogStatus& status, const std::string& server_name) {
  const bool is_member = contains_name(status.topology().log_members(), server_name);
  MetricWriter writer;
  writer.add_value("log_member", "1 if the newest known topology names the replica as a member.", is_member);
  writer.add_value("log_verified", "1 if the log is known to hold all that it acknowledged.", status.is_verified());
  writer.add_value("log_lost_state", "1 if the disk is known to be empty, old or damaged.", status.has_lost_state());
  writer.add_value("log_disk_error", "1 while a log write fails.", status.has_disk_error());
  writer.add_value("log_promised_epoch", "The highest epoch that the replica granted.", status.promised_epoch());
  writer.add_value("log_base_index", "The last trimmed record.", status.base_index());
  writer.add_value("log_commit_index", "The last record known to be committed.", status.commit_index());
  writer.add_value("log_last_index", "The last record.", status.last_index());
  writer.add_value("log_sync_pending_seconds", "Age of the oldest write that is not durable.",
                   static_cast<double>(status.sync_pending_ms()) / 1000);
  writer.add_value("log_suspicion_timeout_seconds", "The silence after which the replica would suspect the leader.",
                   static_cast<double>(status.suspicion_timeout_us()) / 1e6);
  writer.add_value("log_lag_seconds", "For how long the member has lacked a record that it knows to be committed.",
                   static_cast<double>(status.lag_ms()) / 1000);
  writer.add_histogram("log_sync_seconds", "For each sync, the time from its oldest write until it is durable.",
                       status.sync_latency());
  return writer.get_text();
}

std::string format_shard_metrics(const proto::ShardStatus& status) {
  const proto::CommitPoint& applied = status.applied_point();
  const std::uint64_t lag_records = subtract_saturating(status.announced_point().index(), applied.index());
  const auto missing_count = std::ranges::count(status.shards(), 0, &proto::ShardReport::readable_from);
  MetricWriter writer;
  writer.add_value("shard_applied_version", "The newest readable version.", applied.version());
  writer.add_value("shard_horizon_version", "The oldest readable version.", status.gc_watermark());
  writer.add_value("shard_apply_lag_versions", "Committed versions that are not applied.",
                   subtract_saturating(status.announced_point().version(), applied.version()));
  writer.add_value("shard_apply_lag_records", "Committed log records that are not applied.", lag_records);
  writer.add_value("shard_unflushed_records", "Applied log records that a restart would replay.",
                   subtract_saturating(applied.index(), status.flushed_index()));
  writer.add_value("shard_write_stalled", "1 while row writes wait for a flush or compaction.",
                   status.is_write_stalled() || status.is_flush_stalled());
  writer.add_value("shard_store_error", "1 while the row store fails.", status.has_error());
  writer.add_value("shard_assigned", "Shards that are assigned to the server.", status.shards_size());
  writer.add_value("shard_missing", "Assigned shards that are not yet completely copied.", missing_count);
  writer.add_value("shard_copied_bytes_total", "Bytes copied from other replicas.", status.copied_bytes());
  const proto::ScrubCounts& scrub = status.scrub_counts();
  writer.add_value("scrub_verified_bytes_total", "File bytes whose checksums a scrub has verified.",
                   scrub.verified_file_bytes());
  writer.add_value("scrub_compared_bytes_total", "Row bytes that equaled another replica's.", scrub.compared_bytes());
  writer.add_value("scrub_skipped_ranges_total", "Ranges that no other replica could compare.",
                   scrub.skipped_range_count());
  writer.add_value("scrub_divergent_ranges_total", "Ranges that two other replicas overruled.",
                   scrub.divergent_range_count());
  writer.add_value("scrub_disputed_ranges_total", "Ranges on which no two replicas agreed.",
                   scrub.disputed_range_count());
  writer.add_value("shard_repaired_files_total", "Files whose damaged blocks were removed.",
                   scrub.damaged_file_count());
  writer.add_value("shard_row_cache_misses_total", "Keys and scans that were read from files.",
                   status.row_cache_miss_count());
  writer.add_value("shard_disk_bytes", "Size of the row store.", status.disk_bytes());
  writer.add_value("shard_pinned_bytes", "Disk space that only open snapshots retain.", status.pinned_bytes());
  writer.add_value("shard_max_pinned_bytes", "Above this, the oldest snapshots fail.", status.max_pinned_bytes());
  writer.add_value("shard_revoked_pins_total", "Open snapshots whose pin was revoked.", status.revoked_pin_count());
  return writer.get_text();
}

}  // namespace tillerkv
