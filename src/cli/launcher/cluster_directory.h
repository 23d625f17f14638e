// The files that `tillerkv cluster` keeps beside the servers' directories.
#pragma once

#include <string>
#include <vector>

#include "cli/launcher/child_processes.h"

namespace tillerkv::cli {

// The content of cluster.json.
struct ClusterRecord {
  std::string cluster_id;
  int table_count = 3;
  // Set before the first node starts. From then on, empty table directories are lost disks, not a new cluster.
  bool is_initialized = false;
  int zone_count = 0;
};

// Returns a record with a new cluster ID if `directory` holds no cluster.
Result<ClusterRecord> load_cluster_record(const std::string& directory);
// Both replace their file atomically and durably.
Result<void> save_cluster_record(const std::string& directory, const ClusterRecord& record);
Result<void> save_process_list(const std::string& directory, const std::vector<ChildProcess>& children);

}  // namespace tillerkv::cli
