#include "table/client/lease/topology_records.h"

#include "common/logging.h"
#include "protocol/fork_detection.h"

namespace tillerkv {
namespace {

constexpr int kMaxFormerAddressCount = 1000;

}  // namespace

void bind_disk(const proto::Hello& peer, bool is_revoked, proto::Topology& topology) {
  proto::Server& server = *std::ranges::find(*topology.mutable_servers(), peer.name(), &proto::Server::name);
  server.set_is_disk_revoked(is_revoked);
  server.set_disk_id(get_newest_disk_id(peer));
  server.set_address(peer.address());
  LOG_INFO("table server {} at {}: {} disk {:016x}", peer.name(), peer.address(),
           is_revoked ? "revoking the bound disk in favor of" : "binding", server.disk_id());
}

void record_table_addresses(const ReplicaDiscovery& discovery, proto::Topology& topology) {
  auto& addresses = *topology.mutable_table_addresses();
  const auto add_address = [&](const std::string& address) {
    if (!is_table_address(topology, address)) LOG_INFO("recording the table address {}", address);
    if (!contains_name(addresses, address)) *addresses.Add() = address;
  };
  // Servers that were drained before the first address was recorded may still be among the seeds.
  if (addresses.empty() && !topology.retired_names().empty()) {
    std::ranges::for_each(discovery.get_seed_addresses(), add_address);
  }
  std::ranges::for_each(topology.servers(), add_address, &proto::Server::address);
  std::ranges::for_each(discovery.get_reached_seed_addresses(), add_address);
  std::ranges::for_each(discovery.get_reported_seed_addresses(), add_address);
  while (addresses.size() > topology.servers_size() + kMaxFormerAddressCount) {
    addresses.DeleteSubrange(0, 1);
  }
}

proto::Topology create_recovery_topology(EventLoop& loop, const ReplicaDiscovery& discovery,
                                         const ElectionResult& election, const CommitPoint& epoch_start) {
  proto::Topology topology = election.voters.at(election.adopted_name).topology();
  topology.set_index(epoch_start.index);
  if (topology.instance_id() == 0) {
    topology.set_instance_id(std::max(kProvisionalInstanceId + 1, loop.draw_random() % kMinInitialInstanceId));
  }
  // Both before and after the bindings, which may change addresses.
  record_table_addresses(discovery, topology);
  for (const std::string& name : election.bound_names) {
    if (const ReplicaDiscovery::Replica* replica = discovery.find_replica(name)) {
      bind_disk(replica->link->get_peer(), /*is_revoked=*/false, topology);
    }
  }
  record_table_addresses(discovery, topology);
  if (topology.recovery_points_size() >= kMaxRecoveryPointCount)
    topology.mutable_recovery_points()->DeleteSubrange(0, 1);
  proto::CommitPoint& point = *topology.add_recovery_points();
  encode_point(epoch_start, point);
  point.set_tag(loop.draw_random());
  point.set_previous_epoch(get_log_position(election.voters.at(election.adopted_name)).first);
  return topology;
}

}  // namespace tillerkv
