// A whole cluster on this machine, one process per server.
#pragma once

#include <optional>

#include "cli/launcher/cluster_directory.h"
#include "table/client/store_options.h"

namespace tillerkv::cli {

struct ClusterArguments {
  int node_count = 3;
  int table_count = 0;            // 0: as in the last run.
  std::optional<int> zone_count;  // By default as in the last run.
  int log_replica_count = 0;
  int base_port = 7100;
  std::vector<int> ports;  // Of the nodes, then of the table servers. Empty: consecutive from base_port.
  bool has_metrics = false;
  std::string directory = "data";
  Duration lease_duration = StoreOptions().lease_duration;
  bool uses_tls = false;  // With the credentials in get_tls_directory, which are created if they are missing.
  std::vector<std::string> node_arguments;
  std::vector<std::string> table_arguments;

  std::string get_tls_directory() const { return directory + "/tls"; }
};

// Destruction stops the servers. Requires prepare_process.
class LocalCluster {
 public:
  LocalCluster(const ClusterArguments& arguments, ClusterRecord record);

  // Returns when the cluster is ready, when it cannot start by `deadline`, or after SIGINT or SIGTERM.
  // Sets the default credentials of this process to those of the cluster's admin, or to none.
  Result<void> start_cluster(Instant deadline);
  // Waits briefly for SIGINT or SIGTERM, and reports the servers that have exited.
  void wait_for_next_poll();

  bool is_terminating() const { return is_terminating_; }
  const std::vector<std::string>& get_node_addresses() const { return node_addresses_; }
  const std::vector<std::string>& get_table_addresses() const { return table_addresses_; }
  ChildProcesses& get_processes() { return children_; }

 private:
  Result<void> start_server(const std::string& role, int index);
  Result<void> initialize_tables(Instant deadline);
  Result<void> wait_until_ready(Instant deadline);

  const ClusterArguments& arguments_;
  ClusterRecord record_;
  std::vector<std::string> node_addresses_;
  std::vector<std::string> table_addresses_;
  std::vector<std::string> metrics_addresses_;  // Of the nodes, then of the table servers; or empty.
  ChildProcesses children_;
  bool is_terminating_ = false;
};

}  // namespace tillerkv::cli
