// Signals, restarts and observes the servers of a local cluster.
#pragma once

#include <functional>
#include <set>

#include "cli/admin/cluster_state.h"
#include "cli/chaos/chaos_load.h"
#include "cli/launcher/local_cluster.h"

namespace tillerkv::cli {

// Servers are named by their index in ChildProcesses. Every wait fails if a server exits without a signal from here.
class ChaosCluster {
 public:
  struct Leader {
    std::size_t server = 0;
    std::uint64_t epoch = 0;
    std::vector<std::size_t> standbys;
  };

  ChaosCluster(LocalCluster& cluster, RecordedLoad& load) : cluster_(cluster), load_(load) {}

  std::vector<std::size_t> list_servers(std::string_view role) const;
  const ChildProcess& get_server(std::size_t server) const { return cluster_.get_processes().get_children()[server]; }
  const std::vector<std::string>& get_node_addresses() const { return cluster_.get_node_addresses(); }
  ClusterState collect_state() const;

  // Sends SIGKILL, SIGTERM or SIGSTOP to all `servers`, then waits for the exits that the first two cause.
  Result<void> suspend_servers(const std::vector<std::size_t>& servers, int signal);
  // Restarts the server, or continues a paused one. Does nothing to a server that is not suspended.
  Result<void> resume_server(std::size_t server, const std::vector<std::string>& added_arguments = {});
  Result<void> resume_all_servers();

  // Waits for a serving leader with an epoch above `previous_epoch`, and then for an acknowledged commit.
  Result<Leader> wait_for_leader(std::uint64_t previous_epoch);
  // Waits until every log and shard replica works, so that the next table fault is within the tolerated set.
  Result<void> wait_for_redundancy();
  // Scrubs until a pass is complete. Fails if two replicas differ without a failed checksum.
  Result<void> scrub_replicas();
  Result<void> wait_until(std::string_view description, const std::function<bool()>& is_satisfied);
  Result<void> sleep_for(Duration duration);

 private:
  std::optional<Leader> find_leader() const;
  Result<void> check_processes();

  LocalCluster& cluster_;
  RecordedLoad& load_;
  std::set<std::size_t> suspended_servers_;
};

}  // namespace tillerkv::cli
