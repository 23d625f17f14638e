#include "cli/admin/cluster_state.h"

#include <set>
#include <thread>

#include "cli/admin/query_set.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kFirstRequeryDelay = 2ms;
constexpr Duration kMaxRequeryDelay = 200ms;

// Sets the status of `table`, which must stay valid until the queries have run.
void query_shard_status(QuerySet& queries, TableState& table) {
  queries.add_query(make_shard_status_query(table.address), [&table](Result<QueryReply> reply) {
    table.shard = reply ? Result<proto::ShardStatus>(reply->message.shard_status()) : std::unexpected(reply.error());
  });
}

void query_log_status(QuerySet& queries, TableState& table, std::function<void(const proto::Hello&)> handle_reply) {
  queries.add_query(
      make_log_status_query(table.address), [&table, handle_reply = std::move(handle_reply)](Result<QueryReply> reply) {
        table.log = reply ? Result<proto::LogStatus>(reply->message.log_status()) : std::unexpected(reply.error());
        if (reply && handle_reply) handle_reply(reply->peer);
      });
}

class StateCollector {
 public:
  StateCollector(QuerySet& queries, const StateRequest& request) : queries_(queries), request_(request) {}

  ClusterState collect_state() {
    state_.has_all_nodes = request_.discovers_nodes;
    for (const std::string& address : request_.node_addresses) query_node(address);
    for (const std::string& address : request_.table_addresses) query_table(address);
    for (const std::string& address : request_.seed_addresses) query_table(address);
    queries_.run_queries();
    if (is_logged_topology_in_force()) state_.topology = logged_topology_;
    add_replying_tables();
    // A server that replied may also have been tried at a former address.
    for (const auto& [address, table] : tables_by_address_) {
      if (!table.state.log && is_reported(table)) {
        state_.tables.emplace(table.name.empty() ? address : table.name, table.state);
      }
    }
    for (const proto::Server& server : state_.topology.servers()) state_.tables.try_emplace(server.name());
    return std::move(state_);
  }

 private:
  struct NamedTable {
    std::string name;
    proto::Hello peer;
    TableState state;
  };

  // An election takes the membership from the highest log, of which the nodes may know little to be committed.
  bool is_logged_topology_in_force() const {
    const auto has_leader = [](const auto& entry) { return entry.second && !entry.second->leader_address().empty(); };
    return state_.topology.index() == 0 ||
           (logged_topology_.index() > state_.topology.index() && std::ranges::none_of(state_.nodes, has_leader));
  }

  void query_node(const std::string& address) {
    if (address.empty() || !queried_nodes_.insert(address).second) return;
    queries_.add_query(make_node_status_query(address), [this, address](Result<QueryReply> reply) {
      if (reply) return handle_node_reply(*reply);
      state_.nodes.emplace(address, std::unexpected(reply.error()));
    });
  }

  void query_table(const std::string& address) {
    if (address.empty() || tables_by_address_.contains(address)) return;
    NamedTable& table = tables_by_address_[address];
    table.state.address = address;
    table.state.is_requested = contains_name(request_.table_addresses, address);
    query_log_status(queries_, table.state,
                     [this, &table](const proto::Hello& peer) { handle_log_reply(table, peer); });
    query_shard_status(queries_, table.state);
  }

  void query_server(const proto::Server& server) {
    if (server.address().empty()) return;
    query_table(server.address());
    std::string& name = tables_by_address_[server.address()].name;
    if (name.empty()) name = server.name();
  }

  void record_peer(const proto::Hello& peer) {
    state_.cluster_id = peer.cluster_id();
    state_.max_cluster_versions[peer.name().empty() ? peer.address() : peer.name()] = peer.max_cluster_version();
  }

  void handle_node_reply(const QueryReply& reply) {
    const proto::NodeStatus& status = reply.message.node_status();
    record_peer(reply.peer);
    state_.nodes.insert_or_assign(reply.peer.address(), status);
    queried_nodes_.insert(reply.peer.address());
    if (status.topology().index() > state_.topology.index()) state_.topology = status.topology();
    for (const proto::Server& server : status.servers()) query_server(server);
    for (const proto::Server& server : status.ignored_servers()) query_server(server);
    if (!request_.discovers_nodes) return;
    query_node(status.leader_address());
    for (const std::string& address : status.node_addresses()) query_node(address);
  }

  void handle_log_reply(NamedTable& table, const proto::Hello& peer) {
    const proto::LogStatus& status = *table.state.log;
    record_peer(peer);
    table.name = peer.name();
    table.peer = peer;
    for (const proto::Server& server : status.presence().servers()) query_server(server);
    // A server without a current log knows the members only by their addresses.
    if (table.state.is_requested) {
      for (const std::string& address : peer.log_addresses()) query_table(address);
    }
    if (get_log_position(status) <= logged_position_) return;
    logged_position_ = get_log_position(status);
    logged_topology_ = status.topology();
    // The addresses in the log may be older than those of the nodes.
    if (!is_logged_topology_in_force()) return;
    for (const proto::Server& server : status.topology().servers()) {
      const auto has_name = [&](const auto& entry) { return entry.second.name == server.name(); };
      if (std::ranges::none_of(tables_by_address_, has_name)) query_server(server);
    }
  }

