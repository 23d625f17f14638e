#pragma once

#include <string>

#include "bench/arcade/action.h"
#include "bench/arcade/recording.h"
#include "tillerkv/database.h"

namespace tillerkv::bench {

// An engine has claimed its share of an ended lease. The times are offsets from the start of the traffic.
struct Takeover {
  Duration begin;  // It has learned of the end.
  Duration end;    // All the caches are loaded. With actor hosts: the actions since the fault have committed.
  std::int64_t actor_count;
  std::int64_t group_count = 0;  // Actor hosts count these instead.
};

// What the one engine of a part with actor hosts observed.
struct HostObservations {
  // From the start of its client until its host was open, each group had a live host, and each its assigned one.
  Duration open_duration{};
  std::optional<Duration> coverage_duration;
  std::optional<Duration> balance_duration;
  std::optional<ActorHostStatistics> after_first_minute;  // Only in a longer run.
  ActorHostStatistics at_end;
  std::int64_t deactivation_count = 0;
  // Actions that a game would have forwarded, because their group had just moved.
  std::int64_t not_owner_count = 0;
};

// What one worker, or a whole run, observed.
struct Observations {
  // For engines. `action` has arrived at `arrival` for an actor of `home_node`, and `node` has committed it at `time`.
  void add_commit(const Action& action, std::size_t node, std::size_t home_node, Duration arrival, Duration time) {
    end_time = time;
    latencies.add_latency(home_node, arrival, time - arrival);
    commits.add_commit(node, time);
    increment_count += action.state_write_count;
    checksum_change += action.checksum_change;
  }

  void add_statistics(const ClientStatistics& statistics, const ClientStatistics& initial) {
    attempt_count += static_cast<std::int64_t>(statistics.commit_attempt_count - initial.commit_attempt_count);
    abort_count += static_cast<std::int64_t>(statistics.abort_count - initial.abort_count);
    resend_count += static_cast<std::int64_t>(statistics.resend_count - initial.resend_count);
    reconnect_count += static_cast<std::int64_t>(statistics.connection_count - initial.connection_count);
  }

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
    hosts = other.hosts;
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
  HostObservations hosts;
  std::string first_error;
  std::string first_failure;
};

}  // namespace tillerkv::bench
