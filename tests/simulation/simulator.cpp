// Runs a range of seeds in worker processes; see docs/testing.md.
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <atomic>
#include <csignal>
#include <cstring>

#include "common/test_hooks.h"
#include "tests/simulation/harness/simulation.h"

namespace tillerkv::simulation {
namespace {

constexpr int kSeedCpuSeconds = 120;
constexpr std::size_t kMaxProbeCount = 512;

struct Options {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  unsigned job_count = 1;
  std::uint64_t max_failures = 10;
  std::uint64_t max_seconds = 0;
  SeedFocus focus;
  int verbosity = 0;
  bool prints_probes = false;
  bool prints_hashes = false;
};

struct ProbeTotal {
  std::string_view name;  // A string literal, so it is valid in the parent too.
  std::uint64_t execution_count;
  std::uint64_t seed_count;
};

// Memory that one worker shares with the parent. It survives the worker's crash.
struct WorkerState {
  std::uint64_t current_seed;
  std::uint64_t event_count;
  std::uint64_t commit_count;
  Duration simulated_time;
  std::array<ProbeTotal, kMaxProbeCount> probes;
};

struct SharedState {
  std::atomic<std::uint64_t> started_count;
  std::atomic<std::uint64_t> finished_count;
  std::atomic<std::uint64_t> violation_count;
  std::atomic<std::uint64_t> no_progress_count;
  std::atomic<std::uint64_t> violating_seed;
};

template <typename T>
T* allocate_shared_memory(std::size_t count) {
  void* memory = mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED);
  return static_cast<T*>(memory);
}

class SeedRunner {
 public:
  explicit SeedRunner(const Options& options)
      : options_(options),
        shared_(*allocate_shared_memory<SharedState>(1)),
        workers_(allocate_shared_memory<WorkerState>(options.job_count), options.job_count) {}

  // Returns the exit code.
  int run_seeds() {
    std::map<pid_t, WorkerState*> processes;
    for (WorkerState& worker : workers_) processes[start_worker(worker)] = &worker;
    while (!processes.empty()) {
      int status = 0;
      WorkerState& worker = *processes.extract(wait(&status)).mapped();
      if (status == 0) continue;
      const bool is_hang = WIFSIGNALED(status) && WTERMSIG(status) == SIGPROF;
      ++shared_.finished_count;
      report_failure(worker.current_seed, !is_hang,
                     is_hang ? fmt::format("still running after {} s of CPU time", kSeedCpuSeconds)
                             : fmt::format("the process aborted with wait status {}", status));
      processes[start_worker(worker)] = &worker;
    }
    print_summary();
    if (disabled_safeguard.empty()) return shared_.violation_count + shared_.no_progress_count == 0 ? 0 : 1;
    fmt::print("the absence of {} was {}\n", disabled_safeguard,
               shared_.violation_count > 0 ? "detected" : "NOT detected");
    return shared_.violation_count > 0 ? 0 : 1;
  }

  std::uint64_t get_violating_seed() const { return shared_.violating_seed; }

 private:
  bool should_stop() const {
    if (options_.max_seconds != 0 &&
        std::chrono::steady_clock::now() - start_time_ > std::chrono::seconds(options_.max_seconds)) {
      return true;
    }
    return shared_.violation_count + (disabled_safeguard.empty() ? shared_.no_progress_count.load() : 0) >=
           options_.max_failures;
  }

  pid_t start_worker(WorkerState& worker) {
    const pid_t pid = fork();
    CHECK(pid >= 0);
    if (pid != 0) return pid;
    while (!should_stop()) {
      const std::uint64_t index = shared_.started_count++;
      if (index >= options_.seed_count) break;
      run_worker_seed(worker, options_.first_seed + index);
    }
    std::exit(0);
  }

  void run_worker_seed(WorkerState& worker, std::uint64_t seed) {
    worker.current_seed = seed;
    const itimerval cpu_limit{.it_value = {.tv_sec = kSeedCpuSeconds}};
    setitimer(ITIMER_PROF, &cpu_limit, nullptr);
    const SeedResult run = run_seed(seed, options_.focus);
    if (options_.prints_hashes) fmt::print("seed {}: trace hash {:016x}\n", seed, run.trace_hash);
    if (!run.result) report_failure(seed, run.result.error().code != kNoProgress, run.result.error().message);
    worker.event_count += run.event_count;
    worker.commit_count += run.commit_count;
    worker.simulated_time += run.simulated_time;
    for (const auto& [name, count] : std::exchange(probe_counts, {})) {
      const auto total = std::ranges::find_if(
          worker.probes, [&](const ProbeTotal& probe) { return probe.name.empty() || probe.name == name; });
      CHECK(total != worker.probes.end());
      *total = {name, total->execution_count + count, total->seed_count + 1};
    }
    ++shared_.finished_count;
  }

