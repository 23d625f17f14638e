// An attempt whose reads name over 256 versions and sequences runs again from the servers. A pipelined commit takes
// effect only if its predecessor has (I14):
//
//   C1    One function runs at a time, oldest call first, while fewer than pipeline_depth commits are pending.
//   C2    Each attempt commits under the next sequence. One that only reads, or fails, commits its reads alone.
//   C3    Replies are handled oldest first. A refused commit is resent unchanged, except that out_of_space fails one
//         that was never forwarded.
//   C4    A rejection discards that commit and all later ones. Their calls run again in order.
//   C5    A rejected attempt without writes is repeated from the servers, at the reply's version.
//   C6    outcome_discarded fails its call, but later commits stay pending.
//   C7    A begin transaction reads from the servers, and has one attempt. Caller-owned sequences are refused.
//   C8    After a conflict that delays later calls, they briefly share one reservation.
//   C9    If out_of_space refuses a commit without writes, the call reads the servers, and only validates its reads.
//   T1    At its timeout or cancellation, a call with pending writes fails with unknown_outcome, and any other with a
//         retryable error.
//   T2    A call that has returned never runs again, but its commit stays pending.
//   T3    After a fence, every call without a pending commit fails with session_fenced.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "client/session/pipeline_call.h"
#include "client/session/session_cache.h"
#include "client/transaction/transaction_state.h"

namespace tillerkv::client {

// Runs the calls of a cached session in order, and pipelines their commits (I14). Comments name the rules below.
// Use it only on the loop; the session's registry entry owns it.
//
// An input changes the state and calls `advance`, which alone continues callers' code, one step at a time. That code
// may therefore call any method.
//
// HostedActor overrides the virtual methods, because it has a session only while it commits.
class SessionPipeline : public std::enable_shared_from_this<SessionPipeline>, private CachedRange::Listener {
 public:
  using CallPointer = std::shared_ptr<PipelineCall>;

  // Starts to load `ranges`, while the session is being opened. If that fails, call free_cache.
  SessionPipeline(ClientCore& core, std::vector<CacheRange> ranges, std::size_t depth);
  virtual ~SessionPipeline() = default;

  // Precedes every call. Runs `task` when no range is loading, or at `deadline`.
  void attach_session(const std::shared_ptr<SessionState>& session, Instant deadline, Task task);
  // Later reads go to the servers.
  void free_cache();
  // Call when the application has read the session's `written` event.
  void resume_notifications();

  // Callable from any thread. Returns the first attempt of a new call.
  static std::shared_ptr<TransactionState> begin_run(const std::shared_ptr<SessionState>& session, Timeout timeout);
  // The same for any pipeline. On the loop, `enqueue(const CallPointer&)` must pass the call to add_call or to
  // refuse_call. `session` may be null.
  template <typename Enqueue>
  static std::shared_ptr<TransactionState> begin_call(const std::shared_ptr<ClientCore>& core,
                                                      const std::shared_ptr<SessionState>& session, Timeout timeout,
                                                      Enqueue enqueue);
  // Callable from any thread. Returns the first attempt of a call that has failed with `error`.
  static std::shared_ptr<TransactionState> begin_failed_call(const std::shared_ptr<ClientCore>& core, Error error);
  void add_call(const CallPointer& call);
  static void refuse_call(PipelineCall& call, Error error);
  // These implement the methods of Transaction. `attempt` is sealed.
  static void finish_attempt(const std::shared_ptr<TransactionState>& attempt, bool has_function_failed,
                             PipelineCall::StepPromise promise);
  static void wait_for_run_end(PipelineCall& call, Promise<void> promise);
  static void abandon_run(const CallPointer& call);
  // The result of wait_for_run_end, for ClientCore::complete_after_close.
  static Result<void> get_result_after_close(const PipelineCall& call);
  // Ends with TransactionState::finish_commit. After unknown_outcome, waits for the same commit again, which requires
  // that the pipeline has not stopped.
  void commit_transaction(const std::shared_ptr<TransactionState>& transaction, Instant deadline);
  // Leaves the acknowledgement of `sequence` to the caller. Returns false unless its commit is pending.
  bool keep_outcome(std::uint64_t sequence);

