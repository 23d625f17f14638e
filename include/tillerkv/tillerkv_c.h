// The C API of libtillerkv.so. A function means what the C++ method of its name does; see docs/languages.md.
// All functions are thread-safe, and copy their arguments. The library's threads never call the application.
#ifndef TILLERKV_C_H
#define TILLERKV_C_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)
// NOLINTBEGIN(readability-identifier-naming)

// Names a database, session, transaction or other object, and keeps its database open. A handle is never 0 and never
// reused. A call with a released handle fails with TILLERKV_CLOSED.
typedef uint64_t tillerkv_handle;
// Releasing a handle twice does nothing. Releasing the last handle or future of a database blocks to close it.
void tillerkv_release_handle(tillerkv_handle handle);

// Nanoseconds. A negative timeout has already expired. The default is 30 s, unless a function states another.
typedef int64_t tillerkv_timeout;

enum {
  TILLERKV_DEFAULT_TIMEOUT = 0,
  TILLERKV_DEFAULT_MAX_ATTEMPTS = 5,
  TILLERKV_DEFAULT_PIPELINE_DEPTH = 16,
};

// Where a byte string is optional, NULL `data` means that it is absent.
typedef struct {
  const char* data;
  size_t size;
} tillerkv_bytes;

typedef struct {
  tillerkv_bytes client_id;
  uint64_t sequence;  // 0 if there is no commit ID.
} tillerkv_commit_id;

typedef struct {
  uint64_t id;
  tillerkv_bytes name;
  tillerkv_bytes value;
  bool is_live;
} tillerkv_lease_record;

// Errors

enum {
  TILLERKV_CONFLICT = 1,
  TILLERKV_TRANSACTION_TOO_OLD = 2,
  TILLERKV_ABORTED = 3,
  TILLERKV_FUTURE_VERSION = 4,
  TILLERKV_RANGE_LOST = 5,
  TILLERKV_RANGE_RESERVED = 6,
  TILLERKV_NO_LEADER = 10,
  TILLERKV_OVERLOADED = 11,
  TILLERKV_OUT_OF_SPACE = 12,
  TILLERKV_UNAVAILABLE = 13,
  TILLERKV_TIMEOUT = 14,
  TILLERKV_UNKNOWN_OUTCOME = 20,
  TILLERKV_OUTCOME_DISCARDED = 21,
  TILLERKV_SEQUENCE_REUSED = 22,
  TILLERKV_SESSION_FENCED = 23,
  TILLERKV_SESSION_OWNED = 24,
  TILLERKV_LEASE_ENDED = 25,
  TILLERKV_NOT_OWNER = 26,
  TILLERKV_INVALID_ARGUMENT = 30,
  TILLERKV_TOO_LARGE = 31,
  TILLERKV_PERMISSION_DENIED = 32,
  TILLERKV_WRONG_CLUSTER = 33,
  TILLERKV_PROTOCOL_ERROR = 34,
  TILLERKV_CLOSED = 35,
  TILLERKV_IO_ERROR = 40,
  TILLERKV_CORRUPTION = 41,
  TILLERKV_WRONG_SHARD = 42,
  TILLERKV_APPLICATION_ERROR = 50,
  TILLERKV_CANCELLED = 51,
};

typedef struct {
  uint32_t code;
  // True only if the transaction has not taken effect, and will not without another commit.
  bool is_retryable;
  const char* message;
  tillerkv_commit_id commit_id;  // For TILLERKV_UNKNOWN_OUTCOME and TILLERKV_SEQUENCE_REUSED.
  uint64_t version;              // Of the commit that won a conflict, or that first used the sequence.
  tillerkv_bytes conflict_begin;
  tillerkv_bytes conflict_end;
  tillerkv_lease_record owner;  // For TILLERKV_SESSION_OWNED and TILLERKV_NOT_OWNER. Without one, its `id` is 0.
} tillerkv_error;

