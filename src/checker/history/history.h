// What clients sent and received, and what the log replicas reported as committed.
// A history must hold every write to the keys that it reads, and these keys must be absent at its start.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace tillerkv::checker {

// Nanoseconds on a clock that all recorders share, up to History::clock_uncertainty.
using Time = std::int64_t;
using Rows = std::vector<std::pair<std::string, std::string>>;

// True for a sequence that a session has assigned, rather than a caller.
constexpr bool is_session_sequence(std::uint64_t sequence) { return sequence > std::uint64_t{1} << 63; }

// True for a client ID of an actor host, whose acknowledgements concern only one sequence each.
constexpr bool is_pooled_id(std::string_view client_id) { return client_id.starts_with("~host/"); }

// The numbers of all enumerators in this file are part of the file format.
enum class OperationKind : std::uint8_t {
  get,
  get_range,
  set,
  clear,
  clear_range,
  add,
  set_versionstamped_key,
  set_max,
  set_min
};

// A write, or a successful read with its result.
struct Operation {
  OperationKind kind = OperationKind::get;
  std::string key;                   // For a range: its begin.
  std::string end;                   // get_range, clear_range.
  std::optional<std::string> value;  // get: the result. set, set_versionstamped_key: the argument.
  std::int64_t delta = 0;            // add, set_max, set_min: the operand.
  std::uint32_t offset = 0;          // set_versionstamped_key.
  std::uint32_t limit = 0;           // get_range; 0 for no limit.
  bool is_reverse = false;           // get_range.
  Rows rows;                         // get_range: the result.

  bool is_write() const { return kind != OperationKind::get && kind != OperationKind::get_range; }
  bool operator==(const Operation&) const = default;
};

// Operations in program order. They are packed, because a history holds tens of millions.
struct OperationList {
  std::string bytes;

  void append_operation(const Operation& operation);
  // Throws std::runtime_error if `bytes` is malformed.
  std::vector<Operation> parse_operations() const;
};

enum class EventKind : std::uint8_t {
  transaction,      // One attempt, from its first operation to the result of its commit.
  strict_snapshot,  // snapshot(), and the reads through it. It succeeds if snapshot() does.
  // A stale snapshot or one at an explicit version, through the completion of its reads; or a strict one's failed
  // reads.
  leaderless_snapshot,
  get_outcome,
  acknowledge_outcomes,
  open_session,
  // An injected fault that exceeds the tolerated set from `invocation` to `completion`. P5 does not apply during it.
  excess_fault,
  wait_until_fenced,
  // A watch of the key that `operations` has read. On success, the value must differ at `version`.
  watch,
  // get_cached_snapshot, and the reads through it. `sequence` is the session's last_committed_sequence at the call.
  cached_snapshot,
  // At `version`, the directory names `lease_id` as the owner of `actor_id`.
  actor_owner,
};

enum class Outcome : std::uint8_t {
  // A transaction committed, get_outcome reported a commit, or another call succeeded.
  // A read-only transaction may have `version` 0, if `run` returned an application error that its reads caused.
  succeeded,
  // The commit has not taken effect and never will: a retryable error, session_fenced, or such a result of get_outcome.
  // For open_session: a retryable error.
  rejected,
  // The call failed and says nothing about the commit.
  unknown,
  // The transaction was never submitted for commit.
  abandoned,
  // sequence_reused. `version` is that of the original commit, or 0 if that was rejected.
  reused,
  // outcome_discarded.
  discarded,
};

struct Event {
  EventKind kind = EventKind::transaction;
  Outcome outcome = Outcome::unknown;
  Time invocation = 0;
  Time completion = 0;
  // The version at which `operations` read; 0 if there was no read.
  std::uint64_t snapshot_version = 0;
  // The commit version, or a read-only transaction's position in the serial order. For a rejected transaction: the
  // winning version that its conflict named, or 0.
  std::uint64_t version = 0;
  // Events with the same client_id and sequence concern one commit. A transaction with sequence 0 has no other copy.
  // For open_session, `sequence` is the session's last_committed_sequence.
  std::string client_id;
  std::uint64_t sequence = 0;
  // Chosen by the recorder, unique per client_id: links open_session to the session's transactions. 0 outside one.
  std::uint64_t session_id = 0;
  // For counterexamples only: the action, the error or the fault.
  std::string label;
  OperationList operations;
  bool is_fenced = false;  // The call failed with session_fenced, or wait_until_fenced succeeded.
  // Ascends in the call order of a cached session, and is the same in all attempts of one call. 0 outside that order.
  std::uint64_t call_index = 0;
  // An attempt of `run` in a cached session. It has no snapshot_version, and its reads must hold only if it takes
  // effect.
  bool has_cached_reads = false;
  // The leader rejected this copy of a write commit with transaction_too_old, for its reads at `snapshot_version`.
  bool is_too_old = false;
  std::string annotation;
  // open_session: its options, and the generation that it has opened.
  std::uint64_t lease_id = 0;
  std::uint64_t expected_owner_id = 0;
  std::uint64_t generation = 0;
  // A call through the actor host with `lease_id`. Its session_id stands for the host and the actor.
  std::string actor_id;
  // With a request ID: the result that the function has returned, or that the call has found stored.
  std::string request_id;
  std::optional<std::string> request_result;
};

// What a call has shown of an owner lease, or may do to it.
struct LeaseFact {
  enum class Kind : std::uint8_t {
    is_live,      // At some time after `time`.
    has_ended,    // By `time`.
    may_end,      // From `time` on, a call may end it, or its holder does not renew it.
    may_release,  // From `time` on, the session `session_id` is closing.
  };

  Kind kind = Kind::is_live;
  Time time = 0;
  std::uint64_t lease_id = 0;
  std::uint64_t session_id = 0;
  std::string label;
};

struct AnnotatedCommit {
  std::uint64_t version = 0;
  std::string client_id;
  std::string annotation;
};

// A record that a log replica reported as committed. One record may be reported any number of times.
struct CommittedRecord {
  std::string replica;
  std::uint64_t epoch = 0;
  std::uint64_t index = 0;
  std::uint64_t hash = 0;          // Of the record's bytes.
  std::uint64_t last_version = 0;  // The newest version after the record; 0 in the files of earlier releases.
  std::uint64_t commit_time_ms = 0;
  std::vector<AnnotatedCommit> annotated_commits;
};

// The label of the transaction event that stands for an import: a clear_range, and then a set for each row.
inline constexpr std::string_view kImportLabel = "import";

struct FeedChange {
  std::uint64_t version = 0;
  std::uint64_t commit_time_ms = 0;
  std::string client_id;
  std::string annotation;
  OperationList writes;  // An import is a clear_range.
  bool is_import = false;
};

// What a change feed of [begin, end) has yielded while its cursor moved from after_version to `version`.
struct FeedBatch {
  std::string begin;
  std::string end;
  std::uint64_t after_version = 0;
  std::uint64_t version = 0;
  std::vector<FeedChange> changes;
};

// The order of events and of records does not matter.
struct History {
  std::deque<Event> events;
  std::deque<CommittedRecord> records;
  std::deque<LeaseFact> lease_facts;
  std::deque<FeedBatch> feed_batches;
  // Failures of the recording, after which evidence such as the final read may be missing.
  std::vector<std::string> errors;
  // The largest difference between the clocks of two recorders.
  Time clock_uncertainty = 0;
};

}  // namespace tillerkv::checker
