// Draws faults from a seed and applies them to a local cluster.
#pragma once

#include <map>
#include <random>
#include <span>

#include "cli/chaos/chaos_cluster.h"

namespace tillerkv::cli {

struct InjectedFault {
  std::string_view kind;
  checker::Time time = 0;
};

class FaultInjector {
 public:
  struct Options {
    std::vector<std::string> kinds;
    std::uint64_t seed = 0;
    // Draws mostly leader faults, and leaves little time between faults.
    bool prefers_failovers = false;
    // For copies of table directories, and for restart markers.
    std::string directory;
  };

  static std::vector<std::string> list_kinds();

  // Adds an excess_fault event to `history` for each fault beyond the tolerated set.
  FaultInjector(ChaosCluster& cluster, const Options& options, checker::History& history);

  // Applies one fault and removes it. After an error, servers may still be suspended.
  Result<void> inject_fault();

  const std::vector<InjectedFault>& get_faults() const { return faults_; }
  // The number of times that a fault was followed by a commit under a new leader.
  std::uint64_t get_failover_count() const { return failover_count_; }
  std::uint64_t get_completed_drain_count() const { return drain_count_; }

 private:
  enum class Target { leader, node, table };

  struct Kind {
    std::string_view name;
    Target target;
    int weight;
    Result<void> (FaultInjector::*inject)(int signal);
    int signal;
  };

  static std::span<const Kind> get_kinds();
  const Kind& draw_kind(std::span<const Kind* const> kinds);
  Duration draw_duration(Duration limit) { return Duration(random_() % (limit.count() + 1)); }
  std::size_t draw_element(const std::vector<std::size_t>& elements) { return elements[random_() % elements.size()]; }
  Result<void> apply_kind(const Kind& kind);

  Result<void> suspend_leader(int signal);
  Result<void> suspend_leader_and_standbys(int signal);
  Result<void> stall_leaders(int signal);
  Result<void> suspend_standby(int signal);
  Result<void> suspend_table(int signal);
  Result<void> suspend_zone(int signal);
  Result<void> wipe_zone(int signal);
  Result<void> wipe_table(int signal);
  Result<void> damage_table(int signal);
  Result<void> restore_table(int signal);
  Result<void> restart_everything(int signal);
  Result<void> drain_table(int signal);
  Result<void> lose_table(int signal);

  Result<void> fail_zone(int signal, bool erases_disks);
  bool is_retired(std::size_t table) const;
  Result<void> replace_drained_table();
  Result<void> replace_leader(const std::vector<std::size_t>& nodes, int signal);
  // Lets time pass, sometimes with a leader fault.
  Result<void> continue_under_load();
  // Resumes `table`; with `is_reboot`, without its restart marker.
  Result<void> resume_table(std::size_t table, bool is_reboot);

  ChaosCluster& cluster_;
  Options options_;
  checker::History& history_;
  std::mt19937_64 random_;
  std::vector<const Kind*> selected_kinds_;
  std::vector<const Kind*> selected_leader_kinds_;
  ChaosCluster::Leader leader_;
  std::map<std::size_t, std::string> table_names_;
  std::vector<InjectedFault> faults_;
  std::uint64_t failover_count_ = 0;
  std::optional<std::size_t> draining_table_;
  std::uint64_t drain_count_ = 0;
  std::uint64_t reboot_count_ = 0;
};

}  // namespace tillerkv::cli
