#pragma once

#include <string>

#include "bench/arcade/recording.h"

namespace tillerkv::bench {

// An engine has claimed its share of an ended lease. The times are offsets from the start of the traffic.
struct Takeover {
  Duration begin;  // It has learned of the end.
  Duration end;    // All the caches are loaded.
  std::int64_t actor_count;
};

// What one worker, or a whole run, observed.
struct Observations {
  void merge(Observations other) {
    latencies.merge(std::move(other.latencies));
    snapshot_latencies.merge(std::move(other.snapshot_latencies));
    commits.merge(other.commits);
    for (const auto counter :
         {&Observations::commit_count, &Observations::increment_count, &Observations::attempt_count,
          &Observations::abort_count, &Observations::resend_count, &Observations::error_count,
          &Observations::unknown_outcome_count, &Observations::abandoned_count, &Observations::failed_count,
          &Observations::reconnect_count, &Observations::reopened_session_count, &Observations::snapshot_count,
          &Observations::snapshot_error_count, &Observations::lost_lease_count}) {
      this->*counter += other.*counter;
    }
    takeovers.insert(takeovers.end(), other.takeovers.begin(), other.takeovers.end());
    checksum_change += other.checksum_change;
    end_time = std::max(end_time, other.end_time);
    longest_reopening = std::max(longest_reopening, other.longest_reopening);
    if (first_failure.empty()) first_failure = std::move(other.first_failure);
    if (first_error.empty()) first_error = std::move(other.first_error);
  }

  LatencyRecording latencies;
  LatencyRecording snapshot_latencies;
  CommitRecording commits;
  // When the last action ended.
  Duration end_time{};
  // From a client's change of node until all its actors had new sessions.
  Duration longest_reopening{};

  std::int64_t commit_count = 0;
  std::int64_t increment_count = 0;
  std::uint64_t checksum_change = 0;
  std::int64_t attempt_count = 0;
  std::int64_t abort_count = 0;
  std::int64_t resend_count = 0;
  // Errors that `run` or `open_session` returned, including those that a retry overcame.
  std::int64_t error_count = 0;
  std::int64_t unknown_outcome_count = 0;
  // Actions that had not committed at the drain timeout, and never will.
  std::int64_t abandoned_count = 0;
  // Actions that ended with an error that is not retryable, or whose outcome could not be resolved.
  std::int64_t failed_count = 0;
  std::int64_t reconnect_count = 0;
  std::int64_t reopened_session_count = 0;
  std::int64_t snapshot_count = 0;
  std::int64_t snapshot_error_count = 0;
  std::int64_t lost_lease_count = 0;
  std::vector<Takeover> takeovers;
  std::string first_error;
  std::string first_failure;
};

}  // namespace tillerkv::bench
