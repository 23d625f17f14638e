#include "protocol/topology.h"

#include <map>
#include <set>

#include "common/test_hooks.h"
#include "protocol/cluster_version.h"
#include "protocol/log_record.h"
#include "wire.pb.h"

namespace tillerkv {

const proto::Server* find_server(const proto::Topology& topology, std::string_view name) {
  const auto& servers = topology.servers();
  const auto server = std::find_if(servers.begin(), servers.end(), [&](auto& entry) { return entry.name() == name; });
  return server == servers.end() ? nullptr : &*server;
}

int get_target_log_size(const proto::Topology& topology) {
  if (topology.target_log_size() != 0) return static_cast<int>(topology.target_log_size());
  const int count = topology.log_members_size() + topology.log_learners_size() - topology.log_outgoing_size();
  if (count < kMinLogReplicaCount && topology.is_log_size_fixed()) return count;
  return count < kMaxLogReplicaCount ? kMinLogReplicaCount : kMaxLogReplicaCount;
}

bool is_disk_bound(const proto::Server& server, const proto::Hello& peer) {
  if (!is_safeguard_enabled("disk_binding")) return true;
  return !server.is_disk_revoked() && server.disk_id() == get_newest_disk_id(peer);
}

bool descends_from_disk(std::uint64_t disk_id, const proto::Hello& peer, const proto::LogStatus& status) {
  return std::ranges::count(peer.disk_ids(), disk_id) != 0 || std::ranges::count(status.disk_ids(), disk_id) != 0;
}

bool descends_from_bound_disk(const proto::Server& server, const proto::Hello& peer, const proto::LogStatus& status) {
  return !server.is_disk_revoked() && (server.disk_id() == 0 || descends_from_disk(server.disk_id(), peer, status));
}

bool is_disk_bindable(const proto::Topology& topology, const proto::Hello& peer, const proto::LogStatus& status) {
  const proto::Server* server = find_server(topology, peer.name());
  if (!server) return false;
  if (!status.is_verified()) return descends_from_bound_disk(*server, peer, status);
  if (!status.is_trusted()) return is_disk_bound(*server, peer);
  return topology.index() <= status.trusted_topology_index() || descends_from_bound_disk(*server, peer, status);
}

std::uint64_t get_newest_disk_id(const proto::Hello& peer) {
  return peer.disk_ids().empty() ? 0 : *peer.disk_ids().rbegin();
}

proto::Server describe_server(const proto::Hello& peer) {
  proto::Server server;
  server.set_name(peer.name());
  server.set_address(peer.address());
  server.set_zone(peer.zone());
  server.set_is_log_only(peer.is_log_only());
  server.set_disk_id(get_newest_disk_id(peer));
  return server;
}

std::pair<std::uint64_t, std::uint64_t> get_log_position(const proto::LogStatus& status) {
  return {status.epochs().empty() ? 0 : status.epochs().rbegin()->epoch(), status.last_index()};
}

bool is_table_address(const proto::Topology& topology, const std::string& address) {
  return contains_name(topology.table_addresses(), address) ||
         std::ranges::count(topology.servers(), address, &proto::Server::address) != 0;
}

std::vector<std::string> list_named_servers(const proto::Topology& topology, std::string_view name) {
  std::vector<std::string> names;
  for (const proto::Server& server : topology.servers()) {
    if (server.name() == name || is_same_zone(server.zone(), name)) names.push_back(server.name());
  }
  return names;
}

std::string find_first_named_server(const proto::Topology& topology, std::string_view name) {
  const std::vector<std::string> names = list_named_servers(topology, name);
  return names.empty() ? "" : names.front();
}

std::string_view choose_log_source(const proto::Topology& topology, std::string_view server_name,
                                   std::string_view zone) {
  if (contains_name(topology.log_members(), server_name)) return server_name;
  std::vector<std::string_view> members;
  for (const std::string& name : topology.log_members()) {
    if (is_same_zone(zone, find_server(topology, name)->zone())) members.push_back(name);
  }
  const auto server = std::ranges::find(topology.servers(), server_name, &proto::Server::name);
  if (members.empty() && server == topology.servers().end()) return {};
  if (members.empty()) members.assign(topology.log_members().begin(), topology.log_members().end());
  return members[(server - topology.servers().begin()) % members.size()];
}

int find_shard_index(const proto::Topology& topology, std::string_view key) {
  const auto& shards = topology.shards();
  const auto next = std::upper_bound(shards.begin(), shards.end(), key,
                                     [](std::string_view left, const auto& shard) { return left < shard.begin(); });
  return static_cast<int>(next - shards.begin()) - 1;
}

std::string_view get_shard_end(const proto::Topology& topology, int shard_index) {
  return shard_index + 1 < topology.shards_size() ? topology.shards(shard_index + 1).begin() : kKeySpaceEnd;
}

KeyRange get_shard_range(const proto::Topology& topology, int shard_index) {
  return {topology.shards(shard_index).begin(), std::string(get_shard_end(topology, shard_index))};
}

Result<void> validate_topology(const proto::Topology& topology) {
  RETURN_IF_ERROR(validate_cluster_version(topology.cluster_version(), "the topology"));
  std::set<std::string_view> names;
  for (const auto& server : topology.servers()) {
    if (server.name().empty() || !names.insert(server.name()).second) {
      return make_error(ErrorCode::invalid_argument, "server name {} is empty or repeated", quote_key(server.name()));
    }
  }
  const auto are_servers = [&](const auto& members) {
    return !members.empty() && std::all_of(members.begin(), members.end(), [&](const std::string& name) {
      return names.contains(name) && std::count(members.begin(), members.end(), name) == 1;
    });
  };
  const auto has_valid_servers = [&](const proto::Shard& shard) {
    if (shard.is_lost()) return shard.replicas().empty() && shard.incoming().empty() && shard.outgoing().empty();
    return are_servers(shard.replicas()) && (shard.incoming().empty() || are_servers(shard.incoming())) &&
           (shard.outgoing().empty() || are_servers(shard.outgoing()));
  };
  if (!are_servers(topology.log_members())) {
    return make_error(ErrorCode::invalid_argument, "log_members is empty, repeats a name or names an unknown server");
  }
  for (const auto* changing_names : {&topology.log_incoming(), &topology.log_outgoing()}) {
    const auto is_changing = [&](const std::string& name) { return contains_name(*changing_names, name); };
    if (topology.is_log_joint() ? std::ranges::all_of(topology.log_members(), is_changing)
                                : !topology.log_incoming().empty()) {
      return make_error(ErrorCode::invalid_argument, "log_incoming or log_outgoing is invalid with is_log_joint={}",
                        topology.is_log_joint());
    }
  }
  if (topology.shards().empty() || !topology.shards(0).begin().empty()) {
    return make_error(ErrorCode::invalid_argument, "shards do not begin at the empty key");
  }
  for (int index = 0; index < topology.shards_size(); ++index) {
    const auto& shard = topology.shards(index);
    if (shard.begin() >= get_shard_end(topology, index) || !has_valid_servers(shard)) {
      return make_error(ErrorCode::invalid_argument, "shard {} has an invalid range or replica list", index);
    }
  }
  return {};
}

proto::Topology create_initial_topology(std::span<const proto::Server> servers, int log_member_count) {
  proto::Topology topology;
  topology.set_index(kGenesisPoint.index);
  topology.set_log_generation(1);
  topology.mutable_servers()->Assign(servers.begin(), servers.end());
  // `get_rank` receives a server, and the number of selected servers in its failure domain.
  const auto select_servers = [&](auto& names, int count, const auto& get_rank) {
    std::map<std::string, int> domain_counts;
    while (names.size() < std::min<std::ptrdiff_t>(count, std::ssize(servers))) {
      const proto::Server& server = *std::ranges::min_element(servers, {}, [&](const proto::Server& candidate) {
        return std::pair(contains_name(names, candidate.name()),
                         get_rank(candidate, domain_counts[get_failure_domain(candidate)]));
      });
      *names.Add() = server.name();
      ++domain_counts[get_failure_domain(server)];
    }
  };
  select_servers(*topology.mutable_log_members(), log_member_count, [](const proto::Server& server, int domain_count) {
    return std::pair(domain_count, !server.is_log_only());
  });
  select_servers(
      *topology.add_shards()->mutable_replicas(), kShardReplicaCount,
      [](const proto::Server& server, int domain_count) { return std::pair(server.is_log_only(), domain_count); });
  return topology;
}

}  // namespace tillerkv
