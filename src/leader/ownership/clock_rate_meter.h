#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <utility>

#include "common/time.h"

namespace tillerkv {

// Measures how much faster the leader's clock runs than that of a lease's holder, from the times of its renewals.
class ClockRateMeter {
 public:
  // `send_time_us` is by the holder's clock. Copies, overtaken renewals and those without a time are ignored.
  void record_renewal(std::uint64_t send_time_us, Instant now) {
    if (send_time_us <= send_time_us_ || send_time_us - send_time_us_ < kMinIntervalUs) return;
    if (send_time_us_ != 0) {
      rates_ = {rates_[1], to_seconds(now - arrival_time_) * 1e6 / static_cast<double>(send_time_us - send_time_us_)};
      ++sample_count_;
    }
    send_time_us_ = send_time_us;
    arrival_time_ = now;
  }

  // At least 1. Absent before the third renewal.
  std::optional<double> get_rate() const {
    if (sample_count_ < rates_.size()) return std::nullopt;
    const double rate = std::ranges::min(rates_);
    return rate < kMinRate ? 1 : std::min(rate, kMaxRate);
  }

 private:
  static constexpr std::uint64_t kMinIntervalUs = 15'000;  // Below the shortest renewal interval.
  static constexpr double kMinRate = 1.1;                  // A lower one may be the jitter of the network.
  // A growing backlog looks like a fast clock too, so this bounds the TTL of a holder that dies behind one.
  static constexpr double kMaxRate = 10;

  std::uint64_t send_time_us_ = 0;
  Instant arrival_time_{};
  std::array<double, 2> rates_{};  // The last two. A delayed renewal raises only one of them.
  std::uint64_t sample_count_ = 0;
};

}  // namespace tillerkv
