#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <optional>

#include "client/client_core.h"
#include "client/session/session_state.h"
#include "client/transaction/read_operation.h"
#include "client/transaction/run_call.h"
#include "client/transaction/run_progress.h"

namespace tillerkv::client {

Result<void> validate_commit_id(std::string_view client_id, std::uint64_t sequence);
std::unexpected<Error> make_unknown_outcome(const CommitId& id, const Error& cause);

struct PipelineCall;

// 8 bytes of a mutation's operand that the commit overwrites with a hash of its identity and `index`. They differ
// between commits as random bytes would, but are the same in a repetition of the commit, also by another process.
struct CommitToken {
  std::size_t offset;
  std::uint32_t index;
};

// A transaction or a snapshot: its writes, its reads and its commit.
// Writes are appended on the caller's thread. Everything else runs on the loop.
class TransactionState : public std::enable_shared_from_this<TransactionState> {
 public:
  using ReadCallback = std::move_only_function<void(Result<ReadResult>&&)>;
  using CommitCallback = std::move_only_function<void(const Result<Version>&)>;

  // `session` may be null. The timeout bounds each call, unless the transaction is an attempt of `run`.
  TransactionState(std::shared_ptr<ClientCore> core, std::shared_ptr<SessionState> session, const BeginOptions& options,
                   std::optional<RunProgress> run = std::nullopt)
      : core_(std::move(core)),
        session_(std::move(session)),
        timeout_(options.timeout),
        run_(std::move(run)),
        needs_confirmation_(!options.allow_stale) {}
  ~TransactionState();

  // Call on the loop. Pins `version` until the result is destroyed.
  static std::shared_ptr<TransactionState> create_snapshot(std::shared_ptr<ClientCore> core, Version version,
                                                           Timeout timeout, bool may_be_old);

  // Callable from any thread.

  ClientCore& get_core() const { return *core_; }
  const std::shared_ptr<ClientCore>& get_shared_core() const { return core_; }
  bool is_snapshot() const { return is_snapshot_; }
  // No commit follows the reads, so a node does not delay the first one for its backlog of commits.
  void bypass_admission() { needs_admission_ = false; }
  bool is_run_attempt() const { return run_.has_value(); }
  // Null unless this is an attempt of `run` in a cached session.
  const std::shared_ptr<PipelineCall>& get_call() const { return call_; }
  // Null unless this is an attempt of any other `run`.
  const std::shared_ptr<RunCall>& get_run_call() const { return run_call_; }
  // Requires is_run_attempt().
  AcceptedCall& get_acceptance() const;
  SessionPipeline& get_pipeline() const { return *session_->entry->pipeline; }
  Instant compute_deadline(std::optional<Timeout> timeout = std::nullopt) const;
  Result<void> add_mutation(const Mutation& mutation, std::optional<CommitToken> token = std::nullopt);
  Result<void> set_versionstamped_key(std::string_view key, std::uint32_t offset, std::string_view value,
                                      std::optional<CommitToken> token = std::nullopt);
  // `index` is from allocate_append_index.
  Result<void> append_row(std::string_view prefix, std::uint32_t index, std::string_view value,
                          std::optional<CommitToken> token = std::nullopt);
  Result<void> add_atomic_mutation(MutationType type, std::string_view key, std::int64_t number);
  Result<void> set_annotation(std::string_view annotation);
  Result<void> add_conflict_range(std::string_view begin, std::string_view end);
  std::uint32_t allocate_append_index() { return append_count_++; }
  // Returns the size of the packed mutations that a read starting now must see, or why it cannot start.
  Result<std::size_t> prepare_read(const ReadSet& reads);
  // ClientCore::start_operation for a read or watch. These start in the order of their calls, because `writes_` cannot
  // return to an earlier mutation offset.
  template <typename T, typename Start>
  Future<T> start_read_operation(Start start) {
    auto operation = [self = shared_from_this(), start = std::move(start)](Promise<T> promise) mutable {
      --self->unstarted_read_count_;
      start(self, std::move(promise));
    };
    return unstarted_read_count_++ == 0 ? core_->start_operation<T>(std::move(operation))
                                        : core_->start_operation<T, Ordering::ordered>(std::move(operation));
  }
  // Makes the commit fail with the first such `error`, unless the transaction is sealed. Returns `error`.
  Error record_invalid_call(Error error);
  // Count the reads whose results the caller awaits, which those of watches are not.
  void add_caller_read() { ++caller_read_count_; }
  void remove_caller_read() { --caller_read_count_; }
  bool has_caller_reads() const { return caller_read_count_ > 0; }
  // See detail::share_attempt. set_handle precedes the call of the function.
  void set_handle(const std::shared_ptr<Transaction>& handle) { handle_ = handle; }
  std::shared_ptr<Transaction> get_handle() const { return handle_.lock(); }
  // Returns get_handle() in a form that counts as an unfinished coroutine until it is destroyed.
  std::shared_ptr<void> register_coroutine();
  // The unfinished coroutines no longer count, because they may await a watch, which outlives the transaction.
  void unregister_coroutines();
  // Returns true, and makes the commit fail, if the function has returned and `token` of register_coroutine counts.
  bool refuse_unawaited_coroutine(const std::shared_ptr<void>& token);
  // Requires seal_transaction(). Makes the commit fail if a registered coroutine is unfinished.
  void check_coroutines();
  // Refuses further reads and writes. Returns false if they were refused already.
  bool seal_transaction();
  // A session that is closing refuses only the first call, because a later one may have to report a commit.
  Result<void> accept_commit(AcceptedCall& call, Instant deadline, bool is_first_call) const {
    const bool is_tracked = session_ && !session_->is_cached &&
                            (is_first_call || core_->is_lost_by_fork() || !session_->runs.is_refusing());
    return call.accept_call(core_, is_tracked ? session_ : nullptr, deadline);
  }
  // Requires seal_transaction(). Makes every later call of start_commit fail with `error`.
  void refuse_commit(Error error);
  Version get_snapshot_version() const { return snapshot_version_.load(std::memory_order_relaxed); }
  std::optional<CommitId> get_commit_id() const;
  std::optional<Result<Version>> get_commit_result() const;
  // The outcome of the run that this attempt has ended successfully.
  RunOutcome get_committed_outcome() const;
  // The result of a call of `commit`, for ClientCore::complete_after_close.
  Result<Version> get_result_after_close(const std::optional<CommitId>& caller_id) const;

