// Converts the status of a server's components to Prometheus metrics and a readiness verdict.
#pragma once

#include <string>

#include "log.pb.h"
#include "node.pb.h"
#include "shard.pb.h"

namespace tillerkv {

struct Report {
  std::string metrics;         // In the Prometheus text format.
  std::string unready_reason;  // Empty if the component is ready.
};

Report create_node_report(const proto::NodeStatus& status);
Report create_log_report(const proto::LogStatus& status, const std::string& server_name);
Report create_shard_report(const proto::ShardStatus& status);

}  // namespace tillerkv
