#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "table/client/reads/read_router_options.h"
#include "table/client/reads/route_table.h"
#include "table/client/reads/shard_endpoint.h"
#include "table/client/replica_discovery.h"

namespace tillerkv {

// The endpoints of all shard replicas, and the choice among them. Endpoints are never
// destroyed, so a pointer to one stays valid.
class EndpointPool {
 public:
  EndpointPool(EventLoop& loop, const ReplicaDiscovery& directory, const ReadRouterOptions& options,
               ShardEndpoint::Handlers handlers);

  // Adopts the directory's topology. Returns null if there is none yet. Calls no handler.
  const RouteTable* refresh_routes();
  // The index of the adopted topology, to which group indexes refer.
  std::uint64_t get_topology_index() const { return topology_ ? topology_->index() : 0; }
  // Follows changes of addresses and of the node list. May call handle_loss.
  void refresh_addresses();

  // Returns the open endpoint of the group that should answer first and is not in `excluded`, or null.
  ShardEndpoint* select_endpoint(std::size_t group_index, std::span<ShardEndpoint* const> excluded, Instant now) const;
  // Whether `endpoints` include each replica and incoming server of the group.
  bool covers_group(std::size_t group_index, std::span<ShardEndpoint* const> endpoints) const;
  // Whether a replica of every shard is connected.
  bool reaches_all_shards() const;
  // Returns the names of the replicas that are not connected.
  std::vector<std::string> list_unreached_replicas() const;
  void send_probes(const CommitPoint& point, Instant now);
  Duration estimate_delay(const ShardEndpoint& endpoint, Instant now) const {
    return endpoint.estimate_delay(now, lowest_latency_, transfer_time_);
  }
  void record_reply_size(std::size_t reply_bytes);
  Duration get_hedge_delay() const { return hedge_delay_; }
  // Sends to at most `server_count` random connected servers. Returns false if none is connected.
  bool send_to_random_servers(const proto::Message& message, std::size_t server_count);

 private:
  struct Group {
    std::vector<ShardEndpoint*> endpoints;  // Replicas, then incoming servers.
    std::size_t replica_count = 0;
    std::size_t local_count = 0;  // The replicas in this process's zone, which come first.
  };

  void add_endpoints(const std::vector<std::string>& names, Group& group);
  ShardEndpoint& obtain_endpoint(const std::string& name);

  EventLoop& loop_;
  const ReplicaDiscovery& directory_;
  ReadRouterOptions options_;
  ShardEndpoint::Handlers handlers_;
  std::map<std::string, ShardEndpoint> endpoints_;
  TopologyPtr topology_;
  std::optional<RouteTable> routes_;
  std::vector<Group> groups_;
  // The position among the nodes, which spreads their preferred replicas evenly. Random in other processes.
  std::size_t rank_;
  Duration lowest_latency_{};  // Of the replicas that were last measured.
  Duration transfer_time_{};   // Of a recent reply.
  Duration hedge_delay_;
};

}  // namespace tillerkv
