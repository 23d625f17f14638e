#pragma once

#include <string>
#include <thread>
#include <vector>

#include "cli/admin/cluster_state.h"
#include "cli/admin/query_set.h"
#include "monitoring/monitor.h"

namespace tillerkv::cli {

struct ObservedServer {
  std::string address;                                        // Advertised.
  std::string table_name;                                     // Empty for a node.
  std::function<void(proto::HealthSummary)> publish_summary;  // Empty for a node.
};

// A server is ready if it has no problem itself, and the cluster has no outage.
HealthReport create_health_report(const ClusterState& state, const ObservedServer& server);

// Does what `status` does, periodically and inside a server, and gives the result to `monitor`. Only the log members
// query every table server. The others query themselves and the members, so that the traffic is linear in their count.
class HealthObserver {
 public:
  HealthObserver(std::string cluster_id, ObservedServer server, std::vector<std::string> table_addresses,
                 Monitor& monitor);

 private:
  // Returns nothing if this server is a log member, or if no member has a current summary.
  std::optional<HealthReport> fetch_report();
  std::optional<proto::HealthSummary> fetch_summary(const proto::Hello& own_hello);
  HealthReport observe_cluster();

  ObservedServer server_;
  std::vector<std::string> seed_addresses_;
  QuerySet queries_;
  std::jthread thread_;
};

}  // namespace tillerkv::cli
