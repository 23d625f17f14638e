#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>

#include "client/connection/node_connections.h"
#include "client/delay_queue.h"
#include "client/subscription/watch_queue.h"
#include "common/keys.h"
#include "protocol/watch_quota.h"

namespace tillerkv::client {

class ClientCore;
class TransactionState;

// The watches of a client. Each one registers for the next write to its range, then reads the range at a version no
// older than the registration, and compares a digest of the rows with the caller's. A write or a failure repeats
// both steps, so no step depends on an old version. A watch holds the slot of a WatchQueue from its first step until it
// is idle or fails. Runs on the loop.
class WatchSet {
 public:
  explicit WatchSet(const std::shared_ptr<ClientCore>& core) : core_(*core), owner_(core) {}

  // Callable from any thread. Implements Reader::watch if `is_single_key`, otherwise Reader::watch_range.
  static Future<Version> start_watch(TransactionState& reader, KeyRange range, bool is_single_key,
                                     WatchOptions options);

  // Yields a version at which `key` does not have `value`. It had that value at a version that this client has seen.
  Future<Version> watch_value(const std::string& key, std::optional<std::string> value, const WatchOptions& options);

  // Returns `version`, or the higher result of a watch that may have overlapped `range`.
  Version raise_to_results(const KeyRange& range, Version version) const;

  void handle_reply(ConnectionId connection_id, const proto::WatchReply& reply);
  void handle_loss(ConnectionId connection_id) { recover_registrations(connection_id, /*first_id=*/0); }
  // Starts a watch that waits for the commit of its transaction, or cancels it. Does nothing if the watch has ended.
  void handle_commit_result(std::uint64_t id, bool is_committed);
  // Ends all watches with ErrorCode::closed.
  void close();

 private:
  using Digest = std::pair<std::uint64_t, std::uint64_t>;

  // Why a watch has requests to send. Each cause has its own queue, so that a recovery delays no notification.
  enum class Cause : std::uint8_t { notification, creation, failure };

  // At most one of these is in progress: a read, a delay, a wait for a slot, the transaction's commit, an unconfirmed
  // registration.
  struct Watch {
    KeyRange range;
    bool is_single_key = false;
    Promise<Version> promise;
    DelayQueue::Handle expiry;
    std::optional<std::stop_callback<std::function<void()>>> stop_callback;
    std::shared_ptr<TransactionState> unread_snapshot;  // Set while the first read waits for a slot or a delay.
    Digest digest;
    Version compared_version = 0;     // The rows had `digest` at this version.
    ConnectionId connection_id = 0;   // Of the registration; 0 if there is none.
    bool is_reading = false;          // Also while the read waits for a slot or a delay.
    std::uint32_t failure_count = 0;  // Since the last registration that succeeded.
    std::shared_ptr<const Error> last_failure;
  };

  static Digest compute_digest(const ReadResult& result);
  // Returns the ID of a watch that has no digest yet, or 0 after failing `promise`.
  std::uint64_t create_watch(KeyRange range, bool is_single_key, const WatchOptions& options, Promise<Version> promise);
  void add_watch(const std::shared_ptr<TransactionState>& reader, std::size_t mutation_offset, KeyRange range,
                 bool is_single_key, const WatchOptions& options, Promise<Version> promise);
  void read_initial_rows(std::uint64_t id, const Watch& new_watch, TransactionState& reader,
                         std::size_t mutation_offset);
  Watch* find_watch(std::uint64_t id);
  // Calls resume_watch once the watch has a slot.
  void enqueue_watch(std::uint64_t id, Cause cause);
  void enqueue_watch_later(std::uint64_t id, Duration delay);
  void release_slot(std::uint64_t id);
  void schedule_admission();
  void admit_watches();
  void resume_watch(std::uint64_t id, Watch& watch);
  void schedule_slot_expiry();
  void register_watch(std::uint64_t id, Watch& watch);
  // Returns the connection that held the registration.
  ConnectionId end_registration(Watch& watch);
  void cancel_registration(std::uint64_t id, Watch& watch);
  // Enqueues, in slices, the watches from `first_id` on that were registered on a lost connection or an isolated node.
  void recover_registrations(ConnectionId connection_id, std::uint64_t first_id);
  void compare_rows(std::uint64_t id, Watch& watch);
  void read_rows(std::uint64_t id, Watch& watch);
  void retry_read(std::uint64_t id, Watch& watch, Error failure);
  void retry_watch(std::uint64_t id, Watch& watch, Error failure);
  void expire_watch(std::uint64_t id);
  void finish_watch(std::uint64_t id, Result<Version> result);

  ClientCore& core_;
  std::weak_ptr<ClientCore> owner_;
  std::map<std::uint64_t, Watch> watches_;
  std::map<ConnectionId, std::size_t> registration_counts_;  // None is 0.
  std::array<WatchQueue, 3> queues_;                         // By Cause.
  bool is_admission_scheduled_ = false;
  bool is_slot_expiry_scheduled_ = false;
  WatchQuota quota_ = WatchQuota::create_for_client();
  std::uint64_t last_id_ = 0;
  std::deque<std::pair<KeyRange, Version>> recent_results_;  // Of watches of user keys.
  Version max_recent_version_ = 0;
  Version max_earlier_version_ = 0;  // Of the results that have left `recent_results_`.
};

}  // namespace tillerkv::client
