#include <array>

#include "common/logging.h"
#include "protocol/log_quorum.h"
#include "protocol/topology.h"
#include "tests/simulation/harness/fault_injector.h"

namespace tillerkv::simulation {
namespace {

using proto::Message;

// The removal of a fault that has no duration.
void do_nothing() {}

// The messages that a sender may repeat. The others form streams, which rely on TCP's order.
bool is_repeatable(const SimulatedFrame& frame) {
  switch (frame.get_type()) {
    case Message::kCommitRequest:
    case Message::kCommitReply:
    case Message::kAppendRequest:
    case Message::kAppendReply:
    case Message::kReadReply:
    case Message::kCopyRequest:
    case Message::kCopyReply:
    case Message::kVoteRequest:
    case Message::kReleaseRequest:
    case Message::kAnnouncement:
      return true;
    default:
      return false;
  }
}

Task set_flag(bool& flag) {
  flag = true;
  return [&flag] { flag = false; };
}

}  // namespace

const std::vector<FaultInjector::FaultKind>& FaultInjector::list_fault_kinds() {
  static const std::vector<FaultKind> kinds{
      {"fault_kill_node", Target::node, &FaultInjector::kill_process, true},
      {"fault_kill_table", Target::table, &FaultInjector::kill_process},
      {"fault_cut_power", Target::any, &FaultInjector::cut_power, true},
      {"fault_cut_cluster_power", Target::table, &FaultInjector::cut_cluster_power, true},
      {"fault_terminate_node", Target::node, &FaultInjector::terminate_node},
      {"fault_pause_process", Target::any, &FaultInjector::pause_process, true},
      {"fault_stall_loop", Target::any, &FaultInjector::stall_loop},
      {"fault_skew_clock", Target::any, &FaultInjector::skew_clock},
      {"fault_advance_clock", Target::any, &FaultInjector::advance_clock},
      {"fault_isolate_machine", Target::any, &FaultInjector::isolate_machine},
      {"fault_block_links", Target::any, &FaultInjector::block_links},
      {"fault_split_network", Target::node, &FaultInjector::split_network},
      {"fault_move_quorum", Target::node, &FaultInjector::move_quorum, true},
      {"fault_delay_records", Target::table, &FaultInjector::delay_records, true},
      {"fault_reset_connections", Target::any, &FaultInjector::reset_connections, true},
      {"fault_intercept_messages", Target::any, &FaultInjector::intercept_messages, true},
      {"fault_degrade_network", Target::any, &FaultInjector::degrade_network},
      {"fault_stall_disk", Target::table, &FaultInjector::stall_disk},
      {"fault_slow_disk", Target::table, &FaultInjector::slow_disk, true},
      {"fault_fill_disk", Target::table, &FaultInjector::fill_disk},
      {"fault_fail_disk_calls", Target::table, &FaultInjector::fail_disk_calls},
      {"fault_stall_row_writes", Target::table, &FaultInjector::stall_row_writes},
      {"fault_corrupt_rows", Target::table, &FaultInjector::corrupt_rows},
      {"fault_damage_row_block", Target::table, &FaultInjector::damage_row_block},
      {"fault_flip_log_bits", Target::table, &FaultInjector::flip_log_bits},
      {"fault_erase_disk", Target::table, &FaultInjector::erase_disk, true},
      {"fault_restore_old_disk", Target::table, &FaultInjector::restore_old_disk},
      {"fault_roll_back_disk", Target::table, &FaultInjector::roll_back_disk, true},
      {"fault_duplicate_server", Target::table, &FaultInjector::duplicate_server, true},
      {"fault_switch_to_copy", Target::table, &FaultInjector::switch_to_copy, true},
      {"fault_trust_disk", Target::table, &FaultInjector::trust_disk, true},
      {"fault_add_server", Target::table, &FaultInjector::add_server},
      {"fault_drain_server", Target::table, &FaultInjector::drain_server},
      {"fault_drain_server_briefly", Target::table, &FaultInjector::drain_server_briefly},
      {"fault_replace_log_member", Target::table, &FaultInjector::replace_log_member, true},
      {"fault_resize_log", Target::table, &FaultInjector::resize_log, true},
      {"fault_cut_power_with_absent_servers", Target::table, &FaultInjector::cut_power_with_absent_servers, true},
  };
  return kinds;
}

Task FaultInjector::make_restart_task(Machine& machine) {
  return [this, &machine] { cluster_.start_process(machine); };
}

Task FaultInjector::kill_process(Machine& machine) {
  if (!machine.host) return nullptr;
  cluster_.kill_process(machine);
  return make_restart_task(machine);
}

Task FaultInjector::cut_power(Machine& machine) {
  cluster_.cut_power(machine);
  return make_restart_task(machine);
}

// The nodes may survive, so that a leader from before the power loss meets the restarted replicas.
Task FaultInjector::cut_cluster_power(Machine& /*machine*/) {
  const bool includes_nodes = random_.draw_bool(0.5);
  std::vector<Machine*> machines;
  for (Machine* machine : cluster_.get_machines()) {
    if (!machine->host || (!machine->is_table && !includes_nodes)) continue;
    cluster_.cut_power(*machine);
    machines.push_back(machine);
  }
  return [this, machines] {
    for (Machine* machine : machines) {
      scheduler_.schedule_task(random_.draw_logarithmic(Duration(1ms), Duration(100ms)), make_restart_task(*machine));
    }
  };
}

Task FaultInjector::terminate_node(Machine& node) {
  if (!node.host) return nullptr;
  cluster_.terminate_node(node);
  return [this, &node, generation = node.generation] {
    if (node.generation == generation) cluster_.kill_process(node);
    cluster_.start_process(node);
  };
}

Task FaultInjector::pause_process(Machine& machine) {
  if (!machine.host) return nullptr;
  machine.host->set_paused(true);
  return [&machine] {
    if (machine.host) machine.host->set_paused(false);
  };
}

Task FaultInjector::stall_loop(Machine& machine) {
  if (!machine.host) return nullptr;
  random_.draw_element(machine.host->get_loops())->stall_for(random_.draw_logarithmic(Duration(1ms), Duration(800ms)));
  return do_nothing;
}

Task FaultInjector::skew_clock(Machine& machine) {
  const auto set_rate = [&machine](double rate) {
    machine.clock_rate = rate;
    if (machine.host) machine.host->set_clock_rate(rate);
  };
  set_rate(static_cast<double>(random_.draw_logarithmic(10, 1000)) / 100);
  return [set_rate] { set_rate(1); };
}

Task FaultInjector::advance_clock(Machine& machine) {
  if (!machine.host) return nullptr;
  machine.host->advance_clock(random_.draw_logarithmic(Duration(10ms), Duration(1h)));
  return do_nothing;
}

Task FaultInjector::isolate_machine(Machine& machine) {
  network_.set_isolated(machine.address, true);
  return [this, &machine] { network_.set_isolated(machine.address, false); };
}

// Partial and one-way partitions around one machine.
Task FaultInjector::block_links(Machine& machine) {
  const bool is_outgoing_blocked = random_.draw_bool(0.66);
  const bool is_incoming_blocked = !is_outgoing_blocked || random_.draw_bool(0.5);
  const double probability = 0.2 + 0.8 * random_.draw_fraction();
  std::vector<std::string> peers;
  if (random_.draw_bool(0.3)) peers.emplace_back(kClientAddress);
  for (const Machine* peer : cluster_.get_machines()) {
    if (peer != &machine && random_.draw_bool(probability)) peers.push_back(peer->address);
  }
  const auto set_blocked = [=, this, &machine](bool is_blocked) {
    for (const std::string& peer : peers) {
      if (is_outgoing_blocked) network_.set_blocked(machine.address, peer, is_blocked);
      if (is_incoming_blocked) network_.set_blocked(peer, machine.address, is_blocked);
    }
  };
  set_blocked(true);
  return [set_blocked] { set_blocked(false); };
}

Task FaultInjector::split_network(Machine& machine) {
  std::array<std::vector<const Machine*>, 2> sides;
  for (const Machine* member : cluster_.get_machines()) {
    sides.at(member == &machine || random_.draw_bool(0.35) ? 0 : 1).push_back(member);
  }
  const auto set_partitioned = [this, sides](bool is_partitioned) {
    for (const Machine* first : sides[0]) {
      for (const Machine* second : sides[1]) network_.set_partitioned(first->address, second->address, is_partitioned);
    }
  };
  set_partitioned(true);
  return [set_partitioned] { set_partitioned(false); };
}

// Gives another node a random quorum of the log members, and leaves the remaining members to the remaining nodes.
// The quorum may see the old connections close, and then elects at once while the old leader still serves.
Task FaultInjector::move_quorum(Machine& /*node*/) {
  const Machine& candidate = random_.draw_element(cluster_.get_nodes());
  const auto& members = monitor_.get_topology().log_members();
  std::vector<std::string> quorum(members.begin(), members.end());
  while (std::ssize(quorum) > LogQuorum(monitor_.get_topology()).get_majority_size()) {
    quorum.erase(quorum.begin() + static_cast<std::ptrdiff_t>(random_.draw_index(quorum.size())));
  }
  const bool resets_connections = random_.draw_bool(0.7);
  const bool separates_nodes = random_.draw_bool(0.5);
  std::vector<std::pair<std::string, std::string>> links;
  for (const Machine& node : cluster_.get_nodes()) {
    if (separates_nodes && &node != &candidate) links.emplace_back(candidate.address, node.address);
    for (const std::string& name : members) {
      const std::string& address = cluster_.find_machine(name)->address;
      const bool is_partitioned = contains_name(quorum, name) != (&node == &candidate);
      network_.set_partitioned(node.address, address, is_partitioned);
      if (!is_partitioned) continue;
      links.emplace_back(node.address, address);
      if (resets_connections) network_.reset_connections(address, node.address, 1, /*is_half_open=*/true);
    }
  }
  for (const auto& [first, second] : links) network_.set_partitioned(first, second, true);
  return [this, links] {
    for (const auto& [first, second] : links) network_.set_partitioned(first, second, false);
  };
}

// The replica keeps voting and answering heartbeats while its log falls behind.
Task FaultInjector::delay_records(Machine& table) {
  return add_frame_rule(
      {.machine = &table,
       .type = Message::kAppendRequest,
       .action = random_.draw_element(std::array{FrameAction::hold, FrameAction::reset, FrameAction::drop}),
       .needs_records = true});
}

Task FaultInjector::reset_connections(Machine& machine) {
  network_.reset_connections(machine.address, "", random_.draw_fraction(), /*is_half_open=*/random_.draw_bool(0.4));
  return do_nothing;
}

Task FaultInjector::intercept_messages(Machine& machine) {
  constexpr std::array kTypes{Message::kAppendRequest, Message::kAppendReply,   Message::kVoteRequest,
                              Message::kLogStatus,     Message::kCommitRequest, Message::kCommitReply,
                              Message::kFollowBatch,   Message::kAnnouncement,  Message::kReadRequest,
                              Message::kReadReply,     Message::kLogNotice,     Message::kFetchReply,
                              Message::kCopyRequest,   Message::kCopyReply};
  FrameRule rule{.machine = &machine,
                 .peer = random_.draw_bool(0.5) ? &draw_machine(Target::any) : nullptr,
                 .is_outgoing = random_.draw_bool(0.5),
                 .type = random_.draw_element(kTypes),
                 .action = random_.draw_bool(0.7) ? FrameAction::hold : FrameAction::reset};
  // Nodes do not keep the order of commits either.
  if (rule.type == Message::kCommitRequest && random_.draw_bool(0.7)) rule.action = FrameAction::postpone;
  return add_frame_rule(rule);
}

Task FaultInjector::add_frame_rule(const FrameRule& rule) {
  frame_rules_[fault_count_] = rule;
  return [this, id = fault_count_] {
    frame_rules_.erase(id);
    network_.retry_held_frames();
  };
}

Task FaultInjector::degrade_network(Machine& /*machine*/) {
  NetworkOptions& options = network_.get_options();
  if (random_.draw_bool(0.5)) options.latency.spike_probability = 0.1 * random_.draw_fraction();
  if (random_.draw_bool(0.5)) options.reset_probability = 0.02 * random_.draw_fraction();
  if (random_.draw_bool(0.5)) options.duplicate_probability = 0.3 * random_.draw_fraction();
  options.latency.maximum_spike = 500ms;
  options.may_duplicate = is_repeatable;
  return
      [&options] { options.latency.spike_probability = options.reset_probability = options.duplicate_probability = 0; };
}

Task FaultInjector::stall_disk(Machine& table) { return set_flag(table.disk.get_faults().is_stalled); }
Task FaultInjector::fill_disk(Machine& table) { return set_flag(table.disk.get_faults().is_full); }
Task FaultInjector::stall_row_writes(Machine& table) { return set_flag(table.row_faults.is_write_stalled); }

Task FaultInjector::slow_disk(Machine& table) {
  table.disk.get_faults().sync_latency = {.minimum = 1ms, .maximum = random_.draw_duration(1ms, 50ms)};
  return [this, &table] { table.disk.get_faults().sync_latency = cluster_.get_options().sync_latency; };
}

Task FaultInjector::fail_disk_calls(Machine& table) {
  DiskFaults& faults = table.disk.get_faults();
  const std::array counts{&faults.write_error_count, &faults.sync_error_count, &faults.read_error_count,
                          &table.row_faults.io_error_count};
  for (int* count : counts) *count = random_.draw_bool(0.4) ? random_.draw_logarithmic(1, 4) : 0;
  return [counts] {
    for (int* count : counts) *count = 0;
  };
}

Task FaultInjector::corrupt_rows(Machine& table) {
  if (!reserve_loss(table, /*loses_log=*/false, /*loses_rows=*/true)) return nullptr;
  table.row_faults.is_corrupt = true;
  return do_nothing;
}

Task FaultInjector::damage_row_block(Machine& table) {
  std::vector<std::string> keys;
  for (const auto& [key, versions] : table.rows.rows) {
    if (key < kKeySpaceEnd) keys.push_back(key);
  }
  if (keys.empty() || !reserve_loss(table, /*loses_log=*/false, /*loses_rows=*/true)) return nullptr;
  const std::size_t first_index = random_.draw_index(keys.size());
  const std::size_t last_index = std::min<std::size_t>(keys.size() - 1, first_index + random_.draw_index(20));
  table.rows.damaged_ranges.push_back({keys[first_index], get_successor_key(keys[last_index])});
  return do_nothing;
}

// The process runs on the damaged files until the end of the fault, and finds the damage when it restarts.
Task FaultInjector::flip_log_bits(Machine& table) {
  const SimulatedFileSystem::Image image = table.disk.copy_image();
  if (image.empty() || !reserve_loss(table, /*loses_log=*/true, /*loses_rows=*/false)) return nullptr;
  for (std::int64_t count = random_.draw_logarithmic(1, 6); count > 0; --count) {
    const auto& [path, content] = random_.draw_element(image);
    if (content.empty()) continue;
    // The start of a block holds its header and, mostly, all its records.
    const std::uint64_t offset = random_.draw_index(content.size());
    const std::uint64_t byte_index =
        random_.draw_bool(0.7) ? offset / kBlockBytes * kBlockBytes + offset % 128 : offset;
    LOG_INFO("flipping a bit of byte {} in {} of {}", byte_index, path, table.name);
    table.disk.flip_bit(path, 8 * byte_index + random_.draw_index(8));
  }
  ++damage_counts_[table.name];
  return [this, &table] {
    cluster_.kill_process(table);
    monitor_.reconnect_table(table);
    --damage_counts_[table.name];
    cluster_.start_process(table);
  };
}

Task FaultInjector::erase_disk(Machine& table) { return replace_table_disk(table, {}); }

Task FaultInjector::restore_old_disk(Machine& table) {
  const std::vector<DiskCopy>& copies = disk_copies_[table.name];
  return copies.empty() ? nullptr : replace_table_disk(table, random_.draw_element(copies));
}

// At its end, restores the disk of its start and restarts at once: the replica forgets its most recent promises.
Task FaultInjector::roll_back_disk(Machine& table) {
  return [this, &table, copy = SimulatedCluster::copy_disk(table)]() mutable {
    if (Task restart = replace_table_disk(table, std::move(copy))) restart();
  };
}

// The log and the rows may be on different disks. With a power loss, the restart marker is gone too.
Task FaultInjector::replace_table_disk(Machine& table, DiskCopy copy) {
  const bool loses_log = random_.draw_bool(0.85);
  const bool loses_rows = !loses_log || random_.draw_bool(0.6);
  if (!reserve_loss(table, loses_log, loses_rows)) return nullptr;
  random_.draw_bool(0.5) ? cluster_.cut_power(table) : cluster_.kill_process(table);
  LOG_INFO("{} loses its log: {}, its rows: {}", table.name, loses_log, loses_rows);
  if (loses_log) table.disk.restore_image(copy.files);
  if (loses_log && !copy.files.empty()) copied_names_.insert(table.name);
  if (loses_rows) table.rows = std::move(copy.rows);
  return make_restart_task(table);
}

// A second process takes the name while `table` is cut off, on an empty disk or on a copy. Both then run until the end
// of the fault, where the loss of the second one's disk begins.
Task FaultInjector::duplicate_server(Machine& table) {
  if (!reserve_loss(table, /*loses_log=*/true, /*loses_rows=*/true)) return nullptr;
  ++damage_counts_[table.name];
  Machine& duplicate = cluster_.add_duplicate(table);
  if (random_.draw_bool(0.5)) {
    cluster_.replace_disk(duplicate, SimulatedCluster::copy_disk(table));
    copied_names_.insert(table.name);
  }
  cluster_.start_process(duplicate);
  network_.set_isolated(table.address, true);
  network_.reset_connections(table.address, "", 1);
  scheduler_.schedule_task(random_.draw_duration(0ms, maximum_duration_),
                           [this, &table] { network_.set_isolated(table.address, false); });
  return [this, &table, &duplicate] {
    network_.set_isolated(table.address, false);
    cluster_.kill_process(duplicate);
    cluster_.cut_power(table);
    monitor_.reconnect_table(table);
    --damage_counts_[table.name];
    log_losses_[table.name] = row_losses_[table.name] = monitor_.get_commit_index() + 1;
    cluster_.start_process(table);
  };
}

// Neither machine reboots, so the original returns verified, as does the copy in a later fault.
Task FaultInjector::switch_to_copy(Machine& table) {
  if (damage_counts_[table.name] != 0 || !reserve_loss(table, /*loses_log=*/true, /*loses_rows=*/true)) return nullptr;
  ++damage_counts_[table.name];
  copied_names_.insert(table.name);
  Machine*& copy = copy_machines_[table.name];
  if (!copy) {
    copy = &cluster_.add_duplicate(table);
    cluster_.replace_disk(*copy, SimulatedCluster::copy_disk(table));
  }
  cluster_.kill_process(table);
  cluster_.start_process(*copy);
  return [this, &table, copy] {
    cluster_.kill_process(*copy);
    monitor_.reconnect_table(table);
    --damage_counts_[table.name];
    log_losses_[table.name] = row_losses_[table.name] = monitor_.get_commit_index() + 1;
    cluster_.start_process(table);
  };
}

// Only a disk that holds everything that was acknowledged under its name may be trusted.
Task FaultInjector::trust_disk(Machine& table) {
  reserve_loss(table, /*loses_log=*/false, /*loses_rows=*/false);
  if (log_losses_.contains(table.name) || copy_machines_.contains(table.name) ||
      !contains_name(monitor_.get_topology().log_members(), table.name) ||
      !pending_trust_names_.insert(table.name).second) {
    return nullptr;
  }
  proto::Message request;
  request.mutable_trust_request();
  monitor_.send_request(table, std::move(request), [this, &table](const Result<proto::Message>& reply) {
    if (reply) pending_trust_names_.erase(table.name);
  });
  return do_nothing;
}

Task FaultInjector::add_server(Machine& /*machine*/) {
  for (Machine& table : cluster_.get_tables()) {
    if (table.generation != 0) continue;
    cluster_.start_process(table);
    return do_nothing;
  }
  return nullptr;
}

Task FaultInjector::drain_server(Machine& table) {
  proto::AdminRequest request;
  request.set_drain_server(table.name);
  return send_admin_request(request);
}

// Cancels the drain at the end of the fault, unless it has finished.
Task FaultInjector::drain_server_briefly(Machine& table) {
  drain_server(table);
  return [this, &table] {
    proto::AdminRequest request;
    request.set_cancel_drain(table.name);
    send_admin_request(request);
  };
}

Task FaultInjector::replace_log_member(Machine& /*table*/) {
  const proto::Topology& topology = monitor_.get_topology();
  proto::AdminRequest request;
  request.mutable_replace_log()->set_old_name(random_.draw_element(topology.log_members()));
  request.mutable_replace_log()->set_new_name(random_.draw_element(topology.servers()).name());
  for (const proto::Server& server : topology.servers()) {
    if (!contains_name(topology.log_members(), server.name()) && random_.draw_bool(0.7)) {
      request.mutable_replace_log()->set_new_name(server.name());
    }
  }
  return send_admin_request(request);
}

Task FaultInjector::resize_log(Machine& /*table*/) {
  // The request may take effect at any later time, and three members tolerate only one lost log.
  if (monitor_.get_topology().servers_size() < kMaxLogReplicaCount || log_losses_.size() > 1) return nullptr;
  max_log_loss_count_ = 1;
  proto::AdminRequest request;
  request.set_resize_log(kMinLogReplicaCount + kMaxLogReplicaCount - get_target_log_size(monitor_.get_topology()));
  return send_admin_request(request);
}

// All table servers lose power. A minority of those without a log stays off until the end of the fault.
Task FaultInjector::cut_power_with_absent_servers(Machine& /*table*/) {
  const proto::Topology& topology = monitor_.get_topology();
  const int absent_count = (topology.servers_size() - topology.log_members_size() - 1) / 2;
  if (absent_count < 2) return nullptr;
  std::vector<Machine*> absent_tables;
  for (Machine& table : cluster_.get_tables()) {
    if (!table.host) continue;
    cluster_.cut_power(table);
    if (std::ssize(absent_tables) < absent_count && !is_log_assigned(topology, table.name) && random_.draw_bool(0.7)) {
      absent_tables.push_back(&table);
    } else {
      scheduler_.schedule_task(random_.draw_duration(1ms, 20ms), make_restart_task(table));
    }
  }
  return [this, absent_tables] {
    for (Machine* table : absent_tables) scheduler_.schedule_task(1s, make_restart_task(*table));
  };
}

// The leader refuses a request that is unsafe, so the reply does not matter.
Task FaultInjector::send_admin_request(const proto::AdminRequest& request) {
  monitor_.send_admin_request(draw_machine(Target::node), request, [](const Result<void>& result) {
    LOG_INFO("administrative request: {}", result ? "accepted" : result.error().message);
  });
  return do_nothing;
}

}  // namespace tillerkv::simulation
