#pragma once

#include <algorithm>

#include "common/time.h"

namespace tillerkv {

// Slow links extend the lease and the phases of an election up to this, so that an election still ends within 10 s.
inline constexpr Duration kMaxExtendedLeaseDuration = 2400ms;

// The least lease duration, and timeout of a reply, on links with this round trip.
inline Duration compute_lease_for_round_trip(Duration round_trip) {
  return std::min(2 * round_trip, kMaxExtendedLeaseDuration);
}

// How much longer than its duration a log replica lets a lease last. If holders repeatedly turn out to be alive after
// their leases have lapsed, the cause is common to all nodes, and each election only adds to the outage.
// See journal/bugs/election-storm-on-congested-links.md.
class LeaseExtension {
 public:
  // A holder has proved to be alive after `silence`, which exceeded `lease_duration`.
  void record_lapse(Duration silence, Duration lease_duration, Instant now) {
    // A longer one was a failure, which no extension would have covered.
    if (silence > kMaxExtendedLeaseDuration) return;
    if (now - lapse_time_ > (lapse_count_ >= kMinLapseCount ? kLifetime : kMaxLapseInterval)) *this = {};
    lapse_time_ = now;
    lapse_count_ = std::min(lapse_count_ + 1, kMinLapseCount);
    duration_ = std::max(duration_, std::min(kSilenceFactor * silence, kMaxExtendedLeaseDuration) - lease_duration);
  }

  Duration get_duration(Instant now) const {
    return lapse_count_ >= kMinLapseCount && now - lapse_time_ <= kLifetime ? duration_ : Duration::zero();
  }

  // What applies to a holder whose epoch began at `epoch_start_time`. Its own lapses renew the extension, so another
  // node must get a turn to show whether their cause is still common to all.
  Duration get_holder_duration(Instant epoch_start_time, Instant now) const {
    return now - epoch_start_time <= kLifetime ? get_duration(now) : Duration::zero();
  }

 private:
  // Fewer or rarer lapses may be pauses of single nodes, for which an election is the remedy.
  static constexpr int kMinLapseCount = 3;
  static constexpr Duration kMaxLapseInterval = 3s;
  static constexpr Duration kLifetime = 10s;
  static constexpr int kSilenceFactor = 3;

  int lapse_count_ = 0;
  Instant lapse_time_{};
  Duration duration_{};
};

}  // namespace tillerkv
