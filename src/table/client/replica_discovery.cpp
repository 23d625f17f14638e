#include "table/client/replica_discovery.h"

#include <set>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/fork_detection.h"
#include "protocol/join_refusal.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 1s;
constexpr Duration kTickInterval = 1s;

// Requires an unjoined_topology.
std::uint64_t get_announced_instance_id(const ReplicaDiscovery::Replica& replica) {
  return std::max(get_instance_id(*replica.unjoined_topology), replica.link->get_peer().instance_id());
}

}  // namespace

ReplicaDiscovery::ReplicaDiscovery(EventLoop& loop, Identity identity, bool is_node,
                                   const std::vector<std::string>& seed_addresses, Handlers handlers)
    : loop_(loop),
      identity_(std::move(identity)),
      is_node_(is_node),
      handlers_(std::move(handlers)),
      seed_addresses_(seed_addresses),
      introducer_(loop, identity_),
      seed_probe_(loop, identity_, std::bind_front(&ReplicaDiscovery::handle_seed_instance, this)),
      tick_timer_(loop.create_timer([this] { handle_tick(); })) {
  for (const std::string& address : seed_addresses) add_replica(address, /*is_only_seed=*/true);
  tick_timer_->start(kTickInterval);
}

void ReplicaDiscovery::handle_tick() {
  tick_timer_->start(kTickInterval);
  join_instance(/*accepts_minority=*/true);
  update_join_obstacle();
  send_history_report();
  // The configured servers may all have been replaced. Any server that has connected to this one knows the new ones.
  const bool has_source = topology_ && std::ranges::any_of(selected_replicas_, [](const auto& entry) {
                            return entry.second->has_notice && !entry.second->notice.is_vacant();
                          });
  if (!has_source && is_safeguard_enabled("received_log_addresses")) {
    for (const std::string& address : identity_.context->get_received_log_addresses()) add_replica(address);
    if (!topology_) connect_all_servers(proto::Topology::default_instance());
  }
  if (!topology_) return;
  std::erase_if(reported_seed_addresses_,
                [this](const std::string& address) { return is_table_address(*topology_, address); });
  // Table servers keep their links: a new server may know only one that holds no log, and finds the others through it.
  if (is_node_) {
    identity_.context->set_superseded(is_refused_by_log_quorum());
    return update_seed_links();
  }
  if (contains_name(topology_->log_members(), identity_.name)) {
    introducer_.connect_absent_nodes(*topology_, get_node_addresses());
  }
}

bool ReplicaDiscovery::is_refused_by_log_quorum() const {
  const auto is_refusing = [this](const std::string& name) {
    const auto entry = replicas_.find(find_address(name));
    return !find_replica(name) && entry != replicas_.end() &&
           entry->second.link->get_last_error_code() == ErrorCode::wrong_cluster;
  };
  return std::ranges::count_if(topology_->log_members(), is_refusing) >= get_quorum_size(*topology_);
}

void ReplicaDiscovery::update_seed_links() {
  const auto renewed_count = std::ranges::count_if(topology_->log_members(), [this](const std::string& name) {
    const Replica* replica = find_replica(name);
    return replica && replica->has_notice && replica->notice.is_member() && !replica->notice.is_vacant();
  });
  const bool is_lease_held = renewed_count >= get_quorum_size(*topology_);
  const bool was_lease_held = std::exchange(was_lease_held_, is_lease_held);
  if (is_lease_held) {
    std::erase_if(replicas_, [this](const auto& entry) {
      const Replica& replica = entry.second;
      if (!replica.is_only_seed || !replica.has_notice || replica.notice.last_index() != 0) return false;
      // `init` may still make this seed a server of another cluster.
      if (replica.link->get_peer().instance_id() == 0) return false;
      if (find_replica(replica.name) != &replica) return true;
      return !is_log_assigned(*topology_, replica.name) && selected_replicas_.erase(replica.name) != 0;
    });
  } else if (!was_lease_held) {
    // This is no ordinary failover: the log may have moved to other servers.
    count_probe("seed_links_reopened");
    for (const std::string& address : seed_addresses_) add_replica(address, /*is_only_seed=*/true);
  }
}

