#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>

#include "common/time.h"

namespace tillerkv {

// Limits the bytes that the leader has in flight to those that the log commits in a short time. Nothing overtakes them:
// a claim, the end of an owner lease, each confirmation and the next election all wait. The rest of a backlog stays in
// the leader's queues, which have priorities. See journal/cold-leader.md.
class AppendByteLimit {
 public:
  static constexpr std::size_t kMinBytes = std::size_t{256} << 10;
  static constexpr Duration kMinPeriod = 200ms;

  // Returns whether the batch's latency will be that of the log itself, and not that of a queue.
  bool record_append(std::size_t bytes) {
    const bool is_unqueued = in_flight_bytes_ < kMinBytes;
    in_flight_bytes_ += bytes;
    return is_unqueued;
  }

  // `is_unqueued` is the result of record_append.
  void record_commit(std::size_t bytes, bool is_unqueued, Duration latency, Instant now) {
    in_flight_bytes_ -= bytes;
    if (is_unqueued) period_ = std::max(kMinPeriod, latency);
    for (; !commits_.empty() && now - commits_.front().time > period_; commits_.pop_front()) {
      committed_bytes_ -= commits_.front().bytes;
    }
    commits_.push_back({now, bytes});
    committed_bytes_ += bytes;
  }

  bool can_append() const { return in_flight_bytes_ < kMinBytes + committed_bytes_; }

 private:
  struct Commit {
    Instant time;
    std::size_t bytes;
  };

  Duration period_ = kMinPeriod;
  std::deque<Commit> commits_;  // Those of the period before the last one.
  std::size_t committed_bytes_ = 0;
  std::size_t in_flight_bytes_ = 0;
};

}  // namespace tillerkv
