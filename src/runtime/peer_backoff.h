#pragma once

#include <algorithm>

#include "common/time.h"

namespace tillerkv {

// The time for which a failed peer is not used again. It doubles while the peer fails soon after each return, because
// a peer that is only slow passes every probe.
class PeerBackoff {
 public:
  struct Options {
    Duration min_duration;
    Duration max_duration;
    // A failure within this time after the end of the previous backoff is a repeated one.
    Duration repetition_interval;
  };

  explicit PeerBackoff(const Options& options) : options_(options) {}

  void record_failure(Instant now) {
    const bool is_repeated = now - end_time_ < options_.repetition_interval;
    duration_ = std::clamp(is_repeated ? 2 * duration_ : Duration(), options_.min_duration, options_.max_duration);
    end_time_ = now + duration_;
  }
  // The peer is used again only from `now`, which is after get_end_time.
  void record_return(Instant now) { end_time_ = now; }
  Instant get_end_time() const { return end_time_; }

 private:
  Options options_;
  Duration duration_{};
  Instant end_time_;
};

}  // namespace tillerkv
