#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "checker/history/checker.h"
#include "common/logging.h"
#include "tests/simulation/harness/cluster_monitor.h"

namespace tillerkv::simulation {

class SimulatedArchiver;

// The code of a failure to make progress. Every other error of a run is a safety violation.
inline constexpr ErrorCode kNoProgress = ErrorCode::unavailable;

// Prints to standard error, with the simulated time, the host and the loop. `verbosity` 0 prints only failed
// assertions, 1 also faults and log messages, and 2 also every frame.
void enable_logging(int verbosity);

// One cluster, its clients and its history. One exists at a time.
class Simulation {
 public:
  // Without `options`, draws them from the seed.
  explicit Simulation(std::uint64_t seed, std::optional<ClusterOptions> options = std::nullopt,
                      const SeedFocus& focus = {});
  ~Simulation();

  // Starts the servers other than the spares, and creates the cluster.
  Result<void> start_cluster();
  void start_workload();
  // finish_run then also checks restores from an archive.
  void start_archiver();
  // Requires a new commit of the workload within 10 s.
  Result<void> wait_for_commit();
  // Requires that every log member becomes verified and that every replica catches up.
  Result<void> wait_for_replicas();
  // Call it after all faults have ended. Does both of the above, reads every row and checks the history.
  Result<void> finish_run(const checker::CheckOptions& checks = {});

  // Returns a client of the workload's machine that prefers `node`. The simulation closes it.
  Database connect_client(const Machine& node, bool has_one_address = false);
  void set_filter(SimulatedNetwork::Filter filter);

  SimulatedScheduler& get_scheduler() { return scheduler_; }
  SimulatedNetwork& get_network() { return network_; }
  SimulatedCluster& get_cluster() { return cluster_; }
  ClusterMonitor& get_monitor() { return monitor_; }
  checker::Time get_history_time() const { return client_loop_.get_time().time_since_epoch().count(); }
  std::uint64_t get_commit_count() const { return workload_->get_commit_count(); }

 private:
  Result<void> wait_for_progress(std::string_view description, absl::FunctionRef<bool()> condition, Duration timeout);
  Result<void> check_history(const checker::CheckOptions& checks, bool is_complete);

  SimulatedScheduler scheduler_;
  SimulatedNetwork network_;
  SimulatedNetwork::Filter filter_;
  checker::History history_;
  SimulatedCluster cluster_;
  ClusterMonitor monitor_;
  SimulatedHost client_host_;
  EventLoop& client_loop_;
  std::vector<Database> databases_;
  std::unique_ptr<checker::Workload> workload_;
  std::unique_ptr<SimulatedArchiver> archiver_;
};

struct SeedResult {
  Result<void> result;
  std::uint64_t trace_hash = 0;
  std::uint64_t event_count = 0;
  std::uint64_t commit_count = 0;
  Duration simulated_time{};
};

// Runs the workload under random options and faults. Every 32nd seed has only tolerated faults, and also checks P5.
SeedResult run_seed(std::uint64_t seed, const SeedFocus& focus = {});

}  // namespace tillerkv::simulation
