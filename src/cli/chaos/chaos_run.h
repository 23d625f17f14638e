// The run of `tillerkv chaos` on a new local cluster.
#pragma once

#include "cli/chaos/chaos_report.h"

namespace tillerkv::cli {

constexpr Duration kDefaultChaosDuration = 30s;

struct LocalRunArguments {
  LoadArguments load;
  ClusterArguments cluster{.node_count = 5, .table_count = 3, .base_port = 7200};
  std::string parent_directory;  // Empty: the temporary directory.
  std::vector<std::string> fault_kinds;
  std::uint64_t seed = 0;
  std::uint64_t failover_count = 0;
  Duration duration{};  // 0: kDefaultChaosDuration, or unlimited with a failover_count.
};

// Starts the cluster in a new directory, injects faults under load, and checks the history. Keeps the directory unless
// the run passes. Requires prepare_process.
Result<ChaosResult> run_local_chaos(LocalRunArguments arguments);

}  // namespace tillerkv::cli