// Returns a static string such as "unknown_outcome".
tillerkv_bytes tillerkv_get_error_name(uint32_t code);
// A function that returns tillerkv_error* returns NULL on success. This frees such a result, and accepts NULL.
void tillerkv_free_error(tillerkv_error* error);

// Futures

// An operation that has started. A function that returns one never returns NULL, and states what it yields: a number
// or a handle in `number`, or elements of one type.
typedef struct tillerkv_future tillerkv_future;

// Valid until its future is freed. The caller must release each handle in a result that it has retrieved.
typedef struct {
  const tillerkv_error* error;  // NULL on success.
  uint64_t number;
  const void* elements;
  size_t element_count;
} tillerkv_result;

// Returns NULL while the operation is in progress. In a forked child, an inherited operation fails with
// TILLERKV_CLOSED.
const tillerkv_result* tillerkv_get_result(tillerkv_future* future);
const tillerkv_result* tillerkv_wait_for_result(tillerkv_future* future);
// Asks the operation to end early with TILLERKV_CANCELLED. Retrieve the result afterwards: it may still be a success,
// or TILLERKV_UNKNOWN_OUTCOME for a run whose commit is pending. A cancelled read makes its transaction fail.
// tillerkv_commit, tillerkv_get_outcome, tillerkv_acknowledge_outcomes, tillerkv_delete_client, tillerkv_open_lease,
// tillerkv_open_actor_host and tillerkv_revoke_lease ignore the request. A cancelled close continues in the background.
void tillerkv_cancel_future(tillerkv_future* future);
// Must be the last call on `future`. Cancels a watch or another wait. A commit continues, and a failure of it that was
// never retrieved is written to standard error. A session, lease or host that was never retrieved is closed, and such a
// batch returns to its stream.
void tillerkv_free_future(tillerkv_future* future);

// Reports completed futures to an event loop. A forked child must create its own.
typedef struct tillerkv_notifier tillerkv_notifier;

// Returns NULL and sets errno if the process cannot get a descriptor.
tillerkv_notifier* tillerkv_create_notifier(void);
void tillerkv_free_notifier(tillerkv_notifier* notifier);
// The non-blocking descriptor is readable while the notifier has tokens. Only poll it.
int tillerkv_get_notifier_descriptor(const tillerkv_notifier* notifier);
// Adds `token` to the notifier when `future` completes, also if it was freed meanwhile. Returns false instead if it is
// already complete. Call at most once for a future.
bool tillerkv_request_notification(tillerkv_future* future, tillerkv_notifier* notifier, uint64_t token);
// Moves up to `capacity` tokens to `tokens`, and returns their count. With `is_blocking`, waits for at least one.
size_t tillerkv_take_notifications(tillerkv_notifier* notifier, uint64_t* tokens, size_t capacity, bool is_blocking);
// New tokens do not make the descriptor readable before the next tillerkv_take_notifications, which the caller must
// call promptly. Around tillerkv_finish_attempt, this passes a cached session's turn on without waking a thread.
void tillerkv_defer_notifications(tillerkv_notifier* notifier);

// Databases

// Zero selects the default of each field.
typedef struct {
  tillerkv_bytes cluster_id;
  tillerkv_bytes tls_directory;
  uint64_t cache_memory_bytes;
} tillerkv_connect_options;

typedef struct {
  uint64_t commit_attempt_count;
  uint64_t commit_count;
  uint64_t abort_count;
  uint64_t unknown_outcome_count;
  uint64_t resend_count;
  uint64_t connection_count;
} tillerkv_statistics;

// Yields a database at once.
tillerkv_future* tillerkv_connect(tillerkv_bytes addresses, tillerkv_connect_options options);
// Yields a snapshot. `version` may be NULL.
tillerkv_future* tillerkv_open_snapshot(tillerkv_handle database, const uint64_t* version, bool allow_stale,
                                        tillerkv_timeout timeout);
