#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/keys.h"
#include "leader/pipeline/pending_request.h"
#include "protocol/operations.h"

namespace tillerkv {

// Prevents starvation. When a commit that requests a reservation conflicts, later commits that write to the conflicting
// range are held until its next attempt is decided. A held commit also holds its session's later commits, which would
// otherwise land first and abort it. A commit is only delayed, as a network could delay it, so reservations cannot
// affect safety. They are lost with the lease. Three rules share a range (see journal/hot-keys.md):
// - A commit is held until its hold deadline at most, and is then decided without getting a reservation.
// - The token that has waited longest reserves next. It keeps its queue position from one attempt to the next.
// - However a reservation ends, a cooldown follows, which holds only the requests of functions that are about as slow.
//   A Database sends its contended calls one at a time, so otherwise only one would pass between two reservations.
class Reservations {
 public:
  static constexpr Duration kMaxDuration = 2s;
  // A longer reservation also releases a commit in time for its timeout.
  static constexpr Duration kMaxShortDuration = 500ms;
  // A session that has further calls waiting keeps its reservation for this long after the first commit.
  static constexpr Duration kMaxKeptDuration = 15ms;
  static constexpr Duration kMaxHoldDuration = 2s;  // A renewal restarts it.
  // Replaces it for a reservation request of a slow function, unless its session has another held commit.
  // Once released, such a commit usually conflicts, and its function runs again. Below kMaxCommitHold.
  static constexpr Duration kMaxSlowHoldDuration = 8s;
  static constexpr std::size_t kMaxReservationCount = 64;
  // Each further conflict of a reservation's owner adds a range and renews the reservation. The first of them
  // also adds the owner's other reads, so that the number of its attempts does not grow with that of its busy keys.
  static constexpr std::size_t kMaxRangesPerReservation = 4;
  // A cooldown holds slow functions, and those that take at least half as long as its reservation did.
  static constexpr Duration kMinSlowDuration = 100ms;
  static constexpr int kCooldownDivisor = 4;
  // Below the default credits of one of 40 nodes, so that held commits do not block unrelated ones.
  static constexpr std::size_t kMaxHeldCount = 256;
  static constexpr std::size_t kMaxHeldBytes = std::size_t{1} << 20;
  // Beyond it, the oldest position is dropped. A client does not report that a waiting token is abandoned.
  static constexpr std::size_t kMaxPositionCount = 1024;

  // Released requests are inserted at the front of `queue`.
  explicit Reservations(std::deque<PendingRequest>& queue) : queue_(queue) {}

  bool is_empty() const { return reservations_.empty(); }
  // Versionstamped keys are compared as if they were committed at `version`.
  void set_next_version(Version version) { next_version_ = version; }
  // Each takes `pending` and returns true if it must wait: for an earlier commit of its session, or for a reservation.
  // Call the first before anything else can delay the request.
  bool try_hold_successor(PendingRequest& pending, Instant now);
  bool try_hold_request(PendingRequest& pending, Instant now);
  // Call after deciding a request that has a token or has bypassed a reservation. May set `is_reserved` in `reply`.
  void handle_decision(const PendingRequest& pending, proto::CommitReply& reply, Instant now);
  // Ends expired reservations and holds, and returns the time of the next expiry. Call after each change.
  std::optional<Instant> expire_reservations(Instant now);

  std::uint64_t get_grant_count() const { return grant_count_; }

 private:
  using Token = std::uint64_t;
  struct Reservation {
    Instant start_time;
    Instant expiry_time;
    bool is_short = false;  // See kMaxShortDuration.
    KeyRange first_range;
    bool is_cooldown = false;         // It then has no owner, and is absent from the indexes of the reserved ranges.
    Duration min_attempt_duration{};  // Of the functions whose reservation requests a cooldown holds.
    // The end of the cooldown during which it was granted. Its own cooldown must not prolong that one.
    Instant max_cooldown_time = Instant::max();
    Instant release_time = Instant::max();  // The earliest hold deadline of held_requests.
    std::size_t range_count = 0;
    std::string owner_session;  // Its client ID; empty outside a session.
    std::vector<PendingRequest> held_requests;

    void set_hold_deadline(PendingRequest& pending, Instant now, Duration max_duration) const;
  };

  // Returns the token of a reservation that `request` competes with, or 0. An owner competes with none.
  Token find_blocking_token(const RequestView& request) const;
  Token find_overlapping_token(const Mutation& mutation) const;
  Token find_cooldown_token(const RequestView& request) const;
  bool is_owner_session(const RequestView& request) const;
  bool try_reserve_range(const RequestView& request, const proto::KeyRange& range, Instant now);
  void reserve_reads(const RequestView& request);
  bool has_capacity(const PendingRequest& pending) const;
  void hold_request(PendingRequest& pending, Token token);
  // Returns the requests that `token` holds to the queue, in the order of their positions.
  void release_requests(Token token);
  void end_reservation(Token token, Instant now);

  std::deque<PendingRequest>& queue_;
  std::map<Token, Reservation> reservations_;
  // Indexes of the reserved ranges: those of one key, and all others.
  std::multimap<std::string, Token, std::less<>> reserved_keys_;
  std::vector<std::pair<KeyRange, Token>> reserved_ranges_;
  // The reservation that holds a session's commits, by client ID.
  std::map<std::string, Token, std::less<>> held_sessions_;
  // Of the tokens that have been held, until they commit or have used a reservation. Ascending from 1.
  std::map<Token, std::uint64_t> positions_;
  std::uint64_t last_position_ = 0;
  Version next_version_ = 0;
  std::size_t held_count_ = 0;
  std::size_t held_bytes_ = 0;
  std::uint64_t grant_count_ = 0;
};

}  // namespace tillerkv
