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
// affect safety. They are lost with the lease. See journal/hot-keys.md.
class Reservations {
 public:
  static constexpr Duration kMaxDuration = 2s;
  static constexpr Duration kMaxHoldDuration = 2s;
  // For a commit that requests a long reservation. Past its hold deadline, it loses its position in the queue.
  static constexpr Duration kMaxSlowHoldDuration = 8s;
  static constexpr std::size_t kMaxReservationCount = 64;
  // Each further conflict of a reservation's owner adds a range and renews the reservation. The first of them
  // also adds the owner's other reads, so that the number of its attempts does not grow with that of its busy keys.
  static constexpr std::size_t kMaxRangesPerReservation = 4;
  // A Database sends its contended calls one at a time, so only one of them would pass between two reservations. One
  // that has lasted kMinSlowDuration is therefore followed by a cooldown, which holds the requests for a long
  // reservation.
  static constexpr Duration kMinSlowDuration = 100ms;
  static constexpr Duration kMinLongReservation = 300ms;  // What a function of kMinSlowDuration requests.
  static constexpr int kCooldownDivisor = 4;
  // Below the default credits of one of 40 nodes, so that held commits do not block unrelated ones.
  static constexpr std::size_t kMaxHeldCount = 256;
  static constexpr std::size_t kMaxHeldBytes = std::size_t{1} << 20;

  // Released requests are inserted at the front of `queue`.
  explicit Reservations(std::deque<PendingRequest>& queue) : queue_(queue) {}

  bool is_empty() const { return reservations_.empty(); }
  // Versionstamped keys are compared as if they were committed at `version`.
  void set_next_version(Version version) { next_version_ = version; }
  // Each takes `pending` and returns true if it must wait: for an earlier commit of its session, or for a reservation.
  // Call the first before anything else can delay the request.
  bool try_hold_successor(PendingRequest& pending);
  bool try_hold_request(PendingRequest& pending, Instant now);
  // Call after deciding a request that has a token or has bypassed a reservation. May set `is_reserved` in `reply`.
  void handle_decision(const PendingRequest& pending, proto::CommitReply& reply, Instant now);
  // Ends expired reservations, and returns the time of the next expiry.
  std::optional<Instant> expire_reservations(Instant now);

  std::uint64_t get_grant_count() const { return grant_count_; }

 private:
  using Token = std::uint64_t;
  struct Reservation {
    Instant start_time;
    Instant expiry_time;
    KeyRange first_range;
    bool is_cooldown = false;  // It then has no owner, and is absent from the indexes of the reserved ranges.
    std::size_t range_count = 0;
    std::string owner_session;  // Its client ID; empty outside a session.
    std::vector<PendingRequest> held_requests;
  };

  // Returns the token of a reservation that `request` competes with, or 0. Neither an owner nor its session is ever
  // blocked, so no cycle forms.
  Token find_blocking_token(const RequestView& request) const;
  Token find_overlapping_token(const Mutation& mutation) const;
  Token find_cooldown_token(const RequestView& request) const;
  bool try_reserve_range(const RequestView& request, const proto::KeyRange& range, Instant now);
  void reserve_reads(const RequestView& request);
  bool has_capacity(const PendingRequest& pending) const;
  void hold_request(PendingRequest& pending, Token token);
  void end_reservation(Token token);
  // Ends the reservation, and starts its cooldown if it needs one.
  void finish_reservation(Token token, Instant now);

  std::deque<PendingRequest>& queue_;
  std::map<Token, Reservation> reservations_;
  // Indexes of the reserved ranges: those of one key, and all others.
  std::multimap<std::string, Token, std::less<>> reserved_keys_;
  std::vector<std::pair<KeyRange, Token>> reserved_ranges_;
  // The reservation that holds a session's commits, by client ID.
  std::map<std::string, Token, std::less<>> held_sessions_;
  Version next_version_ = 0;
  std::size_t held_count_ = 0;
  std::size_t held_bytes_ = 0;
  std::uint64_t grant_count_ = 0;
};

}  // namespace tillerkv
