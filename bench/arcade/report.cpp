#include "bench/arcade/report.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <sstream>

#include "common/result.h"

namespace tillerkv::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kLongStall = 60ms;
// The next fault may pause this engine with the actions that have arrived this long before it.
constexpr Duration kNextFaultMargin = 500ms;

double to_report_milliseconds(Duration duration) { return static_cast<double>(duration / 1us) / 1000; }

Json to_optional_milliseconds(std::optional<Duration> duration) {
  return duration ? Json(to_report_milliseconds(*duration)) : Json();
}

// Rounds to `decimal_count` decimals; null if `denominator` is 0.
Json divide(double numerator, double denominator, int decimal_count) {
  if (denominator == 0) return nullptr;
  const double scale = std::pow(10, decimal_count);
  return std::round(numerator / denominator * scale) / scale;
}

Duration get_run_end(const BenchOptions& options, const Observations& observations) {
  return std::max(convert_seconds(options.duration_seconds), observations.end_time);
}

// Of the seconds in [begin, end).
Duration compute_worst_p99(const LatencyRecording& latencies, Duration begin, Duration end,
                           const NodeSet& excluded_nodes) {
  Duration worst_p99{};
  for (Duration second = begin; second < end; second += 1s) {
    worst_p99 =
        std::max(worst_p99, latencies.compute_p99(second, std::min<Duration>(second + 1s, end), excluded_nodes));
  }
  return worst_p99;
}

const char* get_mode_name(const BenchOptions& options) {
  if (options.uses_actor_hosts) return "actor-hosts";
  if (options.uses_owner_leases) return "owner-leases";
  if (options.caches_sessions) return "cached-sessions";
  return options.uses_sessions ? "sessions" : "stateless";
}

Json build_session_report(const BenchOptions& options, const TrafficResult& traffic) {
  const Observations& observed = traffic.observations;
  const auto actor_count = static_cast<double>(traffic.actor_count);
  const double actor_seconds = actor_count * to_seconds(get_run_end(options, observed));
  return {
      {"session_count", traffic.actor_count},
      {"session_open_ms", to_report_milliseconds(traffic.opening_duration)},
      {"session_open_cpu_us", divide(traffic.opening_cpu_time / 1us, actor_count, 2)},
      {"reopened_session_count", observed.reopened_session_count},
      {"max_session_reopen_ms", to_report_milliseconds(observed.longest_reopening)},
      {"client_bytes_per_actor_at_start", std::llround(traffic.added_bytes_at_start / actor_count)},
      {"client_bytes_per_actor_at_end", std::llround(traffic.added_bytes_at_end / actor_count)},
      {"client_cpu_us_per_actor_second", divide(traffic.client_cpu_time / 1us, actor_seconds, 3)},
  };
}

Json build_host_report(const TrafficResult& traffic) {
  const HostObservations& hosts = traffic.observations.hosts;
  const ActorHostStatistics& first = hosts.after_first_minute.value_or(hosts.at_end);
  const auto active_count = static_cast<double>(hosts.at_end.active_actor_count);
  return {
      {"host_open_ms", to_report_milliseconds(hosts.open_duration)},
      {"all_groups_owned_ms", to_optional_milliseconds(hosts.coverage_duration)},
      {"groups_balanced_ms", to_optional_milliseconds(hosts.balance_duration)},
      {"first_minute_cache_miss_ratio", divide(first.call_count - first.cached_call_count, first.call_count, 4)},
      {"warm_cache_miss_ratio",
       divide(hosts.at_end.call_count - first.call_count - (hosts.at_end.cached_call_count - first.cached_call_count),
              hosts.at_end.call_count - first.call_count, 4)},
      {"active_actor_count", hosts.at_end.active_actor_count},
      {"session_count", hosts.at_end.pool_size},
      {"deactivation_count", hosts.deactivation_count},
      {"not_owner_count", hosts.not_owner_count},
      {"client_bytes_at_start", traffic.added_bytes_at_start},
      {"client_bytes_per_active_actor",
       divide(traffic.added_bytes_at_end - traffic.added_bytes_at_start, active_count, 0)},
  };
}

