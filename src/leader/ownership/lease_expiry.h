#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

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
  // Call for an OPEN_LEASE too.
  void renew_lease(std::uint64_t token, Instant now);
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
    Instant earliest_end_time = Instant::min();
  };

  const LeaseTable& leases_;
  const Instant start_time_;
  absl::flat_hash_map<std::uint64_t, Countdown> countdowns_;  // By token.
  std::optional<Instant> deferred_begin_;                     // Of the steps that preceded the table's load.
  std::deque<std::uint64_t> expired_ids_;
  proto::SilentLeases silent_leases_;  // As of the last step.
};

}  // namespace tillerkv
