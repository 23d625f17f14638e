#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "leader/ownership/clock_rate_meter.h"
#include "leader/ownership/contact_clock.h"
#include "leader/ownership/lease_table.h"
#include "node.pb.h"

namespace tillerkv {

// Decides when one leader proposes the end of an owner lease (O7). No safety depends on it.
class LeaseExpiry {
 public:
  // `start_time` is when the leader began to serve.
  LeaseExpiry(const LeaseTable& leases, Instant start_time) : leases_(leases), start_time_(start_time) {}

  // Call before any other method, with the last get_silent_leases of the previous leader that this node has received.
  void inherit_silent_leases(const proto::SilentLeases& silent_leases);
  const proto::SilentLeases& get_silent_leases() const { return silent_leases_; }
  // Call for an OPEN_LEASE too. `send_time_us` is that of the request.
  void renew_lease(std::uint64_t token, Instant now, std::uint64_t send_time_us = 0);
  // For the copy of a renewal that this leader or an earlier one has confirmed. It disproves what earlier leaders have
  // counted, but says nothing about the time since this one began to serve.
  void repeat_renewal(std::uint64_t token);
  void advance_clock(ContactClock::Step step);
  bool has_expired_leases() const { return !expired_ids_.empty(); }
  // Returns a live lease whose TTL has passed.
  std::optional<std::uint64_t> take_expired_lease();

 private:
  struct Countdown {
    bool has_missed_renewals(Duration ttl) const;
    bool has_expired(Duration ttl) const;

    Instant renewal_time;
    Duration counted_duration{};    // Since renewal_time.
    Duration inherited_duration{};  // What earlier leaders counted, until a renewal.
    Duration successor_duration{};  // The part of it that leaders counted who received no renewal.
    Instant earliest_end_time = Instant::min();
    bool is_renewed = false;  // At this leader.
    ClockRateMeter holder_clock{};
  };

  // Returns how much faster this node's clock runs than those of most holders.
  double compute_median_clock_rate() const;
  void list_silent_lease(const LeaseTable::Lease& lease, const Countdown& countdown, Instant now);

  const LeaseTable& leases_;
  const Instant start_time_;
  absl::flat_hash_map<std::uint64_t, Countdown> countdowns_;  // By token.
  std::optional<Instant> deferred_begin_;                     // Of the steps that preceded the table's load.
  std::deque<std::uint64_t> expired_ids_;
  proto::SilentLeases silent_leases_;  // As of the last step.
};

}  // namespace tillerkv