  // Callable only on the loop.

  void start_read(ReadSet reads, std::size_t mutation_offset, Instant deadline, ReadCallback callback);
  // Requires seal_transaction(). `caller_id` has been validated.
  void start_commit(std::optional<CommitId> caller_id, Instant deadline, CommitCallback callback);
  // Requires seal_transaction(), and that the reads have ended. Makes the ranges of add_conflict_range count as reads.
  void merge_conflict_ranges();
  // True if the reads may see pending writes of the session, which no stored version has yet.
  bool has_cached_reads() const { return cached_reads_.has_value(); }
  // Passes the result of the commit to WatchSet::handle_commit_result.
  void defer_watch(std::uint64_t id) { deferred_watch_ids_.push_back(id); }

 private:
  friend class RunStep;
  friend class SessionPipeline;

  struct PendingRead {
    std::shared_ptr<TransactionState> transaction;
    ReadOperation operation;
    std::size_t mutation_offset;
    Instant deadline;
    ReadCallback callback;
  };
  // Who numbered a commit.
  enum class IdSource { pool, session, caller };

  // transaction_state.cpp
  Result<std::unique_lock<std::mutex>> lock_unsealed();
  Result<std::unique_lock<std::mutex>> lock_for_call();
  void fail_if_coroutine_is_unfinished();
  void confirm_version(std::unique_ptr<PendingRead> read);
  bool can_start_read(const PendingRead& read) const;
  void activate_read(std::unique_ptr<PendingRead> read);
  void continue_read(std::unique_ptr<PendingRead> read);
  void resume_blocked_reads();
  void handle_read_response(std::unique_ptr<PendingRead> read, Response& response);
  void finish_read(std::unique_ptr<PendingRead> read, Result<ReadResult>&& result);
  bool has_pending_reads() const { return active_read_count_ > 0 || !waiting_reads_.empty(); }
  // The commit of an invalid transaction fails whatever its reads return.
  bool must_wait_for_reads() const { return has_pending_reads() && (!write_error_ || run_); }
  // Runs `task` when no read is pending, or at `deadline`.
  void wait_for_reads(Instant deadline, Task task);

