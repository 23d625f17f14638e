#include "cli/admin/initialization.h"

#include <map>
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
    server.clear_zone();
  }
  topology.clear_instance_id();
  topology.clear_cluster_version();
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

// Sends the first record to the log members at `addresses`. One that holds a log already keeps it.
Result<std::vector<TableLog>> initialize_logs(const std::string& cluster_id, std::span<const std::string> addresses,
                                              const proto::Topology& topology, Duration timeout) {
  std::vector<Query> queries;
  for (const std::string& address : addresses) {
    queries.push_back(make_log_status_query(address));
    *queries.back().request.mutable_initialize_request()->mutable_topology() = topology;
  }
  auto members = query_logs(cluster_id, queries, timeout);
  RETURN_IF_ERROR(members);
  for (const auto& [server, status, applied_index] : *members) {
    if (!status.has_disk_error()) continue;
    return make_error(ErrorCode::io_error, "{} did not write the first record: {}", server.name(),
                      status.disk_error().message());
  }
  return members;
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
  topology.set_cluster_version(get_max_cluster_version());
  RETURN_IF_ERROR(validate_topology(topology));
  std::random_device random;
  topology.set_instance_id(std::uniform_int_distribution<std::uint64_t>(kMinInitialInstanceId)(random));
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
  auto tables = query_logs(cluster_id, queries, timeout);
  RETURN_IF_ERROR(tables);
  Result<proto::Topology> topology = choose_initial_topology(*tables, log_replica_count);
  RETURN_IF_ERROR(topology);

  std::map<std::string, std::size_t> member_indexes;  // By name.
  std::vector<std::string> member_addresses;
  for (std::size_t index = 0; index < tables->size(); ++index) {
    const std::string& name = (*tables)[index].server.name();
    if (!contains_name(topology->log_members(), name)) continue;
    member_indexes[name] = index;
    member_addresses.push_back(table_addresses[index]);
  }
  // Concurrent commands all continue with the record that reaches the member with the lowest name first.
  const std::size_t first_index = member_indexes.begin()->second;
  const auto first_logs = initialize_logs(cluster_id, table_addresses.subspan(first_index, 1), *topology, timeout);
  RETURN_IF_ERROR(first_logs);
  if (first_logs->front().status.topology().instance_id() != topology->instance_id()) {
    (*tables)[first_index] = first_logs->front();
    topology = choose_initial_topology(*tables, log_replica_count);
    RETURN_IF_ERROR(topology);
  }
  RETURN_IF_ERROR(initialize_logs(cluster_id, member_addresses, *topology, timeout));
  return topology;
}

}  // namespace tillerkv::cli
