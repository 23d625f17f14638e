#include "bench/arcade/recording.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace tillerkv::bench {
namespace {

constexpr Duration kRecoveryWindow = 100ms;
constexpr Duration kStablePeriod = 1s;
constexpr Duration kBaselinePeriod = 5s;

template <typename Vector>
decltype(auto) get_or_create(Vector& vector, std::size_t index) {
  if (index >= vector.size()) vector.resize(index + 1);
  return vector[index];
}

std::optional<Duration> find_recovery(const LatencyRecording& latencies, Duration fault, Duration end, Duration limit,
                                      const NodeSet& excluded_nodes) {
  Duration stable_begin = fault;
  for (Duration window = fault; window + kRecoveryWindow <= end; window += kRecoveryWindow) {
    const Duration p99 = latencies.compute_p99(window, window + kRecoveryWindow, excluded_nodes);
    if (p99 > limit) stable_begin = window + kRecoveryWindow;
    if (window + kRecoveryWindow - stable_begin >= kStablePeriod) return stable_begin - fault;
  }
  return std::nullopt;
}

}  // namespace

void LatencyRecording::add_latency(std::size_t node, Duration arrival, Duration latency) {
  get_or_create(steps_, arrival / kTimelineStep)
      .emplace_back(std::min<std::int64_t>(latency / 1us, std::numeric_limits<std::uint32_t>::max()), node);
}

void LatencyRecording::merge(LatencyRecording other) {
  for (std::size_t step = 0; step < other.steps_.size(); ++step) {
    const std::vector<Sample> source = std::move(other.steps_[step]);
    std::vector<Sample>& target = get_or_create(steps_, step);
    target.insert(target.end(), source.begin(), source.end());
  }
}

std::vector<Duration> LatencyRecording::compute_quantiles(const std::vector<double>& quantiles, Duration begin,
                                                          Duration end, const NodeSet& excluded_nodes) const {
  std::vector<std::uint32_t> samples;
  const std::size_t end_step = std::min<std::size_t>(end / kTimelineStep, steps_.size());
  for (std::size_t step = begin / kTimelineStep; step < end_step; ++step) {
    for (const Sample& sample : steps_[step]) {
      if (!excluded_nodes.contains(sample.node)) samples.push_back(sample.latency_us);
    }
  }
  std::vector<Duration> results(quantiles.size());
  for (std::size_t index = 0; index < quantiles.size() && !samples.empty(); ++index) {
    const auto rank = static_cast<std::ptrdiff_t>(std::ceil(quantiles[index] * static_cast<double>(samples.size())));
    const auto sample = samples.begin() + rank - 1;
    std::ranges::nth_element(samples, sample);
    results[index] = *sample * 1us;
  }
  return results;
}

void CommitRecording::extend_observation(std::size_t node, Duration time) {
  get_or_create(get_or_create(has_commit_, node), time / kTick);
}

void CommitRecording::add_commit(std::size_t node, Duration time) {
  get_or_create(get_or_create(has_commit_, node), time / kTick) = true;
  ++get_or_create(step_counts_, time / kTimelineStep);
}

void CommitRecording::merge(const CommitRecording& other) {
  for (std::size_t node = 0; node < other.has_commit_.size(); ++node) {
    const std::vector<bool>& source = other.has_commit_[node];
    std::vector<bool>& target = get_or_create(has_commit_, node);
    target.resize(std::max(target.size(), source.size()));
    for (std::size_t tick = 0; tick < source.size(); ++tick) {
      if (source[tick]) target[tick] = true;
    }
  }
  for (std::size_t step = 0; step < other.step_counts_.size(); ++step) {
    get_or_create(step_counts_, step) += other.step_counts_[step];
  }
}

void CommitRecording::visit_stalls(std::size_t node, Duration begin, Duration end, auto visit) const {
  const std::vector<bool>& has_commit = has_commit_[node];
  Duration previous = begin;
  const std::int64_t end_tick = std::min<std::int64_t>(end / kTick, std::ssize(has_commit) - 1);
  for (std::int64_t tick = begin / kTick + 1; tick < end_tick; ++tick) {
    if (!has_commit[tick]) continue;
    visit(previous, tick * kTick - previous);
    previous = tick * kTick;
  }
  visit(previous, end_tick * kTick - previous);
}

Duration CommitRecording::find_longest_stall(Duration begin, Duration end, const NodeSet& excluded_nodes,
                                             Duration latest_start) const {
  Duration longest{};
  for (std::size_t node = 0; node < has_commit_.size(); ++node) {
    if (excluded_nodes.contains(node)) continue;
    visit_stalls(node, begin, end, [&](Duration start, Duration stall) {
      if (start <= latest_start) longest = std::max(longest, stall);
    });
  }
  return longest;
}

Duration CommitRecording::sum_long_stalls(Duration threshold) const {
  Duration worst_total{};
  for (std::size_t node = 0; node < has_commit_.size(); ++node) {
    Duration total{};
    visit_stalls(node, {}, Duration::max(),
                 [&](Duration, Duration stall) { total += stall > threshold ? stall : 0ns; });
    worst_total = std::max(worst_total, total);
  }
  return worst_total;
}

std::vector<FaultResult> analyze_faults(const std::vector<Fault>& faults, const LatencyRecording& latencies,
                                        const CommitRecording& commits, Duration arrival_end, Duration run_end,
                                        Duration recovery_limit) {
  std::vector<FaultResult> results;
  // The start of the period without the effects of earlier faults.
  Duration stable_begin{};
  Duration p99_before{};
  for (std::size_t index = 0; index < faults.size(); ++index) {
    const Fault& fault = faults[index];
    const Duration end = index + 1 < faults.size() ? faults[index + 1].time : run_end;
    // The arrivals of the last window may still be in flight at the fault. With no stable period, the previous
    // fault's baseline stays.
    const Duration baseline_end = fault.time - kRecoveryWindow;
    if (stable_begin < baseline_end) {
      p99_before = latencies.compute_p99(std::max(stable_begin, baseline_end - kBaselinePeriod), baseline_end);
    }
    const auto find_recovery_without = [&](const NodeSet& excluded_nodes) {
      return find_recovery(latencies, fault.time, std::min(end, arrival_end), std::max(2 * p99_before, recovery_limit),
                           excluded_nodes);
    };
    const std::optional<Duration> recovery = find_recovery_without({});
    stable_begin = recovery ? fault.time + *recovery : Duration::max();
    results.push_back({commits.find_longest_stall(fault.time, end, fault.failed_nodes),
                       commits.find_longest_stall(fault.time, end),
                       commits.find_longest_stall(fault.time, end, fault.failed_nodes, fault.time + 1s), p99_before,
                       recovery, find_recovery_without(fault.failed_nodes)});
  }
  return results;
}

}  // namespace tillerkv::bench
