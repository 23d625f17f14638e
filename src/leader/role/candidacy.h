#pragma once

#include <functional>
#include <memory>
#include <variant>

#include "leader/pipeline/commit_pipeline.h"
#include "leader/role/replayed_state.h"
#include "store/store.h"

namespace tillerkv {

// A node's progress from follower through standby and candidate to leader, and back.
class Candidacy : private Lease::Holder {
 public:
  struct Handlers {
    // get_announced_epoch has changed, or get_pipeline between null and non-null.
    std::function<void()> handle_leadership_change;
    CommitPipeline::ReplySender send_reply;
  };

  // Watches the lease view of `store`. `index_loop` is that of ReplayedState.
  Candidacy(EventLoop& loop, EventLoop& index_loop, std::string address, Store& store, const LeaderOptions& options,
            Handlers handlers);

  // Drops `pending` unless an epoch is announced. Its node then receives that announcement, and will resend.
  void submit_request(PendingRequest&& pending);

  // Releases the lease to `successor` once the batches in flight are committed, or after a short timeout.
  void hand_over_lease(std::string successor);
  // Requires get_log().
  bool is_epoch_start_committed() const;
  bool is_handing_over() const;
  // The node starts no election within `delay`.
  void defer_election(Duration delay);
  // The node starts no further election.
  void withdraw_candidacy();

  // The epoch for which the nodes should send their requests here, or 0. A standby announces it with its request for
  // the grants, so that the requests arrive during the election.
  std::uint64_t get_announced_epoch() const { return announced_epoch_; }
  // The oldest snapshot that this node could validate as the leader; 0 if it has replayed nothing.
  Version get_conflict_floor() const;
  // The last committed record that this node has replayed or decided.
  const CommitPoint& get_commit_point() const { return state_.get_commit_point(); }
  // Null unless the node has won an epoch.
  FencedLog* get_log() const;
  // Null unless the node decides requests. `epoch_start` may still be uncommitted.
  CommitPipeline* get_pipeline() const;
  bool is_eligible() const { return !is_withdrawn_ && lease_.get_view().is_reachable; }
  void describe_replay(proto::PeerReport& report) const;
  void describe_candidacy(proto::NodeStatus& status) const;

 private:
  // A node passes through the roles in this order, and returns from any of them to Follower.

  // It follows the log if the leader has named it a standby. The timer starts an election.
  struct Follower {};
  // Its election is in progress. The timer withdraws its announcement.
  struct Candidate {};
  // It has won an epoch, and replays through `epoch_start`. The timer gives up.
  struct Recovering {
    FencedLog* log;
  };
  struct Leader {
    FencedLog* log;
    std::unique_ptr<CommitPipeline> pipeline;
    std::optional<std::string> successor;  // Present during a handover, which the timer completes.
  };

  template <typename Role>
  bool has_role() const {
    return std::holds_alternative<Role>(role_);
  }
  bool is_standby() const;
  bool has_lease_holder() const;

  void handle_view_change();
  void update_following();
  Duration draw_election_delay();
  void schedule_election();
  void handle_role_timer();
  void start_election();
  void set_announced_epoch(std::uint64_t epoch);
  void handle_lease_acquired(FencedLog& log) override;
  void serve_if_recovered();
  void count_lease();
  void handle_commit(const CommitPoint& point) override;
  void handle_confirmation(std::uint64_t round) override;
  void handle_lease_end() override;
  void end_lease();

  EventLoop& loop_;
  std::string address_;
  Store& store_;
  Lease& lease_;
  const LeaderOptions& options_;
  Handlers handlers_;
  ReplayedState state_;
  std::variant<Follower, Candidate, Recovering, Leader> role_;
  std::unique_ptr<Timer> role_timer_;
  std::unique_ptr<Timer> demotion_timer_;
  bool is_withdrawn_ = false;
  bool was_reachable_ = false;    // In the last view.
  bool is_after_outage_ = false;  // The store has been unreachable since a leader last named its standbys.
  int failure_count_ = 0;
  Instant deferred_until_;
  std::uint64_t announced_epoch_ = 0;
  std::vector<PendingRequest> early_requests_;  // They arrived before the pipeline existed.
  std::uint64_t attempt_count_ = 0;
  std::uint64_t lease_count_ = 0;
};

}  // namespace tillerkv
