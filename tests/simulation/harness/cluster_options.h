#pragma once

#include <string_view>

#include "checker/workload/workload.h"
#include "node/node_server.h"
#include "table/client/store_options.h"
#include "table/table_server.h"
#include "tests/support/memory_row_store.h"
#include "tests/support/simulated_scheduler.h"

namespace tillerkv::simulation {

inline constexpr std::string_view kClusterName = "simulation";
inline constexpr std::string_view kClusterId = "simulation:5f1c9a7e3b2d4c68";
inline constexpr std::string_view kClientAddress = "client:1";

struct SimulatedNodeOptions : NodeOptions {
  StoreOptions store;
};

// Everything that a run can vary, apart from its faults. The servers' identities and paths are filled in later.
struct ClusterOptions {
  int table_count = 3;
  int log_member_count = 3;
  int spare_table_count = 0;
  int log_only_count = 0;  // The first table servers have is_log_only.
  int node_count = 3;
  int zone_count = 0;  // Table server i and node i are in "zone-{i % zone_count}". 0: no server has a zone.
  ClusterVersion cluster_version = kClusterVersion5;
  int size_factor = 1;  // See cluster_size_factor.
  TableOptions table;
  SimulatedNodeOptions node;
  MemoryRowStoreOptions rows;
  double row_flush_probability = 0;  // For each write.
  ConnectOptions client;
  checker::WorkloadOptions workload;
  Duration fault_duration = 1s;  // Of the phase in which run_seed injects faults.
  DelayDistribution network_latency{.minimum = 50us, .maximum = 250us};
  DelayDistribution sync_latency{.minimum = 100us, .maximum = 600us};
  DelayDistribution loop_delay{.minimum = 1us, .maximum = 30us};
};

// Makes every seed use a feature that otherwise only some seeds draw.
struct SeedFocus {
  bool has_actors = false;  // Most actions run actors, and shards split and move more often.
  bool has_wrong_suspicions = false;
  bool has_zone_faults = false;
  bool has_owner_leases = false;  // Only this focus adds them.
  bool has_actor_hosts = false;   // Only this focus adds them.
  bool has_imports = false;       // Only this focus adds them.
  bool has_recovery = false;      // See run_recovery_seed, which ignores the other fields.
  ClusterVersion cluster_version = kClusterVersion5;
};

// The production defaults, with small segments and a light workload.
ClusterOptions get_default_options();
void add_owner_leases(checker::WorkloadOptions& workload);
// Mostly tiny limits, so that a run of a few seconds trims, evicts, copies, splits and moves.
ClusterOptions draw_cluster_options(SimulatedRandom& random, const SeedFocus& focus = {});

}  // namespace tillerkv::simulation
