#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "leader/pipeline/pending_request.h"

namespace tillerkv {

// Shares the leader between client connections, by deficit round robin. A request costs its bytes or the nanoseconds
// that indexing its writes takes, whichever is more. The requests of one connection keep their order.
//
// Order alone does not protect a small commit from the work that was decided before it. So while another connection
// sends small commits, a connection gets only one turn in a batch if the log is congested, and expensive requests get
// a bounded share of the time. See journal/fair-queue.md.
class FairQueue {
 public:
  // Of one turn. A connection repays an excess in its next turns, and more slowly while the log is congested.
  static constexpr std::int64_t kTurnCost = 16 << 10;
  // The shard replicas take several times longer than the leader to apply such a request, and reads wait for that.
  static constexpr Duration kMinExpensiveWork = 2ms;
  static constexpr int kExpensiveShareDivisor = 20;
  // With this much of their pauses ahead, further ones are refused. It is far below kMaxCommitHold.
  static constexpr Duration kMaxExpensiveBacklog = 2s;
  // A small commit protects its connection for this long.
  static constexpr Duration kProtectionDuration = 1s;

  // Released requests are appended to `output`.
  explicit FairQueue(std::deque<PendingRequest>& output) : output_(output) {}

  // Whether `pending` is expensive and would wait too long, so that it should wait in its client.
  bool should_refuse_request(const PendingRequest& pending) const {
    return is_expensive(pending) && exceeds_backlog(pending);
  }
  // `fits_next_batch`: all waiting requests do. A small request then needs no turn.
  void add_request(PendingRequest&& pending, bool fits_next_batch) {
    const bool is_small = compute_cost(pending) < kTurnCost;
    if (is_small && pending.is_commit) record_small_commit(get_connection(pending));
    if (!is_small || !fits_next_batch || !turns_.empty()) return hold_request(std::move(pending));
    output_.push_back(std::move(pending));
  }

  // The log is congested once `available_bytes` have been released.
  void start_batch(Instant now, std::int64_t available_bytes);
  // Call before each decision. Keeps enough requests in the output for RequestPrefetcher.
  void release_requests() {
    if (!turns_.empty() && output_.size() < kMinOutputCount && !is_blocked_) take_turns();
  }
  // Call if a released request has written nothing, such as a copy of a decided commit.
  void refund_request(const PendingRequest& pending) {
    if (is_expensive(pending)) next_expensive_time_ = std::max(now_, next_expensive_time_ - compute_pause(pending));
  }
  // Whether requests wait for a later batch, because the log is congested.
  bool waits_for_log() const { return waits_for_log_; }
  // When an expensive request that waits may be released.
  std::optional<Instant> get_release_time() const {
    return waits_for_time_ ? std::optional(next_expensive_time_) : std::nullopt;
  }

 private:
  using ConnectionKey = std::pair<OriginId, std::uint32_t>;
  struct Connection {
    bool has_requests() const { return released_count < requests.size(); }
    PendingRequest& get_next_request() { return requests[released_count]; }

    std::vector<PendingRequest> requests;
    std::size_t released_count = 0;  // So many of the first requests have been moved.
    std::int64_t balance = 0;
    std::uint64_t last_batch_number = 0;  // Of its last turn.
  };
  struct SmallCommit {
    ConnectionKey connection;
    Instant time = Instant::min();  // Of the first batch after its arrival. Until then, the maximum.
  };

  static constexpr std::size_t kMinOutputCount = 32;

  static ConnectionKey get_connection(const PendingRequest& pending) { return {pending.origin, pending.connection_id}; }
  static std::int64_t compute_cost(const PendingRequest& pending) {
    return std::max(pending.byte_count, pending.write_work);
  }

  static bool is_expensive(const PendingRequest& pending) { return pending.write_work * 1ns >= kMinExpensiveWork; }
  // Of the expensive requests after `pending`.
  static Duration compute_pause(const PendingRequest& pending) {
    return pending.write_work * 1ns * kExpensiveShareDivisor;
  }

  bool exceeds_backlog(const PendingRequest& pending) const;
  void record_small_commit(const ConnectionKey& connection) {
    if (small_commits_[0].connection != connection) small_commits_[1] = small_commits_[0];
    small_commits_[0] = {connection, Instant::max()};
  }
  bool is_limited(const ConnectionKey& connection) const;
  void hold_request(PendingRequest&& pending);
  void take_turns();
  // Returns false if the connection must wait.
  bool take_turn(const ConnectionKey& key, Connection& connection);

  std::deque<PendingRequest>& output_;
  absl::node_hash_map<ConnectionKey, Connection> connections_;  // Those with requests.
  std::deque<ConnectionKey> turns_;
  std::array<SmallCommit, 2> small_commits_;  // The newest, and the newest of another connection.
  Instant next_expensive_time_;
  std::deque<ConnectionKey> expensive_order_;  // One for each expensive request in connections_, oldest first.
  Duration expensive_backlog_{};               // The pauses of the requests in connections_.

  // Of the open batch.
  std::uint64_t batch_number_ = 0;
  Instant now_;
  std::int64_t available_bytes_ = 0;
  bool is_blocked_ = false;  // Every connection waits.
  bool waits_for_log_ = false;
  bool waits_for_time_ = false;
};

}  // namespace tillerkv
