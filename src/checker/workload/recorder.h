// Wraps the calls of the public client, and adds each to the history.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "checker/workload/workload.h"

namespace tillerkv::checker {

// Records the successful reads of a snapshot or transaction. Await each call before the next.
class RecordedReader {
 public:
  explicit RecordedReader(Reader reader) : reader_(std::move(reader)) {}

  // Executes `reads` in one call, and yields them with their results.
  Future<std::vector<Operation>> read_batch(std::vector<Operation> reads);
  Future<std::optional<std::string>> get(std::string key);
  Future<Rows> get_range(std::string begin, std::string end, std::uint32_t limit = 0, bool is_reverse = false);

  const OperationList& get_operations() const { return operations_; }

 protected:
  OperationList& get_mutable_operations() { return operations_; }

 private:
  Reader reader_;
  OperationList operations_;
};

class RecordedTransaction : public RecordedReader {
 public:
  explicit RecordedTransaction(const Transaction& transaction)
      : RecordedReader(transaction), transaction_(transaction) {}

  void set(std::string key, std::string value);
  void clear(std::string key);
  void clear_range(std::string begin, std::string end);
  void add(std::string key, std::int64_t delta);
  void set_max(std::string key, std::int64_t value);
  void set_min(std::string key, std::int64_t value);
  void set_annotation(std::string annotation);
  // Sets the key that consists of `prefix` and the commit version.
  void set_versionstamped_key(const std::string& prefix, std::string value);

  // Executes `read` with ReadOptions::snapshot, and yields it with its result, without recording it.
  Future<Operation> read_without_conflict(Operation read) const;
  // Adds the conflict range of such a read. From then on it must hold like any other, and is recorded as one.
  void protect_read(const Operation& read);
  // A conflict of the transaction is then not compared with its reads.
  void mark_unrecorded_reads() { has_unrecorded_reads_ = true; }

  bool has_unrecorded_reads() const { return has_unrecorded_reads_; }
  const Transaction& get_transaction() const { return transaction_; }
  const std::string& get_annotation() const { return annotation_; }
  bool has_writes() const { return read_prefix_bytes_.has_value(); }
  // Returns the reads that precede the first write.
  OperationList get_initial_reads() const;

 private:
  void record_write(const Operation& write);

  Transaction transaction_;
  std::optional<std::size_t> read_prefix_bytes_;
  std::string annotation_;
  bool has_unrecorded_reads_ = false;
};

// Fails with a read's error, or with application_error.
using TransactionBody = std::function<Future<void>(RecordedTransaction&)>;

// A database, or a session that was opened through it.
struct Source {
  std::size_t database_index = 0;
  std::optional<Session> session;
  std::uint64_t session_id = 0;
  bool is_cached = false;
};

// The futures of this class never fail, unless stated. A `label` is a string literal.
class Recorder {
 public:
  Recorder(EventLoop& loop, std::vector<Database> databases, const WorkloadOptions& options, History& history);

  // Returns a number in [0, limit).
  std::uint64_t draw_below(std::uint64_t limit) { return loop_.draw_random() % limit; }
  bool draw_one_in(std::uint64_t count) { return draw_below(count) == 0; }
  Source draw_source() { return {.database_index = draw_below(databases_.size())}; }
  Duration draw_commit_timeout();
  // Returns a number above all that it has returned before.
  std::uint64_t create_serial_number() { return ++serial_number_; }
  Future<void> sleep_up_to(Duration limit);

  // Calls `run`, then resolves an unknown outcome.
  Future<void> run_transaction(Source source, const char* label, TransactionBody body);
  // Calls `run` of a cached session, and sometimes cancels it. Resolves an unknown outcome, and yields its sequence, or
  // 0.
  Future<std::uint64_t> run_cached_call(Source source, const char* label, TransactionBody body);
  // Records the result of a call whose last attempt, if any, is `attempt`, like run_cached_call.
  Future<std::uint64_t> finish_cached_call(Event event, Source source,
                                           const std::optional<RecordedTransaction>& attempt, Result<void> result);
  // Calls `begin` and `commit` once, then resolves an unknown outcome.
  Future<void> commit_transaction(Source source, const char* label, TransactionBody body);
  // Calls `begin` and `commit` with a caller-owned ID, and does not resolve the outcome.
  Future<Outcome> commit_copy(Source source, CommitId id, const char* label, TransactionBody body);
  // Calls `begin` and `commit` of a session. Yields the identity if the outcome is unknown, and does not resolve it.
  Future<std::optional<CommitId>> commit_once(Source source, const char* label, TransactionBody body, Duration timeout);
  // Commits a new transaction of a session under `id`, which belongs to another one. It must not take effect.
  Future<void> commit_colliding(Source source, CommitId id, const char* label, TransactionBody body);

