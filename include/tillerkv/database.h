#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "tillerkv/actor_host.h"
#include "tillerkv/cached_snapshot.h"
#include "tillerkv/change_feed.h"
#include "tillerkv/owner_lease.h"
#include "tillerkv/stream.h"
#include "tillerkv/transaction.h"

namespace tillerkv {

namespace client {
class ClientOwner;
class RawClient;
struct SessionState;
}  // namespace client

// Returns 1 GiB, or a quarter of the memory of the machine or the control group if that is less.
std::size_t get_default_cache_memory_bytes();

struct ConnectOptions {
  // Empty: the cluster of the first node that answers.
  std::string cluster_id = {};
  // The client leaves a node that has sent nothing for this long.
  Timeout idle_timeout = std::chrono::milliseconds(300);
  // A directory with ca.crt, tls.crt and tls.key. Empty: the one that TILLERKV_TLS_DIR names, or else plaintext.
  std::string tls_directory = {};
  // The limit for the cached rows of all sessions. A range that does not fit is read from the servers.
  std::size_t cache_memory_bytes = get_default_cache_memory_bytes();
  // Lets another thread's call on a cached session do the work of the client's thread while that is idle, so that a
  // cached read returns at once; see journal/cached-bindings.md. It is off because any callback of this client may then
  // run inside such a call. Turn it on if callbacks only hand over results, as those of the language bindings do.
  bool allows_inline_calls = false;
  // std::exit waits for the accepted calls. The language bindings turn this off, because their transaction functions
  // can no longer run by then.
  bool finishes_calls_at_exit = true;
};

// The keys in [begin, end).
struct CacheRange {
  std::string begin;
  std::string end;
};

struct SessionOptions {
  // Unless this is empty, the session is a cached session; see Session. The ranges may overlap, and anyone may write to
  // them. At most kMaxCacheRangeCount.
  detail::OptionMember<std::vector<CacheRange>> cache_ranges = {};
  // The number of commits that a cached session may have pending: 1 to kMaxPipelineDepth. Its rate is at most this
  // number divided by the commit latency.
  std::size_t pipeline_depth = 16;
  // Bounds open_session, or all of open_sessions.
  Timeout timeout = kDefaultTimeout;
  // Claims the client ID for this lease of the same Database. Fails with session_owned if another live lease owns the
  // ID, and with lease_ended.
  detail::OptionMember<std::optional<OwnerLease>> lease = {};
  // The claim also succeeds if the live lease with this ID is the owner.
  std::uint64_t expected_owner = 0;
};

// One session of Database::open_sessions.
struct SessionRequest {
  std::string client_id;
  std::vector<CacheRange> cache_ranges = {};  // In addition to those of the SessionOptions.
};

struct SnapshotOptions {
  // Reads at this version, with no leader.
  std::optional<Version> version = {};
  // Reads at the newest version that the node knows, with no leader.
  bool allow_stale = false;
  // Bounds the call, and each read of the snapshot.
  Timeout timeout = kDefaultTimeout;
};

struct Outcome {
  bool is_committed = false;
  Version version = 0;  // 0 unless committed.
};

// Totals since the Database was created.
struct ClientStatistics {
  std::uint64_t commit_attempt_count = 0;  // Commits submitted; resends and validations are not counted.
  std::uint64_t commit_count = 0;          // Those that succeeded.
  std::uint64_t abort_count = 0;           // Those that got a decided rejection.
  std::uint64_t unknown_outcome_count = 0;
  std::uint64_t resend_count = 0;  // Further copies of any request.
  std::uint64_t connection_count = 0;
};

// One generation of a client ID. Its commits fail with session_fenced once a newer session has been opened, or its
// owner lease has ended.
// A thread-safe handle. Commits may be concurrent: they take effect in the order of their submission, or are aborted.
// One with a caller-owned sequence therefore waits for the earlier ones, and the later ones wait for it.
// Destroying its last copy and its transactions ends it in the background, but unlike `close` leaves the client ID
// with its owner lease.
//
// A cached session keeps the rows of its cache_ranges in the client, and pipelines its commits:
// - Concurrent calls of `run` execute in call order, one function at a time. A function starts when the previous one's
//   commit has been submitted, and sees its writes. Reads inside cache_ranges need no message.
// - A read with ReadOptions::snapshot waits for the pending commits, and then goes to the servers.
// - A call returns when its commit has landed, also if the function has only read or has failed.
// - After a rejection, that call and all later ones run again, in order. An attempt that is discarded may have seen a
//   mixed state; whatever it returns is ignored.
// - The timeout covers queueing and all attempts. A call whose commit is then pending with writes fails with
//   unknown_outcome, and any other with a retryable error. A function that awaits another call of its own session may
//   block until the timeout.
// - A transaction from `begin` reads from the servers. Its commit queues as a call with one attempt, and a caller-owned
//   sequence is invalid_argument.
class Session : public TransactionSource<Session> {
 public:
  explicit Session(std::shared_ptr<client::SessionState> state) : state_(std::move(state)) {}

