#pragma once

#include <map>
#include <mutex>

#include "common/time.h"
#include "tillerkv/error.h"

namespace tillerkv {

// The versions that the horizon must not pass, each until its expiry. Thread-safe.
class PinSet {
 public:
  static constexpr std::size_t kMaxPinCount = 4096;

  // Beyond kMaxPinCount, two pins become one with the lower version and the later expiry.
  void add_pin(Version version, Instant expiry_time) {
    const std::lock_guard lock(mutex_);
    const auto pin = expiry_times_.try_emplace(version).first;
    pin->second = std::max(pin->second, expiry_time);
    if (expiry_times_.size() <= kMaxPinCount) return;
    const auto higher = pin == expiry_times_.begin() ? std::next(pin) : pin;
    const auto lower = std::prev(higher);
    lower->second = std::max(lower->second, higher->second);
    expiry_times_.erase(higher);
  }

  // Returns the lower of `horizon` and the lowest pinned version.
  Version limit_horizon(Version horizon, Instant now) {
    const std::lock_guard lock(mutex_);
    std::erase_if(expiry_times_, [now](const auto& pin) { return pin.second <= now; });
    return expiry_times_.empty() ? horizon : std::min(horizon, expiry_times_.begin()->first);
  }

 private:
  std::mutex mutex_;
  std::map<Version, Instant> expiry_times_;
};

}  // namespace tillerkv
