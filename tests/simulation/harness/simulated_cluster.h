#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tests/simulation/harness/cluster_options.h"
#include "tests/support/simulated_host.h"

namespace tillerkv::simulation {

// Faults of a machine's row store, in addition to those of its disk.
struct RowFaults {
  bool is_write_stalled = false;
  bool is_flush_stalled = false;
  bool is_disk_full = false;  // Unlike DiskFaults::is_full, it does not affect the log.
  bool has_own_disk = false;  // DiskFaults::is_full then affects only the log.
  int io_error_count = 0;
  bool fails_next_staged_listing = false;
  bool lacks_staging_space = false;
  bool fails_staged_writes = false;  // With `io_error`.
  // Every operation returns `corruption` until the store is erased.
  bool is_corrupt = false;
};

// A node or a table server, with the state that outlives its process.
struct Machine {
  Machine(SimulatedScheduler& scheduler, const std::string& name, bool is_table, int port = 1)
      : name(name), address(fmt::format("{}:{}", name, port)), is_table(is_table), disk(scheduler) {}

  const std::string name;
  const std::string address;
  const bool is_table;
  std::string cluster_id{kClusterId};
  bool is_log_only = false;
  std::string zone;  // The --zone of its next process.
  SimulatedFileSystem disk;
  MemoryRowState rows;
  RowFaults row_faults;
  std::uint64_t capacity_bytes = 0;  // Of the row store of its next process.
  double clock_rate = 1;
  std::vector<std::string> table_addresses;  // Its --tables; by default, those of the initial topology.
  // Increases when a process starts and when it stops.
  std::uint64_t generation = 0;
  std::unique_ptr<SimulatedHost> host;  // Null while no process exists.
  std::unique_ptr<TableServer> table_server;
  std::unique_ptr<NodeServer> node_server;
};

// The durable state of a table server.
struct DiskCopy {
  SimulatedFileSystem::Image files;
  MemoryRowState rows;
};

// Production servers on simulated machines. No method may be called from a loop or from the network's filter.
class SimulatedCluster {
 public:
  // Starts no process.
  SimulatedCluster(SimulatedNetwork& network, ClusterOptions options);
  ~SimulatedCluster();

  // Does nothing if the process exists. A process that fails to open its directory is restarted after a delay.
  void start_process(Machine& machine);
  // SIGKILL. Does nothing if no process exists.
  void kill_process(Machine& machine, CrashMode mode = CrashMode::reset);
  // SIGTERM of a node.
  void terminate_node(Machine& node);
  void cut_power(Machine& machine, PowerLossMode mode = PowerLossMode::random);
  static DiskCopy copy_disk(const Machine& table) { return {table.disk.copy_image(), table.rows}; }
  // Kills the process. An empty `copy` erases the disk.
  void replace_disk(Machine& table, const DiskCopy& copy);

  // Returns a stopped machine with the name of `table`, another address and an empty disk. The caller stops it again:
  // get_machines and find_machine omit it.
  Machine& add_duplicate(const Machine& table);
  // Makes get_initial_topology describe a later cluster with the same cluster ID.
  void advance_instance_id() { ++instance_id_; }

  // Tables beyond options.table_count are spares: they are not in the initial topology.
  std::deque<Machine>& get_tables() { return tables_; }
  std::deque<Machine>& get_nodes() { return nodes_; }
  const std::vector<Machine*>& get_machines() const { return machines_; }
  std::vector<Machine*> list_zone_machines(std::string_view zone) const;
  // Accepts a name or an address. Returns null for anything else, such as a client.
  Machine* find_machine(std::string_view name_or_address) const;
  const ClusterOptions& get_options() const { return options_; }
  // For the nodes that start later.
  SimulatedNodeOptions& get_node_options() { return options_.node; }
  proto::Topology get_initial_topology() const;

 private:
  bool open_table(Machine& table);
  RowStoreFactory make_row_store_factory(Machine& table);
  Result<void> inject_row_fault(Machine& table, RowStoreOperation operation);

  SimulatedNetwork& network_;
  SimulatedScheduler& scheduler_;
  ClusterOptions options_;
  std::deque<Machine> tables_;
  std::deque<Machine> nodes_;
  std::deque<Machine> duplicates_;
  std::vector<Machine*> machines_;
  std::uint64_t instance_id_ = 2;
};

}  // namespace tillerkv::simulation
