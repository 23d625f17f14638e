#pragma once

#include <list>

#include "archive/archive_reader.h"
#include "archive/writer/planning.h"
#include "import/transfer.h"
#include "tests/simulation/harness/cluster_monitor.h"
#include "tests/simulation/harness/simulated_process.h"

namespace tillerkv::simulation {

// For a command of a SimulatedProcess.
TransferOptions get_simulated_transfer_options(Duration timeout = 20s);

// Runs the production writer of one archive of the simulated cluster, in successive processes.
class SimulatedArchiver {
 public:
  SimulatedArchiver(SimulatedNetwork& network, const SimulatedCluster& cluster, const ClusterMonitor& monitor);

  // An earlier writer that is still running is fenced.
  void start_writer(const TargetFaults& faults = {});
  void kill_writers();
  bool have_writers_ended() const { return std::ranges::all_of(writers_, &SimulatedProcess::has_ended); }

  const std::shared_ptr<MemoryTarget>& get_target() const { return target_; }
  // Its accesses take no time. Null until the archive exists.
  const ArchiveReader* refresh_reader();
  // The newest version at which all keys are restorable, or 0.
  Version find_max_version();
  // Returns the bounds of each restorable interval, and random versions inside it.
  std::vector<Version> draw_versions(bool allows_partial);
  // Adds restores of such versions to `history`, as reads at `time`.
  Result<void> record_restores(checker::History& history, checker::Time time);

 private:
  Result<void> run_writer(SimulatedProcess& process, const TargetFaults& faults);

  SimulatedNetwork& network_;
  const SimulatedCluster& cluster_;
  const ClusterMonitor& monitor_;
  ArchivePolicy policy_;
  std::shared_ptr<MemoryTarget> target_ = std::make_shared<MemoryTarget>();
  std::unique_ptr<ArchiveReader> reader_;
  std::list<SimulatedProcess> writers_;
};

}  // namespace tillerkv::simulation
