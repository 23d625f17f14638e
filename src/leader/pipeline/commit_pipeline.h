#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "leader/outcomes/client_loader.h"
#include "leader/ownership/lease_expiry.h"
#include "leader/ownership/lease_loader.h"
#include "leader/pipeline/activation_queue.h"
#include "leader/pipeline/append_window.h"
#include "leader/pipeline/archive_replay.h"
#include "leader/pipeline/fair_queue.h"
#include "leader/pipeline/hot_keys.h"
#include "leader/pipeline/read_check_queue.h"
#include "leader/pipeline/recent_bytes.h"
#include "leader/pipeline/request_prefetcher.h"
#include "leader/pipeline/reservations.h"
#include "leader/pipeline/resolver.h"
#include "node.pb.h"
#include "protocol/latency_histogram.h"
#include "store/administration.h"
#include "store/commit_log.h"

namespace tillerkv {

// The serving leader of one epoch. Forms batches from whatever is waiting, keeps several in flight, and releases each
// reply only when the state that it reveals is durable. Destruction drops all requests; their nodes resend them.
class CommitPipeline {
 public:
  // May move from `reply`. It must not destroy the pipeline.
  using ReplySender = std::function<void(OriginId origin, PendingReply& reply)>;

  // `resolver` has replayed `log` through its `epoch_start`. The caller owns `commit_point`, and calls handle_commit
  // after advancing it. It may precede `epoch_start`; no decision is released until it has reached that record.
  CommitPipeline(EventLoop& loop, FencedLog& log, RowReader& rows, Administration& administration,
                 const LeaderOptions& options, Resolver& resolver, const CommitPoint& commit_point,
                 ReplySender send_reply);

  // `pending.request` is valid. Never sends a reply from inside this call, except `overloaded`.
  void submit_request(PendingRequest&& pending);
  void handle_commit();
  void handle_confirmation(std::uint64_t round);
  void advance_contact_clock(const ContactClock::Step& step);
  void end_orphaned_reservations(absl::FunctionRef<bool(OriginId)> is_connected);
  auto& get_lease_expiry(this auto& self) { return self.lease_expiry_; }
  // Forms no further batch.
  void stop_batches() { is_stopped_ = true; }

  std::uint64_t get_reply_count() const { return reply_count_; }
  std::uint64_t get_committed_bytes() const { return committed_bytes_; }
  bool has_batches_in_flight() const { return !batches_.empty(); }
  const std::string& get_unreadable_key() const {
    return loader_.get_unreadable_key().empty() && !lease_table_requests_.empty() ? lease_loader_.get_unreadable_key()
                                                                                  : loader_.get_unreadable_key();
  }
  void describe_pipeline(proto::NodeStatus& status) const;

 private:
  // The log is congested if the bytes in flight exceed half a batch, and those that it commits in this time.
  static constexpr Duration kCongestionDelay = 4ms;

  struct HeldReply {
    OriginId origin;
    PendingReply reply;
  };
  struct Batch {
    Version last_version;
    std::vector<HeldReply> replies;
    Instant append_time;
    std::size_t bytes = 0;
  };
  struct Validation {
    std::uint64_t round;
    HeldReply held;
  };

  // Takes `pending`, which is no commit, and returns true unless it belongs into queue_ or the read checks.
  bool try_handle_at_once(PendingRequest& pending);
  void schedule_batch();
  void form_batches();
  bool can_form_batch() const;
  // How many further bytes in flight would congest the log. It may be negative.
  std::int64_t count_available_bytes() const;
  void advance_history_time();
  void update_restore_refusal();
  void record_publications();
  void end_expired_leases();
  // Returns false if no request is waiting.
  bool decide_next_request(std::vector<HeldReply>& replies);
  Resolver::LoadedOutcomes* find_loaded_outcomes(const RequestView& request);
  // Decides any request that is not held, and returns false if it has taken `pending` to wait for rows.
  bool decide_request(PendingRequest& pending, std::vector<HeldReply>& replies);
  // Takes `pending` and returns true if it cannot be decided yet.
  bool try_hold_request(PendingRequest& pending);
  void execute_import_step(const RequestView& request, proto::CommitReply& reply);
  void execute_admin(const RequestView& request, proto::CommitReply& reply);
  void refuse_request(const PendingRequest& pending, Duration retry_delay);
  void validate_reads(const PendingRequest& pending);
  void release_checked_requests(std::vector<PendingRequest>& requests);
  void update_reservations(const PendingRequest& pending, proto::CommitReply& reply);
  void expire_reservations();
  void count_outcome(const proto::CommitReply& reply);
  void release_reply(HeldReply& held);

