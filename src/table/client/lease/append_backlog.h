#pragma once

#include <cstdint>
#include <deque>

#include "common/time.h"

namespace tillerkv {

// Bounds the appended bytes that no quorum has received yet by those that one has received recently. Nothing overtakes
// them on a saturated link, so further commits wait in the leader's queues, which have priorities. Slow syncs do not
// lower the bound. See journal/bugs/takeover-waits-for-appends-in-flight.md.
class AppendBacklog {
 public:
  static constexpr std::size_t kMinLimitBytes = std::size_t{512} << 10;

  void record_append(std::uint64_t index, std::size_t bytes) {
    appends_.push_back({index, bytes});
    backlog_bytes_ += bytes;
  }

  // A quorum has received the log through `index`. The bound doubles in each round trip that is shorter than `period`.
  void record_receipt(std::uint64_t index, Duration period, Instant now) {
    std::size_t bytes = 0;
    for (; !appends_.empty() && appends_.front().index <= index; appends_.pop_front()) bytes += appends_.front().bytes;
    if (bytes == 0) return;
    backlog_bytes_ -= bytes;
    for (; !receipts_.empty() && now - receipts_.front().time > period; receipts_.pop_front()) {
      recent_bytes_ -= receipts_.front().bytes;
    }
    receipts_.push_back({now, bytes});
    recent_bytes_ += bytes;
  }

  bool is_full() const { return backlog_bytes_ >= kMinLimitBytes + recent_bytes_; }

 private:
  struct Append {
    std::uint64_t index;
    std::size_t bytes;
  };
  struct Receipt {
    Instant time;
    std::size_t bytes;
  };

  std::deque<Append> appends_;
  std::size_t backlog_bytes_ = 0;
  std::deque<Receipt> receipts_;  // Within the period before the last one.
  std::size_t recent_bytes_ = 0;
};

}  // namespace tillerkv
