#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client.pb.h"
#include "table/client/log_control.h"
#include "table/client/replica_discovery.h"
#include "table/placement/management_options.h"
#include "table/placement/shard_age_tracker.h"

namespace tillerkv {

// Runs on the lease holder, from the commit of `epoch_start` until the lease is lost. Watches the shard replicas,
// trims the log, reports when commits must wait, and changes the topology. All of its lasting state is the topology.
class TableManager {
 public:
  // The planners, whose time grows with the shards and the servers, run on `planning_loop`.
  TableManager(EventLoop& loop, EventLoop& planning_loop, const ReplicaDiscovery& directory, LogControl& log,
               const ManagementOptions& options, ShardAgeTracker shard_ages = {});
  ~TableManager();

  // Empty unless new batches must wait for the shard replicas. Cheap: the leader calls it for each batch.
  const std::string& get_throttle_reason() const;
  // See Store.
  bool has_unserved_shard() const;
  bool is_throttled_without_replica() const;
  // Returns out_of_space while most replicas of a shard have a full disk.
  std::optional<Error> find_write_error() const;
  // History time passes only with batches. A move ends only when the new replica has a whole retention period of
  // history, and a deletion frees a full disk only after one.
  bool needs_history_time() const;
  // Starts the operation by appending a topology, or refuses it. Idempotent. `overloaded` means: ask again shortly.
  Result<void> execute_admin(const proto::AdminRequest& request);

 private:
  class Implementation;
  std::shared_ptr<Implementation> implementation_;
};

}  // namespace tillerkv
