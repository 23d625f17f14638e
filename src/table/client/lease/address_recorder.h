#pragma once

#include <memory>
#include <string>

#include "table/client/instance_probe.h"
#include "table/client/log_control.h"
#include "table/client/replica_discovery.h"

namespace tillerkv {

// Runs at the lease holder, and updates the fields of the topology by which a process without a running seed identifies
// its cluster: `table_addresses` and `foreign_addresses`.
class AddressRecorder {
 public:
  AddressRecorder(EventLoop& loop, const ReplicaDiscovery& directory, LogControl& log);

 private:
  void handle_tick();
  void record_probe_result(const std::string& address, bool is_foreign);

  const ReplicaDiscovery& directory_;
  LogControl& log_;
  InstanceProbe probe_;
  std::size_t probe_count_ = 0;
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace tillerkv
