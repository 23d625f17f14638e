#pragma once

#include <memory>

#include "table/client/log_control.h"
#include "table/client/replica_discovery.h"

namespace tillerkv {

// Runs at the lease holder, and adds the seeds at which any process has reached a table server to
// Topology.table_addresses. A recovery election counts every other silent seed as an unknown server.
class AddressRecorder {
 public:
  AddressRecorder(EventLoop& loop, const ReplicaDiscovery& discovery, LogControl& log);

 private:
  void handle_tick();

  const ReplicaDiscovery& discovery_;
  LogControl& log_;
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace tillerkv