// Yields the commit version, or 0 if the sequence has not committed and never will.
tillerkv_future* tillerkv_get_outcome(tillerkv_handle database, tillerkv_commit_id commit_id, tillerkv_timeout timeout);
tillerkv_future* tillerkv_acknowledge_outcomes(tillerkv_handle database, tillerkv_commit_id commit_id,
                                               tillerkv_timeout timeout);
tillerkv_future* tillerkv_delete_client(tillerkv_handle database, tillerkv_bytes client_id, tillerkv_timeout timeout);
// Yields one tillerkv_statistics at once.
tillerkv_future* tillerkv_get_statistics(tillerkv_handle database);
// By default, only the timeouts of the earlier calls bound these two. The second blocks.
tillerkv_future* tillerkv_finish_calls(tillerkv_handle database, tillerkv_timeout timeout);
tillerkv_error* tillerkv_close_database(tillerkv_handle database, tillerkv_timeout timeout);

// Reads. `reader` is a transaction or a snapshot. The first three functions also take a cached snapshot, and then
// yield at once. With `is_snapshot`, a read causes no conflict.

// The first `limit` rows (0: all) of [begin, end).
typedef struct {
  tillerkv_bytes begin;
  tillerkv_bytes end;
  uint32_t limit;
  bool is_reverse;
} tillerkv_range;

typedef struct {
  tillerkv_bytes key;
  tillerkv_bytes value;
} tillerkv_row;

typedef struct {
  const tillerkv_row* rows;
  size_t row_count;
} tillerkv_rows;

// Has one element for each requested key and range.
typedef struct {
  const tillerkv_bytes* values;
  const tillerkv_rows* ranges;
} tillerkv_read_result;

// Yields one optional tillerkv_bytes.
tillerkv_future* tillerkv_get(tillerkv_handle reader, tillerkv_bytes key, bool is_snapshot);
// Yields tillerkv_row elements.
tillerkv_future* tillerkv_get_range(tillerkv_handle reader, tillerkv_range range, bool is_snapshot);
// Yields one tillerkv_read_result.
tillerkv_future* tillerkv_read(tillerkv_handle reader, const tillerkv_bytes* keys, size_t key_count,
                               const tillerkv_range* ranges, size_t range_count, bool is_snapshot);
// Yields an iterator at once.
tillerkv_future* tillerkv_iterate_range(tillerkv_handle reader, tillerkv_bytes begin, tillerkv_bytes end,
                                        bool is_reverse, bool is_snapshot);
// Yields the next tillerkv_row elements, or none at the end of the range. A cancellation releases the iterator, and
// so does tillerkv_free_future if the page was never retrieved.
tillerkv_future* tillerkv_read_page(tillerkv_handle iterator);
// These yield a version. By default they have no timeout.
tillerkv_future* tillerkv_watch(tillerkv_handle reader, tillerkv_bytes key, tillerkv_timeout timeout);
tillerkv_future* tillerkv_watch_range(tillerkv_handle reader, tillerkv_bytes begin, tillerkv_bytes end,
                                      tillerkv_timeout timeout);
// Returns the version that a reader or a cached snapshot reads at, or 0 if it has none.
uint64_t tillerkv_get_read_version(tillerkv_handle reader);
// Yields one tillerkv_bytes at once.
tillerkv_future* tillerkv_get_prefix_end(tillerkv_bytes prefix);

// Transactions. `source` is a database or a session. The commit repeats the error of a write.

// Yields a transaction at once.
tillerkv_future* tillerkv_begin(tillerkv_handle source, bool allow_stale, tillerkv_timeout timeout);
tillerkv_error* tillerkv_set(tillerkv_handle transaction, tillerkv_bytes key, tillerkv_bytes value);
tillerkv_error* tillerkv_clear(tillerkv_handle transaction, tillerkv_bytes key);
tillerkv_error* tillerkv_clear_range(tillerkv_handle transaction, tillerkv_bytes begin, tillerkv_bytes end);
tillerkv_error* tillerkv_add(tillerkv_handle transaction, tillerkv_bytes key, int64_t delta);
tillerkv_error* tillerkv_set_max(tillerkv_handle transaction, tillerkv_bytes key, int64_t value);
tillerkv_error* tillerkv_set_min(tillerkv_handle transaction, tillerkv_bytes key, int64_t value);
tillerkv_error* tillerkv_set_versionstamped_key(tillerkv_handle transaction, tillerkv_bytes key, uint32_t offset,
                                                tillerkv_bytes value);