  // transaction_commit.cpp
  // The version after which a write to `read_ranges_` is a conflict.
  Version get_conflict_version() const;
  Result<void> check_commit_preconditions();
  // Also puts the read ranges in the order that a request needs.
  Result<void> check_size(const TransactionSize& mutation_size);
  // Requires a session. `sequence` is that of the caller, or 0. See CommitOrder.
  bool check_predecessors(std::uint64_t sequence);
  // Passes the result of the commit in progress to `callback`, or its state at `deadline`.
  void join_commit(Instant deadline, CommitCallback callback);
  void write_commit_tokens(std::string_view client_id, std::uint64_t sequence);
  void send_commit(std::optional<CommitId> caller_id, Instant deadline);
  void handle_commit_response(IdSource source, Response& response);
  // Sends VALIDATE, with the transaction's reads if `has_reads`, and passes the response to `callback`.
  void send_validation(bool has_reads, Instant deadline, RequestDispatcher::Callback callback);
  // Returns the result of a commit or validation, with the details of a rejection.
  static Result<Version> decode_commit_result(const Response& response);
  void record_commit_result(const Result<Version>& result);
  void finish_commit(const Result<Version>& result);
  void release_watches(bool is_committed);

  const std::shared_ptr<ClientCore> core_;
  const std::shared_ptr<SessionState> session_;
  const Timeout timeout_;
  std::optional<RunProgress> run_;
  std::shared_ptr<RunCall> run_call_;
  std::unique_ptr<Error> discard_error_;  // The caller was told this failure, so reads and commits repeat it.
  bool is_snapshot_ = false;
  bool needs_admission_ = true;
  bool needs_confirmation_;        // The first read must wait for a leader to confirm the newest version.
  Version confirmed_version_ = 0;  // That version.
  std::atomic<std::uint32_t> caller_read_count_ = 0;
  std::atomic<std::uint32_t> unstarted_read_count_ = 0;
  std::atomic<Version> snapshot_version_ = 0;
  std::atomic<std::uint32_t> append_count_ = 0;
  std::atomic<bool> has_refused_call_ = false;  // On any thread, because the transaction was sealed.
  std::weak_ptr<Transaction> handle_;

  // Guards the next group. The loop reads it freely once the transaction is sealed, as only the loop then writes it.
  mutable std::mutex mutex_;
  bool is_sealed_ = false;
  std::string mutations_;
  std::vector<CommitToken> commit_tokens_;  // With offsets in `mutations_`.
  std::string annotation_;
  TransactionSize mutation_size_;
  std::unique_ptr<ReadRanges> conflict_ranges_;
  // Precedes every commit that follows the first call of add_conflict_range. It applies if no read chooses a version.
  Version conflict_range_version_ = 0;
  std::unique_ptr<Error> write_error_;   // Of the first invalid call.
  std::weak_ptr<void> coroutine_token_;  // The registered coroutines own it.
  std::optional<CommitId> commit_id_;
  std::optional<Result<Version>> commit_result_;

  // Built only when a read follows a write; covers the packed mutations up to indexed_offset_.
  std::unique_ptr<WriteIndex> writes_;
  std::size_t indexed_offset_ = 0;
  ReadRanges read_ranges_;
  std::size_t active_read_count_ = 0;
  std::list<std::unique_ptr<PendingRead>> waiting_reads_;
  bool is_starting_reads_ = false;
  std::unique_ptr<Error> read_error_;  // The first.
  Task reads_finished_task_;
  DelayQueue::Handle reads_finished_timeout_;

  // Only for an attempt of `run` in a cached session.
  std::shared_ptr<PipelineCall> call_;
  bool has_turn_ = false;
  bool is_discarded_ = false;  // It may have read the writes of a rejected commit, so it cannot commit.
  // Replaces read_ranges_, unless the attempt reads only from the servers.
  std::optional<CachedReads> cached_reads_;
  // The attempt is not known to contend with other commits, so it may read rows that lack the newest ones.
  bool accepts_older_rows_ = false;
  bool is_choosing_snapshot_ = false;                        // The newest active read has no conflicts.
  std::vector<std::unique_ptr<PendingRead>> blocked_reads_;  // Active ones that wait for a pending commit (R3).

  std::vector<std::uint64_t> deferred_watch_ids_;
  CommitCallback commit_callback_;      // Set while a commit is in progress.
  std::uint64_t ordered_sequence_ = 0;  // Of that commit, once the session's CommitOrder awaits its ending.
  std::uint64_t order_position_ = 0;    // In that order.
  bool was_ordered_ = false;            // That order has known the caller's sequence.
  bool has_submitted_ = false;          // The reads have been given to a commit or validation.
  bool has_caller_id_ = false;          // The caller has chosen commit_id_.
  bool is_decided_ = false;
  bool is_outcome_unknown_ = false;
  bool is_request_pending_ = false;   // send_commit awaits its response.
  bool is_reported_unknown_ = false;  // Before that response. The outcome must then stay stored.
};

}  // namespace tillerkv::client