void ReplicaDiscovery::add_replica(const std::string& address, bool is_only_seed) {
  Replica& replica = replicas_[address];
  replica.is_only_seed = is_only_seed && (!replica.link || replica.is_only_seed);
  if (replica.link) return;
  Channel::Handlers handlers;
  handlers.handle_open = [this, &replica] {
    if (identity_.context->has_left_cluster()) return;
    replica.name = replica.link->get_peer().name();
    proto::Message message;
    message.mutable_notice_request()->set_is_node(is_node_);
    replica.link->send_message(message);
    replica.open_time = loop_.get_time();
    select_replicas();
    send_history_report();
  };
  handlers.handle_message = [this, &replica](proto::Message& message) -> Result<void> {
    if (identity_.context->has_left_cluster()) return make_error(ErrorCode::closed, "the node has left the cluster");
    if (message.has_log_notice()) {
      handle_notice(replica, *message.mutable_log_notice());
      // A server without a log names the log members only in a handshake, and may not have known them in the last one.
      const bool needs_handshake = !topology_ && !replica.unjoined_topology &&
                                   replica.link->get_peer().instance_id() != 0 &&
                                   loop_.get_time() - replica.open_time >= kTickInterval;
      if (needs_handshake)
        return make_error(ErrorCode::unavailable, "reconnecting for the addresses of the log members");
      return {};
    }
    if (!handlers_.handle_message) return reject_message(message);
    // Two addresses may lead to one name; only messages on the link that send_message uses are accepted.
    if (find_replica(replica.name) != &replica) return {};
    return handlers_.handle_message(replica.name, message);
  };
  handlers.handle_close = [this, &replica, address](const Error& error) {
    // A server with another cluster ID causes the same error.
    if (error.code == ErrorCode::wrong_cluster && needs_instance_probe(address)) {
      seed_probe_.probe_address(address);
    }
    if (replica.name.empty()) return;
    replica.name.clear();
    replica.unjoined_topology.reset();
    replica.has_notice = false;
    replica.notice.Clear();
    select_replicas();
    if (handlers_.handle_change) handlers_.handle_change();
  };
  replica.link = std::make_unique<Link>(loop_, identity_, address, Service::log, kIdleTimeout, std::move(handlers));
}

void ReplicaDiscovery::handle_notice(Replica& replica, proto::LogNotice& notice) {
  if (!notice.has_presence()) notice.mutable_presence()->Swap(replica.notice.mutable_presence());
  if (notice.has_topology()) {
    replica.unjoined_topology = std::make_shared<proto::Topology>(std::move(*notice.mutable_topology()));
  }
  notice.clear_topology();
  replica.notice = std::move(notice);
  replica.has_notice = true;
  topology_ ? adopt_notice(replica) : join_instance(/*accepts_minority=*/false);
}

bool ReplicaDiscovery::may_belong_to_other_cluster(const Replica& replica) const {
  const std::uint64_t instance_id = replica.link->get_peer().instance_id();
  const ClusterContext& context = *identity_.context;
  return instance_id != 0 && is_safeguard_enabled("cluster_instance") &&
         (context.is_instance_pending(instance_id) ||
          !are_instances_compatible(instance_id, context.get_instance_id()));
}

// Any cluster with the same cluster ID that knows the address of this process introduces its log members. The seeds say
// which cluster the operator means.
Result<void> ReplicaDiscovery::check_introduction(const Replica& source) const {
  const proto::Topology& topology = *source.unjoined_topology;
  const std::uint64_t instance_id = get_announced_instance_id(source);
  std::string cause;
  for (const std::string& address : seed_addresses_) {
    if (!is_table_address(topology, address)) {
      cause = fmt::format("that cluster has no record of the address {} in --tables", address);
    } else if (contains_name(topology.foreign_addresses(), address)) {
      cause = fmt::format("another cluster has used the address {} in --tables", address);
    }
    const auto seed = replicas_.find(address);
    if (seed == replicas_.end() || seed->second.name.empty()) continue;
    const std::uint64_t seed_instance_id = seed->second.link->get_peer().instance_id();
    if (&seed->second == &source || seed_instance_id == instance_id) return {};
    // A node waits for a seed without an instance. Table servers, such as erased ones, must not wait for each other.
    if (is_node_ || seed_instance_id > kProvisionalInstanceId) {
      cause = fmt::format("{} in --tables belongs to {} cluster", address, seed_instance_id == 0 ? "no" : "another");
    }
  }
  if (!is_node_ && !find_server(topology, identity_.name)) cause = "no server in --tables answers for that cluster";
  if (cause.empty()) return {};
  return make_error(ErrorCode::unavailable, "{0} {1}: {2}; to join it, restart with {1} in --tables",
                    kJoinRefusalPrefix, source.link->get_address(), cause);
}

