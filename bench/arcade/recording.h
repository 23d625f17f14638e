// What a run observed, and the figures that follow from it. All times are offsets from the start of the traffic.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "common/time.h"

namespace tillerkv::bench {

inline constexpr Duration kTimelineStep = 10ms;

using NodeSet = std::set<std::size_t>;

// Every latency with its home node, grouped by the timeline step of its arrival.
class LatencyRecording {
 public:
  void add_latency(std::size_t node, Duration arrival, Duration latency);
  void merge(LatencyRecording other);

  // Returns the nearest-rank quantiles of the arrivals in [begin, end), or zeros if there are none.
  // Both bounds are rounded down to a step.
  std::vector<Duration> compute_quantiles(const std::vector<double>& quantiles, Duration begin = {},
                                          Duration end = Duration::max(), const NodeSet& excluded_nodes = {}) const;
  Duration compute_p99(Duration begin, Duration end, const NodeSet& excluded_nodes = {}) const {
    return compute_quantiles({0.99}, begin, end, excluded_nodes).front();
  }
  std::size_t get_arrival_count(std::size_t step) const { return step < steps_.size() ? steps_[step].size() : 0; }

 private:
  struct Sample {
    std::uint32_t latency_us;
    std::uint32_t node;
  };

  std::vector<std::vector<Sample>> steps_;
};

// The times of commit acknowledgements, for each home node, with a resolution of 0.1 ms.
class CommitRecording {
 public:
  // Counts an absence of acknowledgements for `node` as a stall, up to `time`. Later, the node may be idle.
  void extend_observation(std::size_t node, Duration time);
  void add_commit(std::size_t node, Duration time);
  void merge(const CommitRecording& other);

  // Returns the longest part of [begin, end) in which one node, other than the excluded ones, had no acknowledgement.
  // It starts no later than `latest_start`.
  Duration find_longest_stall(Duration begin, Duration end, const NodeSet& excluded_nodes = {},
                              Duration latest_start = Duration::max()) const;
  // Returns the total duration of the stalls above `threshold`, for the worst node.
  Duration sum_long_stalls(Duration threshold) const;
  std::size_t get_commit_count(std::size_t step) const { return step < step_counts_.size() ? step_counts_[step] : 0; }

 private:
  static constexpr Duration kTick = 100us;

  // Calls `visit(Duration start, Duration stall)` for each part of [begin, end) between acknowledgements of `node`.
  void visit_stalls(std::size_t node, Duration begin, Duration end, auto visit) const;

  // By node and tick, up to the end of the node's observation.
  std::vector<std::vector<bool>> has_commit_;
  std::vector<std::uint32_t> step_counts_;
};

struct Fault {
  Duration time;
  NodeSet failed_nodes;
};

struct FaultResult {
  Duration stall;               // For the worst surviving node.
  Duration stall_all_nodes;     // Includes the actors of the failed nodes.
  Duration first_second_stall;  // Like `stall`, among those that start within 1 s of the fault.
  Duration p99_before;
  // std::nullopt if latency did not stay low for 1 s before the next fault or the last arrival.
  std::optional<Duration> recovery;
  std::optional<Duration> surviving_recovery;  // Without the actors of the failed nodes.
};

// Returns one result for each of `faults`, which are sorted by time and within [0, arrival_end).
// A p99 at or below `recovery_limit` always counts as recovered.
std::vector<FaultResult> analyze_faults(const std::vector<Fault>& faults, const LatencyRecording& latencies,
                                        const CommitRecording& commits, Duration arrival_end, Duration run_end,
                                        Duration recovery_limit);

}  // namespace tillerkv::bench