// The failed nodes' actors are those that this engine has taken over.
Json build_wait_report(const BenchOptions& options, const LatencyRecording& latencies, const Fault& fault,
                       Duration end) {
  NodeSet other_nodes;
  for (std::size_t node = 0; node < options.addresses.size(); ++node) {
    if (!fault.failed_nodes.contains(node)) other_nodes.insert(node);
  }
  const Duration begin = fault.time + convert_seconds(options.fault_margin_ms / 1000);
  end = std::max(begin, end - kNextFaultMargin);
  return {
      {"player_wait_ms", to_report_milliseconds(latencies.compute_quantiles({1}, begin, end, other_nodes).front())},
      {"other_players_p99_ms", to_report_milliseconds(compute_worst_p99(latencies, begin, end, fault.failed_nodes))}};
}

Json build_takeover_report(const BenchOptions& options, const Observations& observed, Duration fault_time,
                           Duration next_fault_time) {
  std::optional<Duration> detection;
  std::optional<Duration> completion;
  std::int64_t count = 0;
  for (const Takeover& takeover : observed.takeovers) {
    if (takeover.begin < fault_time || takeover.begin >= next_fault_time) continue;
    detection = std::min(detection.value_or(Duration::max()), takeover.begin - fault_time);
    completion = std::max(completion.value_or(Duration::zero()), takeover.end - fault_time);
    count += options.uses_actor_hosts ? takeover.group_count : takeover.actor_count;
  }
  return {{"lease_end_ms", to_optional_milliseconds(detection)},
          {"actor_takeover_ms", to_optional_milliseconds(completion)},
          {options.uses_actor_hosts ? "taken_over_group_count" : "taken_over_actor_count", count}};
}

}  // namespace

Result<std::vector<Fault>> parse_faults(std::istream& input, const BenchOptions& options, double start_unix_seconds) {
  std::vector<Fault> faults;
  for (std::string line; std::getline(input >> std::ws, line);) {
    std::istringstream words(line);
    double unix_seconds = 0;
    if (!(words >> unix_seconds)) {
      return make_error(ErrorCode::invalid_argument, "--fault-times: line {} does not start with a Unix time",
                        quote_key(line));
    }
    const double offset = unix_seconds - start_unix_seconds;
    if (offset < 0 || offset >= options.duration_seconds) continue;
    Fault& fault = faults.emplace_back(convert_seconds(offset));
    for (std::string address; words >> address;) {
      fault.failed_nodes.insert(std::ranges::find(options.addresses, address) - options.addresses.begin());
    }
    if (!options.has_engines() || !fault.failed_nodes.empty()) continue;
    // Any actor of another node may be one that this fault has moved here.
    for (std::size_t node = 0; node < options.addresses.size(); ++node) {
      if (node != options.part_index % options.addresses.size()) fault.failed_nodes.insert(node);
    }
  }
  std::ranges::sort(faults, {}, &Fault::time);
  return faults;
}

Json build_report(const BenchOptions& options, const TrafficResult& traffic) {
  const Observations& observed = traffic.observations;
  const auto commit_count = static_cast<double>(observed.commit_count);
  const std::vector<Duration> quantiles = observed.latencies.compute_quantiles({0.5, 0.99, 0.999, 1});
  Json report = {
      {"mode", get_mode_name(options)},
      {"commits_per_second", divide(commit_count, to_seconds(get_run_end(options, observed)), 1)},
      {"p50_ms", to_report_milliseconds(quantiles[0])},
      {"p99_ms", to_report_milliseconds(quantiles[1])},
      {"p999_ms", to_report_milliseconds(quantiles[2])},
      {"max_ms", to_report_milliseconds(quantiles[3])},
      {"max_stall_ms", to_report_milliseconds(observed.commits.find_longest_stall({}, get_run_end(options, observed)))},
      {"long_stall_total_ms", to_report_milliseconds(observed.commits.sum_long_stalls(kLongStall))},
      {"abort_ratio", divide(observed.abort_count, std::max<std::int64_t>(1, observed.attempt_count), 6)},
      {"commit_count", observed.commit_count},
      {"increment_count", observed.increment_count},
      {"error_count", observed.error_count},
      {"unknown_outcome_count", observed.unknown_outcome_count},
      {"abandoned_count", observed.abandoned_count},
      {"failed_count", observed.failed_count},
      {"resend_count", observed.resend_count},
      {"reconnect_count", observed.reconnect_count},
      {"client_cpu_us_per_commit", divide(traffic.client_cpu_time / 1us, commit_count, 2)},
      {"start_time", traffic.start_unix_seconds},
  };
  if (observed.error_count > 0) report["first_error"] = observed.first_error;
  if (!options.server_pids.empty())
    report["cpu_us_per_commit"] = divide(traffic.server_cpu_time / 1us, commit_count, 2);
  if (options.uses_sessions) report.update(build_session_report(options, traffic));
  if (options.uses_actor_hosts) report.update(build_host_report(traffic));
  if (options.has_engines()) report["lost_lease_count"] = observed.lost_lease_count;
  if (options.snapshot_rate > 0) {
    report["snapshot_count"] = observed.snapshot_count;
    report["snapshot_error_count"] = observed.snapshot_error_count;
    report["snapshot_p99_ms"] = to_report_milliseconds(observed.snapshot_latencies.compute_p99({}, Duration::max()));
  }
  if (options.long_transaction_count > 0) {
    report["long_transaction_count"] = traffic.long_transaction_count;
    report["long_transaction_commit_count"] = traffic.long_transaction_commit_count;
  }
  return report;
}

