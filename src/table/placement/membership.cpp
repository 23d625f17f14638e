#include "table/placement/membership.h"

#include <algorithm>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/cluster_version.h"
#include "table/placement/log_placement.h"
#include "table/placement/lost_shards.h"
#include "table/placement/maintenance.h"
#include "table/placement/name_list.h"
#include "table/placement/shard_placement.h"

namespace tillerkv {
namespace {

constexpr int kMaxRetiredNames = 1000;
constexpr int kMaxAbsentNodeCount = 64;

bool has_role(const proto::Topology& topology, const std::string& name) {
  return is_log_assigned(topology, name) || std::ranges::any_of(topology.shards(), [&](const proto::Shard& shard) {
           return is_shard_assigned(shard, name);
         });
}

// A new lease holder has not yet received the status of the servers, which is no reason to refuse an operation.
Result<void> check_servers_known(const ClusterView& view) {
  for (const proto::Server& server : view.topology->servers()) {
    const ServerView& state = view.get_server(server.name());
    if (!state.is_connected && !view.is_down(server.name())) {
      return make_error(ErrorCode::overloaded, "the leader is connecting to table server {}", quote_key(server.name()));
    }
  }
  return {};
}

Result<void> check_drain_is_safe(const ClusterView& view, const std::string& name) {
  const proto::Topology& topology = *view.topology;
  // The log members are replaced, not removed.
  const int required_count = std::max(kShardReplicaCount, get_target_log_size(topology));
  int remaining_count = 0;
  int live_count = 0;
  int row_server_count = 0;
  for (const proto::Server& server : topology.servers()) {
    if (server.name() == name || server.is_draining()) continue;
    ++remaining_count;
    row_server_count += can_receive_shards(server);
    live_count += view.can_serve_reads(server.name());
  }
  if (remaining_count < required_count) {
    return make_error(ErrorCode::invalid_argument,
                      "draining {} would leave {} table servers, and {} are required; add a server first",
                      quote_key(name), remaining_count, required_count);
  }
  if (row_server_count < kShardReplicaCount && !find_server(topology, name)->is_log_only()) {
    return make_error(
        ErrorCode::invalid_argument,
        "draining {} would leave {} table servers without --log-only, and {} are required; add a server first",
        quote_key(name), row_server_count, kShardReplicaCount);
  }
  if (!has_role(topology, name)) return {};
  RETURN_IF_ERROR(check_servers_known(view));
  if (live_count < required_count) {
    return make_error(ErrorCode::unavailable, "draining {} would leave {} working table servers, and {} are required",
                      quote_key(name), live_count, required_count);
  }
  for (const proto::Shard& shard : topology.shards()) {
    if (contains_name(shard.replicas(), name) &&
        std::ranges::none_of(shard.replicas(), [&](auto& replica) { return view.can_serve_reads(replica); })) {
      return make_error(ErrorCode::unavailable, "cannot drain {}: shard {} has no working replica to copy from",
                        quote_key(name), quote_key(shard.begin()));
    }
    const auto keeps_shard = [&](const std::string& server_name) {
      return is_shard_assigned(shard, server_name) && !contains_name(shard.outgoing(), server_name);
    };
    const auto is_target = [&](const proto::Server& server) {
      return can_receive_shards(server) && !view.is_down(server.name()) &&
             !view.get_server(server.name()).is_disk_full && !keeps_shard(server.name());
    };
    if (keeps_shard(name) && std::ranges::none_of(topology.servers(), is_target)) {
      return make_error(ErrorCode::unavailable,
                        "cannot drain {}: every table server that lacks shard {} is full or down; add a server first",
                        quote_key(name), quote_key(shard.begin()));
    }
  }
  return {};
}

std::unexpected<Error> reject_unknown_server(const ClusterView& view, const std::string& name) {
  if (contains_name(view.topology->retired_names(), name)) {
    return make_error(ErrorCode::invalid_argument, "table server {} has been drained; use a new name", quote_key(name));
  }
  if (std::ranges::count(view.present_servers, name, &proto::Server::name) != 0) {
    return make_error(ErrorCode::overloaded, "table server {} is being added", quote_key(name));
  }
  return make_error(ErrorCode::invalid_argument, "there is no table server named {}", quote_key(name));
}

Result<void> advance_admin_sequence(const proto::AdminRequest& request, const std::string& name,
                                    proto::Topology& next) {
  const auto server = std::ranges::find(*next.mutable_servers(), name, &proto::Server::name);
  if (request.admin_sequence() == 0 || server == next.mutable_servers()->end()) return {};
  if (request.admin_sequence() != server->admin_sequence() + 1) {
    return make_error(ErrorCode::conflict, "admin_sequence {} does not follow request {} for table server {}",
                      request.admin_sequence(), server->admin_sequence(), quote_key(name));
  }
  server->set_admin_sequence(request.admin_sequence());
  return {};
}

Result<void> plan_drain(const ClusterView& view, const std::string& name, proto::Topology& next) {
  if (view.is_draining(name) || contains_name(next.retired_names(), name)) return {};
  if (!find_server(next, name)) return reject_unknown_server(view, name);
  RETURN_IF_ERROR(check_drain_is_safe(view, name));
  LOG_INFO("draining table server {}", name);
  std::ranges::find(*next.mutable_servers(), name, &proto::Server::name)->set_is_draining(true);
  return {};
}

Result<void> plan_forced_drain(const ClusterView& view, const std::string& name, proto::Topology& next) {
  const Result<std::vector<int>> shard_indexes = list_shards_without_copy(view, name);
  RETURN_IF_ERROR(shard_indexes);
  if (shard_indexes->empty()) RETURN_IF_ERROR(plan_drain(view, name, next));
  if (find_server(next, name)) declare_disk_lost(name, *shard_indexes, next);
  return {};
}

Result<void> plan_drain_cancellation(const ClusterView& view, const std::string& name, proto::Topology& next) {
  if (!find_server(next, name)) return reject_unknown_server(view, name);
  if (!view.is_draining(name)) return {};
  count_probe("drain_canceled");
  LOG_INFO("canceling the drain of table server {}", name);
  proto::Server& server = *std::ranges::find(*next.mutable_servers(), name, &proto::Server::name);
  server.set_is_draining(false);
  server.set_is_disk_lost(false);
  // A server that is down may need its replacements, whether it drains or not.
  if (view.is_down(name)) return {};
  cancel_moves_from(view, name, next);
  cancel_log_removal(name, next);
  return {};
}

Result<void> plan_requested_replacement(const ClusterView& view, const std::string& old_name,
                                        const std::string& new_name, proto::Topology& next) {
  if (old_name == new_name) {
    return make_error(ErrorCode::invalid_argument, "old_name and new_name are both {}", quote_key(old_name));
  }
  if (!find_server(next, old_name) && !contains_name(next.retired_names(), old_name)) {
    return reject_unknown_server(view, old_name);
  }
  if (!find_server(next, new_name)) return reject_unknown_server(view, new_name);
  return plan_log_replacement(view, old_name, new_name, next);
}

// The log writer binds the disks of the log members and learners.
void plan_disk_binding(const ClusterView& view, const proto::Topology& next, proto::Server& server) {
  const std::uint64_t disk_id = view.get_server(server.name()).unbound_disk_id;
  if (is_log_assigned(*view.topology, server.name()) || is_log_assigned(next, server.name())) return;
  server.set_is_disk_revoked(false);
  const bool is_bound_disk_present = std::ranges::any_of(view.present_servers, [&](const proto::Server& present) {
    return present.name() == server.name() && present.disk_id() == server.disk_id();
  });
  if (disk_id == 0 || is_bound_disk_present) return;
  count_probe("shard_disk_bound");
  server.set_disk_id(disk_id);
}

void plan_node_list(const ClusterView& view, proto::Topology& next) {
  auto& addresses = *next.mutable_node_addresses();
  const int previous_count = addresses.size();
  for (const std::string& address : view.node_addresses) {
    if (!contains_name(addresses, address)) *addresses.Add() = address;
  }
  if (addresses.size() == previous_count) return;
  for (auto address = addresses.begin(); addresses.size() > std::ssize(view.node_addresses) + kMaxAbsentNodeCount;) {
    address = contains_name(view.node_addresses, *address) ? address + 1 : addresses.erase(address);
  }
}

}  // namespace

void plan_server_list(const ClusterView& view, proto::Topology& next) {
  plan_node_list(view, next);
  const bool allows_log_only = get_cluster_version(next) >= kClusterVersion5;
  auto& servers = *next.mutable_servers();
  for (auto server = servers.begin(); server != servers.end();) {
    // The topology that ended the server's last role is committed before the server is removed.
    const auto& status = view.get_server(server->name()).status;
    const bool is_needed_by_import = status && status->is_copying_staged_files();
    if (server->is_draining() && !has_role(*view.topology, server->name()) && !is_needed_by_import) {
      count_probe("server_retired");
      LOG_INFO("table server {} is drained and can be stopped", server->name());
      if (next.retired_names_size() >= kMaxRetiredNames) next.mutable_retired_names()->DeleteSubrange(0, 1);
      next.add_retired_names(server->name());
      server = servers.erase(server);
      continue;
    }
    plan_disk_binding(view, next, *server);
    server->set_outage_ms(view.get_server(server->name()).recorded_outage_ms);
    server->set_log_outage_ms(view.get_server(server->name()).recorded_log_outage_ms);
    server->set_unapplied_log_bytes(view.get_server(server->name()).unapplied_log_bytes);
    // Only an open connection proves an address: the log replicas may still report an earlier one.
    if (const ServerView& state = view.get_server(server->name()); state.is_connected && state.unbound_disk_id == 0) {
      if (state.address != server->address()) count_probe("server_address_changed");
      server->set_address(state.address);
      server->set_zone(state.zone);
      server->set_is_log_only(allows_log_only && state.is_log_only);
    }
    ++server;
  }
  for (const proto::Server& server : view.present_servers) {
    if (server.name().empty() || server.address().empty() || find_server(next, server.name()) ||
        contains_name(next.retired_names(), server.name())) {
      continue;
    }
    count_probe("server_added");
    LOG_INFO("adding table server {} at {}", server.name(), server.address());
    (*next.add_servers() = server).set_is_log_only(allows_log_only && server.is_log_only());
  }
}

Result<void> plan_admin_request(const ClusterView& view, const proto::AdminRequest& request, proto::Topology& next) {
  if (request.operation_case() == proto::AdminRequest::kDrainServer) {
    RETURN_IF_ERROR(advance_admin_sequence(request, request.drain_server(), next));
    return plan_drain(view, request.drain_server(), next);
  }
  if (request.operation_case() == proto::AdminRequest::kCancelDrain) {
    RETURN_IF_ERROR(advance_admin_sequence(request, request.cancel_drain(), next));
    return plan_drain_cancellation(view, request.cancel_drain(), next);
  }
  if (request.operation_case() == proto::AdminRequest::kForceDrain) {
    RETURN_IF_ERROR(advance_admin_sequence(request, request.force_drain(), next));
    return plan_forced_drain(view, request.force_drain(), next);
  }
  if (request.has_maintenance()) {
    RETURN_IF_ERROR(advance_admin_sequence(request, find_first_named_server(next, request.maintenance().name()), next));
    return plan_maintenance(view, request.maintenance(), next);
  }
  if (request.operation_case() == proto::AdminRequest::kResizeLog) {
    if (request.admin_sequence() != 0 && request.admin_sequence() != next.admin_sequence() + 1) {
      return make_error(ErrorCode::conflict, "admin_sequence {} does not follow request {}", request.admin_sequence(),
                        next.admin_sequence());
    }
    next.set_admin_sequence(next.admin_sequence() + 1);
    return plan_log_resize(view, request.resize_log(), next);
  }
  if (request.has_replace_log()) {
    RETURN_IF_ERROR(advance_admin_sequence(request, request.replace_log().old_name(), next));
    return plan_requested_replacement(view, request.replace_log().old_name(), request.replace_log().new_name(), next);
  }
  return make_error(ErrorCode::invalid_argument, "the admin request has no known operation");
}

}  // namespace tillerkv
