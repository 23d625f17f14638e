#include "table/client/lease/replication_pacer.h"

#include <utility>

namespace tillerkv {
namespace {

// The log is saturated while the uncommitted records fill this part of a replica's window.
constexpr std::size_t kSaturatedWindowDivisor = 8;

}  // namespace

void ReplicationPacer::record_append(std::size_t bytes) {
  const bool is_saturated =
      log_.get_uncommitted_bytes() + bytes >= options_.replica_window_bytes / kSaturatedWindowDivisor;
  commit_pacer_.record_append(bytes, is_saturated, loop_.get_time());
  learner_pacer_.record_append(bytes);
}

// A learner is paced only while every member still works.
LearnerPacer* ReplicationPacer::find_learner_pacer(const std::string& name) {
  const proto::Topology& topology = *membership_.get_topology();
  const auto is_current = [this](const std::string& member) { return membership_.is_replica_current(member); };
  const bool is_paced =
      contains_name(topology.log_learners(), name) && std::ranges::all_of(topology.log_members(), is_current);
  return is_paced ? &learner_pacer_ : nullptr;
}

// A replica lags if it lacks half of the committed records that stay in memory.
bool ReplicationPacer::is_lagging(const ReplicaProgress& progress) const {
  const std::uint64_t next_index = progress.durable_index + 1;
  return next_index < log_.get_first_index() ||
         log_.count_bytes(next_index, log_.get_commit_index()) > options_.retained_log_bytes / 2;
}

void ReplicationPacer::record_tick(Duration interval) {
  learner_pacer_.record_tick(interval);
  if (!commit_pacer_.is_period_over(loop_.get_time())) return;
  CommitPacer::Samples samples;
  for (auto& [name, progress] : membership_.get_replicas()) {
    const std::uint64_t acknowledged_bytes = std::exchange(progress.acknowledged_bytes, 0);
    if (acknowledged_bytes > 0) samples[name] = {acknowledged_bytes, is_lagging(progress)};
  }
  commit_pacer_.end_period(samples, loop_.get_time());
}

}  // namespace tillerkv
