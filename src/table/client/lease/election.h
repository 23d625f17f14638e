#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "table/client/replica_discovery.h"
#include "table/client/store_options.h"

namespace tillerkv {

// What the winner of an epoch starts from.
struct ElectionResult {
  // Whether all log members, or trusted ones, have voted in place of a verified quorum.
  bool is_recovery() const { return !bound_names.empty(); }

  std::uint64_t epoch = 0;
  std::map<std::string, proto::LogStatus> voters;  // By name. Each was fenced at `epoch` and then rechecked.
  std::string adopted_name;                        // The voter with the highest log position.
  // The voters whose newest disk IDs `epoch_start` binds, and which become verified through it.
  std::vector<std::string> bound_names;
  // For each step that waits for disks. It doubles with each epoch that committed nothing.
  Duration disk_timeout{};
  Duration round_trip{};  // Of the recheck.
};

// One attempt to win an epoch: pre-vote, grant, recheck. Calls `handle_done` once, from a timer; it may destroy this.
// With `is_successor`, a quorum's notices that the lease is vacant replace the pre-vote.
// The pre-vote and the recheck may each take `reply_timeout`, which is at least the lease duration.
class Election {
 public:
  using Callback = std::function<void(Result<ElectionResult>)>;

  Election(EventLoop& loop, ReplicaDiscovery& discovery, proto::Holder holder, const StoreOptions& options,
           bool is_successor, Duration reply_timeout, Callback handle_done);

  void handle_status(const std::string& name, proto::LogStatus& status);
  void handle_link_reset(const std::string& name);
  // 0 until a grant has been requested.
  std::uint64_t get_epoch() const { return epoch_; }
  // Whether the reply timeout has ended it, although a majority of the log members was connected.
  bool has_timed_out() const { return has_timed_out_; }
  // Null until a quorum has granted the epoch. The result stands only once the recheck has passed.
  const ElectionResult* find_granted_result() const {
    return phase_ == proto::VoteRequest::RECHECK && result_ ? &*result_ : nullptr;
  }

 private:
  using Phase = proto::VoteRequest::Phase;
  using Statuses = std::map<std::string, proto::LogStatus>;

  // Returns the result that the granting replicas among `statuses` support, or what is missing.
  Result<ElectionResult> count_votes(const Statuses& statuses) const;

  // Returns false, and changes nothing, unless a verified quorum has announced a vacancy in the newest epoch.
  bool adopt_notices();
  void start_grants(std::uint64_t epoch_gap);
  bool needs_pre_vote(const std::string& name) const;
  void handle_pre_vote(const std::string& name);
  // Returns whether the pre-votes permit the grant phase, which has then begun.
  bool end_pre_vote();
  void handle_grant(const std::string& name);
  void handle_recheck(const std::string& name, const proto::LogStatus& status);
  bool are_replies_missing() const;
  void handle_tick();
  void request_grants();
  void send_request(const std::string& name, Phase phase);
  void finish_election(Result<ElectionResult> result);
  void shorten_deadline();

  EventLoop& loop_;
  ReplicaDiscovery& discovery_;
  proto::Holder holder_;
  const StoreOptions& options_;
  Duration lease_duration_;
  Duration reply_timeout_;
  Callback handle_done_;
  std::uint64_t first_request_id_;  // Each phase uses first_request_id_ + its number.
  Phase phase_ = proto::VoteRequest::PRE_VOTE;
  std::uint64_t epoch_ = 0;
  Statuses pre_votes_;
  Statuses grants_;
  std::vector<proto::DiskBinding> bindings_;  // As in VoteRequest.
  std::uint64_t max_adopted_epoch_ = 0;       // As in DiskBinding.
  std::vector<std::string> unchecked_names_;
  Result<ElectionResult> result_;
  bool is_recovery_expected_ = false;  // The pre-vote has found no verified quorum, and has chosen epoch_ accordingly.
  bool has_uncounted_pre_vote_ = false;
  bool is_finished_ = false;
  bool has_timed_out_ = false;
  Instant phase_start_time_;
  Duration grant_duration_{};  // Until the first reply to a GRANT.
  Duration disk_timeout_{};
  Instant deadline_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tillerkv
