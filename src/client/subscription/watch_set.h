#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>

#include "client/connection/node_connections.h"
#include "client/delay_queue.h"
#include "common/keys.h"
#include "protocol/watch_quota.h"

namespace tillerkv::client {

class ClientCore;
class TransactionState;

// The watches of a client. Each one registers for the next write to its range, then reads the range at a version no
// older than the registration, and compares a digest of the rows with the caller's. A write or a failure repeats
// both steps, so no step depends on an old version. Runs on the loop.
class WatchSet {
 public:
  explicit WatchSet(const std::shared_ptr<ClientCore>& core) : core_(*core), owner_(core) {}

  // Callable from any thread. Implements Reader::watch if `is_single_key`, otherwise Reader::watch_range.
  static Future<Version> start_watch(TransactionState& reader, KeyRange range, bool is_single_key,
                                     WatchOptions options);

  void handle_reply(const proto::WatchReply& reply);
  void handle_loss(ConnectionId connection_id);
  // Starts a watch that waits for the commit of its transaction, or cancels it. Does nothing if the watch has ended.
  void handle_commit_result(std::uint64_t id, bool is_committed);
  // Ends all watches with ErrorCode::closed.
  void close();

 private:
  using Digest = std::pair<std::uint64_t, std::uint64_t>;

  // At most one of these is in progress: a read, a delay, the transaction's commit, an unconfirmed registration.
  struct Watch {
    KeyRange range;
    bool is_single_key = false;
    Promise<Version> promise;
    DelayQueue::Handle expiry;
    std::optional<std::stop_callback<std::function<void()>>> stop_callback;
    Digest digest;
    Version compared_version = 0;    // The rows had `digest` at this version.
    ConnectionId connection_id = 0;  // Of the registration; 0 if there is none.
    bool is_reading = false;
    std::uint32_t failure_count = 0;  // Since the last registration that succeeded.
    std::unique_ptr<Error> last_failure;
  };

  static Digest compute_digest(const ReadResult& result);
  void add_watch(const std::shared_ptr<TransactionState>& reader, std::size_t mutation_offset, KeyRange range,
                 bool is_single_key, const WatchOptions& options, Promise<Version> promise);
  Watch* find_watch(std::uint64_t id);
  void register_watch(std::uint64_t id, Watch& watch);
  void compare_rows(std::uint64_t id, Watch& watch);
  void retry_watch(std::uint64_t id, Watch& watch, Error failure);
  void expire_watch(std::uint64_t id);
  void finish_watch(std::uint64_t id, Result<Version> result);

  ClientCore& core_;
  std::weak_ptr<ClientCore> owner_;
  std::map<std::uint64_t, Watch> watches_;
  WatchQuota quota_ = WatchQuota::create_for_client();
  std::uint64_t last_id_ = 0;
};

}  // namespace tillerkv::client
