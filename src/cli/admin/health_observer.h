#pragma once

#include <string>
#include <thread>
#include <vector>

#include "cli/admin/cluster_state.h"
#include "cli/admin/query_set.h"
#include "monitoring/monitor.h"

namespace tillerkv::cli {

struct ObservedServer {
  std::string address;     // Advertised.
  std::string table_name;  // Empty for a node.
};

// A server is ready if it has no problem itself, and the cluster has no outage.
HealthReport create_health_report(const ClusterState& state, const ObservedServer& server);

// Does what `status` does, periodically and inside a server, and gives the result to `monitor`. It queries that server
// and every table server, but no other node, so that the traffic does not grow with the square of the node count.
class HealthObserver {
 public:
  HealthObserver(std::string cluster_id, ObservedServer server, std::vector<std::string> table_addresses,
                 Monitor& monitor);

 private:
  QuerySet queries_;
  std::jthread thread_;
};

}  // namespace tillerkv::cli
