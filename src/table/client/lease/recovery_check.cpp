#include "table/client/lease/recovery_check.h"

#include <fmt/ranges.h>

#include "common/test_hooks.h"
#include "protocol/log_quorum.h"
#include "protocol/log_record.h"

namespace tillerkv {
namespace {

using Statuses = std::map<std::string, proto::LogStatus>;

Result<void> check_known_history(const ReplicaDiscovery& discovery, const proto::LogStatus& adopted,
                                 const Statuses& pre_votes) {
  const auto& members = adopted.topology().log_members();
  const CommitPoint& point = discovery.get_known_point();
  if (adopted.last_index() < point.index || get_log_position(adopted).first < point.epoch) {
    count_probe("election_refused_old_logs");
    return make_error(ErrorCode::no_leader,
                      "the unverified logs of {} are old copies: they end at index {} of epoch {}, and index {} of "
                      "epoch {} was committed; start the current log members",
                      fmt::join(members, ", "), adopted.last_index(), get_log_position(adopted).first, point.index,
                      point.epoch);
  }
  for (const auto& [name, status] : pre_votes) {
    // After `trust` has discarded a change of the members, the log has a later epoch than that change's witnesses.
    const proto::WitnessRecord& witness = status.witness_record();
    if (witness.log_generation() > adopted.topology().log_generation() &&
        witness.epoch() >= get_log_position(adopted).first && is_safeguard_enabled("log_witness")) {
      count_probe("election_refused_by_witness");
      return make_error(ErrorCode::no_leader,
                        "the unverified logs of {} precede a change of the log members that {} has stored; start the "
                        "current log members",
                        fmt::join(members, ", "), name);
    }
    if (contains_name(status.topology().log_members(), name) && !contains_name(members, name) &&
        get_log_position(status) > get_log_position(adopted)) {
      return make_error(ErrorCode::no_leader, "the unverified logs of {} are older than that of log member {}",
                        fmt::join(members, ", "), name);
    }
  }
  return {};
}

// Returns the names of the known servers that have not answered, and the silent seeds that may be further servers.
std::vector<std::string> find_absent_servers(const ReplicaDiscovery& discovery, const proto::Topology& topology,
                                             const Statuses& pre_votes) {
  std::vector<std::string> names;
  for (const proto::Server& server : topology.servers()) {
    if (!pre_votes.contains(server.name())) names.push_back(server.name());
  }
  const std::vector<proto::Server> present_servers = discovery.get_present_servers();
  for (const proto::Server& server : present_servers) {
    if (!pre_votes.contains(server.name()) && !find_server(topology, server.name())) names.push_back(server.name());
  }
  // A topology without table_addresses does not tell which seeds belong to drained servers.
  int excused_count = topology.table_addresses().empty() ? topology.retired_names_size() : 0;
  for (const std::string& address : discovery.get_seed_addresses()) {
    const bool is_known = !discovery.get_replicas().at(address).name.empty() || is_table_address(topology, address) ||
                          std::ranges::count(present_servers, address, &proto::Server::address) != 0;
    if (!is_known && --excused_count < 0) names.push_back(address);
  }
  return names;
}

// A quorum of the members stores each change of the members, in its log and in its WitnessRecord. A new disk has lost
// both, and one old copy beside it would then hide the change.
Result<void> check_member_disks(const ReplicaDiscovery& discovery, const proto::Topology& topology,
                                const Statuses& pre_votes) {
  for (const std::string& name : topology.log_members()) {
    const auto status = pre_votes.find(name);
    const ReplicaDiscovery::Replica* replica = discovery.find_replica(name);
    if (status != pre_votes.end() && replica) {
      const proto::Server& server = *find_server(topology, name);
      const bool is_known_disk = server.disk_id() == 0
                                     ? !status->second.has_lost_state()
                                     : descends_from_disk(server.disk_id(), replica->link->get_peer(), status->second);
      if (is_known_disk || !is_safeguard_enabled("bound_member_disks")) continue;
    }
    count_probe("recovery_awaits_member_disk");
    return make_error(ErrorCode::no_leader,
                      "log member {} has an empty or replaced disk, so {} cannot prove that the log has not moved; "
                      "start all other table servers, and if no leader is elected, use `tillerkv trust`",
                      name, fmt::join(topology.log_members(), ", "));
  }
  return {};
}

}  // namespace

Result<void> check_recovery(ReplicaDiscovery& discovery, const StoreOptions& options, const proto::LogStatus& adopted,
                            const Statuses& pre_votes, Instant now) {
  if (!is_safeguard_enabled("known_commit_point")) return {};
  const proto::Topology& topology = adopted.topology();
  discovery.connect_all_servers(topology);
  RETURN_IF_ERROR(check_known_history(discovery, adopted, pre_votes));
  // A new cluster has no earlier membership.
  if (adopted.last_index() == kGenesisPoint.index || !is_safeguard_enabled("recovery_delay")) return {};
  const std::vector<std::string> absent_servers = find_absent_servers(discovery, topology, pre_votes);
  // The log can shrink to kMinLogReplicaCount members, but no further.
  const int min_quorum_size = std::min(kMinLogReplicaCount / 2 + 1, LogQuorum(topology).get_majority_size());
  if (std::ssize(absent_servers) >= min_quorum_size && is_safeguard_enabled("absent_quorum")) {
    count_probe("recovery_awaits_absent_quorum");
    return make_error(ErrorCode::no_leader,
                      "the log members {} are unverified, and the log may have moved to absent table servers; start "
                      "{} of {}",
                      fmt::join(topology.log_members(), ", "), std::ssize(absent_servers) - min_quorum_size + 1,
                      fmt::join(absent_servers, ", "));
  }
  RETURN_IF_ERROR(check_member_disks(discovery, topology, pre_votes));
  const Duration delay = absent_servers.empty() ? options.recovery_delay : options.absent_server_delay;
  for (const std::string& name : topology.log_members()) {
    const ReplicaDiscovery::Replica* replica = discovery.find_replica(name);
    if (replica && now - replica->open_time < delay) {
      return make_error(ErrorCode::no_leader,
                        "the log members are unverified, and other servers have {} ms to report a newer history",
                        to_milliseconds(delay));
    }
  }
  return {};
}

}  // namespace tillerkv
