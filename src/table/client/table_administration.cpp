#include "table/client/table_administration.h"

#include <xxhash.h>

#include "protocol/lost_ranges.h"
#include "protocol/published_parts.h"
#include "protocol/restore_state.h"
#include "protocol/sequences.h"
#include "table/client/cluster_upgrade.h"

namespace tillerkv {
namespace {

// The restore of an earlier release stored no floor. This one is in the range from which a first restore draws it, is
// the same for all leaders, and differs between cluster instances.
std::uint64_t derive_session_sequence_floor(const proto::Topology& topology) {
  constexpr std::uint64_t kMinSequenceSkip = std::uint64_t{1} << 52;
  const std::uint64_t instance_id = topology.instance_id();
  const std::uint64_t hash = XXH3_64bits_withSeed(&instance_id, sizeof(instance_id), topology.restore().backup_id());
  return kSessionSequenceBase + kMinSequenceSkip + hash % (15 * kMinSequenceSkip);
}

}  // namespace

RestoreState TableAdministration::get_restore_state() const {
  const QuorumLog* log = lease_.get_log();
  const TopologyPtr& topology = log ? log->get_writer().get_topology() : discovery_.get_topology();
  if (!topology || !topology->has_restore()) return {};
  RestoreState state = decode_restore_state(topology->restore());
  if (state.is_complete && state.session_sequence_floor == 0) {
    state.session_sequence_floor = derive_session_sequence_floor(*topology);
  }
  return state;
}

Result<void> TableAdministration::append_restore_state(const RestoreState& state) {
  TableManager* manager = lease_.get_log() ? lease_.get_log()->get_manager() : nullptr;
  if (!manager) return make_error(ErrorCode::overloaded, "epoch_start is being committed");
  return manager->append_restore_state(encode_restore_state(state));
}

BlockedRangesPtr TableAdministration::get_blocked_ranges() {
  if (const TopologyPtr& topology = lease_.get_log()->get_writer().get_topology();
      topology != blocked_ranges_topology_) {
    blocked_ranges_topology_ = topology;
    blocked_ranges_ = create_blocked_ranges(*topology);
  }
  return blocked_ranges_;
}

Result<void> TableAdministration::execute_command(std::string_view command) {
  proto::AdminRequest request;
  if (!request.ParseFromArray(command.data(), static_cast<int>(command.size()))) {
    return make_error(ErrorCode::invalid_argument, "the command of {} bytes is no AdminRequest", command.size());
  }
  return execute_request(request);
}

Result<void> TableAdministration::execute_request(const proto::AdminRequest& request) {
  TableManager* manager = lease_.get_log() ? lease_.get_log()->get_manager() : nullptr;
  if (!manager) return make_error(ErrorCode::overloaded, "epoch_start is being committed");
  if (request.has_raise_cluster_version()) {
    return raise_cluster_version(discovery_, lease_.get_log()->get_writer(), request.raise_cluster_version());
  }
  return manager->execute_admin(request);
}

Result<void> TableAdministration::execute_import_step(const proto::ImportRequest& request,
                                                      const PublicationSealer& seal_publication,
                                                      proto::ImportReply& reply) {
  TableManager* manager = lease_.get_log() ? lease_.get_log()->get_manager() : nullptr;
  if (!manager) return make_error(ErrorCode::overloaded, "epoch_start is being committed");
  return manager->execute_import_step(request, seal_publication, reply);
}

std::string TableAdministration::encode_publications(Version& recorded_version) const {
  return encode_published_parts(*lease_.get_log()->get_writer().get_topology(), recorded_version);
}

std::string TableAdministration::encode_staged_jobs(std::set<std::uint64_t>& recorded_job_ids) const {
  return encode_staged_parts(*lease_.get_log()->get_writer().get_topology(), recorded_job_ids);
}

void TableAdministration::describe_history(proto::HistoryDescription& description) const {
  const LogWriter& writer = lease_.get_log()->get_writer();
  description.set_epoch(writer.get_epoch_start().epoch);
  *description.mutable_recovery_points() = writer.get_topology()->recovery_points();
  description.set_clock_time_ms(writer.estimate_median_time_ms());
  description.set_commit_time_ms(writer.get_last_commit_time_ms());
}

StoreStatus TableAdministration::get_status() const {
  StoreStatus status{.election_failure_reason = lease_.get_failure_reason()};
  status.counters["wrong_suspicions_total"] = lease_.get_wrong_suspicion_count();
  status.counters["shard_unreachable_seconds"] = rows_.get_unreachable_duration() / 1s;
  status.unreached_servers = rows_.list_unreached_replicas();
  if (const QuorumLog* log = lease_.get_log(); log && log->get_manager()) {
    status.throttle_reason = lease_.has_writable_quorum()
                                 ? log->get_throttle_reason()
                                 : "the leader reaches no quorum of log replicas that can write";
  }
  proto::NodeStatus details;
  describe_servers(status, details);
  status.details = details.SerializeAsString();
  return status;
}

void TableAdministration::describe_servers(StoreStatus& status, proto::NodeStatus& details) const {
  const TopologyPtr& topology = discovery_.get_topology();
  if (!topology) {
    status.election_failure_reason = "no reachable table server holds a log; `tillerkv init` creates a cluster";
    describe_identity(status, details);
    for (const proto::Server& server : discovery_.get_present_servers()) *details.add_servers() = server;
    return;
  }
  if (!lease_.get_view().is_reachable)
    status.election_failure_reason = "this node reaches no quorum of the log replicas";
  describe_identity(status, details);
  *details.mutable_topology() = *topology;
  details.set_topology_commit_index(discovery_.get_commit_point().index);
  *details.mutable_servers() = topology->servers();
  for (proto::Server& server : *details.mutable_servers()) server.set_address(discovery_.find_address(server.name()));
}

void TableAdministration::describe_identity(StoreStatus& status, proto::NodeStatus& details) const {
  for (const proto::Server& server : discovery_.get_ignored_servers()) *details.add_ignored_servers() = server;
  for (const auto& [address, replica] : discovery_.get_replicas()) {
    if (lease_.get_view().is_reachable || replica.link->is_open() ||
        replica.link->get_last_error_code() != ErrorCode::wrong_cluster)
      continue;
    status.election_failure_reason = fmt::format(
        "table server {} belongs to another cluster; if the cluster was created again, restart this node", address);
  }
  const ClusterContext& context = *discovery_.get_identity().context;
  details.set_fork_reason(context.get_fork_reason());
  if (!details.fork_reason().empty()) status.election_failure_reason = details.fork_reason();
}

}  // namespace tillerkv
