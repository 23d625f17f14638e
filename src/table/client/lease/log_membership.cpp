#include "table/client/lease/log_membership.h"

#include "common/logging.h"
#include "common/test_hooks.h"
#include "table/client/lease/topology_records.h"

namespace tillerkv {
namespace {

// A replica that lacks at most this many committed records is current.
constexpr std::uint64_t kMaxCurrentLag = 256;

}  // namespace

LogMembership::LogMembership(EventLoop& loop, ReplicaDiscovery& discovery, const StoreOptions& options,
                             const EpochLog& log, const ElectionResult& election)
    : loop_(loop), discovery_(discovery), options_(options), log_(log) {
  const proto::LogStatus& adopted = election.voters.at(election.adopted_name);
  topology_ = std::make_shared<proto::Topology>(
      election.is_recovery() ? create_recovery_topology(loop, discovery, election, log.get_epoch_start().get_point())
                             : adopted.topology());
  binding_index_ = topology_->index();
  // The adopted replica is a source of records even if its own newest topology has removed it.
  for (const auto& [name, status] : election.voters) {
    ReplicaProgress& progress = replicas_[name];
    progress.match_log(status, log.get_epochs());
    progress.reply_time = loop.get_time();
    progress.clock.record_reading(status.unix_time_ms(), loop.get_time());
    progress.is_verified = status.is_verified() && !status.is_trusted();
    progress.is_verified_by_election = contains_name(election.bound_names, name);
    if (election.is_recovery() && (status.is_verified() || has_bound_disk(adopted.topology(), name))) {
      awaited_names_.insert(name);
    }
  }
  update_replica_set();
}

void LogMembership::set_topology(TopologyPtr topology) {
  CHECK(can_change_topology());
  CHECK_EQ(topology->index(), log_.get_last().index);
  CHECK(LogQuorum(*topology).shares_configuration_with(LogQuorum(*topology_)));
  if (!std::ranges::equal(topology->log_learners(), topology_->log_learners()))
    learner_change_index_ = topology->index();
  topology_ = std::move(topology);
  update_replica_set();
}

void LogMembership::reset_replica(const std::string& name) {
  ReplicaProgress& progress = replicas_.at(name) = {};
  progress.is_bound = has_bound_disk(*topology_, name);
}

void LogMembership::update_replica_set() {
  discovery_.connect_members(*topology_);
  for (const std::string& name : topology_->log_members()) replicas_.try_emplace(name);
  for (const std::string& name : topology_->log_learners()) replicas_.try_emplace(name);
  for (auto& [name, progress] : replicas_) progress.is_bound = has_bound_disk(*topology_, name);
  if (!log_.is_established()) return;
  std::erase_if(replicas_, [&](const auto& entry) { return !is_log_assigned(*topology_, entry.first); });
}

bool LogMembership::has_bound_disk(const proto::Topology& topology, const std::string& name) const {
  const ReplicaDiscovery::Replica* replica = discovery_.find_replica(name);
  const proto::Server* server = find_server(topology, name);
  return replica && server && is_disk_bound(*server, replica->link->get_peer());
}

// Replacing a disk is a change of the membership. It takes two records, one that revokes the old disk and one that
// binds the new one, so that the quorums of consecutive topologies intersect. The bound disk after an unverified start,
// or a copy of it, takes one record, since it counts only after that record's commit.
std::optional<proto::Topology> LogMembership::start_disk_binding() {
  if (!can_change_topology()) return std::nullopt;
  for (const auto& [name, progress] : replicas_) {
    const ReplicaDiscovery::Replica* replica = discovery_.find_replica(name);
    if (!replica || !progress.is_matched || progress.is_bound || progress.acknowledged_round == 0) continue;
    // A record that cannot be committed now would still exclude the bound disk when it returns.
    const auto is_available = [&](const ReplicaProgress& other) {
      return other.is_counted() && other.is_responsive(options_, loop_.get_time());
    };
    if (find_quorum_value(is_available) == 0) return std::nullopt;
    const proto::Server& server = *find_server(*topology_, name);
    if (server.is_disk_revoked() && progress.durable_index < topology_->index()) continue;
    const proto::Hello& peer = replica->link->get_peer();
    const bool can_bind = server.is_disk_revoked() ||
                          (progress.needs_verification && descends_from_bound_disk(server, peer, /*status=*/{}));
    count_probe(can_bind ? "log_disk_bound" : "log_disk_revoked");
    proto::Topology next = *topology_;
    bind_disk(peer, /*is_revoked=*/!can_bind, next);
    binding_index_ = log_.get_last().index + 1;
    return next;
  }
  return std::nullopt;
}

// An unverified replica generated its newest disk ID when it started. The commit that binds this ID therefore shows
// that a quorum accepted this writer after that start, and has excluded the disk that the replica replaces or copies.
//
// A recovery binds several disks in one record, and the original of one of them may still run. It forms no quorum of
// the adopted topology once every voter that can count in that topology holds the record.
bool LogMembership::start_verification(ReplicaProgress& progress) const {
  if (!progress.is_matched || progress.is_verified || progress.verify_index != 0) return false;
  if (!awaited_names_.empty() && is_safeguard_enabled("verify_epoch_start")) return false;
  if (progress.is_verified_by_election) {
    progress.verify_index = log_.get_epoch_start().index;
    return true;
  }
  const bool is_binding_committed = progress.is_bound && binding_index_ <= log_.get_commit_index();
  if (!is_binding_committed && is_safeguard_enabled("verify_confirmation")) return false;
  count_probe("verification_by_catch_up");
  progress.verify_index = is_safeguard_enabled("verify_whole_log") ? log_.get_last().index : kGenesisPoint.index;
  return true;
}

bool LogMembership::is_replica_current(std::string_view name) const {
  const auto entry = replicas_.find(name);
  if (entry == replicas_.end()) return false;
  const ReplicaProgress& progress = entry->second;
  // A former member may hold only records from before it became a learner.
  if (contains_name(topology_->log_learners(), name) && progress.durable_index < learner_change_index_) return false;
  return progress.is_counted() && !progress.disk_error && progress.durable_index >= log_.get_epoch_start().index &&
         progress.durable_index + kMaxCurrentLag >= log_.get_commit_index() &&
         progress.is_responsive(options_, loop_.get_time());
}

std::optional<std::uint64_t> LogMembership::find_durable_index(std::string_view name) const {
  const auto entry = replicas_.find(name);
  if (entry == replicas_.end() || entry->second.disk_error) return std::nullopt;
  return entry->second.durable_index;
}

std::optional<Error> LogMembership::find_write_error() const {
  const auto is_writable = [](const ReplicaProgress& progress) { return progress.is_matched && !progress.disk_error; };
  if (find_quorum_value(is_writable) != 0) return std::nullopt;
  for (const auto& [name, progress] : replicas_) {
    if (progress.disk_error && progress.disk_error->code == ErrorCode::out_of_space) {
      return format_error(ErrorCode::out_of_space, "no quorum of log replicas can write; {}: {}", name,
                          progress.disk_error->message);
    }
  }
  return std::nullopt;
}

}  // namespace tillerkv
