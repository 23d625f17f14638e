#include "bench/arcade/traffic.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iostream>
#include <thread>
#include <tuple>

#include "bench/arcade/cpu_meter.h"
#include "bench/arcade/engine.h"
#include "bench/arcade/host_engine.h"
#include "bench/arcade/long_transactions.h"
#include "bench/arcade/worker.h"
#include "runtime/posix_host.h"

namespace tillerkv::bench {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr int kPollsPerProgressLine = 50;

// The workers and their threads.
class WorkerGroup {
 public:
  WorkerGroup(std::unique_ptr<PosixHost> host, const BenchOptions& options, std::uint64_t seed)
      : host_(std::move(host)) {
    if (!options.uses_actor_hosts) {
      probabilities_ = compute_actor_probabilities(options.get_active_actor_count(), options.zipf_exponent);
      all_actors_.emplace(probabilities_);
    }
    for (std::uint32_t thread = 0; thread < options.thread_count; ++thread) {
      loops_.push_back(&host_->create_loop("bench"));
      if (options.uses_actor_hosts) {
        workers_.push_back(
            std::make_unique<HostEngine>(*loops_.back(), host_->create_loop("tillerkv-renew"), options, seed));
      } else if (options.uses_owner_leases) {
        workers_.push_back(std::make_unique<Engine>(*loops_.back(), host_->create_loop("tillerkv-renew"), options,
                                                    probabilities_, *all_actors_, seed));
      } else {
        workers_.push_back(std::make_unique<Worker>(*loops_.back(), options,
                                                    thread * options.part_count + options.part_index, probabilities_,
                                                    *all_actors_, seed));
      }
    }
    host_->start();
  }

  ~WorkerGroup() { host_->stop(); }

  // Calls `start(TrafficSource&)` on each worker's loop.
  template <typename T, typename Function>
  std::vector<Future<T>> start_on_all(Function start) {
    std::vector<Future<T>> futures;
    for (std::size_t index = 0; index < workers_.size(); ++index) {
      const Promise<T> promise;
      futures.push_back(promise.get_future());
      loops_[index]->post([start, promise, &worker = *workers_[index]] {
        start(worker).then([promise](Result<T> result) { promise.set_result(std::move(result)); });
      });
    }
    return futures;
  }

  std::int64_t get_commit_count() const {
    std::int64_t count = 0;
    for (const auto& worker : workers_) count += worker->get_commit_count();
    return count;
  }

 private:
  std::unique_ptr<PosixHost> host_;
  std::vector<double> probabilities_;
  std::optional<ActorDistribution> all_actors_;
  std::vector<EventLoop*> loops_;
  std::vector<std::unique_ptr<TrafficSource>> workers_;
};

std::int64_t read_resident_bytes() {
  std::int64_t mapped_page_count = 0;
  std::int64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * ::sysconf(_SC_PAGESIZE);
}

Result<void> prepare_workers(WorkerGroup& workers) {
  Result<void> result;
  for (Future<void>& future : workers.start_on_all<void>([](TrafficSource& worker) { return worker.prepare(); })) {
    if (Result<void> prepared = future.wait(); !prepared) result = std::move(prepared);
  }
  return result;
}

// Returns the monotonic time of the start, shortly before it.
Result<Instant> wait_for_start(const BenchOptions& options, TrafficResult& result) {
  constexpr Duration kLeadTime = 10ms;
  std::optional<double> start_unix_seconds = options.start_unix_seconds;
  if (!options.awaited_run_name.empty() && !(std::cout << "ready\n"
                                                       << std::flush &&
                                             std::cin >> start_unix_seconds.emplace())) {
    return make_error(ErrorCode::invalid_argument, "--await-start expected a Unix time on standard input");
  }
  const Instant now = std::chrono::steady_clock::now();
  const double now_unix_seconds = to_seconds(std::chrono::system_clock::now().time_since_epoch());
  result.start_unix_seconds = start_unix_seconds.value_or(now_unix_seconds + to_seconds(kLeadTime));
  const Duration delay = convert_seconds(result.start_unix_seconds - now_unix_seconds);
  if (delay < Duration()) {
    return make_error(ErrorCode::timeout, "--start-time passed {:.1f} s before the benchmark was ready",
                      -to_seconds(delay));
  }
  std::this_thread::sleep_until(now + delay - kLeadTime);
  return now + delay;
}

}  // namespace

Result<TrafficResult> run_traffic(const BenchOptions& options, std::uint64_t seed, std::span<const Database> clients) {
  auto host = PosixHost::create({});
  if (!host) return std::unexpected(host.error());
  WorkerGroup workers(std::move(*host), options, seed);
  if (options.uses_sessions) fmt::print(stderr, "opening sessions\n");
  TrafficResult result;
  result.actor_count = (options.get_active_actor_count() - options.part_index - 1) / options.part_count + 1;
  const std::int64_t initial_bytes = read_resident_bytes();
  const Instant opening_time = std::chrono::steady_clock::now();
  CpuMeter opening_meter = CpuMeter::start({::getpid()}).value();
  RETURN_IF_ERROR(prepare_workers(workers));
  result.opening_duration = std::chrono::steady_clock::now() - opening_time;
  result.opening_cpu_time = opening_meter.sample_cpu_time();
  result.added_bytes_at_start = read_resident_bytes() - initial_bytes;

  const Result<Instant> start_time = wait_for_start(options, result);
  if (!start_time) return std::unexpected(start_time.error());
  Result<CpuMeter> server_meter = CpuMeter::start(options.server_pids);
  if (!server_meter) return std::unexpected(server_meter.error());
  CpuMeter client_meter = CpuMeter::start({::getpid()}).value();
  fmt::print(stderr, "running: seed {}, start time {:.3f}\n", seed, result.start_unix_seconds);

  auto runs =
      workers.start_on_all<Observations>([&](TrafficSource& worker) { return worker.run_traffic(*start_time); });
  LongTransactionCounts long_counts;
  std::vector<Future<void>> long_runs;
  for (std::uint32_t index = options.part_index; index < options.long_transaction_count; index += options.part_count) {
    long_runs.push_back(
        run_long_transactions(clients[index % clients.size()], options, index, *start_time, long_counts));
  }
  std::int64_t printed_count = 0;
  for (int poll_count = 1; !std::ranges::all_of(runs, &Future<Observations>::await_ready); ++poll_count) {
    std::this_thread::sleep_until(*start_time + poll_count * kPollInterval);
    result.server_cpu_time = server_meter->sample_cpu_time();
    if (poll_count % kPollsPerProgressLine != 0) continue;
    const std::int64_t count = workers.get_commit_count();
    fmt::print(stderr, "{} s: {} commits/s\n", poll_count * kPollInterval / 1s,
               (count - std::exchange(printed_count, count)) / (kPollsPerProgressLine * kPollInterval / 1s));
  }
  result.client_cpu_time = client_meter.sample_cpu_time();
  result.added_bytes_at_end = read_resident_bytes() - initial_bytes;
  for (Future<void>& run : long_runs) {
    if (const auto ended = run.wait(); !ended)
      result.observations.first_failure = "long transaction: " + ended.error().message;
  }
  result.long_transaction_count = long_counts.started_count;
  result.long_transaction_commit_count = long_counts.committed_count;
  for (Future<Observations>& run : runs) result.observations.merge(run.wait().value());
  return result;
}

}  // namespace tillerkv::bench
