#pragma once

#include <memory>
#include <string>
#include <vector>

#include "protocol/channel.h"
#include "protocol/conversions.h"
#include "protocol/topology.h"
#include "runtime/host.h"
#include "table/rows/row_store.h"
#include "table/shard/shard_options.h"

namespace tillerkv {

// Keeps the rows of the shards that the topology assigns to this server, and serves Service::shard.
// A read returns exactly the state at its version, or an error. The store is opened once the host runs; its errors are
// reported in ShardStatus, and it is reopened until it works.
class ShardReplica {
 public:
  // Calls `handle_notice` on the apply loop with the newest topology, or null, and commit point that were announced.
  ShardReplica(Host& host, Identity identity, std::vector<std::string> table_addresses, const ShardOptions& options,
               RowStoreFactory open_store, std::function<void(TopologyPtr, const CommitPoint&)> handle_notice);
  ~ShardReplica();

  // Calls `handle_status` on a read loop, without a status while a range is being removed. Thread-safe.
  void collect_status(std::function<void(std::optional<proto::ShardStatus>)> handle_status);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tillerkv
