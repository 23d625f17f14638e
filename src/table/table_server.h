#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/host.h"
#include "table/log/log_options.h"
#include "table/rows/row_store.h"
#include "table/shard/shard_options.h"

namespace tillerkv {

class LogReplica;
class ShardReplica;

struct TableOptions {
  std::string cluster_id;
  std::string name;     // Unique in the cluster, and the same after a restart.
  std::string address;  // At which other processes reach this one.
  std::string zone;     // Empty: the server is its own failure domain.
  // The server is preferred for the log, and receives no shards. In a large cluster, that saves a log member the
  // packets of reads and subscriptions. It is off by default, because it takes further machines. See
  // journal/message-budgets.md.
  bool is_log_only = false;
  std::vector<std::string> table_addresses;
  LogOptions log;
  ShardOptions shard;
};

// A table server: one log replica, which is idle unless the topology names it, and one shard replica.
class TableServer {
 public:
  // Recovers the log. Fails if the directory belongs to another cluster or server, or cannot be read.
  // After a failure, the host's loops must not be started.
  static Result<std::unique_ptr<TableServer>> open(Host& host, TableOptions options, RowStoreFactory open_rows);
  ~TableServer();

  LogReplica& get_log_replica() { return *log_replica_; }
  ShardReplica& get_shard_replica() { return *shard_replica_; }

 private:
  TableServer();

  std::unique_ptr<LogReplica> log_replica_;
  std::unique_ptr<ShardReplica> shard_replica_;
};

}  // namespace tillerkv