  Future<Outcome> query_outcome(CommitId id, Duration timeout);
  // Repeats query_outcome until the outcome is known or the deadline has passed.
  Future<void> resolve_outcome(CommitId id);
  Future<Outcome> acknowledge_outcomes(CommitId id);
  Future<Outcome> delete_client(std::string client_id);
  // Fails if the call does.
  Future<Source> open_session(std::string client_id, SessionOptions options = {},
                              std::optional<std::size_t> database_index = {});
  // Repeats the call until it succeeds or the deadline has passed. Requires that a newer session has been opened.
  Future<void> wait_until_fenced(Source source);
  // Fails if `snapshot` or `body` does.
  Future<void> read_snapshot(Source source, const char* label, SnapshotOptions options,
                             std::function<Future<void>(RecordedReader&)> body);

  // Reads `ranges`, which the source's session caches. Records nothing if the call fails.
  Future<void> read_cached_snapshot(Source source, std::vector<CacheRange> ranges);

  // Reads and watches `key`, and calls `write`, which must change the value for good if it succeeds. Then waits for the
  // watch without a timeout, so that a lost notification keeps the action from ending.
  Future<void> watch_key(std::string key, std::function<Future<Outcome>()> write);

  // Returns a recent commit version that the source's database has received.
  std::optional<Version> draw_recent_version(const Source& source);
  void set_deadline(Instant deadline) { deadline_ = deadline; }
  // True once no further fault is injected.
  bool is_finishing() const { return deadline_ != Instant::max(); }
  // True after the deadline, or once a database is closed.
  bool is_expired() const { return is_closed_ || loop_.get_time() >= deadline_; }
  std::uint64_t get_commit_count() const { return commit_count_; }
  const Database& get_database(std::size_t index) const { return databases_[index]; }
  Outcome finish_event(Event event, Outcome outcome);
  void add_lease_fact(LeaseFact fact) { history_.lease_facts.push_back(std::move(fact)); }
  void add_feed_batch(FeedBatch batch) { history_.feed_batches.push_back(std::move(batch)); }
  void report_violation(const Error& error) { unexpected_error_ = unexpected_error_.value_or(error); }
  // The first error that no fault explains.
  const std::optional<Error>& get_unexpected_error() const { return unexpected_error_; }

  Event start_event(EventKind kind, const char* label, const CommitId& id = {}) const;
  void finish_transaction_event(Event event, const RecordedTransaction& transaction, Outcome outcome);

 private:
  Event start_transaction_event(const Source& source, const char* label) const;
  void note_error(Event& event, const Error& error);
  void note_unexpected_error(const Event& event, std::string_view description, const Error& error);
  // The application error of `run` counts as a read-only transaction, and the writes of `attempt` must not take effect.
  void record_application_error(Event event, const RecordedTransaction& attempt, const Error& error);
  Outcome record_commit(Event event, const Source& source, const RecordedTransaction& transaction,
                        const Result<Version>& result);

  EventLoop& loop_;
  std::vector<Database> databases_;
  const WorkloadOptions& options_;
  History& history_;
  std::vector<std::deque<Version>> recent_versions_;  // By database index.
  Instant deadline_ = Instant::max();
  bool is_closed_ = false;
  std::uint64_t commit_count_ = 0;
  std::uint64_t serial_number_ = 0;
  std::optional<Error> unexpected_error_;
};

}  // namespace tillerkv::checker

// Awaits `future`; ends the enclosing coroutine with its error, or declares `name` as a reference to its value.
#define AWAIT_OR_RETURN(name, future)                                              \
  auto name##_result = co_await (future);                                          \
  if (!name##_result) co_return std::unexpected(std::move(name##_result.error())); \
  [[maybe_unused]] auto& name = *name##_result  // NOLINT(bugprone-macro-parentheses)
