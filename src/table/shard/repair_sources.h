#pragma once

#include <map>
#include <string>

#include "table/client/log_directory.h"
#include "table/placement/server_monitor.h"

namespace tillerkv {

// Decides from the status of the other replicas whether this server's rows may be the last copy. What is unknown
// counts as absent. An *intact* replica holds the whole shard durably, is current, and reports no damage.
class RepairSources {
 public:
  RepairSources(EventLoop& loop, const LogDirectory& directory) : loop_(loop), directory_(directory) {}

  // Subscribes to every other replica of this server's shards. Call it periodically.
  void connect_servers();

  // True if the log is complete, or each shard has an intact replica. A store that `is_serving` also waits until no
  // other replica is being repaired: the intact one may have undetected damage, and this one then holds those rows.
  bool can_erase_store(bool is_serving) const;
  // True if each shard has an intact replica, and a second durable one unless it has only two replicas.
  bool can_delete_erased_rows() const;

 private:
  struct ReplicaCounts {
    int other_count = 0;
    int durable_count = 0;
    int intact_count = 0;
    int earlier_repair_count = 0;
  };

  ReplicaCounts count_replicas(const proto::Topology& topology, int shard_index) const;
  bool check_shards(const std::function<bool(const ReplicaCounts&)>& is_satisfied) const;

  EventLoop& loop_;
  const LogDirectory& directory_;
  const Instant start_time_ = loop_.get_time();
  std::map<std::string, ServerMonitor> monitors_;
  // The first commit index that was known. A replica below it may lack the log from its position on.
  std::uint64_t required_index_ = 0;
};

}  // namespace tillerkv
