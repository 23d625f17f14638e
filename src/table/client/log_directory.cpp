#include "table/client/log_directory.h"

#include <set>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 1s;
constexpr Duration kSeedUpdateInterval = 1s;

}  // namespace

LogDirectory::LogDirectory(EventLoop& loop, Identity identity, bool is_node,
                           const std::vector<std::string>& seed_addresses, Handlers handlers)
    : loop_(loop),
      identity_(std::move(identity)),
      is_node_(is_node),
      handlers_(std::move(handlers)),
      seed_addresses_(seed_addresses),
      seed_timer_(loop.create_timer([this] { update_seed_links(); })) {
  for (const std::string& address : seed_addresses) add_replica(address, /*is_only_seed=*/true);
  // Table servers keep their links: a new server may know only one that holds no log, and finds the others through it.
  if (is_node) seed_timer_->start(kSeedUpdateInterval);
}

void LogDirectory::update_seed_links() {
  seed_timer_->start(kSeedUpdateInterval);
  if (!topology_) return;
  const auto renewed_count = std::ranges::count_if(topology_->log_members(), [this](const std::string& name) {
    const Replica* replica = find_replica(name);
    return replica && replica->has_notice && replica->notice.is_member() && !replica->notice.is_vacant();
  });
  const bool is_lease_held = renewed_count >= get_quorum_size(*topology_);
  const bool was_lease_held = std::exchange(was_lease_held_, is_lease_held);
  if (is_lease_held) {
    std::erase_if(replicas_, [](const auto& entry) {
      const Replica& replica = entry.second;
      return replica.is_only_seed && replica.has_notice && replica.notice.last_index() == 0;
    });
  } else if (!was_lease_held) {
    // This is no ordinary failover: the log may have moved to other servers.
    count_probe("seed_links_reopened");
    for (const std::string& address : seed_addresses_) add_replica(address, /*is_only_seed=*/true);
  }
}

void LogDirectory::add_replica(const std::string& address, bool is_only_seed) {
  Replica& replica = replicas_[address];
  replica.is_only_seed = is_only_seed && (!replica.link || replica.is_only_seed);
  if (replica.link) return;
  Channel::Handlers handlers;
  handlers.handle_open = [this, &replica] {
    replica.name = replica.link->get_peer().name();
    proto::Message message;
    message.mutable_notice_request()->set_is_node(is_node_);
    replica.link->send_message(message);
    if (handlers_.handle_link_reset) handlers_.handle_link_reset(replica.name);
  };
  handlers.handle_message = [this, &replica](proto::Message& message) -> Result<void> {
    if (message.has_log_notice()) {
      handle_notice(replica, *message.mutable_log_notice());
      return {};
    }
    if (!handlers_.handle_message) return reject_message(message);
    // Two addresses may lead to one name; only messages on the link that send_message uses are accepted.
    if (find_replica(replica.name) != &replica) return {};
    return handlers_.handle_message(replica.name, message);
  };
  handlers.handle_close = [this, &replica](const Error&) {
    if (replica.name.empty()) return;
    const std::string name = std::exchange(replica.name, {});
    replica.has_notice = false;
    replica.notice.Clear();
    if (handlers_.handle_link_reset) handlers_.handle_link_reset(name);
    if (handlers_.handle_change) handlers_.handle_change();
  };
  replica.link = std::make_unique<Link>(loop_, identity_, address, Service::log, kIdleTimeout, std::move(handlers));
}

void LogDirectory::handle_notice(Replica& replica, proto::LogNotice& notice) {
  if (!notice.has_presence()) notice.mutable_presence()->Swap(replica.notice.mutable_presence());
  if (notice.has_topology() && (!topology_ || notice.topology().index() > topology_->index())) {
    topology_ = std::make_shared<proto::Topology>(std::move(*notice.mutable_topology()));
  }
  notice.clear_topology();
  commit_point_.advance_to(decode_point(notice.commit_point()));
  replica.notice = std::move(notice);
  replica.has_notice = true;
  if (topology_) connect_members(*topology_);
  if (handlers_.handle_change) handlers_.handle_change();
}

void LogDirectory::connect_members(const proto::Topology& topology) {
  for (const proto::Server& server : topology.servers()) {
    if (is_log_assigned(topology, server.name())) add_replica(resolve_address(server));
  }
}

void LogDirectory::connect_present_servers() {
  for (const proto::Server& server : get_present_servers()) {
    add_replica(find_replica(server.name()) ? find_address(server.name()) : server.address());
  }
}

const LogDirectory::Replica* LogDirectory::find_replica(std::string_view name) const {
  for (const auto& [address, replica] : replicas_) {
    if (replica.name == name && replica.link->is_open()) return &replica;
  }
  return nullptr;
}

// A removed replica never receives the record that removes it, so its own claim counts only if it is the newer one.
// That happens after a restart of all replicas, when little is known to be committed.
bool LogDirectory::is_log_member(const Replica& replica) const {
  if (!topology_) return replica.notice.is_member();
  return contains_name(topology_->log_members(), replica.name) ||
         (replica.notice.is_member() && replica.notice.newest_topology_index() > topology_->index());
}

void LogDirectory::send_message(std::string_view name, const proto::Message& message) const {
  if (const Replica* replica = find_replica(name)) replica->link->send_message(message);
}

std::string LogDirectory::find_address(std::string_view name) const {
  if (const Replica* replica = find_replica(name)) return replica->link->get_address();
  for (const auto& [address, replica] : replicas_) {
    for (const proto::Server& server : replica.notice.presence().servers()) {
      if (server.name() == name) return server.address();
    }
  }
  const proto::Server* server = topology_ ? find_server(*topology_, name) : nullptr;
  return server ? server->address() : "";
}

std::string LogDirectory::resolve_address(const proto::Server& server) const {
  const std::string address = find_address(server.name());
  return address.empty() ? server.address() : address;
}

std::uint64_t LogDirectory::get_highest_base_index() const {
  std::uint64_t index = 0;
  for (const auto& [address, replica] : replicas_) index = std::max(index, replica.notice.base_index());
  return index;
}

std::vector<proto::Server> LogDirectory::get_present_servers() const {
  std::map<std::string_view, const proto::Server*> by_name;
  for (const auto& [address, replica] : replicas_) {
    for (const proto::Server& server : replica.notice.presence().servers()) by_name.emplace(server.name(), &server);
  }
  std::vector<proto::Server> servers;
  servers.reserve(by_name.size());
  for (const auto& [name, server] : by_name) servers.push_back(*server);
  return servers;
}

std::vector<std::string> LogDirectory::get_node_addresses() const {
  std::set<std::string_view> addresses;
  for (const auto& [address, replica] : replicas_) {
    const auto& reported = replica.notice.presence().node_addresses();
    addresses.insert(reported.begin(), reported.end());
  }
  return {addresses.begin(), addresses.end()};
}

}  // namespace tillerkv
