#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "runtime/failure_detector.h"
#include "table/client/replica_discovery.h"

namespace tillerkv {

// Connections to the Service::watch of shard replicas, opened on demand. A replica that is silent, or about 2 s
// behind the log, is disconnected, and one that has failed is avoided for a while.
class NotifierPool {
 public:
  // Lives as long as the pool.
  struct Replica {
    std::string name;
    std::unique_ptr<Channel> channel;           // Null after a loss, until the replica is selected again.
    std::unique_ptr<FailureDetector> detector;  // Null until the first selection.
    std::optional<Instant> failure_time;
    int loss_count = 0;  // Of channels, since the replica last passed a progress check or its backoff expired.
    // The committed index of the log at each of the last progress checks, oldest first.
    std::deque<std::uint64_t> committed_indexes;
    bool is_local = false;  // It is in the zone of this process, according to the topology with zone_topology_index.
    std::uint64_t zone_topology_index = 0;
  };

  struct Handlers {
    std::function<Result<void>(Replica&, proto::Message&)> handle_message;
    std::function<void(Replica&, const Error& cause)> handle_loss;
    // Progress is checked from a selection until this returns false.
    std::function<bool()> has_registrations;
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
  void check_progress();

  EventLoop& loop_;
  const ReplicaDiscovery& directory_;
  Handlers handlers_;
  std::map<std::string, Replica> replicas_;  // By name.
  std::optional<Instant> first_loss_time_;   // Of the newest group of losses.
  std::unique_ptr<Timer> progress_timer_;
};

}  // namespace tillerkv
