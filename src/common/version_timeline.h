#pragma once

#include <cstdint>
#include <deque>

#include "common/time.h"
#include "tillerkv/error.h"

namespace tillerkv {

// Finds the version that was current one retention period ago, in history time (see RecordHeader).
class VersionTimeline {
 public:
  explicit VersionTimeline(Duration retention) : retention_ms_(to_milliseconds(retention)) {}

  // Notes that `version` became current at `history_time_ms`. Neither argument may decrease.
  void add_version(Version version, std::uint64_t history_time_ms) {
    if (samples_.empty() || history_time_ms >= samples_.back().history_time_ms + retention_ms_ / kSampleCount) {
      samples_.push_back({version, history_time_ms});
    }
    while (!samples_.empty() && samples_.front().history_time_ms + retention_ms_ < history_time_ms) {
      oldest_retained_version_ = samples_.front().version;
      samples_.pop_front();
    }
  }

  // Every version below the result was replaced more than the retention period ago.
  Version get_oldest_retained_version() const { return oldest_retained_version_; }

 private:
  static constexpr std::uint64_t kSampleCount = 1000;

  struct Sample {
    Version version;
    std::uint64_t history_time_ms;
  };

  std::uint64_t retention_ms_;
  std::deque<Sample> samples_;
  Version oldest_retained_version_ = 0;
};

}  // namespace tillerkv
