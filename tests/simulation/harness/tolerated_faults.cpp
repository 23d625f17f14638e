#include "tests/simulation/harness/tolerated_faults.h"

#include <array>

namespace tillerkv::simulation {
namespace {

constexpr int kFaultCount = 3;
constexpr Duration kMaxOutage = 1500ms;
constexpr Duration kMaxSnapshotDuration = 500ms;
constexpr Duration kFaultDuration = kMaxOutage + 500ms;
constexpr Duration kFaultInterval = 500ms;

enum class Fault { kill, cut_power, pause, isolate, block_outgoing, block_incoming, partition };
constexpr std::array kFaults{Fault::kill,           Fault::cut_power,      Fault::pause,    Fault::isolate,
                             Fault::block_outgoing, Fault::block_incoming, Fault::partition};

// Returns the peers that a partition affects: any subset of the roles, or of the machines.
std::vector<std::string> draw_peers(Simulation& simulation) {
  SimulatedRandom& random = simulation.get_scheduler().get_random();
  const bool is_by_role = random.draw_bool(0.6);
  const std::array includes_role{random.draw_bool(0.6), random.draw_bool(0.6)};
  std::vector<std::string> addresses;
  if (random.draw_bool(0.5)) addresses.emplace_back(kClientAddress);
  for (const Machine* machine : simulation.get_cluster().get_machines()) {
    if (is_by_role ? includes_role[machine->is_table] : random.draw_bool(0.5)) addresses.push_back(machine->address);
  }
  return addresses;
}

void inject_fault(Simulation& simulation, Machine& machine, Fault fault) {
  LOG_INFO("tolerated fault {} on {}", static_cast<int>(fault), machine.name);
  SimulatedNetwork& network = simulation.get_network();
  if (fault == Fault::kill) return simulation.get_cluster().kill_process(machine);
  if (fault == Fault::cut_power) return simulation.get_cluster().cut_power(machine);
  if (fault == Fault::pause) return machine.host->set_paused(true);
  if (fault == Fault::isolate) return network.set_isolated(machine.address, true);
  for (const std::string& peer : draw_peers(simulation)) {
    LOG_INFO("blocking {}", peer);
    if (fault != Fault::block_incoming) network.set_blocked(machine.address, peer, true);
    if (fault != Fault::block_outgoing) network.set_blocked(peer, machine.address, true);
  }
}

}  // namespace

ClusterOptions draw_availability_options(SimulatedRandom& random) {
  ClusterOptions options = get_default_options();
  options.node_count = static_cast<int>(random.draw_integer(2, 6));
  options.table_count = random.draw_bool(0.5) ? 3 : 5;
  options.spare_table_count = 0;
  options.network_latency.maximum = random.draw_logarithmic(Duration(100us), Duration(2ms));
  return options;
}

checker::CheckOptions get_availability_checks() {
  return {.checks_availability = true,
          .max_outage = kMaxOutage / 1ns,
          .max_snapshot_duration = kMaxSnapshotDuration / 1ns,
          .expects_healthy_leases = true};
}

Result<void> run_tolerated_faults(Simulation& simulation) {
  SimulatedScheduler& scheduler = simulation.get_scheduler();
  SimulatedRandom& random = scheduler.get_random();
  SimulatedCluster& cluster = simulation.get_cluster();
  for (int count = 0; count < kFaultCount; ++count) {
    scheduler.run_for(kFaultInterval);
    Machine* leader = simulation.get_monitor().get_leader();
    Machine& machine = *(leader && random.draw_bool(0.4) ? leader : random.draw_element(cluster.get_machines()));
    inject_fault(simulation, machine, random.draw_element(kFaults));
    scheduler.run_for(kFaultDuration);
    LOG_INFO("end of the fault");
    simulation.get_network().heal_partitions();
    cluster.start_process(machine);
    machine.host->set_paused(false);
    RETURN_IF_ERROR(simulation.wait_for_replicas());
  }
  return {};
}

}  // namespace tillerkv::simulation
