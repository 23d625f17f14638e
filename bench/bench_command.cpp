#include "bench/bench_command.h"

#include <memory>
#include <nlohmann/json.hpp>

#include "bench/arcade/benchmark.h"
#include "cli/support/options.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

using bench::BenchOptions;

void add_data_options(CLI::App& command, BenchOptions& options) {
  command.add_option("--addresses", options.addresses, "Nodes, as host:port,host:port,...")
      ->delimiter(',')
      ->envname("TILLERKV_ADDRESSES");
  command.add_option("--workload", options.workload, "Workload")->check(CLI::IsMember({"arcade"}));
  command.add_option("--actors", options.actor_count, "Number of actors")->check(CLI::Range(2, 1'000'000'000));
  command.add_option("--cold-bytes-per-actor", options.cold_bytes_per_actor,
                     "Size of each actor's archive, rounded up to rows of 4 KiB");
  command.add_option("--values", options.values, "Contents of the state and archive rows; only json is compressible")
      ->check(CLI::IsMember({"random", "json"}));
  auto* load_only = command.add_flag("--load-only", options.is_load_only, "Load the data and exit");
  command.add_flag("--key-order", options.loads_in_key_order, "Load the actors in key order, as a restore does");
  auto* skip = command.add_flag("--skip-verification", options.skips_verification, "Do not verify after the run");
  auto* verify_only =
      command.add_flag("--verify-only", options.is_verify_only, "Verify the data of all finished runs and exit")
          ->excludes(load_only, skip);
  command
      .add_flag("--partial-totals", options.has_partial_totals,
                "Scan only this part's actors; each of the reported differences must sum to 0 mod 2^64 over all parts")
      ->needs(verify_only);
}

void add_traffic_options(CLI::App& command, BenchOptions& options) {
  auto* rate = command.add_option("--rate", options.rate, "Open loop: actions per second, over all parts")
                   ->check(CLI::Range(0.001, 1e8));
  auto* concurrency =
      command.add_option("--concurrency", options.concurrency, "Closed loop: actions in flight, over all parts")
          ->check(CLI::Range(1, 1'000'000))
          ->excludes(rate);
  command.add_option("--duration", options.duration_seconds, "Seconds of traffic")->check(CLI::Range(0.01, 86'400.0));
  auto* threads = command.add_option("--threads", options.thread_count, "Client threads")->check(CLI::Range(1, 256));
  command.add_option("--seed", options.seed, "Seed of the traffic; default: a new one");
  command.add_option("--zipf", options.zipf_exponent, "Zipf exponent; a higher one causes more conflicts")
      ->check(CLI::Range(0.0, 1.5));
  command.add_option("--max-in-flight", options.max_in_flight, "Open loop: further actions wait in the client")
      ->check(CLI::Range(1, 10'000'000));
  command.add_option("--drain-timeout", options.drain_timeout_seconds, "Seconds to wait for the backlog at the end")
      ->check(CLI::Range(1.0, 3'600.0));
  command.add_option("--long-transactions", options.long_transaction_count, "Transactions held open for 10 s each")
      ->check(CLI::Range(0, 100'000));
  command.add_option("--snapshot-rate", options.snapshot_rate, "Concurrent snapshot reads per second, over all parts")
      ->check(CLI::Range(0.0, 1e7));
  auto* part =
      cli::add_part_option(command, options.part_index, options.part_count,
                           "Load or verify part I of N of the data, or run the actors with actor_id mod N = I");
  auto* start_time =
      command.add_option("--start-time", options.start_unix_seconds, "Unix time at which the traffic starts")
          ->check(CLI::Range(0.0, 4e9));
  command
      .add_option("--await-start", options.awaited_run_name,
                  "Name of a run in parts: print `ready`, then read the start time from standard input")
      ->excludes(start_time);
  command.add_flag("--single-actor", options.has_single_actor, "Run update_state on one actor, as fast as it can")
      ->excludes(rate, concurrency, threads, part);
}

void add_session_options(CLI::App& command, BenchOptions& options) {
  command.add_flag("--sessions", options.uses_sessions, "Give each actor its own client ID and session");
  auto* cached = command.add_flag("--cached-sessions", options.caches_sessions,
                                  "Give each actor a session that caches its rows and pipelines its commits");
  command
      .add_option("--pipeline-depth", options.pipeline_depth, "Pending commits of each cached session or hosted actor")
      ->check(CLI::Range(std::size_t{1}, kMaxPipelineDepth));
  command
      .add_flag("--owner-leases", options.uses_owner_leases,
                "Run each part as an engine with one thread, which takes over actors of failed ones")
      ->needs(cached)
      ->excludes("--threads", "--concurrency", "--single-actor", "--snapshot-rate");
  auto* hosts = command
                    .add_flag("--actor-hosts", options.uses_actor_hosts,
                              "Run each part as an actor host with one thread, whose caches load under traffic")
                    ->excludes("--sessions", "--cached-sessions", "--threads", "--concurrency", "--single-actor",
                               "--snapshot-rate");
  command.add_option("--lease-ttl", options.lease_ttl_seconds, "Seconds after which a silent engine loses its actors")
      ->check(CLI::Range(0.1, 600.0));
  command
      .add_option("--churn", options.churn_rate,
                  "Actors per second, over all parts, that are deactivated after an action")
      ->check(CLI::Range(0.0, 1e8))
      ->needs(hosts);
}

void add_report_options(CLI::App& command, BenchOptions& options) {
  command.add_option("--timeline", options.timeline_path,
                     "Write throughput and latency in 10 ms steps to this CSV file");
  command.add_option("--fault-times", options.fault_times_path,
                     "File that is read after the run; each line is a fault: UNIX_TIME [FAILED_NODE_ADDRESS...]");
  command.add_option("--fault-margin-ms", options.fault_margin_ms, "How long each fault follows its time in that file")
      ->check(CLI::Range(0.0, 1e4));
  command.add_option("--recovery-limit-ms", options.recovery_limit_ms, "A p99 at or below this counts as recovered")
      ->check(CLI::Range(0.0, 1e6));
  command.add_option("--server-pids", options.server_pids, "Processes whose CPU time per commit is reported")
      ->delimiter(',');
}

Result<cli::ExitCode> execute_command(const CLI::App& command, BenchOptions options, bool is_json) {
  if (command.count("--pipeline-depth") > 0 && !options.caches_sessions && !options.uses_actor_hosts) {
    return make_error(ErrorCode::invalid_argument, "--pipeline-depth requires --cached-sessions or --actor-hosts");
  }
  if (command.count("--lease-ttl") > 0 && !options.has_engines()) {
    return make_error(ErrorCode::invalid_argument, "--lease-ttl requires --owner-leases or --actor-hosts");
  }
  if (options.caches_sessions) options.uses_sessions = true;
  if (options.has_engines()) options.thread_count = 1;
  if (options.has_single_actor) options.thread_count = options.concurrency = 1;
  const Result<cli::Json> report = bench::run_benchmark(options);
  RETURN_IF_ERROR(report);
  if (is_json) {
    fmt::print("{}\n", cli::format_json(*report));
  } else {
    for (const auto& field : report->items()) fmt::print("{:<32}{}\n", field.key(), cli::format_json(field.value()));
  }
  return report->at("failures").empty() ? cli::ExitCode::success : cli::ExitCode::verification_failure;
}

}  // namespace

void add_bench_command(CLI::App& app) {
  const auto options = std::make_shared<BenchOptions>();
  CLI::App& command = *app.add_subcommand("bench", "Run the arcade workload against a cluster, and verify the data");
  command.option_defaults()->always_capture_default();
  add_data_options(command, *options);
  add_traffic_options(command, *options);
  add_session_options(command, *options);
  add_report_options(command, *options);
  cli::set_action(command, [&command, options](bool is_json) { return execute_command(command, *options, is_json); });
}

}  // namespace tillerkv
