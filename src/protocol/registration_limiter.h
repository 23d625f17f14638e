#pragma once

#include <algorithm>
#include <cstddef>

#include "common/time.h"

namespace tillerkv {

// A token bucket for the watches or subscriptions that one client connection sends to the replicas. A WatchQuota does
// not bound their work, because a client can replace its registrations without end.
class RegistrationLimiter {
 public:
  explicit RegistrationLimiter(std::size_t burst_count) : burst_count_(burst_count) {}

  // Returns false, and takes no token, if `count` registrations with `bound_bytes` in total would exceed the rate.
  bool take_tokens(Instant now, std::size_t count, std::size_t bound_bytes) {
    const std::size_t token_count = std::min(burst_count_, std::max(count, bound_bytes / kBytesPerToken));
    const Instant full_time = std::max(full_time_, now) + get_refill_duration(token_count);
    if (full_time > now + get_refill_duration(burst_count_)) return false;
    full_time_ = full_time;
    return true;
  }

 private:
  static constexpr Duration kTokenInterval = 10us;
  static constexpr std::size_t kBytesPerToken = 128;

  static Duration get_refill_duration(std::size_t token_count) {
    return kTokenInterval * static_cast<Duration::rep>(token_count);
  }

  std::size_t burst_count_;
  Instant full_time_ = Instant::min();  // From then on, the bucket holds burst_count_ tokens.
};

}  // namespace tillerkv
