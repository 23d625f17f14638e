#include "table/client/cluster_upgrade.h"

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/cluster_version.h"

namespace tillerkv {
namespace {

Result<void> check_release(std::string_view address, ClusterVersion max_version, ClusterVersion version) {
  if (max_version >= version) return {};
  return make_error(ErrorCode::invalid_argument,
                    "the server at {} supports at most cluster version {}, not {}; install the newer release there",
                    address, max_version, version);
}

// This check protects only availability: an old server that it misses exits when it learns the version.
Result<void> check_servers(const ReplicaDiscovery& discovery, const proto::Topology& topology, ClusterVersion version) {
  RETURN_IF_ERROR(check_release(discovery.get_identity().address, get_max_cluster_version(), version));
  for (const auto& [address, replica] : discovery.get_replicas()) {
    const proto::Presence& presence = replica.notice.presence();
    if (!replica.has_notice || presence.oldest_release_address().empty()) continue;
    RETURN_IF_ERROR(check_release(presence.oldest_release_address(), presence.max_cluster_version(), version));
  }
  const std::vector<proto::Server> present_servers = discovery.get_present_servers();
  for (const proto::Server& server : topology.servers()) {
    if (std::ranges::binary_search(present_servers, server.name(), {}, &proto::Server::name)) continue;
    return make_error(ErrorCode::unavailable, "the release of table server {} is unknown; start it or drain it",
                      server.name());
  }
  return {};
}

}  // namespace

Result<void> raise_cluster_version(const ReplicaDiscovery& discovery, LogWriter& writer, ClusterVersion version) {
  proto::Topology topology = *writer.get_topology();
  if (version == get_cluster_version(topology)) return {};
  if (version < get_cluster_version(topology)) {
    return make_error(ErrorCode::invalid_argument, "the cluster version is {}, and cannot return to {}",
                      get_cluster_version(topology), version);
  }
  RETURN_IF_ERROR(check_servers(discovery, topology, version));
  if (!writer.can_change_topology()) return make_error(ErrorCode::overloaded, "a topology change is being committed");
  count_probe("cluster_version_raised");
  LOG_INFO("raising the cluster version from {} to {}", get_cluster_version(topology), version);
  topology.set_cluster_version(version);
  writer.append_topology(std::move(topology));
  return {};
}

}  // namespace tillerkv
