#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "runtime/failure_detector.h"
#include "table/client/replica_discovery.h"

namespace tillerkv {

// Connections to the Service::watch of shard replicas, opened on demand. A replica with registrations is asked for its
// commit point while the node knows a newer one. If it does not answer, or is about 2 s behind the log, it is
// disconnected, and avoided for a while.
class NotifierPool {
 public:
  // Lives as long as the pool.
  struct Replica {
    std::string name;
    std::unique_ptr<Channel> channel;           // Null after a loss, until the replica is selected again.
    std::unique_ptr<FailureDetector> detector;  // Null until the first selection.
    std::optional<Instant> failure_time;
    int loss_count = 0;  // Of channels, since the replica last passed a lag check or its backoff expired.
    std::int64_t registration_count = 0;  // The pool's owner maintains it.
    std::uint64_t reported_index = 0;     // Of its last point; 0 after a selection.
    Instant report_time;
    bool owes_point = false;
    // The committed index of the log at each of the last lag checks, oldest first.
    std::deque<std::uint64_t> committed_indexes;
    Instant lag_check_time;
    bool is_local = false;  // It is in the zone of this process, according to the topology with zone_topology_index.
    std::uint64_t zone_topology_index = 0;
  };

  struct Handlers {
    std::function<Result<void>(Replica&, proto::Message&)> handle_message;
    std::function<void(Replica&, const Error& cause)> handle_loss;
  };

  NotifierPool(EventLoop& loop, const ReplicaDiscovery& directory, Handlers handlers);

  // Returns a replica that has a channel, or null if no replica of `shard` has an address. Each node prefers the
  // servers in its own random order, so that it needs few connections and the nodes spread over all servers.
  Replica* select_replica(const proto::Shard& shard);
  void avoid_replica(Replica& replica) { replica.failure_time = loop_.get_time(); }
  // Whether every replica of `shard` was lost recently, and they were lost kShardReplicaCount times in total.
  bool is_shard_lost(const proto::Shard& shard) const;

 private:
  Result<void> handle_message(Replica& replica, proto::Message& message);
  void handle_close(Replica& replica, const Error& cause);
  std::unique_ptr<FailureDetector> create_detector(Replica& replica);
  void handle_suspicion_change(Replica& replica);
  Result<void> record_point(Replica& replica, std::uint64_t index);
  void check_progress();
  ClusterSize get_cluster_size() const { return directory_.get_identity().context->get_size(); }

  EventLoop& loop_;
  const ReplicaDiscovery& directory_;
  Handlers handlers_;
  std::map<std::string, Replica> replicas_;  // By name.
  std::optional<Instant> first_loss_time_;   // Of the newest group of losses.
  std::unique_ptr<Timer> progress_timer_;
};

}  // namespace tillerkv
