#include "cli/admin/initialization.h"

#include <random>

#include "cli/admin/query_set.h"
#include "protocol/log_record.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

// Serializes `topology` without the fields that may change between attempts.
std::string serialize_membership(proto::Topology topology) {
  for (proto::Server& server : *topology.mutable_servers()) {
    server.clear_address();
    server.clear_disk_id();
  }
  topology.clear_instance_id();
  return topology.SerializeAsString();
}

// Sends `log_queries`, and asks the same servers for the state of their shard replicas.
Result<std::vector<TableLog>> query_logs(const std::string& cluster_id, const std::vector<Query>& log_queries,
                                         Duration timeout) {
  std::vector<TableLog> tables(log_queries.size());
  Result<void> result;
  QuerySet query_set(cluster_id, timeout);
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const auto store_reply = [&result, &table = tables[index]](const Result<QueryReply>& reply) {
      if (!reply) {
        result = std::unexpected(reply.error());
      } else if (reply->message.has_shard_status()) {
        table.applied_index = reply->message.shard_status().applied_point().index();
      } else {
        table.server = describe_server(reply->peer);
        table.status = reply->message.log_status();
      }
    };
    query_set.add_query(log_queries[index], store_reply);
    query_set.add_query(make_shard_status_query(log_queries[index].address), store_reply);
  }
  query_set.run_queries();
  RETURN_IF_ERROR(result);
  return tables;
}

}  // namespace

Result<proto::Topology> choose_initial_topology(std::span<const TableLog> tables, int log_replica_count) {
  if (log_replica_count == 0) log_replica_count = tables.size() < 3 ? 1 : 3;
  if (log_replica_count > std::ssize(tables)) {
    return make_error(ErrorCode::invalid_argument, "--log-replicas {} exceeds the {} table servers", log_replica_count,
                      tables.size());
  }
  std::vector<proto::Server> servers;
  for (const TableLog& table : tables) servers.push_back(table.server);
  proto::Topology topology = create_initial_topology(servers, log_replica_count);
  topology.set_is_log_size_fixed(log_replica_count < kMinLogReplicaCount && std::ssize(tables) >= kMinLogReplicaCount);
  RETURN_IF_ERROR(validate_topology(topology));
  std::random_device random;
  topology.set_instance_id(std::uniform_int_distribution<std::uint64_t>(2)(random));
  for (const auto& [server, status, applied_index] : tables) {
    if (const std::uint64_t index = std::max(status.last_index(), applied_index); index > kGenesisPoint.index) {
      return make_error(ErrorCode::invalid_argument, "the cluster already exists: {} holds data through log index {}",
                        server.name(), index);
    }
    if (status.last_index() == 0) continue;
    if (serialize_membership(status.topology()) != serialize_membership(topology)) {
      return make_error(ErrorCode::invalid_argument, "{} was initialized with different --tables or --log-replicas",
                        server.name());
    }
    topology = status.topology();
  }
  return topology;
}

Result<proto::Topology> initialize_cluster(const std::string& cluster_id, std::span<const std::string> table_addresses,
                                           int log_replica_count, Duration timeout) {
  std::vector<Query> queries;
  for (const std::string& address : table_addresses) queries.push_back(make_log_status_query(address));
  const auto tables = query_logs(cluster_id, std::exchange(queries, {}), timeout);
  if (!tables) return std::unexpected(tables.error());
  Result<proto::Topology> topology = choose_initial_topology(*tables, log_replica_count);
  RETURN_IF_ERROR(topology);

  for (std::size_t index = 0; index < tables->size(); ++index) {
    if (!contains_name(topology->log_members(), (*tables)[index].server.name())) continue;
    queries.push_back(make_log_status_query(table_addresses[index]));
    *queries.back().request.mutable_initialize_request()->mutable_topology() = *topology;
  }
  const auto members = query_logs(cluster_id, queries, timeout);
  if (!members) return std::unexpected(members.error());
  for (const auto& [server, status, applied_index] : *members) {
    if (status.last_index() == 0 || status.has_disk_error()) {
      return make_error(ErrorCode::io_error, "{} did not write the first record: {}", server.name(),
                        status.has_disk_error() ? status.disk_error().message() : "its directory is not new");
    }
  }
  return topology;
}

}  // namespace tillerkv::cli
