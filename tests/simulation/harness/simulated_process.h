#pragma once

#include <functional>

#include "runtime/blocking.h"
#include "tests/simulation/harness/simulated_cluster.h"
#include "tests/support/memory_target.h"

namespace tillerkv::simulation {

// What the storage of an archive does to one process.
struct TargetFaults {
  double error_probability = 0;  // Of a change, which may have been stored nevertheless.
  bool refuses_row_files = false;
};

// A blocking program, such as a restore, on a simulated machine of its own. Its threads are fibers.
class SimulatedProcess {
 public:
  using Main = std::function<Result<void>(SimulatedProcess&)>;

  // `name` is unique in `network`, which holds `cluster`.
  SimulatedProcess(SimulatedNetwork& network, const SimulatedCluster& cluster, const std::string& name, Main main);
  // Requires has_ended().
  ~SimulatedProcess();

  // Like SIGKILL, as far as others can tell: all its requests and accesses to a target fail, so it ends soon.
  void kill_process();
  bool is_killed() const { return is_killed_; }
  bool has_ended() const { return result_.has_value(); }
  // Requires has_ended().
  const Result<void>& get_result() const { return *result_; }

  // These two are for the program.
  Database connect_client();
  // Each access takes time.
  std::shared_ptr<Target> open_target(std::shared_ptr<MemoryTarget> storage, const TargetFaults& faults = {});

 private:
  const SimulatedCluster& cluster_;
  SimulatedHost host_;
  SimulatedLoop& client_loop_;
  std::vector<Database> databases_;
  bool is_killed_ = false;
  std::optional<Result<void>> result_;
};

}  // namespace tillerkv::simulation
