#pragma once

#include <atomic>
#include <map>
#include <string>

#include "table/client/log_follower.h"
#include "table/placement/server_monitor.h"
#include "table/rows/row_store.h"
#include "table/shard/available_ranges.h"

namespace tillerkv {

// Decides from the status of the other replicas whether this server's rows may be the last copy. What is unknown
// counts as absent. An *intact* replica holds the whole shard durably, is current, and reports no damage.
class RepairSources {
 public:
  // `is_claiming_repair` is published in this server's status.
  RepairSources(EventLoop& loop, const ReplicaDiscovery& directory, std::atomic<bool>& is_claiming_repair)
      : loop_(loop), directory_(directory), is_claiming_repair_(is_claiming_repair) {}

  // Subscribes to every other replica of this server's shards. Call it periodically.
  void connect_servers();

  // Returns true once the store may be erased: each shard has an intact replica, or all its writes are in the log. A
  // non-null `serving_store` also waits until no other replica is being repaired: the intact one may have undetected
  // damage, and this one then holds those rows. If `serving_store` cannot be reopened, its erasure is final, and needs
  // the replicas that can_delete_erased_rows does. Call it periodically, after connect_servers.
  bool request_erasure(const RowStore* serving_store);
  // True if the statuses show that some shard has no intact replica.
  bool lacks_intact_replica() const;
  // True if each shard has an intact replica, and a second durable one unless it has only two replicas.
  bool can_delete_erased_rows() const;
  // True once the log is known to hold all writes of each shard. Call it periodically, after connect_servers.
  bool can_replay_shards();

 private:
  struct ReplicaCounts {
    bool allows_deletion() const { return intact_count > 0 && durable_count >= std::min(2, other_count); }

    int other_count = 0;
    int durable_count = 0;
    int intact_count = 0;
    int earlier_repair_count = 0;
    int claim_count = 0;
    int earlier_claim_count = 0;  // Of the servers with lower names.
    bool is_in_log = false;       // A replay of the log restores the shard on this server.
  };

  bool can_reopen_store(const RowStore& store);
  void read_log_topologies();
  bool has_all_statuses() const;
  ReplicaCounts count_replicas(const proto::Topology& topology, int shard_index) const;
  bool check_shards(const std::function<bool(const ReplicaCounts&)>& is_satisfied) const;

  EventLoop& loop_;
  const ReplicaDiscovery& directory_;
  std::atomic<bool>& is_claiming_repair_;
  Instant start_time_ = loop_.get_time();  // Of the newest subscription.
  std::map<std::string, ServerMonitor> monitors_;
  // The first commit index that was known. A replica below it may lack the log from its position on.
  std::uint64_t required_index_ = 0;
  std::unique_ptr<LogFollower> follower_;
  bool is_log_trimmed_ = false;
  // The ranges that every topology through logged_index_ assigns to this server, without the imported ones. A replay
  // copies all others.
  AvailableRanges logged_ranges_ = AvailableRanges::create_whole();
  std::uint64_t logged_index_ = 0;
  // The cached result of RowStore::can_reopen_files.
  bool can_reopen_ = false;
  Instant next_reopen_check_time_;
};

}  // namespace tillerkv
