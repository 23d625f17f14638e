#pragma once

#include <vector>

#include "leader/leader_options.h"
#include "leader/role/peer_service.h"

namespace tillerkv {

// Whether `peer` has sent a request recently enough to get a share of the batches.
bool is_active_peer(const PeerService::Peer& peer);

// Returns `announcement` with the credits of each peer, in their order. Those of the cluster's `node_count` nodes that
// are not connected yet keep their shares.
std::vector<proto::Announcement> grant_credits(const proto::Announcement& announcement, const PeerService& peers,
                                               std::size_t node_count, const LeaderOptions& options);

}  // namespace tillerkv