void ReplicaDiscovery::update_join_obstacle() {
  std::string obstacle;
  for (const auto& [address, replica] : replicas_) {
    if (topology_ || !replica.unjoined_topology) continue;
    if (const Result<void> result = check_introduction(replica); !result) obstacle = result.error().message;
  }
  if (!obstacle.empty() && obstacle != join_obstacle_) LOG_WARNING("{}", obstacle);
  join_obstacle_ = std::move(obstacle);
}

// One seed may be left over from an earlier cluster with the same cluster ID, so the first notice does not decide.
void ReplicaDiscovery::join_instance(bool accepts_minority) {
  if (topology_) return;
  ClusterContext& context = *identity_.context;
  std::map<std::uint64_t, int> replica_counts;
  std::pair<int, std::uint64_t> best_minority;
  for (const auto& [address, replica] : replicas_) {
    if (!replica.unjoined_topology || !check_introduction(replica)) continue;
    const std::uint64_t instance_id = get_announced_instance_id(replica);
    const int count = ++replica_counts[instance_id];
    if (count >= get_quorum_size(*replica.unjoined_topology) || !replica.notice.is_vacant()) {
      if (context.get_instance_id() == 0) was_introduced_ = !has_seed_of_instance(instance_id);
      context.bind_instance(instance_id);
    }
    if (contains_name(seed_addresses_, address)) best_minority = std::max(best_minority, {count, instance_id});
  }
  if (accepts_minority) context.bind_instance(best_minority.second);
  if (context.get_instance_id() == 0) return;
  // The handlers that the first adoption calls must see no notice of another cluster.
  for (auto& [address, replica] : replicas_) {
    replica.has_notice = replica.has_notice && !may_belong_to_other_cluster(replica);
  }
  for (auto& [address, replica] : replicas_) {
    if (replica.unjoined_topology) adopt_notice(replica);
  }
}

bool ReplicaDiscovery::has_seed_of_instance(std::uint64_t instance_id) const {
  return std::ranges::any_of(seed_addresses_, [&](const std::string& address) {
    const auto seed = replicas_.find(address);
    return seed != replicas_.end() && !seed->second.name.empty() &&
           seed->second.link->get_peer().instance_id() == instance_id;
  });
}

bool ReplicaDiscovery::needs_instance_probe(const std::string& address) const {
  if (!is_node_ || !contains_name(seed_addresses_, address)) return false;
  return is_join_unconfirmed() ||
         (topology_ && !reached_seed_addresses_.contains(address) && !foreign_seed_addresses_.contains(address));
}

// The seeds now name another cluster, which this node would join after a restart, and which its clients may expect.
void ReplicaDiscovery::handle_seed_instance(const std::string& address, bool is_foreign) {
  if (!is_foreign || identity_.context->has_left_cluster()) return;
  foreign_seed_addresses_.insert(address);
  const bool has_foreign_majority = 2 * foreign_seed_addresses_.size() > seed_addresses_.size();
  // Another cluster may reuse the addresses of drained servers, so those alone do not stop this node.
  const bool has_unrecorded_seed = std::ranges::any_of(foreign_seed_addresses_, [this](const std::string& seed) {
    return topology_ && !is_table_address(*topology_, seed);
  });
  if (!is_join_unconfirmed() && !(has_foreign_majority && has_unrecorded_seed)) return;
  LOG_ERROR("service has stopped: {} in --tables belongs to another cluster; check --tables, and restart this node",
            address);
  identity_.context->leave_cluster(address);
}

void ReplicaDiscovery::adopt_notice(Replica& replica) {
  ClusterContext& context = *identity_.context;
  if (replica.unjoined_topology) {
    const std::uint64_t instance_id = get_announced_instance_id(replica);
    const bool can_bind = !context.is_instance_pending(instance_id) || check_introduction(replica).has_value();
    replica.has_notice = can_bind && context.bind_instance(instance_id);
  } else {
    replica.has_notice = !may_belong_to_other_cluster(replica);
  }
  if (!replica.has_notice) return;
  const TopologyPtr topology = std::exchange(replica.unjoined_topology, nullptr);
  const proto::LogNotice& notice = replica.notice;
  context.advance_topology_index(notice.newest_topology_index());
  const std::string& address = replica.link->get_address();
  if (replica.link->get_peer().instance_id() != 0 && contains_name(seed_addresses_, address)) {
    reached_seed_addresses_.insert(address);
    foreign_seed_addresses_.erase(address);
  }
  reported_seed_addresses_.insert(notice.history().seed_addresses().begin(), notice.history().seed_addresses().end());
  if (topology && topology_) {
    if (const std::string reason = compare_recovery_points(*topology, *topology_); !reason.empty()) record_fork(reason);
  }
  if (topology && (!topology_ || topology->index() > topology_->index())) {
    topology_ = topology;
    std::vector<std::string> addresses;
    for (const std::string& name : topology->log_members()) {
      if (const proto::Server* server = find_server(*topology, name)) addresses.push_back(server->address());
    }
    identity_.context->set_log_addresses(std::move(addresses));
  }
  if (topology || !find_replica(replica.name)) select_replicas();
  if (!notice.history().fork_reason().empty()) record_fork(notice.history().fork_reason());
  const std::uint64_t known_index = known_point_.index;
  merge_point(decode_point(notice.commit_point()));
  merge_point(decode_point(notice.history().known_point()));
  // While a leader commits, the periodic report is enough.
  if (known_point_.index != known_index && notice.is_vacant()) send_history_report();
  commit_point_.advance_to(decode_point(notice.commit_point()));
  connect_members(*topology_);
  if (handlers_.handle_change) handlers_.handle_change();
}

