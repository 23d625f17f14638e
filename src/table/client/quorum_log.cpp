#include "table/client/quorum_log.h"

namespace tillerkv {

void QuorumLog::start_management(PlacementThreads& threads, const ReplicaDiscovery& discovery,
                                 const ManagementOptions& options, const ShardAgeTracker& shard_ages) {
  manager_ = std::make_unique<TableManager>(loop_, threads, discovery, *writer_, options, shard_ages);
  address_recorder_.emplace(loop_, discovery, *writer_);
}

bool QuorumLog::is_throttled() const {
  return probe_.is_holding_batches() || writer_->get_pacer().should_wait(loop_.get_time()) ||
         (manager_ && manager_->is_throttled());
}

std::string QuorumLog::get_throttle_reason() const {
  const bool are_rows_behind = manager_ && manager_->is_throttled();
  return are_rows_behind ? manager_->get_throttle_reason() : writer_->get_pacer().get_reason();
}

ApplyState QuorumLog::get_apply_state() const {
  return {.is_throttling = !get_throttle_reason().empty(),
          .has_stalled_rows = manager_ && manager_->get_summary()->has_unserved_shard,
          .has_unreached_server = manager_ && manager_->get_summary()->is_throttled_without_replica};
}

std::optional<WriteFailure> QuorumLog::find_write_failure() const {
  if (auto error = writer_->find_write_error()) return WriteFailure{.error = std::move(*error)};
  if (auto error = manager_ ? manager_->get_summary()->write_error : std::nullopt) {
    return WriteFailure{.error = std::move(*error), .accepts_deletions = true};
  }
  return std::nullopt;
}

}  // namespace tillerkv