  const std::string& get_client_id() const;
  std::uint64_t get_generation() const;
  bool has_cache_ranges() const;
  // The highest sequence that the client ID had committed when the session opened, or that this session has committed
  // since; 0 if none.
  std::uint64_t get_last_committed_sequence() const;

  // Yields the cached rows at one committed version, followed by the session's later acknowledged commits. It may miss
  // other writers' newest commits and a fence. It waits, normally for at most 5 ms, only while a range is behind
  // another, behind the result of a watch, or behind what those commits have read from the servers. Fails with
  // unavailable while a range is not cached, or the owner lease is unconfirmed.
  Future<CachedSnapshot> get_cached_snapshot(Timeout timeout = kDefaultCachedSnapshotTimeout) const;

  // Completes once a newer session of the client ID has been opened. ErrorCode::timeout changes nothing, and does not
  // prove that the session is current. Closing the session ends the wait with ErrorCode::closed.
  Future<void> wait_until_fenced(const WatchOptions& options = {}) const;

  // Makes further calls fail with ErrorCode::closed, waits for the earlier ones, acknowledges the outcomes that the
  // session has delivered, frees its cache, and releases the client ID from a live owner lease. After a timeout that
  // continues in the background.
  Future<void> close(Timeout timeout = kDefaultTimeout) const;

 private:
  friend TransactionSource;
  friend client::SessionState;
  Transaction create_transaction(const BeginOptions& options, bool is_run) const;

  std::shared_ptr<client::SessionState> state_;
};

struct SessionResult {
  std::string client_id;
  Result<Session> session;
};

struct SessionEvent {
  enum class Kind : std::uint8_t {
    fenced,
    written,  // Another client may have written to the cache_ranges. Later reads include that write.
  };

  Session session;
  Kind kind;
};

// A thread-safe handle to a client; copies share it. Destroying the last copy closes the client: transactions,
// snapshots and sessions do not keep it open. After fork, the child's copy reconnects under new client IDs, and
// objects that it created before the fork fail with ErrorCode::closed.
class Database : public TransactionSource<Database> {
 public:
  explicit Database(std::shared_ptr<client::ClientOwner> owner) : owner_(std::move(owner)) {}

  // By default, the snapshot includes every commit that was acknowledged before the call.
  Future<Snapshot> snapshot(SnapshotOptions options = {}) const;

  // Yields each commit after `after_version` that wrote in [begin, end), once and in version order. A snapshot at
  // `after_version` and these changes reproduce the range. The maximum `end` is "\xff".
  ChangeFeed read_changes(std::string_view begin, std::string_view end, Version after_version,
                          ChangeFeedOptions options = {}) const;

  // The outcome is final: an undecided sequence is aborted.
  Future<Outcome> get_outcome(std::string_view client_id, std::uint64_t sequence,
                              Timeout timeout = kDefaultTimeout) const;
  // Discards the outcomes of `client_id` through `sequence`: either caller-owned ones or those that sessions assigned,
  // like `sequence` itself. Those sequences can never be committed again. Ignores a sequence above those of the
  // sessions of `client_id`. For the client ID of an actor host, it discards only the outcome of `sequence`.
  Future<void> acknowledge_outcomes(std::string_view client_id, std::uint64_t sequence,
                                    Timeout timeout = kDefaultTimeout) const;
  // Fences the session of `client_id`, discards its outcomes, and removes the ID from the system rows. Afterwards only
  // a new session can commit under it. After unknown_outcome, call it again.
  // After a stop request it sends no new deletion, and so fences no session that opens later.
  Future<void> delete_client(std::string_view client_id, Timeout timeout = kDefaultTimeout,
                             std::stop_token stop_token = {}) const;
  // Fences the older sessions of `client_id`. After unknown_outcome it may have done so, or may still do so.
  // Also loads options.cache_ranges.
  Future<Session> open_session(std::string_view client_id, SessionOptions options) const;
  // For language bindings: `stop_token` ends the requests as the timeout does, so that they fence no later session.
  Future<Session> open_session(std::string_view client_id, SessionOptions options, std::stop_token stop_token) const;
  Future<Session> open_session(std::string_view client_id, Timeout timeout = kDefaultTimeout) const {
    return open_session(client_id, SessionOptions{.timeout = timeout});
  }

