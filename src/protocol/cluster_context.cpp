#include "protocol/cluster_context.h"

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/fork_detection.h"

namespace tillerkv {
namespace {

constexpr std::size_t kMaxReceivedAddressCount = 32;

}  // namespace

bool ClusterContext::bind_instance(std::uint64_t instance_id) {
  const std::lock_guard lock(mutex_);
  const std::uint64_t bound_id = instance_id_;
  if (bound_id != 0 && !are_instances_compatible(bound_id, instance_id)) {
    return !is_safeguard_enabled("cluster_instance");
  }
  instance_id_ = std::max(bound_id, instance_id);
  return true;
}

Result<void> ClusterContext::check_membership(const std::string& address) const {
  if (is_superseded()) {
    return make_error(ErrorCode::wrong_cluster,
                      "the log members of node {} now belong to another cluster; restart that node", address);
  }
  return {};
}

std::uint64_t ClusterContext::get_topology_index() const {
  const std::lock_guard lock(mutex_);
  return topology_index_;
}

void ClusterContext::advance_topology_index(std::uint64_t index) {
  const std::lock_guard lock(mutex_);
  topology_index_ = std::max(topology_index_, index);
}

std::string ClusterContext::get_fork_reason() const {
  const std::lock_guard lock(mutex_);
  return fork_reason_;
}

bool ClusterContext::record_fork(const std::string& reason) {
  {
    const std::lock_guard lock(mutex_);
    if (has_fork_ || !is_safeguard_enabled("fork_detection")) return false;
    fork_reason_ = reason;
    has_fork_ = true;
  }
  count_probe("fork_recorded");
  LOG_ERROR("service has stopped: {}", reason);
  return true;
}

std::string ClusterContext::get_divergence_reason() const {
  const std::lock_guard lock(mutex_);
  return divergence_reason_;
}

void ClusterContext::record_divergence(const std::string& reason) {
  {
    const std::lock_guard lock(mutex_);
    if (has_diverged_) return;
    divergence_reason_ = reason;
    has_diverged_ = true;
  }
  count_probe("divergence_recorded");
  LOG_ERROR("this table server has stopped: {}", reason);
}

void ClusterContext::set_undecided_records(const UndecidedRecords& records) {
  const std::lock_guard lock(mutex_);
  undecided_records_ = records;
}

// A recovery election adopts the longest log of its voters. If all members have voted, but not this disk, and it lacks
// records of this disk, an older copy has voted. The other voters may have been old copies too. If the
// adopted log has a later epoch than those records, the election of that epoch has already decided them.
bool ClusterContext::detect_divergence(const proto::Topology& topology) {
  std::unique_lock lock(mutex_);
  const UndecidedRecords records = undecided_records_;
  lock.unlock();
  for (const proto::CommitPoint& point : topology.recovery_points()) {
    if (point.index() <= records.commit_index || point.index() > records.last_index ||
        point.previous_epoch() > records.last_epoch ||
        point.epoch() <= std::max(records.last_epoch, records.voted_epoch) ||
        point.epoch() - records.last_epoch >= kAbsentMemberEpochGap) {
      continue;
    }
    record_divergence(fmt::format(
        "the history may have forked: the cluster has recovered from an older copy of this disk, without log records "
        "{} to {}, which may hold acknowledged commits; see \"Forked history\" in docs/operations.md",
        point.index(), records.last_index));
  }
  return has_diverged();
}

std::vector<std::string> ClusterContext::get_log_addresses() const {
  const std::lock_guard lock(mutex_);
  return log_addresses_;
}

void ClusterContext::set_log_addresses(std::vector<std::string> addresses) {
  const std::lock_guard lock(mutex_);
  log_addresses_ = std::move(addresses);
}

std::vector<std::string> ClusterContext::get_received_log_addresses() const {
  const std::lock_guard lock(mutex_);
  return received_log_addresses_;
}

void ClusterContext::add_received_log_address(const std::string& address) {
  const std::lock_guard lock(mutex_);
  std::erase(received_log_addresses_, address);
  if (received_log_addresses_.size() == kMaxReceivedAddressCount)
    received_log_addresses_.erase(received_log_addresses_.begin());
  received_log_addresses_.push_back(address);
}

}  // namespace tillerkv