void ReplicaDiscovery::add_known_point(const CommitPoint& point) {
  const bool is_newer = point.index > known_point_.index;
  merge_point(point);
  if (is_newer) send_history_report();
}

void ReplicaDiscovery::merge_point(const CommitPoint& point) {
  const auto compare_with = [&](const CommitPoint& other) {
    if (are_points_forked(point, other)) record_fork(describe_fork(point, other));
  };
  compare_with(commit_point_);
  compare_with(known_point_);
  if (topology_) {
    for (const proto::CommitPoint& recovery_point : topology_->recovery_points())
      compare_with(decode_point(recovery_point));
  }
  known_point_.advance_to(point);
}

void ReplicaDiscovery::record_fork(const std::string& reason) {
  if (identity_.context->record_fork(reason)) send_history_report();
}

void ReplicaDiscovery::send_history_report() const {
  if (known_point_.index == 0) return;
  proto::Message message;
  encode_point(known_point_, *message.mutable_history_report()->mutable_known_point());
  message.mutable_history_report()->set_fork_reason(identity_.context->get_fork_reason());
  for (const std::string& address : reached_seed_addresses_) {
    if (topology_ && !is_table_address(*topology_, address))
      message.mutable_history_report()->add_seed_addresses(address);
  }
  for (const auto& [address, replica] : replicas_) replica.link->send_message(message);
}

int ReplicaDiscovery::rank_replica(const Replica& replica) const {
  const proto::Server* server = topology_ ? find_server(*topology_, replica.name) : nullptr;
  if (!server) return 0;
  const proto::Hello& peer = replica.link->get_peer();
  return server->disk_id() == get_newest_disk_id(peer)            ? 2
         : descends_from_bound_disk(*server, peer, /*status=*/{}) ? 1
                                                                  : 0;
}

void ReplicaDiscovery::select_replicas() {
  const auto previous = selected_replicas_;
  std::erase_if(selected_replicas_, [](const auto& entry) { return entry.second->name.empty(); });
  for (const auto& [address, replica] : replicas_) {
    if (replica.name.empty() || may_belong_to_other_cluster(replica)) continue;
    const Replica*& selected = selected_replicas_[replica.name];
    if (!selected || (selected != &replica && rank_replica(replica) > rank_replica(*selected))) selected = &replica;
  }
  if (!handlers_.handle_link_reset) return;
  for (const auto& [name, replica] : previous) {
    if (find_replica(name) != replica) handlers_.handle_link_reset(name);
  }
  for (const auto& [name, replica] : selected_replicas_) {
    if (!previous.contains(name)) handlers_.handle_link_reset(name);
  }
}

void ReplicaDiscovery::connect_members(const proto::Topology& topology) {
  for (const proto::Server& server : topology.servers()) {
    if (is_log_assigned(topology, server.name())) add_replica(resolve_address(server));
  }
}

void ReplicaDiscovery::connect_all_servers(const proto::Topology& topology) {
  for (const std::string& address : seed_addresses_) add_replica(address, /*is_only_seed=*/true);
  for (const proto::Server& server : topology.servers()) add_replica(resolve_address(server), /*is_only_seed=*/true);
  for (const proto::Server& server : get_present_servers()) add_replica(resolve_address(server), /*is_only_seed=*/true);
}

const ReplicaDiscovery::Replica* ReplicaDiscovery::find_replica(std::string_view name) const {
  const auto entry = selected_replicas_.find(name);
  return entry == selected_replicas_.end() ? nullptr : entry->second;
}