  // Opens many sessions with the capacity that commits and open_session leave, and yields one result for each, as they
  // finish. Closing the stream starts no further opening, and closes the sessions that have not been read.
  Stream<SessionResult> open_sessions(std::vector<SessionRequest> requests, const SessionOptions& options = {}) const;
  // Yields the events of all open sessions, also those from before the call. Each goes to only one stream, and unread
  // ones of the same kind and session coalesce.
  Stream<SessionEvent> read_session_events() const;

  // Ends an older lease with the same `name`. After an error it may have done so.
  Future<OwnerLease> open_lease(std::string_view name, const LeaseOptions& options = {}) const;
  // Ends the lease, if it is live.
  Future<void> revoke_lease(std::uint64_t lease_id, Timeout timeout = kDefaultTimeout) const;
  // Each of the next four reads at one version, which includes everything that was acknowledged before the call.
  // Yields the live leases, and the ended ones that still own sessions, by ascending ID. Omits actor hosts.
  Future<std::vector<LeaseRecord>> list_leases(Timeout timeout = kDefaultTimeout) const;
  // Yields the records of list_leases, and then one for each later opening and end of a lease.
  Stream<LeaseRecord> watch_leases() const;
  // Yields nothing unless a live lease owns `client_id`.
  Future<std::optional<LeaseRecord>> get_owner(std::string_view client_id, Timeout timeout = kDefaultTimeout) const;
  // Yields the client IDs that the live or ended lease owns, in ascending order.
  Future<std::vector<std::string>> list_sessions(std::uint64_t lease_id, const ListSessionsOptions& options = {}) const;

  // Joins the hosts of `actor_set`, and ends an older one with the same name. It claims its groups in the background.
  Future<ActorHost> open_actor_host(std::string_view actor_set, const ActorHostOptions& options) const;
  // The next two answer from a cached directory, which may be a few milliseconds behind.
  // Yields the lease of the actor's probable host, with that host's name, or nothing if it has no live one.
  Future<std::optional<LeaseRecord>> locate_actor(std::string_view actor_set, std::string_view actor_id,
                                                  Timeout timeout = kDefaultTimeout) const;
  // Yields the live hosts, by ascending name.
  Future<std::vector<ActorHostRecord>> list_actor_hosts(std::string_view actor_set,
                                                        Timeout timeout = kDefaultTimeout) const;

  // Runs `task` later on the client's thread, where calls need no cross-thread hop. Drops it if the client is closed.
  void post(std::move_only_function<void()> task) const;
  // Completes on the client's thread after `delay`.
  Future<void> sleep_for(Timeout delay) const;

  ClientStatistics get_statistics() const;
  // Makes further calls of `run` and `commit` fail with ErrorCode::closed. Completes once the earlier ones have ended
  // or exceeded their own timeouts, or after `timeout`.
  Future<void> finish_calls(Timeout timeout = Timeout::max()) const;
  // Does finish_calls(timeout), then closes the sessions without releasing them and ends the owner leases, for at
  // most 1.5 s more. Then ends every remaining operation with ErrorCode::closed, or unknown_outcome for a commit that
  // may take effect, and releases the client's threads and descriptors. On the client's thread it returns at once, and
  // all this follows the current callback.
  void close(Timeout timeout = Timeout::max()) const;

 private:
  friend TransactionSource;
  friend client::RawClient;
  Transaction create_transaction(const BeginOptions& options, bool is_run) const;

  std::shared_ptr<client::ClientOwner> owner_;
};

// Starts a client with its own thread. `addresses` is "host:port,host:port,...": the first is preferred, and one live
// node is enough. Checks the arguments and does not wait for a connection.
Result<Database> connect(std::string_view addresses, const ConnectOptions& options = {});

}  // namespace tillerkv
