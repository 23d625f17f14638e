// What the lease holder records in a topology about the identity of disks, servers and the cluster.
#pragma once

#include "table/client/lease/election.h"

namespace tillerkv {

// Names the newest disk ID and the address of `peer` in its entry of `topology`, which must exist.
void bind_disk(const proto::Hello& peer, bool is_revoked, proto::Topology& topology);

// Adds the addresses of the servers, and the seeds at which `discovery` has reached one, to table_addresses.
void record_table_addresses(const ReplicaDiscovery& discovery, proto::Topology& topology);

// Returns the topology of the record `epoch_start`. Requires: election.is_recovery().
proto::Topology create_recovery_topology(EventLoop& loop, const ReplicaDiscovery& discovery,
                                         const ElectionResult& election, const CommitPoint& epoch_start);

}  // namespace tillerkv
