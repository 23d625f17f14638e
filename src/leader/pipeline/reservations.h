#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/range_index.h"
#include "leader/leader_options.h"
#include "leader/pipeline/ascending_reads.h"
#include "leader/pipeline/overlap_filter.h"
#include "leader/pipeline/pending_request.h"
#include "leader/pipeline/refused_commits.h"

namespace tillerkv {

// Prevents starvation by wound-wait. A commit that requests a reservation and conflicts reserves its reads until its
// next attempt is decided. Runs are ordered by their start times: a commit is held while an older run reserves a key
// that it writes, and it ends the reservations that it overwrites. It is never held beyond its own deadline.
//
// A reservation has a budget. Each commit that it holds is charged at once with the time until the owner's attempt
// should end, so a slow function that reads busy keys fails before it has delayed many. See
// journal/reservation-budget.md.
//
// A commit that owns no reservation counts as the youngest until it has been held once.
// A held commit also holds its session's later commits, which would otherwise land first and abort it. A commit is only
// delayed, as a network could delay it, so reservations cannot affect safety. They are lost with the lease.
// See journal/hot-keys.md.
class Reservations {
 public:
  // Of a reservation, and of the hold of one request. Below kMaxCommitHold.
  static constexpr Duration kMaxDuration = 8s;
  // Of the reservation of a slower function, if its call_timeout_ms is known. No transaction can last longer.
  // A request with call_timeout_ms waits beyond kMaxDuration for one such reservation.
  static constexpr Duration kMaxLongDuration = 30s;
  // Of the hold of a commit that waits only for an earlier one of its session.
  static constexpr Duration kMaxSuccessorHoldDuration = 2s;
  // A session that has further calls waiting keeps its reservation for this long after the first commit.
  static constexpr Duration kMaxKeptDuration = 15ms;
  // By age alone, a fast function would wait for all the slow ones before it. A reservation is therefore followed by a
  // cooldown of this fraction of its duration, in which only faster functions reserve its conflicting range.
  static constexpr int kCooldownDivisor = 4;
  // An eighth of the default credits, so that held commits do not block unrelated ones. Further commits are
  // refused, and so wait in their clients. They pass only if no time may remain for a resend.
  static constexpr std::size_t kMaxHeldCount = 2048;
  static constexpr std::size_t kMaxHeldBytes = std::size_t{8} << 20;
  // This many reads of a conflict are indexed one by one, which takes about 1 ms. The others are AscendingReads.
  static constexpr std::size_t kMaxReadCount = 1024;
  static constexpr std::size_t kMaxReservedBytes = std::size_t{32} << 20;

  struct Refusal {
    PendingRequest pending;
    Duration retry_delay;
  };

  // Released requests are inserted at the front of `queue`.
  explicit Reservations(std::deque<PendingRequest>& queue,
                        Duration delay_budget = LeaderOptions().reservation_delay_budget)
      : queue_(queue), delay_budget_(delay_budget) {}

  bool is_empty() const { return reservations_.empty() && refused_commits_.is_empty(); }
  // Versionstamped keys are compared as if they were committed at `version`.
  void set_next_version(Version version) { next_version_ = version; }
  // Each takes `pending` and returns true if it must wait: for an earlier commit of its session, or for a reservation.
  // Call the first before anything else can delay the request.
  bool try_hold_successor(PendingRequest& pending, Instant now);
  bool try_hold_request(PendingRequest& pending, Instant now);
  // Returns the requests that those have taken, but cannot hold. The caller answers them with `overloaded`.
  std::vector<Refusal> take_refusals() { return std::exchange(refusals_, {}); }
  // Call after deciding a request that has a token or has bypassed a reservation. May set `is_reserved` in `reply`.
  void handle_decision(const PendingRequest& pending, proto::CommitReply& reply, Instant now);
  // Ends the reservations that were granted through nodes which have disconnected, and so cannot monitor their owners.
  void end_orphaned_reservations(absl::FunctionRef<bool(OriginId)> is_connected, Instant now);
  // Ends expired reservations and holds, and returns the time of the next expiry. Call after each change.
  std::optional<Instant> expire_reservations(Instant now);

  std::uint64_t get_grant_count() const { return grant_count_; }
  std::uint64_t get_exhausted_count() const { return exhausted_count_; }

