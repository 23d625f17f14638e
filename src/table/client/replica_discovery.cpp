#include "table/client/replica_discovery.h"

#include <set>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/cluster_version.h"
#include "protocol/fork_detection.h"
#include "protocol/log_quorum.h"
#include "protocol/message_intervals.h"
#include "protocol/topology_difference.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 1s;
constexpr Duration kTickInterval = 1s;

}  // namespace

ReplicaDiscovery::ReplicaDiscovery(EventLoop& loop, Identity identity, bool is_node,
                                   const std::vector<std::string>& seed_addresses, Handlers handlers)
    : loop_(loop),
      identity_(std::move(identity)),
      is_node_(is_node),
      handlers_(std::move(handlers)),
      seed_addresses_(seed_addresses),
      introducer_(loop, identity_),
      tick_timer_(loop.create_timer([this] { handle_tick(); })) {
  for (const std::string& address : seed_addresses) add_replica(address, /*is_only_seed=*/true);
  tick_timer_->start(kTickInterval);
}

// A server that has joined no cluster lists all of its subscribers, which may be waiting for `init` of another one.
const proto::Presence& ReplicaDiscovery::get_presence(const Replica& replica) const {
  const bool is_valid =
      replica.has_notice && replica.link->is_open() && (!topology_ || replica.link->get_peer().instance_id() != 0);
  return is_valid ? replica.notice.presence() : proto::Presence::default_instance();
}

void ReplicaDiscovery::handle_tick() {
  tick_timer_->start(kTickInterval);
  if (const Instant now = loop_.get_time(); now >= report_time_) {
    // As often as a keepalive, which it replaces.
    report_time_ = now + compute_notice_idle_timeout(identity_.context->get_size()) / 4 - kTickInterval / 2;
    send_history_report();
  }
  // The configured servers may all have been replaced. Any server that has connected to this one knows the new ones.
  const bool has_source = topology_ && std::ranges::any_of(selected_replicas_, [](const auto& entry) {
                            return entry.second->has_notice && !entry.second->notice.is_vacant();
                          });
  if (!has_source && is_safeguard_enabled("received_log_addresses")) {
    for (const std::string& address : identity_.context->get_received_log_addresses()) add_replica(address);
    if (!topology_) connect_own_subscribers();
  }
  if (!topology_) return;
  std::erase_if(reported_seed_addresses_,
                [this](const std::string& address) { return is_table_address(*topology_, address); });
  if (is_node_) identity_.context->set_superseded(is_refused_by_log_quorum());
  update_seed_links();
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
  return LogQuorum(*topology_).is_reached(is_refusing);
}

