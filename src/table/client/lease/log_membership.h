#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/log_quorum.h"
#include "table/client/lease/election.h"
#include "table/client/lease/epoch_log.h"
#include "table/client/lease/replica_progress.h"

namespace tillerkv {

// The replicas of one epoch's log, and which of them count in its quorums: the newest topology, the disks that it
// binds, and the verification of restarted replicas (I5). Sends no message.
class LogMembership {
 public:
  using Replicas = std::map<std::string, ReplicaProgress, std::less<>>;

  LogMembership(EventLoop& loop, ReplicaDiscovery& discovery, const StoreOptions& options, const EpochLog& log,
                const ElectionResult& election);

  // The newest topology in the log. It is in force before it is committed.
  const TopologyPtr& get_topology() const { return topology_; }
  bool can_change_topology() const { return log_.is_established() && topology_->index() <= log_.get_commit_index(); }
  // Requires: `topology` is the last record of the log.
  void set_topology(TopologyPtr topology);
  // Call it when `epoch_start` is committed: the voters that are no members are not needed any longer.
  void update_replica_set();

  // The members and the learners.
  Replicas& get_replicas() { return replicas_; }
  const Replicas& get_replicas() const { return replicas_; }
  // Returns the highest value that `get_value(progress)` reaches on a quorum.
  template <typename Function>
  std::uint64_t find_quorum_value(const Function& get_value) const {
    return LogQuorum(*topology_).find_value([&](const std::string& name) { return get_value(replicas_.at(name)); });
  }
  // These three are described in LogControl.
  bool is_replica_current(std::string_view name) const;
  std::optional<std::uint64_t> find_durable_index(std::string_view name) const;
  std::optional<Error> find_write_error() const;

  // Discards the progress of replica `name`, whose link may now lead to another process.
  void reset_replica(const std::string& name);
  // Whether `name` voted in a recovery, can count in the adopted topology, and has not yet stored `epoch_start`.
  bool is_voter_awaited(const std::string& name) const { return awaited_names_.contains(name); }
  void record_stored_epoch_start(const std::string& name) { awaited_names_.erase(name); }
  // Returns a topology that revokes or binds one disk, if one is due. The caller must append it next.
  std::optional<proto::Topology> start_disk_binding();
  // Sets the verify_index of an unverified replica if that is safe now. Returns whether it did.
  bool start_verification(ReplicaProgress& progress) const;

 private:
  bool has_bound_disk(const proto::Topology& topology, const std::string& name) const;

  EventLoop& loop_;
  ReplicaDiscovery& discovery_;
  const StoreOptions& options_;
  const EpochLog& log_;
  TopologyPtr topology_;
  Replicas replicas_;
  std::set<std::string> awaited_names_;
  std::uint64_t learner_change_index_ = 0;  // 0 if no learner has changed in this epoch.
  std::uint64_t binding_index_ = 0;         // No later record changes the disk of a member.
};

}  // namespace tillerkv