  EventLoop& loop_;
  FencedLog& log_;
  Administration& administration_;
  const LeaderOptions& options_;
  Resolver& resolver_;
  ArchiveReplay archive_replay_{resolver_};
  ReplySender send_reply_;
  const CommitPoint& commit_point_;
  Instant history_origin_;  // When history time would have been zero.
  bool is_stopped_ = false;
  Version recorded_publication_version_ = 0;  // Of the last import that this leader has recorded as system rows.
  std::set<std::uint64_t> recorded_staged_job_ids_;
  bool needs_batch_ = false;
  bool was_backlog_full_ = false;  // At the end of the last form_batches.

  std::deque<PendingRequest> membership_requests_;  // They do not wait behind queue_.
  std::deque<PendingRequest> queue_;                // In the order of their decisions.
  FairQueue fair_queue_{queue_};
  std::unique_ptr<Timer> fair_queue_timer_ = loop_.create_timer([this] { schedule_batch(); });
  ActivationQueue activations_;
  RequestPrefetcher prefetcher_{queue_, resolver_};
  // Of the requests in the queues, the loaders, the reservations and the read checks.
  std::size_t waiting_count_ = 0;
  std::size_t waiting_bytes_ = 0;
  ClientLoader loader_;
  ClientLoader::LoadedClient loaded_client_;          // The last one that was taken; its requests have moved to queue_.
  std::size_t loaded_request_count_ = 0;              // The next one is taken after this many requests.
  std::vector<PendingRequest> lease_table_requests_;  // They wait for lease_loader_.
  LeaseLoader lease_loader_;
  LeaseExpiry lease_expiry_{resolver_.get_leases(), loop_.get_time()};
  Reservations reservations_{queue_, options_.reservation_delay_budget};
  std::unique_ptr<Timer> reservation_timer_ = loop_.create_timer([this] { expire_reservations(); });
  ReadCheckQueue read_checks_{loop_, resolver_, options_,
                              std::bind_front(&CommitPipeline::release_checked_requests, this)};
  Instant batch_start_time_;
  std::optional<Error> restore_refusal_;  // For the open batch.
  // Released after the open batch. An atomic decrement after each decision would wait for the cache misses of its
  // stores.
  std::vector<std::shared_ptr<RequestView>> decided_requests_;
  std::deque<Batch> batches_;
  std::size_t in_flight_bytes_ = 0;  // Of batches_.
  RecentBytes recently_committed_{kCongestionDelay};
  AppendWindow append_window_;
  std::deque<Validation> validations_;
  std::unique_ptr<Timer> batch_timer_;
  std::unique_ptr<Timer> history_timer_;

  HotKeys hot_keys_;
  LatencyHistogram queue_latency_;
  LatencyHistogram replication_latency_;
  std::uint64_t request_count_ = 0;
  std::uint64_t reply_count_ = 0;
  std::uint64_t committed_bytes_ = 0;
  std::uint64_t batch_count_ = 0;
  std::uint64_t commit_count_ = 0;
  std::uint64_t throttle_count_ = 0;
  std::uint64_t expired_lease_count_ = 0;
  std::map<ErrorCode, std::uint64_t> rejection_counts_;
};

}  // namespace tillerkv
