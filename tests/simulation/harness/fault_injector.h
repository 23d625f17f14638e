#pragma once

#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "tests/simulation/harness/cluster_monitor.h"

namespace tillerkv::simulation {

// Injects a random subset of all faults, at random times and at the arrival of chosen messages.
// It stays within what the cluster tolerates: at any time, at most a minority of the log replicas and at most one row
// store have lost state and not yet caught up. Nothing else is bounded, so the cluster may be unavailable throughout.
class FaultInjector {
 public:
  FaultInjector(SimulatedNetwork& network, SimulatedCluster& cluster, ClusterMonitor& monitor);

  void start_faults();
  // Ends every fault and restarts every process.
  void remove_faults();
  // Must decide every frame.
  FrameAction filter_frame(const SimulatedFrame& frame);

 private:
  enum class Target { any, node, table };

  // Returns the task that ends the fault, or null if the fault does not apply now.
  using InjectFunction = Task (FaultInjector::*)(Machine&);

  struct FaultKind {
    std::string_view probe_name;
    Target target;
    InjectFunction inject;
    bool affects_elections = false;
  };

  // Applies `action` to the frames of one type from or to one machine.
  struct FrameRule {
    const Machine* machine;
    const Machine* peer;  // Null matches all.
    bool is_outgoing;
    proto::Message::BodyCase type;
    FrameAction action;
    bool needs_records = false;
  };

  // The commit index at which each table lost state.
  using Losses = std::map<std::string, std::uint64_t>;

  static const std::vector<FaultKind>& list_fault_kinds();
  void schedule_next_fault();
  void watch_elections();
  void trust_intact_members();
  void arm_trigger(bool is_election_only);
  void inject_fault(Machine* preferred_machine);
  Machine& draw_machine(Target target);
  void erase_recovered_losses();
  // Returns false if the cluster need not tolerate that `table` loses this state now.
  bool reserve_loss(Machine& table, bool loses_log, bool loses_rows);
  Task make_restart_task(Machine& machine);
  Task add_frame_rule(const FrameRule& rule);

  Task kill_process(Machine& machine);
  Task cut_power(Machine& machine);
  Task cut_power_with_absent_servers(Machine& table);
  Task cut_cluster_power(Machine& machine);
  Task terminate_node(Machine& node);
  Task pause_process(Machine& machine);
  Task stall_loop(Machine& machine);
  Task skew_clock(Machine& machine);
  Task advance_clock(Machine& machine);

  Task isolate_machine(Machine& machine);
  Task block_links(Machine& machine);
  Task split_network(Machine& machine);
  Task move_quorum(Machine& node);
  Task delay_records(Machine& table);
  Task reset_connections(Machine& machine);
  Task intercept_messages(Machine& machine);
  Task degrade_network(Machine& machine);

  Task stall_disk(Machine& table);
  Task slow_disk(Machine& table);
  Task fill_disk(Machine& table);
  Task fail_disk_calls(Machine& table);
  Task stall_row_writes(Machine& table);
  Task corrupt_rows(Machine& table);
  Task damage_row_block(Machine& table);
  Task flip_log_bits(Machine& table);
  Task erase_disk(Machine& table);
  Task restore_old_disk(Machine& table);
  Task roll_back_disk(Machine& table);
  Task replace_table_disk(Machine& table, DiskCopy copy);

  Task duplicate_server(Machine& table);
  Task switch_to_copy(Machine& table);
  Task trust_disk(Machine& table);
  Task add_server(Machine& machine);
  Task drain_server(Machine& table);
  Task drain_server_briefly(Machine& table);
  Task resize_log(Machine& table);
  Task replace_log_member(Machine& table);
  Task send_admin_request(const proto::AdminRequest& request);

  SimulatedNetwork& network_;
  SimulatedScheduler& scheduler_;
  SimulatedRandom& random_;
  SimulatedCluster& cluster_;
  ClusterMonitor& monitor_;

  // Drawn once per seed. A kind appears once for each unit of its weight.
  std::vector<const FaultKind*> enabled_kinds_;
  // Frequent short faults of the kinds that affect elections, instead of a subset of all kinds.
  bool targets_elections_;
  Duration mean_gap_;
  Duration maximum_duration_;
  double trigger_probability_;
  double election_trigger_probability_;
  double burst_probability_;

  bool is_active_ = false;
  std::uint64_t fault_count_ = 0;
  std::map<std::uint64_t, Task> removal_tasks_;
  std::map<std::uint64_t, FrameRule> frame_rules_;
  // The next fault hits an end of the next frame that this accepts.
  bool (*trigger_)(const SimulatedFrame&) = nullptr;
  std::map<std::string, std::vector<DiskCopy>> disk_copies_;
  // Losses that are still growing, by table: bit flips that a running process may not have found, and duplicates.
  std::map<std::string, int> damage_counts_;
  std::map<std::string, Machine*> copy_machines_;
  std::set<std::string> pending_trust_names_;  // Tables that a TrustRequest may still reach.
  int max_log_loss_count_ = cluster_.get_options().log_member_count / 2;
  std::set<std::string> lost_log_names_;  // Tables that have ever been in log_losses_.
  std::set<std::string> copied_names_;    // Tables that have ever run on a copy of their disk.
  Losses log_losses_;
  Losses row_losses_;
};

}  // namespace tillerkv::simulation