  bool is_reported(const NamedTable& table) const {
    if (state_.topology.index() == 0 || find_server(state_.topology, table.name) || table.state.is_requested)
      return true;
    return table.state.log && !contains_name(state_.topology.retired_names(), table.name);
  }

  // One process may have replied at several addresses, and several processes under one name.
  void add_replying_tables() {
    std::set<std::pair<std::string, std::uint64_t>> processes;
    for (auto& [address, table] : tables_by_address_) {
      if (!table.state.log || !is_reported(table)) continue;
      if (!processes.emplace(table.name, table.peer.incarnation()).second) continue;
      const proto::Server* server = find_server(state_.topology, table.name);
      table.state.is_disk_bound = !server || is_disk_bindable(state_.topology, table.peer, *table.state.log);
      const auto [entry, is_first] = state_.tables.emplace(table.name, table.state);
      entry->second.incarnations.push_back(table.peer.incarnation());
      if (is_first) continue;
      const auto get_rank = [&](const TableState& process) {
        return std::pair(process.is_disk_bound, server && server->address() == process.address);
      };
      TableState& preferred = entry->second;
      if (get_rank(table.state) > get_rank(preferred)) {
        std::swap(preferred, table.state);
        preferred.duplicate_addresses = table.state.duplicate_addresses;
        preferred.incarnations = table.state.incarnations;
      }
      preferred.duplicate_addresses.push_back(table.state.address);
    }
  }

  QuerySet& queries_;
  const StateRequest& request_;
  std::set<std::string> queried_nodes_;
  std::map<std::string, NamedTable> tables_by_address_;
  proto::Topology logged_topology_;
  std::pair<std::uint64_t, std::uint64_t> logged_position_;
  ClusterState state_;
};

// Sets is_log_behind and are_rows_behind, and adds a query for each status that may still catch up in time.
// Returns whether it added any.
bool query_lagging_tables(QuerySet& queries, ClusterState& state, bool is_final) {
  bool has_query = false;
  for (auto& [name, table] : state.tables) {
    if (!table.log || !find_server(state.topology, name)) continue;
    table.is_log_behind =
        contains_name(state.topology.log_members(), name) && table.log->last_index() < state.committed_index;
    // The list of shards is read before the applied point, and may belong to an older topology.
    table.are_rows_behind =
        table.shard &&
        (table.shard->applied_point().index() < state.committed_index ||
         (table.shard->topology_index() < state.topology.index() && state.topology.index() <= state.committed_index));
    if (is_final) continue;
    if (table.is_log_behind && table.log->is_verified() && !table.log->has_disk_error()) {
      query_log_status(queries, table, nullptr);
      has_query = true;
    }
    if (table.are_rows_behind) {
      query_shard_status(queries, table);
      has_query = true;
    }
  }
  return has_query;
}

// The first reply selects the cluster. If it came from a node that has outlived its table servers, the requested nodes
// of another cluster get priority.
ClusterState collect_running_cluster(QuerySet& queries, const StateRequest& request) {
  ClusterState state = StateCollector(queries, request).collect_state();
  if (std::ranges::any_of(state.tables,
                          [](const auto& entry) { return entry.second.log && entry.second.log->last_index() != 0; }))
    return state;
  StateRequest other_request{.discovers_nodes = false};
  for (const auto& [address, node] : state.nodes) {
    if (!node && node.error().code == ErrorCode::wrong_cluster && contains_name(request.node_addresses, address)) {
      other_request.node_addresses.push_back(address);
    }
  }
  if (other_request.node_addresses.empty()) return state;
  queries.forget_cluster();
  StateCollector(queries, other_request).collect_state();
  return StateCollector(queries, request).collect_state();
}

}  // namespace

ClusterState collect_cluster_state(QuerySet& queries, const StateRequest& request) {
  ClusterState state = collect_running_cluster(queries, request);
  // Not from the nodes: without a leader, a commit that only they know reaches the table servers with the first read.
  for (const auto& [name, table] : state.tables) {
    state.committed_index = std::max({state.committed_index, table.log ? table.log->commit_index() : 0,
                                      table.shard ? table.shard->announced_point().index() : 0});
  }
  const Instant deadline = std::chrono::steady_clock::now() + kCatchUpTimeout;
  bool is_final = false;
  for (Duration delay = kFirstRequeryDelay; query_lagging_tables(queries, state, is_final);
       delay = std::min(2 * delay, kMaxRequeryDelay)) {
    std::this_thread::sleep_for(delay);
    is_final = std::chrono::steady_clock::now() >= deadline;
    queries.run_queries();
  }
  return state;
}

ClusterState collect_cluster_state(const std::vector<std::string>& node_addresses,
                                   const std::vector<std::string>& table_addresses, Duration timeout) {
  QuerySet queries("", timeout);
  return collect_cluster_state(queries, {.node_addresses = node_addresses, .table_addresses = table_addresses});
}

}  // namespace tillerkv::cli
