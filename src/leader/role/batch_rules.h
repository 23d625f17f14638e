#pragma once

#include <string>
#include <vector>

#include "leader/leader_options.h"
#include "leader/role/peer_service.h"

namespace tillerkv {

// Returns the rules for each of `peers`, in their order. They bound the rate of batches at the leader and at each
// proxy, whatever the node count. `node_addresses` is ascending, and omits the leader. `standbys` are too busy to be
// proxies.
std::vector<proto::BatchRules> create_batch_rules(const PeerService& peers,
                                                  const std::vector<std::string>& node_addresses,
                                                  const std::vector<std::string>& standbys,
                                                  const LeaderOptions& options);

}  // namespace tillerkv
