// The creation of a cluster.
#pragma once

#include <span>
#include <string>

#include "common/result.h"
#include "common/time.h"
#include "log.pb.h"

namespace tillerkv::cli {

struct TableLog {
  proto::Server server;
  proto::LogStatus status;
  std::uint64_t applied_index = 0;  // Of its shard replica.
};

// Returns the topology of the first log record: that of an interrupted initialization of the same servers, or a new
// one. Fails if any server holds anything else. A `log_replica_count` of 0 selects the default.
Result<proto::Topology> choose_initial_topology(std::span<const TableLog> tables, int log_replica_count);

// Writes the first record to the log members. Requires a reply from every address. It may be repeated after an error.
Result<proto::Topology> initialize_cluster(const std::string& cluster_id, std::span<const std::string> table_addresses,
                                           int log_replica_count, Duration timeout);

}  // namespace tillerkv::cli