  // A range of seeds gets one line for each failure; the replay of one seed gets the details.
  void report_failure(std::uint64_t seed, bool is_violation, std::string_view message) {
    ++(is_violation ? shared_.violation_count : shared_.no_progress_count);
    if (is_violation) shared_.violating_seed = seed;
    fmt::print("seed {} FAILED: {}\n", seed,
               options_.seed_count == 1 ? message : message.substr(0, message.find('\n')));
  }

  void print_summary() const {
    WorkerState total{};
    std::map<std::string_view, ProbeTotal> probes;
    for (const WorkerState& worker : workers_) {
      total.event_count += worker.event_count;
      total.commit_count += worker.commit_count;
      total.simulated_time += worker.simulated_time;
      for (const ProbeTotal& probe : worker.probes) {
        probes[probe.name].execution_count += probe.execution_count;
        probes[probe.name].seed_count += probe.seed_count;
      }
    }
    if (options_.prints_probes) {
      probes.erase("");
      fmt::print("{:<44}{:>14}{:>12}\n", "probe", "executions", "seeds");
      for (const auto& [name, probe] : probes)
        fmt::print("{:<44}{:>14}{:>12}\n", name, probe.execution_count, probe.seed_count);
    }
    rusage usage{};
    getrusage(RUSAGE_CHILDREN, &usage);
    const auto get_milliseconds = [](timeval time) { return time.tv_sec * 1000 + time.tv_usec / 1000; };
    const std::uint64_t count = std::max<std::uint64_t>(shared_.finished_count, 1);
    fmt::print("{} seeds from {}: {} violations, {} without progress\n", shared_.finished_count.load(),
               options_.first_seed, shared_.violation_count.load(), shared_.no_progress_count.load());
    fmt::print("mean per seed: {} ms CPU, {} ms simulated, {} events, {} commits\n",
               (get_milliseconds(usage.ru_utime) + get_milliseconds(usage.ru_stime)) / count,
               to_milliseconds(total.simulated_time) / count, total.event_count / count, total.commit_count / count);
  }

  const Options& options_;
  SharedState& shared_;
  std::span<WorkerState> workers_;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

}  // namespace
}  // namespace tillerkv::simulation

int main(int argc, char** argv) {
  using namespace tillerkv;
  simulation::Options options{.job_count = static_cast<unsigned>(sysconf(_SC_NPROCESSORS_ONLN))};
  CLI::App app("Runs a tillerkv cluster under random faults, as a function of a seed.");
  app.add_option("--seed", options.first_seed, "The first seed")->capture_default_str();
  app.add_option("--count", options.seed_count, "The number of consecutive seeds")->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "Worker processes; default: one per core")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failures, "Start no seed after this many failures")
      ->capture_default_str();
  app.add_option("--max-seconds", options.max_seconds, "Start no seed after this time");
  app.add_option("--disable-safeguard", disabled_safeguard,
                 "Omit a safety rule, and succeed only if a seed fails that passes with it");
  app.add_flag("--actors", options.focus.has_actors, "Run mostly cached sessions in every seed");
  app.add_flag("--actor-hosts", options.focus.has_actor_hosts, "Run actor hosts in every seed");
  app.add_flag("--zones", options.focus.has_zone_faults, "Fail one whole zone at a time in every seed");
  app.add_flag("--owner-leases", options.focus.has_owner_leases, "Run engines with owner leases in every seed");
  app.add_flag("--imports", options.focus.has_imports, "Run imports and prefix restores in every seed");
  app.add_flag("--recovery", options.focus.has_recovery, "Restore or promote a second cluster in every seed");
  app.add_flag("--wrong-suspicions", options.focus.has_wrong_suspicions, "Bound the suspicion timeout in every seed");
  app.add_option("--cluster-version", options.focus.cluster_version, "The cluster version of every seed")
      ->check(CLI::Range(kClusterVersion4, get_max_cluster_version()))
      ->capture_default_str();
  app.add_flag("-v,--verbose", options.verbosity, "Print faults and log messages; twice: every frame too");
  app.add_flag("--probes", options.prints_probes, "Print how often each rare branch and fault occurred");
  app.add_flag("--hashes", options.prints_hashes, "Print the trace hash of each seed");
  CLI11_PARSE(app, argc, argv);
  options.job_count = std::min<std::uint64_t>(options.job_count, options.seed_count);
  if (!disabled_safeguard.empty() && app.count("--max-failures") == 0) options.max_failures = 1;
  CHECK(std::setvbuf(stdout, nullptr, _IOLBF, 0) == 0);
  simulation::enable_logging(options.verbosity);
  simulation::SeedRunner runner(options);
  const int exit_code = runner.run_seeds();
  if (disabled_safeguard.empty() || exit_code != 0) return exit_code;
  // The violation proves nothing about the safeguard if its seed also fails with it.
  fmt::print("control: seed {} with all safeguards\n", runner.get_violating_seed());
  disabled_safeguard.clear();
  return simulation::SeedRunner({.first_seed = runner.get_violating_seed(), .focus = options.focus}).run_seeds();
}