bool ReplicaDiscovery::has_bound_disk(const proto::Server& present_server) const {
  const proto::Server* server = topology_ ? find_server(*topology_, present_server.name()) : nullptr;
  return !server || server->disk_id() == 0 || server->disk_id() == present_server.disk_id();
}

// Until a process has joined a cluster, it also subscribes to the replicas of others.
const proto::Presence& ReplicaDiscovery::get_presence(const Replica& replica) const {
  if (!replica.has_notice) return proto::Presence::default_instance();
  const bool is_same_cluster =
      topology_ ? are_instances_compatible(replica.link->get_peer().instance_id(), identity_.context->get_instance_id())
                : contains_name(seed_addresses_, replica.link->get_address());
  return is_same_cluster ? replica.notice.presence() : proto::Presence::default_instance();
}

const proto::Server* ReplicaDiscovery::find_present_server(std::string_view name) const {
  const proto::Server* first = nullptr;
  for (const auto& [address, replica] : replicas_) {
    for (const proto::Server& server : get_presence(replica).servers()) {
      if (server.name() != name) continue;
      if (has_bound_disk(server)) return &server;
      if (!first) first = &server;
    }
  }
  return first;
}

// A removed replica never receives the record that removes it, so its own claim counts only if it is the newer one.
// That happens after a restart of all replicas, when little is known to be committed.
bool ReplicaDiscovery::is_log_member(const Replica& replica) const {
  if (find_replica(replica.name) != &replica) return false;
  if (!topology_) return replica.notice.is_member();
  return contains_name(topology_->log_members(), replica.name) ||
         (replica.notice.is_member() && replica.notice.newest_topology_index() > topology_->index());
}

void ReplicaDiscovery::send_message(std::string_view name, const proto::Message& message) const {
  if (const Replica* replica = find_replica(name)) replica->link->send_message(message);
}

std::string ReplicaDiscovery::find_address(std::string_view name) const {
  const Replica* replica = find_replica(name);
  if (replica && has_bound_disk(describe_server(replica->link->get_peer()))) return replica->link->get_address();
  const proto::Server* present = find_present_server(name);
  if (replica && !(present && has_bound_disk(*present))) return replica->link->get_address();
  if (present) return present->address();
  const proto::Server* server = topology_ ? find_server(*topology_, name) : nullptr;
  return server ? server->address() : "";
}

std::string ReplicaDiscovery::resolve_address(const proto::Server& server) const {
  const std::string address = find_address(server.name());
  return address.empty() ? server.address() : address;
}

std::uint64_t ReplicaDiscovery::get_highest_base_index() const {
  std::uint64_t index = 0;
  for (const auto& [address, replica] : replicas_) {
    if (replica.has_notice) index = std::max(index, replica.notice.base_index());
  }
  return index;
}

std::vector<proto::Server> ReplicaDiscovery::get_present_servers() const {
  std::map<std::string_view, const proto::Server*> by_name;
  for (const auto& [address, replica] : replicas_) {
    for (const proto::Server& server : get_presence(replica).servers()) {
      const proto::Server*& selected = by_name[server.name()];
      if (!selected ||
          (selected->disk_id() != server.disk_id() && !has_bound_disk(*selected) && has_bound_disk(server)))
        selected = &server;
    }
  }
  std::vector<proto::Server> servers;
  servers.reserve(by_name.size());
  for (const auto& [name, server] : by_name) servers.push_back(*server);
  return servers;
}

std::vector<proto::Server> ReplicaDiscovery::get_ignored_servers() const {
  const std::vector<proto::Server> present_servers = get_present_servers();
  std::vector<proto::Server> servers;
  for (const auto& [address, replica] : replicas_) {
    for (const proto::Server& server : get_presence(replica).servers()) {
      const auto selected = std::ranges::lower_bound(present_servers, server.name(), {}, &proto::Server::name);
      const bool is_ignored = selected->address() != server.address() || !has_bound_disk(*selected);
      if (is_ignored && std::ranges::count(servers, server.address(), &proto::Server::address) == 0)
        servers.push_back(server);
    }
  }
  return servers;
}

std::vector<std::string> ReplicaDiscovery::get_node_addresses() const {
  // A node would forward commits to any leader among them.
  if (!topology_) return {};
  std::set<std::string_view> addresses;
  for (const auto& [address, replica] : replicas_) {
    const auto& reported = get_presence(replica).node_addresses();
    addresses.insert(reported.begin(), reported.end());
  }
  return {addresses.begin(), addresses.end()};
}

}  // namespace tillerkv