 private:
  using Token = std::uint64_t;
  using Priority = std::pair<Instant, Token>;  // The lowest goes first.
  struct Reservation;

  struct ReservedRange : IndexedRange {
    Reservation* reservation = nullptr;
    bool is_scan = false;
    std::unique_ptr<const AscendingReads> reads{};  // If set, only these are reserved within the bounds.
  };

  struct Reservation {
    Token token = 0;
    Priority priority;
    Instant grant_time;
    Instant expiry_time;
    Instant release_time = Instant::max();  // The earliest hold deadline of held_requests.
    Instant timer_time;                     // Its key in timers_.
    std::string owner_session;              // Its client ID; empty outside a session.
    std::list<ReservedRange> conflict_ranges;
    std::list<ReservedRange> read_ranges;  // Of the last attempt.
    std::vector<PendingRequest> held_requests;
    // Set in a cooldown, which has no owner. It holds the requests for reservations of at least this duration.
    std::optional<Duration> min_held_duration;
    Instant attempt_end_time;  // The estimate of its last grant. Unset for a short attempt, which is not charged.
    Duration charged_delay{};
    std::vector<std::size_t> delayed_key_hashes;  // Of the first distinct keys whose writers it has held.
    bool is_long = false;                         // Its last grant exceeds kMaxDuration.
    OriginId origin = 0;                          // Of its last grant.
  };

  // If false, the hashes of `request` prove that it has no competitor.
  bool may_compete(const RequestView& request) const;
  // Returns the reservations that `request` competes with, possibly repeated. They include its own.
  const std::vector<Reservation*>& find_competitors(const RequestView& request);
  // Returns one of `competitors` that a request of `priority` must wait for, or null.
  Reservation* find_blocker(const std::vector<Reservation*>& competitors, const RequestView& request,
                            const Priority& priority) const;
  Priority get_priority(const PendingRequest& pending, Instant now) const;
  bool try_reserve_reads(const PendingRequest& pending, const proto::KeyRange& conflict_range, Instant now);
  void add_range(Reservation& reservation, std::list<ReservedRange>& ranges, KeyRange bounds,
                 std::unique_ptr<const AscendingReads> reads = nullptr);
  void remove_ranges(std::list<ReservedRange>& ranges);
  // Charges the first hold of `pending`. Beyond the budget, the reservation expires now.
  void charge_delay(const PendingRequest& pending, Reservation& reservation, Instant now);
  bool try_fail_run(const RequestView& request, proto::CommitReply& reply);
  bool has_capacity(const PendingRequest& pending) const;
  bool try_refuse_successor(PendingRequest& pending, Instant now);
  void refuse_request(PendingRequest& pending, Duration retry_delay, Instant now);
  void hold_request(PendingRequest& pending, Reservation& reservation);
  void update_timer(Reservation& reservation);
  // Returns the held requests to the queue.
  void release_requests(Reservation& reservation);
  void end_reservation(Token token, Instant now);

  std::deque<PendingRequest>& queue_;
  Duration delay_budget_;
  std::map<Token, Reservation> reservations_;
  RangeIndex index_;
  OverlapFilter filter_;  // Of the ranges in index_.
  std::set<std::pair<Instant, Token>> timers_;
  std::set<std::pair<std::string_view, Priority>> owner_sessions_;
  // The reservation that holds a session's commits, by client ID.
  absl::flat_hash_map<std::string, Reservation*, ClientIdHash, ClientIdEqual> held_sessions_;
  std::deque<Token> exhausted_tokens_;  // Of the last reservations that have exceeded their budget.
  std::vector<Refusal> refusals_;
  RefusedCommits refused_commits_;
  std::vector<IndexedRange*> matches_;
  std::vector<Reservation*> competitors_;
  std::vector<std::size_t> competing_key_hashes_;  // For each of competitors_, of the request's key.
  Version next_version_ = 0;
  std::size_t held_count_ = 0;
  std::size_t held_bytes_ = 0;
  std::size_t reserved_bytes_ = 0;
  std::uint64_t range_count_ = 0;
  std::uint64_t grant_count_ = 0;
  std::uint64_t exhausted_count_ = 0;
};

}  // namespace tillerkv
