#include "cli/admin/cluster_state.h"

#include <set>

#include "cli/admin/query_set.h"

namespace tillerkv::cli {
namespace {

class StateCollector {
 public:
  explicit StateCollector(Duration timeout) : queries_("", timeout) {}

  void query_node(const std::string& address) {
    if (address.empty() || !queried_nodes_.insert(address).second) return;
    Query query{address, Service::admin, {}, proto::Message::kNodeStatus};
    query.request.mutable_node_status_request();
    queries_.add_query(std::move(query), [this, address](Result<QueryReply> reply) {
      if (reply) return handle_node_reply(*reply);
      state_.nodes.emplace(address, std::unexpected(reply.error()));
    });
  }

  void query_table(const std::string& address) {
    if (address.empty() || tables_by_address_.contains(address)) return;
    NamedTable& table = tables_by_address_[address];
    table.state.address = address;
    queries_.add_query(make_log_status_query(address), [this, &table](Result<QueryReply> reply) {
      if (reply) return handle_log_reply(table, *reply);
      table.state.log = std::unexpected(reply.error());
    });
    queries_.add_query(make_shard_status_query(address), [&table](Result<QueryReply> reply) {
      table.state.shard =
          reply ? Result<proto::ShardStatus>(reply->message.shard_status()) : std::unexpected(reply.error());
    });
  }

  ClusterState collect_state() {
    queries_.run_queries();
    if (state_.topology.index() == 0) state_.topology = logged_topology_;
    for (const auto& [address, table] : tables_by_address_) {
      if (table.state.log) state_.tables[table.name] = table.state;
    }
    // A server that replied may also have been tried at a former address.
    for (const auto& [address, table] : tables_by_address_) {
      state_.tables.emplace(table.name.empty() ? address : table.name, table.state);
    }
    for (const proto::Server& server : state_.topology.servers()) state_.tables.try_emplace(server.name());
    return std::move(state_);
  }

 private:
  struct NamedTable {
    std::string name;
    TableState state;
  };

  void handle_node_reply(const QueryReply& reply) {
    const proto::NodeStatus& status = reply.message.node_status();
    state_.cluster_id = reply.peer.cluster_id();
    state_.nodes.insert_or_assign(reply.peer.address(), status);
    queried_nodes_.insert(reply.peer.address());
    if (status.topology().index() > state_.topology.index()) state_.topology = status.topology();
    query_node(status.leader_address());
    for (const std::string& address : status.node_addresses()) query_node(address);
    for (const proto::Server& server : status.servers()) query_server(server);
  }

  void handle_log_reply(NamedTable& table, const QueryReply& reply) {
    const proto::LogStatus& status = reply.message.log_status();
    state_.cluster_id = reply.peer.cluster_id();
    table.name = reply.peer.name();
    table.state.log = status;
    if (status.topology().index() > logged_topology_.index()) logged_topology_ = status.topology();
    // The addresses in the log may be older than those of the nodes.
    if (state_.topology.index() != 0) return;
    for (const proto::Server& server : status.topology().servers()) {
      const auto has_name = [&](const auto& entry) { return entry.second.name == server.name(); };
      if (std::ranges::none_of(tables_by_address_, has_name)) query_server(server);
    }
  }

  void query_server(const proto::Server& server) {
    if (server.address().empty()) return;
    query_table(server.address());
    std::string& name = tables_by_address_[server.address()].name;
    if (name.empty()) name = server.name();
  }

  QuerySet queries_;
  std::set<std::string> queried_nodes_;
  std::map<std::string, NamedTable> tables_by_address_;
  proto::Topology logged_topology_;
  ClusterState state_;
};

}  // namespace

ClusterState collect_cluster_state(const std::vector<std::string>& node_addresses,
                                   const std::vector<std::string>& table_addresses, Duration timeout) {
  StateCollector collector(timeout);
  for (const std::string& address : node_addresses) collector.query_node(address);
  for (const std::string& address : table_addresses) collector.query_table(address);
  return collector.collect_state();
}

}  // namespace tillerkv::cli