  // Implements Session::get_cached_snapshot.
  void create_snapshot(Instant deadline, Promise<CachedSnapshot> promise);

  // Refuses further calls. Once all have returned, stops resending, frees the cache, and closes the registry entry.
  void close();
  // Those that have not returned.
  std::vector<CallPointer> list_unfinished_calls() const;
  // True once `close` has taken effect.
  bool is_stopped() const { return is_stopped_; }
  // Does whatever has become possible, also by a change to the registry entry.
  void advance();

 protected:
  // A row that must be unchanged since `version` when a commit lands.
  struct FenceRead {
    std::string_view key;
    Version version;
  };

  explicit SessionPipeline(ClientCore& core, std::size_t depth) : core_(core), depth_(depth) {}

  // Returns the error with which the calls without a pending commit fail now.
  virtual Result<void> check_waiting_calls() const { return SessionRegistry::check_session(entry_); }
  // If this returns false, `call` waits for a later `advance`.
  virtual bool prepare_attempt(PipelineCall& /*call*/) { return true; }
  // Makes entry_ valid for the attempt that has ended. If this returns false, it waits for submit_running_attempt.
  virtual bool acquire_session() { return true; }
  // Returns false if the attempt that has ended must run again instead of committing.
  virtual bool can_commit() const { return check_waiting_calls().has_value(); }
  // Requires can_commit().
  virtual std::optional<FenceRead> get_fence_read() const { return std::nullopt; }
  // A step of `advance`.
  virtual bool release_session() { return false; }
  // `version` is that of the reply. Returns true if the call runs again although `error` is not retryable.
  virtual bool handle_rejection(const Error& /*error*/, Version /*version*/) { return false; }
  // Ends each `advance`.
  virtual void finish_advance();
  virtual void report_foreign_write();

  bool has_calls(PipelineCall::Stage stage) const { return !calls_[std::to_underlying(stage)].empty(); }
  bool has_unfinished_calls() const;
  bool has_pending_commits() const { return !pending_commits_.empty(); }
  const CallPointer& get_running_call() const { return running_call_; }
  // Continues the call for which acquire_session has returned false.
  void submit_running_attempt();
  // Starts to load `ranges`. Requires that the cache has none.
  void load_cache(std::vector<CacheRange> ranges);
  // Frees the cache. The cached snapshots that wait for it fail with `error`.
  void unload_cache(const Error& error);
  SessionCache& get_cache() { return cache_; }
  ClientCore& get_core() const { return core_; }
  void set_entry(SessionRegistry::Handle entry) { entry_ = entry; }

 private:
  struct PendingCommit {
    std::uint64_t sequence = 0;
    bool has_mutations = false;
    Version read_version = 0;    // Of reads that it does not validate. They hold at this version, not at the commit's.
    Version server_version = 0;  // Of its newest read from the servers.
    // Null once the call has returned.
    CallPointer call;
    std::weak_ptr<TransactionState> transaction;
    std::uint64_t reservation_token = 0;
    bool is_reported_unknown = false;
    bool may_have_committed = false;
    std::uint64_t request_id = 0;  // Of the dispatcher's request, if it has one.
    std::unique_ptr<Error> last_refusal;
    // Its reply, which may arrive before those of older commits.
    std::optional<Result<Version>> result;
    Version known_version = 0;
    bool is_reserved = false;
    std::optional<std::string> hot_key;  // After a conflict; see find_queue_key.
    HotKeyQueues::Ticket ticket;         // Of an earlier call, whose turn ends with this commit.
  };

