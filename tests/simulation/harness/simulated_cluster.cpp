#include "tests/simulation/harness/simulated_cluster.h"

#include "common/logging.h"
#include "protocol/message_intervals.h"
#include "protocol/topology.h"
#include "table/client/quorum_store.h"

namespace tillerkv::simulation {
namespace {

constexpr Duration kRestartDelay = 200ms;

}  // namespace

SimulatedCluster::SimulatedCluster(SimulatedNetwork& network, ClusterOptions options)
    : network_(network), scheduler_(network.get_scheduler()), options_(std::move(options)) {
  cluster_size_factor = options_.size_factor;
  const auto get_zone = [this](int index) {
    return options_.zone_count == 0 ? "" : fmt::format("zone-{}", index % options_.zone_count);
  };
  std::vector<std::string> table_addresses;
  for (int index = 0; index < options_.table_count + options_.spare_table_count; ++index) {
    Machine& table = tables_.emplace_back(scheduler_, fmt::format("table{}", index), /*is_table=*/true);
    table.disk.get_faults().sync_latency = options_.sync_latency;
    table.zone = get_zone(index);
    table.is_log_only = index < options_.log_only_count;
    machines_.push_back(&table);
    if (index < options_.table_count) table_addresses.push_back(table.address);
  }
  for (int index = 0; index < options_.node_count; ++index) {
    machines_.push_back(&nodes_.emplace_back(scheduler_, fmt::format("node{}", index), /*is_table=*/false));
    nodes_.back().zone = get_zone(index);
  }
  for (Machine* machine : machines_) machine->table_addresses = table_addresses;
}

SimulatedCluster::~SimulatedCluster() {
  for (Machine* machine : machines_) kill_process(*machine);
  for (Machine& duplicate : duplicates_) kill_process(duplicate);
}

Machine& SimulatedCluster::add_duplicate(const Machine& table) {
  Machine& duplicate =
      duplicates_.emplace_back(scheduler_, table.name, /*is_table=*/true, static_cast<int>(duplicates_.size()) + 2);
  duplicate.table_addresses = table.table_addresses;
  duplicate.cluster_id = table.cluster_id;
  duplicate.zone = table.zone;
  return duplicate;
}

void SimulatedCluster::start_process(Machine& machine) {
  if (machine.host) return;
  LOG_INFO("starting {}", machine.name);
  ++machine.generation;
  machine.host = std::make_unique<SimulatedHost>(network_, machine.address, &machine.disk);
  machine.host->set_clock_rate(machine.clock_rate);
  machine.host->set_loop_delay(options_.loop_delay);
  machine.host->start_process([this, &machine] {
    if (machine.is_table) return open_table(machine);
    SimulatedNodeOptions options = options_.node;
    options.commit_point_hash = std::hash<std::string_view>();
    options.cluster_id = machine.cluster_id;
    options.address = machine.address;
    options.zone = machine.zone;
    machine.node_server = std::make_unique<NodeServer>(
        *machine.host, options, std::bind_front(create_quorum_store, machine.table_addresses, options.store));
    return true;
  });
}

bool SimulatedCluster::open_table(Machine& table) {
  TableOptions options = options_.table;
  options.cluster_id = table.cluster_id;
  options.name = table.name;
  options.address = table.address;
  options.zone = table.zone;
  options.is_log_only = table.is_log_only;
  options.table_addresses = table.table_addresses;
  options.log.storage.directory = "/data/log";
  options.log.marker_directory = kVolatileDirectory;
  auto server = TableServer::open(*table.host, options, make_row_store_factory(table));
  if (server) {
    table.table_server = std::move(*server);
    return true;
  }
  LOG_WARNING("the process exits: {}", server.error().message);
  scheduler_.schedule_task(kRestartDelay, [this, &table, generation = table.generation] {
    if (table.generation != generation) return;
    kill_process(table);
    start_process(table);
  });
  return false;
}

RowStoreFactory SimulatedCluster::make_row_store_factory(Machine& table) {
  return [this, &table](bool should_erase) {
    if (should_erase) table.row_faults.is_corrupt = false;
    const auto opened_store = std::make_shared<RowStore*>();
    MemoryRowStoreOptions options = options_.rows;
    options.capacity_bytes = table.capacity_bytes;
    options.inject_error = [this, &table, opened_store](RowStoreOperation operation) {
      // RocksDB also flushes on its own.
      if (operation == RowStoreOperation::write && scheduler_.get_random().draw_bool(options_.row_flush_probability)) {
        if (Result<void> flushed = (*opened_store)->flush_writes(); !flushed) return flushed;
      }
      return inject_row_fault(table, operation);
    };
    auto store = make_memory_row_store_factory(table.rows, std::move(options))(should_erase);
    if (store) *opened_store = store->get();
    return store;
  };
}

Result<void> SimulatedCluster::inject_row_fault(Machine& table, RowStoreOperation operation) {
  if (operation == RowStoreOperation::list_staged_files) {
    if (!std::exchange(table.row_faults.fails_next_staged_listing, false)) return {};
    return make_error(ErrorCode::io_error, "staged files: input/output error");
  }
  if (operation == RowStoreOperation::write_staged_file) {
    if (table.row_faults.fails_staged_writes) return make_error(ErrorCode::io_error, "staged files: write failed");
    if (!table.row_faults.lacks_staging_space) return {};
    return make_error(ErrorCode::out_of_space, "staged files: no space left on device");
  }
  const DiskFaults& disk_faults = table.disk.get_faults();
  const bool is_flush = operation == RowStoreOperation::flush;
  // Most reads and writes touch only memory.
  if (is_flush || operation == RowStoreOperation::open || scheduler_.get_random().draw_bool(0.2)) {
    table.disk.wait_for_disk(is_flush ? disk_faults.sync_latency : disk_faults.access_latency);
  }
  while (operation == RowStoreOperation::write && table.row_faults.is_write_stalled) block_running_loop(20ms);
  while (is_flush && table.row_faults.is_flush_stalled) block_running_loop(20ms);
  if (table.row_faults.is_corrupt) return make_error(ErrorCode::corruption, "row store checksum mismatch");
  if (is_flush && ((disk_faults.is_full && !table.row_faults.has_own_disk) || table.row_faults.is_disk_full)) {
    return make_error(ErrorCode::out_of_space, "row store: no space left on device");
  }
  if (table.row_faults.io_error_count == 0) return {};
  --table.row_faults.io_error_count;
  return make_error(ErrorCode::io_error, "row store: input/output error");
}

void SimulatedCluster::kill_process(Machine& machine, CrashMode mode) {
  if (!machine.host) return;
  LOG_INFO("stopping {}", machine.name);
  ++machine.generation;
  machine.host->crash(mode);
  machine.table_server.reset();
  machine.node_server.reset();
  machine.host.reset();
}

void SimulatedCluster::terminate_node(Machine& node) {
  if (!node.node_server) return kill_process(node);
  node.node_server->shut_down([this, &node, generation = node.generation] {
    scheduler_.schedule_task(1ms, [this, &node, generation] {
      if (node.generation == generation) kill_process(node);
    });
  });
}

void SimulatedCluster::cut_power(Machine& machine, PowerLossMode mode) {
  kill_process(machine, CrashMode::silent);
  machine.disk.lose_power(mode);
}

void SimulatedCluster::replace_disk(Machine& table, const DiskCopy& copy) {
  kill_process(table);
  table.disk.restore_image(copy.files);
  table.rows = copy.rows;
}

std::vector<Machine*> SimulatedCluster::list_zone_machines(std::string_view zone) const {
  std::vector<Machine*> machines = machines_;
  std::erase_if(machines, [&](const Machine* machine) { return machine->zone != zone; });
  return machines;
}

Machine* SimulatedCluster::find_machine(std::string_view name_or_address) const {
  for (Machine* machine : machines_) {
    if (machine->name == name_or_address || machine->address == name_or_address) return machine;
  }
  return nullptr;
}

proto::Topology SimulatedCluster::get_initial_topology() const {
  std::vector<proto::Server> servers(options_.table_count);
  for (std::size_t index = 0; index < servers.size(); ++index) {
    servers[index].set_name(tables_[index].name);
    servers[index].set_address(tables_[index].address);
    servers[index].set_zone(tables_[index].zone);
    servers[index].set_is_log_only(tables_[index].is_log_only && options_.cluster_version >= kClusterVersion5);
  }
  proto::Topology topology = create_initial_topology(servers, options_.log_member_count);
  topology.set_cluster_version(options_.cluster_version);
  topology.set_instance_id(instance_id_);
  return topology;
}

}  // namespace tillerkv::simulation
