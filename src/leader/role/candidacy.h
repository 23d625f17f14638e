#pragma once

#include <functional>
#include <memory>

#include "leader/outcomes/client_preloader.h"
#include "leader/pipeline/commit_pipeline.h"
#include "store/store.h"

namespace tillerkv {

// A node's progress from follower through standby and candidate to leader, and back.
class Candidacy {
 public:
  struct Handlers {
    // get_announced_epoch has changed, or get_pipeline between null and non-null.
    std::function<void()> handle_leadership_change;
    CommitPipeline::ReplySender send_reply;
  };

  // `index_loop` sorts and merges for the conflict index, and frees the resolver of an ended lease.
  Candidacy(EventLoop& loop, EventLoop& index_loop, std::string address, Store& store, const LeaderOptions& options,
            Handlers handlers);

  // The events of Store::Listener.
  void handle_view_change();
  void handle_lease_acquired(const RecordHeader& epoch_start);
  void handle_lease_end();
  void handle_commit(const CommitPoint& point);
  void handle_log_gap(const RecordHeader& base);
  void handle_log_records(std::span<const LogRecordPtr> records, bool is_committed);

  // Drops `pending` unless an epoch is announced. Its node then receives that announcement, and will resend.
  void submit_request(PendingRequest&& pending);

  // Releases the lease to `successor` once the batches in flight are committed, or after a short timeout.
  void hand_over_lease(std::string successor);
  // The node starts no further election.
  void withdraw_candidacy();

  // The epoch for which the nodes should send their requests here, or 0. A standby announces it with its request for
  // the grants, so that the requests arrive during the election.
  std::uint64_t get_announced_epoch() const { return announced_epoch_; }
  // The oldest snapshot that this node could validate as the leader; 0 if it has replayed nothing.
  Version get_conflict_floor() const { return resolver_ ? resolver_->get_conflict_index().get_floor() : 0; }
  // Null unless the node decides requests. `epoch_start` may still be uncommitted.
  CommitPipeline* get_pipeline() const { return pipeline_.get(); }
  bool is_eligible() const { return !is_withdrawn_ && store_.get_lease_view().is_reachable; }
  void describe_replay(proto::PeerReport& report) const;
  void describe_candidacy(proto::NodeStatus& status) const;

 private:
  enum class State { idle, electing, recovering, serving, handing_over };

  // Whether the replay through `index` would take much longer than a takeover without a standby.
  bool is_lagging(std::uint64_t index) const;
  Duration draw_election_delay();
  void schedule_election();
  void handle_state_timer();
  void start_election();
  void set_announced_epoch(std::uint64_t epoch);
  void update_following();
  void advance_index_backlog();
  void serve_if_recovered();
  bool is_epoch_start_committed() const { return commit_point_.index >= epoch_start_.index; }
  void count_lease();
  void end_lease(const std::string& successor);
  void stop_following();
  void discard_resolver();

  EventLoop& loop_;
  EventLoop& index_loop_;
  std::string address_;
  Store& store_;
  const LeaderOptions& options_;
  Handlers handlers_;
  State state_ = State::idle;
  bool is_withdrawn_ = false;
  bool is_following_ = false;
  int failure_count_ = 0;
  Instant deferred_until_;  // After a handover, the other nodes start their elections first.
  RecordHeader epoch_start_;
  std::uint64_t announced_epoch_ = 0;
  std::vector<PendingRequest> early_requests_;  // They arrived before the pipeline existed.
  CommitPoint commit_point_;                    // The last committed record that the resolver reflects.
  CommitPoint store_commit_point_;              // The newest that was reported before a pipeline existed.
  double mean_record_bytes_ = 0;                // Of the recently replayed records.
  std::string successor_;
  std::unique_ptr<Resolver> resolver_;
  std::optional<ClientPreloader> preloader_;
  std::unique_ptr<CommitPipeline> pipeline_;
  // idle: starts an election. electing: withdraws the announcement. recovering and handing_over: the timeout.
  std::unique_ptr<Timer> state_timer_;
  std::unique_ptr<Timer> demotion_timer_;
  std::unique_ptr<Timer> backlog_timer_ = loop_.create_timer([this] { advance_index_backlog(); });
  std::uint64_t attempt_count_ = 0;
  std::uint64_t lease_count_ = 0;
};

}  // namespace tillerkv
