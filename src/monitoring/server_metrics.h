// Converts the status of a server's components to Prometheus metrics, in the text format.
#pragma once

#include <string>

#include "log.pb.h"
#include "node.pb.h"
#include "shard.pb.h"

namespace tillerkv {

std::string format_node_metrics(const proto::NodeStatus& status);
std::string format_log_metrics(const proto::LogStatus& status, const std::string& server_name);
std::string format_shard_metrics(const proto::ShardStatus& status);

}  // namespace tillerkv
