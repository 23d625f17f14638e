#pragma once

#include <map>
#include <memory>
#include <string>

#include "table/client/replica_discovery.h"
#include "table/placement/server_monitor.h"

namespace tillerkv {

// Trims the log without the lease, through the records that every live server has flushed. A node runs it while disk
// errors leave no writable quorum: an election then needs the space that only a trim frees.
class FullLogTrimmer {
 public:
  // Requires: `directory` has a topology.
  FullLogTrimmer(EventLoop& loop, const ReplicaDiscovery& directory, const ManagementOptions& options);

 private:
  void trim_log();

  EventLoop& loop_;
  const ReplicaDiscovery& directory_;
  const ManagementOptions options_;
  std::map<std::string, ServerMonitor> monitors_;  // By server name.
  std::unique_ptr<Timer> timer_;
};

}  // namespace tillerkv