tillerkv_error* tillerkv_append_row(tillerkv_handle transaction, tillerkv_bytes prefix, tillerkv_bytes value);
tillerkv_error* tillerkv_set_annotation(tillerkv_handle transaction, tillerkv_bytes annotation);
tillerkv_error* tillerkv_add_read_conflict_range(tillerkv_handle transaction, tillerkv_bytes begin, tillerkv_bytes end);
void tillerkv_invalidate_transaction(tillerkv_handle transaction, tillerkv_bytes reason);
// Yields the commit version. `commit_id` may be NULL. The default timeout is that of tillerkv_begin.
// The commit fails if the result of one of the transaction's reads has not been retrieved.
tillerkv_future* tillerkv_commit(tillerkv_handle transaction, const tillerkv_commit_id* commit_id,
                                 tillerkv_timeout timeout);
// Yields one tillerkv_commit_id at once.
tillerkv_future* tillerkv_get_commit_id(tillerkv_handle transaction);

// Runs. `record` is 0, or a handle from tillerkv_create_record.

typedef struct {
  bool is_known;  // False while the run is in progress, or if it ended with its commit pending.
  bool is_committed;
  tillerkv_commit_id commit_id;
  uint64_t version;
} tillerkv_run_outcome;

// Returns false to write nothing. It must not release `transaction`.
typedef bool (*tillerkv_transaction_function)(tillerkv_handle transaction, void* context);

// Blocks: calls `function` on this thread, commits, and repeats both after a rejection. Fails with
// TILLERKV_APPLICATION_ERROR if `function` has returned false and its reads were current.
tillerkv_error* tillerkv_run(tillerkv_handle source, tillerkv_transaction_function function, void* context,
                             tillerkv_handle record, tillerkv_timeout timeout);

// The steps of tillerkv_run, for a caller that must not block. The first fixes the run's position in a cached session's
// order, and yields the transaction of the first attempt when the function may start.
tillerkv_future* tillerkv_begin_run(tillerkv_handle source, tillerkv_handle record, tillerkv_timeout timeout);
// Yields the transaction of the next attempt, or 0 if the function's own result is final. Cancels the watches of
// `attempt` unless it has committed. Freeing the future with an unretrieved next attempt fails the run.
tillerkv_future* tillerkv_finish_attempt(tillerkv_handle attempt, bool has_function_failed);
// Completes when the run ends, with the error of its last step, also while its function is running, as at the timeout.
// Call at most once for a run, on any attempt. Cancelling the future cancels the run.
tillerkv_future* tillerkv_wait_for_run_end(tillerkv_handle attempt);
// Cancels the run while its function is running. tillerkv_finish_attempt then yields the error.
void tillerkv_abandon_run(tillerkv_handle attempt);

tillerkv_handle tillerkv_create_record(void);
// Yields one tillerkv_run_outcome at once.
tillerkv_future* tillerkv_get_run_outcome(tillerkv_handle record);

// Sessions

typedef struct {
  tillerkv_bytes client_id;
  const tillerkv_bytes* cache_bounds;  // `begin` and `end` of each cached range.
  size_t cache_range_count;
} tillerkv_session_request;

typedef struct {
  uint64_t pipeline_depth;  // Normally TILLERKV_DEFAULT_PIPELINE_DEPTH.
  tillerkv_handle lease;    // May be 0.
  uint64_t expected_owner;
  tillerkv_timeout timeout;
} tillerkv_session_options;

enum { TILLERKV_EVENT_FENCED = 1, TILLERKV_EVENT_WRITTEN = 2 };

