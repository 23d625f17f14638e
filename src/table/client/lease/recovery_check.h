#pragma once

#include <map>
#include <string>

#include "table/client/replica_discovery.h"
#include "table/client/store_options.h"

namespace tillerkv {

// Old copies of all members of an earlier membership look like a cluster after a power loss. An election without a
// verified quorum therefore adopts the log of `adopted` only after every process that can know a newer history has had
// the opportunity to report it. Connects to the servers that are still missing, and returns what it waits for.
// `pre_votes` are by server name, and include the servers that are no members.
Result<void> check_recovery(ReplicaDiscovery& discovery, const StoreOptions& options, const proto::LogStatus& adopted,
                            const std::map<std::string, proto::LogStatus>& pre_votes, Instant now);

}  // namespace tillerkv
