#pragma once

#include "table/client/lease/commit_pacer.h"
#include "table/client/lease/learner_pacer.h"
#include "table/client/lease/log_membership.h"

namespace tillerkv {

// Measures the log and its replicas for the two rate limits: that of commits, and that of a learner's catch-up.
class ReplicationPacer {
 public:
  ReplicationPacer(EventLoop& loop, const StoreOptions& options, const EpochLog& log, LogMembership& membership)
      : loop_(loop), options_(options), log_(log), membership_(membership), commit_pacer_(loop.get_time()) {}

  // Call it before the record is in the log.
  void record_append(std::size_t bytes);
  void record_tick(Duration interval);

  const CommitPacer& get_commit_pacer() const { return commit_pacer_; }
  // Returns null if the records for replica `name` have no rate limit.
  LearnerPacer* find_learner_pacer(const std::string& name);

 private:
  bool is_lagging(const ReplicaProgress& progress) const;

  EventLoop& loop_;
  const StoreOptions& options_;
  const EpochLog& log_;
  LogMembership& membership_;
  CommitPacer commit_pacer_;
  LearnerPacer learner_pacer_;
};

}  // namespace tillerkv
