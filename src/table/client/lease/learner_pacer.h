#pragma once

#include <algorithm>
#include <cstdint>

#include "common/time.h"

namespace tillerkv {

// A token bucket that limits the catch-up of a log learner to kBaseBytesPerSecond plus twice the rate of the log. At
// full speed, the catch-up would compete with commits for the lease holder's thread and for the members' disks.
class LearnerPacer {
 public:
  void record_append(std::size_t bytes) { add_credit(2 * static_cast<std::int64_t>(bytes)); }
  void record_tick(Duration interval) { add_credit(kBaseBytesPerSecond * (interval / 1us) / 1'000'000); }
  void record_send(std::size_t bytes) { credit_bytes_ -= static_cast<std::int64_t>(bytes); }
  bool has_credit() const { return credit_bytes_ > 0; }

 private:
  static constexpr std::int64_t kBaseBytesPerSecond = std::int64_t{16} << 20;
  static constexpr std::int64_t kMaxUnusedBytes = std::int64_t{1} << 20;

  void add_credit(std::int64_t bytes) { credit_bytes_ = std::min(credit_bytes_, kMaxUnusedBytes) + bytes; }

  std::int64_t credit_bytes_ = 0;
};

}  // namespace tillerkv