typedef struct {
  tillerkv_handle handle;  // 0 if `error` is set.
  tillerkv_bytes client_id;
  uint64_t generation;
  bool has_cache_ranges;
  const tillerkv_error* error;  // Only from tillerkv_open_sessions.
  uint32_t event_kind;          // Only from tillerkv_read_session_events.
} tillerkv_session;

// Yields one tillerkv_session.
tillerkv_future* tillerkv_open_session(tillerkv_handle database, tillerkv_session_request request,
                                       tillerkv_session_options options);
// These two yield a stream of tillerkv_session at once.
tillerkv_future* tillerkv_open_sessions(tillerkv_handle database, const tillerkv_session_request* requests,
                                        size_t request_count, tillerkv_session_options options);
tillerkv_future* tillerkv_read_session_events(tillerkv_handle database);
// Yields the next elements of a stream, or none at its end. By default it has no timeout. A timeout or a cancellation
// loses no element. Releasing the stream ends it.
tillerkv_future* tillerkv_read_batch(tillerkv_handle stream, tillerkv_timeout timeout);
uint64_t tillerkv_get_last_committed_sequence(tillerkv_handle session);
// Yields a cached snapshot. The default timeout is 1 s.
tillerkv_future* tillerkv_get_cached_snapshot(tillerkv_handle session, tillerkv_timeout timeout);
// By default it has no timeout.
tillerkv_future* tillerkv_wait_until_fenced(tillerkv_handle session, tillerkv_timeout timeout);
tillerkv_future* tillerkv_close_session(tillerkv_handle session, tillerkv_timeout timeout);

// Owner leases

// Zero selects the default of each field.
typedef struct {
  tillerkv_timeout ttl;  // Default: 2 s.
  tillerkv_bytes value;
  bool has_manual_renewal;
  tillerkv_timeout timeout;
} tillerkv_lease_options;

// Yields a lease, and its tillerkv_lease_record.
tillerkv_future* tillerkv_open_lease(tillerkv_handle database, tillerkv_bytes name, tillerkv_lease_options options);
tillerkv_error* tillerkv_renew_lease(tillerkv_handle lease);
bool tillerkv_is_lease_confirmed(tillerkv_handle lease);
// By default these two have no timeout.
tillerkv_future* tillerkv_wait_until_ended(tillerkv_handle lease, tillerkv_timeout timeout);
tillerkv_future* tillerkv_wait_until_unconfirmed(tillerkv_handle lease, tillerkv_timeout timeout);
tillerkv_future* tillerkv_close_lease(tillerkv_handle lease, tillerkv_timeout timeout);
tillerkv_future* tillerkv_revoke_lease(tillerkv_handle database, uint64_t lease_id, tillerkv_timeout timeout);
// Yields tillerkv_lease_record elements.
tillerkv_future* tillerkv_list_leases(tillerkv_handle database, tillerkv_timeout timeout);
// Yields a stream of tillerkv_lease_record at once.
tillerkv_future* tillerkv_watch_leases(tillerkv_handle database);
// Yields one tillerkv_lease_record, or none.
tillerkv_future* tillerkv_get_owner(tillerkv_handle database, tillerkv_bytes client_id, tillerkv_timeout timeout);
// Yields client IDs as tillerkv_bytes. Part 0 of 1 has all of them.
tillerkv_future* tillerkv_list_sessions(tillerkv_handle database, uint64_t lease_id, uint32_t part_index,
                                        uint32_t part_count, tillerkv_timeout timeout);

// Actor hosts

// Zero selects the default of each field.
typedef struct {
  tillerkv_bytes value;
  tillerkv_timeout ttl;           // Default: 2 s.
  tillerkv_timeout idle_timeout;  // Default: 300 s.
  const tillerkv_bytes* cache_prefixes;
  size_t cache_prefix_count;
  tillerkv_bytes request_prefix;  // Optional.
  uint64_t request_history;
  uint64_t max_pool_size;
  uint64_t pipeline_depth;
  tillerkv_timeout timeout;
} tillerkv_host_options;