Json build_fault_report(const BenchOptions& options, const TrafficResult& traffic, const std::vector<Fault>& faults) {
  const Observations& observed = traffic.observations;
  const std::vector<FaultResult> results =
      analyze_faults(faults, observed.latencies, observed.commits, convert_seconds(options.duration_seconds),
                     get_run_end(options, observed), convert_seconds(options.recovery_limit_ms / 1000));
  const LatencyRecording& snapshots = observed.snapshot_latencies;
  Json report = Json::array();
  for (std::size_t index = 0; index < faults.size(); ++index) {
    const Duration time = faults[index].time;
    const FaultResult& result = results[index];
    const Duration end = index + 1 < faults.size() ? faults[index + 1].time : convert_seconds(options.duration_seconds);
    Json entry = {
        {"time_ms", to_report_milliseconds(time)},
        {"stall_ms", to_report_milliseconds(result.stall)},
        {"stall_all_nodes_ms", to_report_milliseconds(result.stall_all_nodes)},
        {"first_second_stall_ms", to_report_milliseconds(result.first_second_stall)},
        {"recovery_ms", to_optional_milliseconds(result.recovery)},
        {"surviving_recovery_ms", to_optional_milliseconds(result.surviving_recovery)},
        {"p99_before_ms", to_report_milliseconds(result.p99_before)},
        {"period_p99_ms", to_report_milliseconds(observed.latencies.compute_p99(time, end))},
        {"worst_second_p99_ms", to_report_milliseconds(compute_worst_p99(observed.latencies, time, end, {}))},
    };
    if (options.snapshot_rate > 0) {
      entry["snapshot_p99_before_ms"] =
          to_report_milliseconds(snapshots.compute_p99(std::max(Duration(), time - 1s), time));
      entry["snapshot_p99_after_ms"] = to_report_milliseconds(snapshots.compute_p99(time, time + 1s));
      entry["surviving_snapshot_p99_after_ms"] =
          to_report_milliseconds(snapshots.compute_p99(time, time + 1s, faults[index].failed_nodes));
    }
    if (options.uses_actor_hosts) entry.update(build_wait_report(options, observed.latencies, faults[index], end));
    if (options.has_engines()) entry.update(build_takeover_report(options, observed, time, end));
    report.push_back(std::move(entry));
  }
  return report;
}

void write_timeline(std::ostream& output, const TrafficResult& traffic) {
  const Observations& observed = traffic.observations;
  const LatencyRecording& snapshots = observed.snapshot_latencies;
  output << "time_ms,unix_time,arrivals,commits,p50_ms,p99_ms,max_ms,snapshot_p99_ms\n";
  for (Duration time{}; time <= observed.end_time; time += kTimelineStep) {
    const std::size_t step = time / kTimelineStep;
    const std::vector<Duration> quantiles =
        observed.latencies.compute_quantiles({0.5, 0.99, 1}, time, time + kTimelineStep);
    output << fmt::format("{},{:.3f},{},{},{},{},{},{}\n", to_milliseconds(time),
                          traffic.start_unix_seconds + to_seconds(time), observed.latencies.get_arrival_count(step),
                          observed.commits.get_commit_count(step), to_report_milliseconds(quantiles[0]),
                          to_report_milliseconds(quantiles[1]), to_report_milliseconds(quantiles[2]),
                          to_report_milliseconds(snapshots.compute_p99(time, time + kTimelineStep)));
  }
}

}  // namespace tillerkv::bench
