#pragma once

#include "protocol/release.h"
#include "table/client/lease/log_writer.h"
#include "table/client/replica_discovery.h"

namespace tillerkv {

// Appends the record that raises the cluster version to `version`, unless the log has that version already. Fails while
// a table server is absent, or a running server does not support it.
Result<void> raise_cluster_version(const ReplicaDiscovery& discovery, LogWriter& writer, ClusterVersion version);

}  // namespace tillerkv