void ReplicaDiscovery::update_seed_links() {
  const bool is_lease_held = LogQuorum(*topology_).is_reached([this](const std::string& name) {
    const Replica* replica = find_replica(name);
    return replica && replica->has_notice && replica->notice.is_member() && !replica->notice.is_vacant();
  });
  const bool was_lease_held = std::exchange(was_lease_held_, is_lease_held);
  if (is_lease_held) {
    std::erase_if(replicas_, [this](const auto& entry) {
      const Replica& replica = entry.second;
      if (!replica.is_only_seed || !replica.has_notice || replica.notice.last_index() != 0) return false;
      // A table server stays connected to its own seeds, so that a new server can find the others through any of them.
      if (!is_node_ && (contains_name(seed_addresses_, entry.first) || replica.name == identity_.name)) return false;
      // `init` may still make this seed a server of another cluster.
      if (replica.link->get_peer().instance_id() == 0) return false;
      if (find_replica(replica.name) != &replica) return true;
      return !is_log_assigned(*topology_, replica.name) && selected_replicas_.erase(replica.name) != 0;
    });
  } else if (is_node_ && !was_lease_held) {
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
    replica.name = replica.link->get_peer().name();
    proto::Message message;
    message.mutable_notice_request()->set_is_node(is_node_);
    replica.link->send_message(message);
    replica.open_time = loop_.get_time();
    select_replicas();
    send_history_report();
  };
  handlers.handle_message = [this, &replica](proto::Message& message) -> Result<void> {
    if (message.has_log_notice()) {
      RETURN_IF_ERROR(handle_notice(replica, *message.mutable_log_notice()));
      // A server without a log names the log members only in a handshake, and may not have known them in the last one.
      const bool needs_handshake = !topology_ && replica.link->get_peer().instance_id() != 0 &&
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
  handlers.handle_close = [this, &replica](const Error&) {
    if (replica.name.empty()) return;
    replica.name.clear();
    replica.has_notice = false;
    replica.notice.Clear();
    select_replicas();
    if (handlers_.handle_change) handlers_.handle_change();
  };
  handlers.get_min_idle_timeout = [this, &replica] {
    const bool may_lead = replica.notice.holder_address() == identity_.address ||
                          contains_name(replica.notice.standbys(), identity_.address);
    return may_lead ? Duration::zero() : compute_notice_idle_timeout(identity_.context->get_size());
  };
  replica.link = std::make_unique<Link>(loop_, identity_, address, Service::log, kIdleTimeout, std::move(handlers));
}

Result<void> ReplicaDiscovery::handle_notice(Replica& replica, proto::LogNotice& notice) {
  if (!notice.has_presence()) notice.mutable_presence()->Swap(replica.notice.mutable_presence());
  TopologyPtr topology(notice.release_topology());
  if (notice.has_topology_difference()) {
    Result<TopologyPtr> result = apply_difference(replica.topology, notice.topology_difference());
    RETURN_IF_ERROR(result);
    topology = std::move(*result);
    notice.clear_topology_difference();
  }
  if (topology) replica.topology = topology;
  replica.notice = std::move(notice);
  replica.has_notice = topology ? may_join_cluster(replica, *topology) &&
                                      identity_.context->bind_instance(
                                          std::max(get_instance_id(*topology), replica.link->get_peer().instance_id()))
                                : !may_belong_to_other_instance(replica);
  if (replica.has_notice) adopt_notice(replica, topology);
  return {};
}

// Another cluster with a copied cluster ID may know this process's address, and introduce its log members. A process
// without an instance therefore joins only the cluster that its own seeds identify: the one for which a seed answers,
// or else one that has had table servers at all of them, and at this table server's name.
bool ReplicaDiscovery::may_join_cluster(const Replica& replica, const proto::Topology& topology) const {
  if (identity_.context->get_instance_id() != 0) return true;
  bool has_answer = false;
  for (const std::string& address : seed_addresses_) {
    const auto seed = replicas_.find(address);
    if (seed == replicas_.end() || !seed->second.link->is_open()) continue;
    const std::uint64_t instance_id = seed->second.link->get_peer().instance_id();
    if (&seed->second == &replica) return true;
    if (instance_id == 0) continue;
    if (are_instances_compatible(instance_id, get_instance_id(topology))) return true;
    has_answer = true;
  }
  return !has_answer && (is_node_ || find_server(topology, identity_.name)) &&
         std::ranges::all_of(seed_addresses_, std::bind_front(is_table_address, std::cref(topology)));
}

bool ReplicaDiscovery::may_belong_to_other_instance(const Replica& replica) const {
  const std::uint64_t instance_id = replica.link->get_peer().instance_id();
  const ClusterContext& context = *identity_.context;
  return instance_id != 0 && is_safeguard_enabled("cluster_instance") &&
         (context.is_instance_pending(instance_id) ||
          !are_instances_compatible(instance_id, context.get_instance_id()));
}

void ReplicaDiscovery::adopt_notice(Replica& replica, const TopologyPtr& topology) {
  if (!topology && !topology_) return;
  ClusterContext& context = *identity_.context;
  const proto::LogNotice& notice = replica.notice;
  context.advance_topology_index(notice.newest_topology_index());
  const std::string& address = replica.link->get_address();
  if (replica.link->get_peer().instance_id() != 0 && contains_name(seed_addresses_, address)) {
    reached_seed_addresses_.insert(address);
  }
  reported_seed_addresses_.insert(notice.history().seed_addresses().begin(), notice.history().seed_addresses().end());
  if (topology) context.detect_divergence(*topology);
  if (topology && topology_) {
    if (const std::string reason = compare_recovery_points(*topology, *topology_); !reason.empty()) record_fork(reason);
  }
  if (topology && (!topology_ || topology->index() > topology_->index())) {
    require_cluster_version(*topology, "the cluster");
    topology_ = topology;
    std::vector<std::string> addresses;
    for (const std::string& name : topology->log_members()) {
      if (const proto::Server* server = find_server(*topology, name)) addresses.push_back(server->address());
    }
    identity_.context->set_log_addresses(std::move(addresses));
  }
  update_cluster_size();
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

void ReplicaDiscovery::update_cluster_size() const {
  int node_count = 0;
  for (const auto& [address, replica] : replicas_) {
    node_count = std::max(node_count, get_presence(replica).node_addresses_size());
  }
  identity_.context->set_size(
      {.node_count = static_cast<std::uint16_t>(cluster_size_factor * node_count),
       .server_count = static_cast<std::uint16_t>(cluster_size_factor * topology_->servers_size()),
       .cluster_version = get_cluster_version(*topology_)});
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
    if (replica.name.empty() || may_belong_to_other_instance(replica)) continue;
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

// A server that is its own seed learns from itself who has connected to it. Using the lists of other seeds too would
// connect every pair of servers before `init`.
void ReplicaDiscovery::connect_own_subscribers() {
  const Replica* own_replica = find_replica(identity_.name);
  if (!own_replica) return;
  for (const proto::Server& server : get_presence(*own_replica).servers())
    add_replica(server.address(), /*is_only_seed=*/true);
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

Duration ReplicaDiscovery::get_lease_extension() const {
  Duration extension{};
  for (const auto& [address, replica] : replicas_) {
    if (!replica.has_notice || !replica.notice.is_member()) continue;
    extension = std::max<Duration>(extension, std::chrono::milliseconds(replica.notice.lease_extension_ms()));
  }
  return extension;
}

std::uint64_t ReplicaDiscovery::get_highest_trim_index() const {
  std::uint64_t index = get_highest_base_index();
  for (const auto& [address, replica] : replicas_) {
    if (replica.has_notice) index = std::max(index, replica.notice.trim_index());
  }
  return index;
}

std::uint64_t ReplicaDiscovery::get_lowest_retention_bytes() const {
  std::optional<std::uint64_t> lowest_bytes;
  for (const auto& [address, replica] : replicas_) {
    if (!replica.has_notice || !is_log_member(replica)) continue;
    const std::uint64_t bytes = replica.notice.retention_bytes();
    lowest_bytes = std::min(lowest_bytes.value_or(bytes), bytes);
  }
  return lowest_bytes.value_or(0);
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
