// The cluster version is part of the topology, so one log record raises it. A server may use a new format or rule only
// once it has seen that record. See journal/cluster-version.md.
//
// The protocol version in the preamble covers the frames and the client service. Both sides must have the same. The
// preamble has the same layout in every version, so each side can name both numbers in its error. A change needs a stop
// of all servers and clients, so later releases extend version 3 instead, with Protocol Buffers fields that a receiver
// may ignore, or through the cluster version.
//
// The cluster version covers what servers store and send to each other. It is `Topology.cluster_version`, and is 3 to 5
// in this release. Each server announces the highest one that it supports in its `Hello`. Nothing that a client parses
// depends on it.
//
//   Rule                                       Mechanism
//   ----                                       ---------
//   Mixed releases run at the cluster version  A new record format, request kind, mutation type, stored format or
//                                              election rule is used only from the record that raises the version on
//   One record raises it                       The leader appends that record for tillerkv upgrade, if all table
//                                              servers are present and every running server supports the version. Older
//                                              releases cannot parse the record, so they never acknowledge it
//   A release that is too old changes no data  It exits with code 2 when it finds a higher version in its log's
//                                              manifest, in its rows, in a log member's notice, or in a log that it
//                                              adopts
#pragma once

#include <algorithm>

#include "common.pb.h"
#include "common/result.h"
#include "protocol/release.h"

namespace tillerkv {

inline ClusterVersion get_cluster_version(const proto::Topology& topology) {
  return std::max(topology.cluster_version(), kMinClusterVersion);
}

// Fails if this release is too old for `version`. `subject` names what has that version.
Result<void> validate_cluster_version(std::uint64_t version, std::string_view subject);
// Ends the process instead, with the exit code for invalid input. `topology` must come from the server's own cluster.
void require_cluster_version(const proto::Topology& topology, std::string_view subject);
// Returns the refusal to run beside the server at `address`, which names the required steps.
Error make_rolling_upgrade_refusal(std::string_view address);

}  // namespace tillerkv