enum {
  TILLERKV_HOST_EVENT_DEACTIVATED = 1,
  TILLERKV_HOST_EVENT_WRITTEN = 2,
  TILLERKV_HOST_EVENT_UNCONFIRMED = 3,
  TILLERKV_HOST_EVENT_CONFIRMED = 4,
  TILLERKV_HOST_EVENT_ENDED = 5,
};

typedef struct {
  uint32_t kind;
  tillerkv_bytes actor_id;  // Optional.
} tillerkv_host_event;

typedef struct {
  uint64_t group_count;
  uint64_t active_actor_count;
  uint64_t pool_size;
  uint64_t call_count;
  uint64_t cached_call_count;
} tillerkv_host_statistics;

typedef struct {
  tillerkv_lease_record lease;
  uint32_t group_count;
  bool is_draining;
} tillerkv_host_record;

// Yields a host, and its tillerkv_lease_record.
tillerkv_future* tillerkv_open_actor_host(tillerkv_handle database, tillerkv_bytes actor_set, tillerkv_bytes name,
                                          tillerkv_host_options options);
// Yields a `source` for tillerkv_run and tillerkv_begin_run at once. `request_id` is optional. With one, each attempt
// must start with tillerkv_find_request_result. Unless that yields a result, which is then the call's, the attempt does
// its work and ends with tillerkv_store_request_result.
tillerkv_future* tillerkv_create_actor_call(tillerkv_handle host, tillerkv_bytes actor_id, tillerkv_bytes request_id,
                                            const tillerkv_bytes* prefetch_keys, size_t prefetch_key_count);
// Yields one optional tillerkv_bytes, or none. After an error, the function must fail.
tillerkv_future* tillerkv_find_request_result(tillerkv_handle attempt);
// `result` is optional.
tillerkv_error* tillerkv_store_request_result(tillerkv_handle attempt, tillerkv_bytes result);
// Yields a cached snapshot. The default timeout is 1 s.
tillerkv_future* tillerkv_get_actor_snapshot(tillerkv_handle host, tillerkv_bytes actor_id, tillerkv_timeout timeout);
tillerkv_error* tillerkv_deactivate_actor(tillerkv_handle host, tillerkv_bytes actor_id);
// These two yield at once: a stream of tillerkv_host_event; one tillerkv_host_statistics.
tillerkv_future* tillerkv_read_host_events(tillerkv_handle host);
tillerkv_future* tillerkv_get_host_statistics(tillerkv_handle host);
tillerkv_future* tillerkv_drain_host(tillerkv_handle host, tillerkv_timeout timeout);
tillerkv_future* tillerkv_close_host(tillerkv_handle host, tillerkv_timeout timeout);
// Yields one tillerkv_lease_record, or none.
tillerkv_future* tillerkv_locate_actor(tillerkv_handle database, tillerkv_bytes actor_set, tillerkv_bytes actor_id,
                                       tillerkv_timeout timeout);
// Yields tillerkv_host_record elements.
tillerkv_future* tillerkv_list_actor_hosts(tillerkv_handle database, tillerkv_bytes actor_set,
                                           tillerkv_timeout timeout);

// Queues. To consume, repeat tillerkv_claim_messages until it yields nothing. For each claim, run a function that
// handles the result of tillerkv_take_message. If that run fails, call tillerkv_release_claim.

typedef struct {
  tillerkv_bytes value;
  tillerkv_bytes message_id;  // Optional.
  uint32_t attempt_count;
} tillerkv_message;

// `deliver_at_ms` is Unix time in milliseconds, or 0. `message_id` is optional.
tillerkv_error* tillerkv_enqueue(tillerkv_handle transaction, tillerkv_bytes queue, tillerkv_bytes value,
                                 int64_t deliver_at_ms, tillerkv_bytes message_id);
