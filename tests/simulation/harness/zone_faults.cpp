#include "tests/simulation/harness/zone_faults.h"

#include <array>

#include "common/test_hooks.h"
#include "protocol/failure_domains.h"
#include "protocol/log_quorum.h"
#include "protocol/pins.h"

namespace tillerkv::simulation {
namespace {

constexpr int kFaultCount = 3;
// Longer than a leader without a quorum keeps its lease, so that no plan takes the other zones for dead.
constexpr Duration kDeadServerTimeout = 1500ms;
// Several consecutive moves with the default retention period.
constexpr Duration kRepairTimeout = 400s;

struct ZoneState {
  std::string failed_zone;
  std::string drained_zone;  // The failed zone, if one of its servers was draining during the fault.
};

enum class Fault { kill, cut_power, pause, erase_disks, partition, block_outgoing, block_incoming };
constexpr std::array kFaults = std::to_array<std::pair<Fault, std::string_view>>({
    {Fault::kill, "fault_kill_zone"},
    {Fault::cut_power, "fault_cut_zone_power"},
    {Fault::pause, "fault_pause_zone"},
    {Fault::erase_disks, "fault_erase_zone"},
    {Fault::partition, "fault_partition_zone"},
    {Fault::block_outgoing, "fault_block_zone_output"},
    {Fault::block_incoming, "fault_block_zone_input"},
});

void inject_fault(Simulation& simulation, Machine& machine, Fault fault) {
  SimulatedCluster& cluster = simulation.get_cluster();
  if (fault == Fault::kill) return cluster.kill_process(machine);
  if (fault == Fault::cut_power) return cluster.cut_power(machine);
  if (fault == Fault::pause) return machine.host->set_paused(true);
  if (fault == Fault::erase_disks) {
    cluster.cut_power(machine);
    return cluster.replace_disk(machine, {});
  }
  for (const Machine* peer : cluster.get_machines()) {
    if (peer->zone == machine.zone) continue;
    if (fault != Fault::block_incoming) simulation.get_network().set_blocked(machine.address, peer->address, true);
    if (fault != Fault::block_outgoing) simulation.get_network().set_blocked(peer->address, machine.address, true);
  }
}

// Starts a spare server, or drains one whose zone has enough others for I17.
void start_moves(Simulation& simulation) {
  SimulatedRandom& random = simulation.get_scheduler().get_random();
  SimulatedCluster& cluster = simulation.get_cluster();
  Machine& table = random.draw_element(cluster.get_tables());
  if (!table.host) return cluster.start_process(table);
  const auto can_take_over = [&](const proto::Server& server) {
    return server.zone() == table.zone && server.name() != table.name && !server.is_draining();
  };
  const auto other_count = std::ranges::count_if(simulation.get_monitor().get_topology().servers(), can_take_over);
  if (other_count < cluster.get_options().log_member_count / 2) return;
  proto::AdminRequest request;
  request.set_drain_server(table.name);
  simulation.get_monitor().send_admin_request(random.draw_element(cluster.get_nodes()), request,
                                              [](const Result<void>&) {});
}

// A drain does not wait for a zone that is dead. That zone may therefore lack replicas, until the leader repairs this.
Result<void> check_placement(const proto::Topology& topology, const std::string& drained_zone) {
  const FailureDomains domains(topology);
  const auto make_violation = [&](std::string_view cause) {
    return make_error(ErrorCode::corruption, "I17 VIOLATED: {}: {}", cause, topology.ShortDebugString());
  };
  const auto drained_domain =
      static_cast<int>(std::ranges::find(domains.get_names(), drained_zone) - domains.get_names().begin());
  for (int domain = 0; domain < std::ssize(domains.get_names()); ++domain) {
    if (!drained_zone.empty() && domain != drained_domain) continue;
    if (!LogQuorum(topology).is_reached([&](const std::string& name) { return domains.get_domain(name) != domain; })) {
      return make_violation("every log quorum needs " + domains.get_names()[domain]);
    }
  }
  const int min_zone_count =
      std::min<int>(kShardReplicaCount, std::ssize(domains.get_names()) - (drained_zone.empty() ? 0 : 1));
  for (const proto::Shard& shard : topology.shards()) {
    for (const DomainList& shard_domains :
         {domains.list_domains(shard.replicas()), domains.list_final_domains(shard)}) {
      if (shard_domains.count_domains() >= min_zone_count) continue;
      return make_violation(fmt::format("shard {} is, or is moving to be, in fewer than {} zones",
                                        quote_key(shard.begin()), min_zone_count));
    }
  }
  return {};
}

bool has_draining_server(const proto::Topology& topology, const std::string& zone) {
  return std::ranges::any_of(
      topology.servers(), [&](const proto::Server& server) { return server.zone() == zone && server.is_draining(); });
}

// Waits until the loss of another zone is tolerated.
Result<void> wait_for_repair(Simulation& simulation, const std::string& drained_zone) {
  const proto::Topology& topology = simulation.get_monitor().get_topology();
  const Duration deadline = simulation.get_scheduler().get_time() + kRepairTimeout;
  const auto is_placement_repaired = [&] {
    return drained_zone.empty() || (!has_draining_server(topology, drained_zone) && topology.log_learners().empty() &&
                                    check_zone_placement(topology));
  };
  while (!is_placement_repaired()) {
    if (simulation.get_scheduler().get_time() >= deadline) {
      return make_error(kNoProgress, "no progress: the repair after a zone fault\n{}",
                        simulation.get_monitor().describe_tables());
    }
    simulation.get_scheduler().run_for(100ms);
  }
  return {};
}

}  // namespace

ClusterOptions draw_zone_options(SimulatedRandom& random) {
  ClusterOptions options = get_default_options();
  options.zone_count = random.draw_bool(0.7) ? 3 : 4;
  options.node_count = static_cast<int>(random.draw_integer(3, 6));
  options.table_count = static_cast<int>(random.draw_integer(5, 8));
  options.log_member_count = random.draw_bool(0.8) ? 3 : 5;
  options.spare_table_count = 2;
  options.network_latency.maximum = random.draw_logarithmic(Duration(100us), Duration(2ms));
  options.rows.reply_bytes = 300;
  // A move lasts for the retention period. A short one expires the versions that leaderless snapshots ask for.
  if (random.draw_bool(0.7)) {
    options.table.shard.version_retention = kMinVersionRetention;
    options.table.shard.pin_duration = 1s;
    options.workload.leaderless_snapshots_per_second = 0;
  }
  options.table.shard.flush_interval = 100ms;
  options.table.shard.read_thread_count = 1;
  options.table.log.cache_bytes = 4 * kBlockBytes;
  options.table.log.retention_bytes = random.draw_logarithmic(1, 10'000) * kBlockBytes;
  ManagementOptions& management = options.node.store.management;
  management.planning_interval = random.draw_logarithmic(Duration(30ms), Duration(250ms));
  management.connection_timeout = 500ms;
  management.dead_server_timeout = kDeadServerTimeout;
  management.max_retained_log_records = 100;
  management.min_split_bytes = 300;
  management.shards_per_server = 3;
  return options;
}

Result<void> check_zone_placement(const proto::Topology& topology) {
  return check_placement(topology, /*drained_zone=*/"");
}

Result<void> run_zone_faults(Simulation& simulation) {
  SimulatedScheduler& scheduler = simulation.get_scheduler();
  SimulatedRandom& random = scheduler.get_random();
  SimulatedCluster& cluster = simulation.get_cluster();
  const auto state = std::make_shared<ZoneState>();
  simulation.get_monitor().set_topology_check([state](const proto::Topology& topology) {
    if (has_draining_server(topology, state->failed_zone)) state->drained_zone = state->failed_zone;
    return check_placement(topology, state->drained_zone);
  });
  for (int count = 0; count < kFaultCount; ++count) {
    scheduler.run_for(1s);
    start_moves(simulation);
    scheduler.run_for(random.draw_logarithmic(Duration(1ms), Duration(1s)));
    const std::string zone = random.draw_element(cluster.get_machines())->zone;
    const auto [fault, probe_name] = random.draw_element(kFaults);
    std::vector<Machine*> machines = cluster.list_zone_machines(zone);
    std::erase_if(machines, [](const Machine* machine) { return !machine->host; });
    state->failed_zone = zone;
    count_probe(probe_name);
    LOG_INFO("{} on {}", probe_name, zone);
    for (Machine* machine : machines) inject_fault(simulation, *machine, fault);
    scheduler.run_for(random.draw_duration(100ms, 2 * kDeadServerTimeout));
    RETURN_IF_ERROR(simulation.wait_for_commit());

    LOG_INFO("{} returns", zone);
    simulation.get_network().heal_partitions();
    for (Machine* machine : machines) {
      if (machine->is_table) simulation.get_monitor().reconnect_table(*machine);
      cluster.start_process(*machine);
      machine->host->set_paused(false);
    }
    RETURN_IF_ERROR(simulation.wait_for_replicas());
    RETURN_IF_ERROR(wait_for_repair(simulation, state->drained_zone));
    *state = {};
  }
  return {};
}

}  // namespace tillerkv::simulation
