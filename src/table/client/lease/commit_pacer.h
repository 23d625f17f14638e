#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "common/time.h"

namespace tillerkv {

// Limits the rate of a load that saturates the log, so that a replica outside the quorum can catch up. The limit is a
// rate and never a wait for the replica, and a replica that is paused or much slower than the quorum sets none.
// Performs no I/O. See journal/log-catch-up.md.
class CommitPacer {
 public:
  static constexpr Duration kPeriod = 500ms;

  struct ReplicaSample {
    std::uint64_t acknowledged_bytes = 0;  // In this period.
    bool is_lagging = false;
  };
  using Samples = std::map<std::string, ReplicaSample>;

  explicit CommitPacer(Instant now) : period_start_(now) {}

  // `is_saturated`: the record waits behind many uncommitted bytes.
  void record_append(std::size_t bytes, bool is_saturated, Instant now);
  bool is_period_over(Instant now) const { return now - period_start_ >= kPeriod; }
  void end_period(const Samples& samples, Instant now);

  bool should_wait(Instant now) const { return rate_limit_ > 0 && now < next_append_time_; }
  // Empty unless a limit is in force.
  const std::string& get_reason() const { return reason_; }

 private:
  Instant period_start_;
  std::uint64_t appended_bytes_ = 0;
  std::uint64_t saturated_bytes_ = 0;
  // Rates are in bytes per second.
  std::map<std::string, double> previous_rates_;  // Of the replicas that were fast enough in the previous period.
  double unlimited_rate_ = 0;                     // Of the last period without a limit.
  double rate_limit_ = 0;                         // 0: none.
  Instant next_append_time_;
  std::string limiting_name_;
  std::string reason_;
};

}  // namespace tillerkv
