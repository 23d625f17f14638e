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

// A server on another disk than the bound one has lost what it had witnessed.
bool has_witness_majority(const ReplicaDiscovery& discovery, const proto::Topology& topology, const Statuses& pre_votes,
                          std::size_t absent_count) {
  std::size_t bound_count = 0;
  std::size_t unbound_count = 0;
  for (const proto::Server& server : topology.servers()) {
    const auto status = pre_votes.find(server.name());
    if (status == pre_votes.end() || contains_name(topology.log_members(), server.name())) continue;
    const ReplicaDiscovery::Replica* replica = discovery.find_replica(server.name());
    ++(replica && descends_from_bound_disk(server, replica->link->get_peer(), status->second) ? bound_count
                                                                                              : unbound_count);
  }
  return bound_count > absent_count + unbound_count || !is_safeguard_enabled("witness_majority");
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
  const bool may_hide_quorum = std::ssize(absent_servers) >= std::max(2, LogQuorum(topology).get_majority_size());
  if (may_hide_quorum && !has_witness_majority(discovery, topology, pre_votes, absent_servers.size())) {
    count_probe("recovery_awaits_absent_quorum");
    return make_error(ErrorCode::no_leader,
                      "the log members {} are unverified, and most other table servers must confirm that the log has "
                      "not moved; start more of {}",
                      fmt::join(topology.log_members(), ", "), fmt::join(absent_servers, ", "));
  }
  const Duration delay = absent_servers.empty() ? options.recovery_delay : options.absent_server_delay;
  for (const std::string& name : topology.log_members()) {
    const ReplicaDiscovery::Replica* replica = discovery.find_replica(name);
    if (replica && now - replica->open_time < delay) {
      return make_error(ErrorCode::no_leader,
                        "the log members are unverified, and other servers have {} ms to report a newer history",
                        to_milliseconds(delay));
    }
  }
  if (may_hide_quorum) count_probe("recovery_with_witness_majority");
  return {};
}

}  // namespace tillerkv