tillerkv_error* tillerkv_cancel_message(tillerkv_handle transaction, tillerkv_bytes queue, tillerkv_bytes message_id);
// Yields a consumer at once. A claim expires after `timeout`.
tillerkv_future* tillerkv_create_consumer(tillerkv_handle source, tillerkv_bytes queue, uint32_t max_attempts,
                                          uint32_t concurrency, tillerkv_timeout timeout);
// Waits for messages that are due, and yields their claims as tillerkv_bytes. Yields none after a cancellation, or once
// the source is closed.
tillerkv_future* tillerkv_claim_messages(tillerkv_handle consumer);
// Yields one tillerkv_message, or none if the claim is outdated.
tillerkv_future* tillerkv_take_message(tillerkv_handle consumer, tillerkv_handle transaction, tillerkv_bytes claim);
// Waits through outages. A cancellation stops the consumer, and ends that wait within the default timeout.
tillerkv_future* tillerkv_release_claim(tillerkv_handle consumer, tillerkv_bytes claim);

// Change feeds

enum {
  TILLERKV_MUTATION_SET,
  TILLERKV_MUTATION_CLEAR,
  TILLERKV_MUTATION_CLEAR_RANGE,
  TILLERKV_MUTATION_ADD,
  TILLERKV_MUTATION_SET_MAX,
  TILLERKV_MUTATION_SET_MIN,
  TILLERKV_MUTATION_IMPORT,
};

typedef struct {
  uint32_t type;
  tillerkv_bytes key;
  tillerkv_bytes value;  // Optional.
  tillerkv_bytes end;    // Optional.
  int64_t delta;
} tillerkv_mutation;

typedef struct {
  uint64_t version;
  int64_t commit_time_ms;  // Unix time.
  tillerkv_bytes client_id;
  tillerkv_bytes annotation;
  const tillerkv_mutation* mutations;
  size_t mutation_count;
} tillerkv_change;

typedef struct {
  const tillerkv_change* changes;
  size_t change_count;  // 0 if only the cursor has advanced.
  uint64_t version;     // The cursor: the feed has now yielded every change through this version.
} tillerkv_change_batch;

// Yields a stream at once, each of whose reads has one tillerkv_change_batch. `until_version` may be UINT64_MAX.
tillerkv_future* tillerkv_read_changes(tillerkv_handle database, tillerkv_bytes begin, tillerkv_bytes end,
                                       uint64_t after_version, uint64_t until_version);

// Tuples

// Each comment names the fields of tillerkv_element that hold the value.
enum {
  TILLERKV_ELEMENT_NULL,
  TILLERKV_ELEMENT_BYTES,         // bytes
  TILLERKV_ELEMENT_TEXT,          // bytes, in UTF-8
  TILLERKV_ELEMENT_TUPLE,         // integer: the count of its own elements, which follow it in preorder
  TILLERKV_ELEMENT_INTEGER,       // integer
  TILLERKV_ELEMENT_BIG_INTEGER,   // integer: the sign; bytes: the big-endian magnitude
  TILLERKV_ELEMENT_FLOAT,         // float_value
  TILLERKV_ELEMENT_DOUBLE,        // double_value
  TILLERKV_ELEMENT_BOOLEAN,       // integer
  TILLERKV_ELEMENT_UUID,          // 16 bytes
  TILLERKV_ELEMENT_VERSIONSTAMP,  // 12 bytes
};
enum { TILLERKV_MAX_NESTING_DEPTH = 100 };

typedef struct {
  uint32_t kind;
  float float_value;
  double double_value;
  int64_t integer;
  tillerkv_bytes bytes;
} tillerkv_element;

// Each of these yields at once: one tillerkv_bytes; `begin` and `end` as tillerkv_bytes; tillerkv_element elements.
tillerkv_future* tillerkv_pack_tuple(const tillerkv_element* elements, size_t element_count);
tillerkv_future* tillerkv_get_tuple_range(const tillerkv_element* elements, size_t element_count);
tillerkv_future* tillerkv_unpack_tuple(tillerkv_bytes key);

// NOLINTEND(readability-identifier-naming)
#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