  // session_pipeline.cpp: the calls.
  void handle_range_change(CachedRange& range) override;
  void handle_range_write(Version version, const Mutation& mutation) override;
  void handle_range_load() override;
  void prefetch_state() const override { cache_.prefetch_overlay(); }
  static std::shared_ptr<TransactionState> create_call(const std::shared_ptr<ClientCore>& core,
                                                       const std::shared_ptr<SessionState>& session, Timeout timeout);
  void schedule_load_timeout(Instant time);
  // Each of these steps returns false if it has nothing to do.
  bool deliver_result();
  bool fail_unservable_call();
  bool resume_blocked_reads();
  bool start_attempt();
  void end_attempt(const CallPointer& call);
  // Unless `read_error` is null, the reads of the attempt fail with it.
  void discard_running_attempt(const Error* read_error);
  // `cause` is a timeout, a cancellation or the client's closing (T1).
  void interrupt_call(const CallPointer& call, Error cause);
  // Makes `call` the first to run again, after the backoff that `error` calls for.
  void retry_call(const CallPointer& call, const Error& error, const std::optional<std::string>& hot_key = {});
  // Delays the next attempt of `call` until its turn at `key`. No earlier call of the session may be unfinished,
  // because it could need a later turn.
  void enqueue_at_hot_key(const CallPointer& call, std::string_view key);
  void return_call(const CallPointer& call, Result<Version> result);
  void move_call(PipelineCall& call, PipelineCall::Stage stage, bool is_first = false);
  void stop_pipeline();

  // session_pipeline_commits.cpp
  void submit_attempt(const CallPointer& call);
  // Returns true if the attempt would overtake the runs that wait for a key. The call then runs again.
  bool defer_to_hot_key_queue(const CallPointer& call);
  void submit_commit(const CallPointer& call, bool has_reads, bool has_mutations);
  void encode_reads(TransactionState& attempt, bool has_reads, proto::CommitRequest& request);
  void validate_attempt(const CallPointer& call);
  void share_reservation(PipelineCall& call, proto::CommitRequest& request);
  void send_commit(PendingCommit& commit, proto::Message message);
  PendingCommit* find_commit(std::uint64_t sequence);
  void handle_response(Response& response);
  bool handle_oldest_reply();
  void reject_commits(PendingCommit& rejected);
  // Ends the sequence of a commit that has left pending_commits_, and tells its transaction `result`.
  void finish_commit(PendingCommit& commit, const Result<Version>& result, bool is_recorded);

  // session_pipeline_snapshots.cpp
  struct SnapshotRequest;
  void update_snapshots(Version version, const Mutation& mutation);
  // The callers continue in a later task.
  void fail_snapshots(const Error& error);
  void complete_ready_snapshots();
  static void complete_snapshot(SnapshotRequest& request);

  ClientCore& core_;
  SessionRegistry::Handle entry_;  // Valid until is_stopped_.
  std::weak_ptr<SessionState> session_;
  const std::size_t depth_;
  SessionCache cache_;
  // The calls that need an attempt, in call order; those with a pending commit; those whose callers have not been told.
  std::array<PipelineCall::List, 3> calls_;
  // The waiting call whose function is running, or whose reads are ending. Its attempt may have been discarded.
  CallPointer running_call_;
  std::list<PendingCommit> pending_commits_;  // With consecutive sequences.
  // Until contention_end_, the commits request one reservation with this token (C8).
  std::uint64_t shared_token_ = 0;
  Instant contention_end_{};
  std::vector<std::shared_ptr<SnapshotRequest>> snapshot_requests_;  // Those that wait for a range.
  Task loaded_task_;
  DelayQueue::Handle load_timeout_;
  bool has_unblocked_reads_ = false;
  bool is_paused_ = false;  // As the listener of some shared range.
  bool is_advancing_ = false;
  bool is_closing_ = false;
  bool is_stopped_ = false;
};

template <typename Enqueue>
std::shared_ptr<TransactionState> SessionPipeline::begin_call(const std::shared_ptr<ClientCore>& core,
                                                              const std::shared_ptr<SessionState>& session,
                                                              Timeout timeout, Enqueue enqueue) {
  std::shared_ptr<TransactionState> attempt = create_call(core, session, timeout);
  const CallPointer& call = attempt->get_call();
  if (call->stage == PipelineCall::Stage::returned) return attempt;
  const ClientCore::LoopLock lock = core->try_lock_loop();
  call->turn_future = core->start_operation<void, Ordering::ordered>(
      [call, enqueue = std::move(enqueue)](Promise<void> promise) mutable {
        call->turn_promise = std::move(promise);
        enqueue(call);
      },
      [call, &closed_core = *core](const Promise<void>& promise) {
        call->acceptance.finish_call({});
        promise.set_result(std::unexpected(closed_core.get_closed_error()));
      });
  return attempt;
}

}  // namespace tillerkv::client
