#include "table/table_server.h"

#include "table/log/log_replica.h"
#include "table/shard/shard_replica.h"

namespace tillerkv {

TableServer::TableServer() = default;
TableServer::~TableServer() = default;

Result<std::unique_ptr<TableServer>> TableServer::open(Host& host, TableOptions options, RowStoreFactory open_rows) {
  // The log and the rows may share a disk.
  const auto are_rows_full = std::make_shared<std::atomic<bool>>();
  options.shard.handle_full_disk = [are_rows_full](bool is_full) { *are_rows_full = is_full; };
  options.log.storage.is_space_scarce = [are_rows_full] { return are_rows_full->load(); };
  EventLoop& log_loop = host.create_loop("log");
  Identity identity{options.cluster_id, options.name, options.address, log_loop.draw_random() | 1};
  identity.zone = options.zone;
  identity.is_log_only = options.is_log_only;
  Result<RecoveredLog> log = recover_log(host.get_file_system(), identity, options.log);
  RETURN_IF_ERROR(log);
  // The configured servers may all have been replaced since.
  std::vector<std::string> seed_addresses = options.table_addresses;
  if (const TopologyPtr topology = log->index.find_topology(log->index.get_last().index)) {
    for (const proto::Server& member : topology->servers()) {
      if (is_log_assigned(*topology, member.name())) seed_addresses.push_back(member.address());
    }
  }
  std::unique_ptr<TableServer> server(new TableServer());
  server->log_replica_ = std::make_unique<LogReplica>(host, log_loop, identity, options.log, std::move(*log));
  server->shard_replica_ =
      std::make_unique<ShardReplica>(host, identity, seed_addresses, options.shard, std::move(open_rows),
                                     std::bind_front(&LogReplica::report_committed_state, server->log_replica_.get()));
  return server;
}

}  // namespace tillerkv
