#include "cli/chaos/chaos_faults.h"

#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>

#include "cli/admin/cluster_scrub.h"
#include "cli/admin/topology_change.h"
#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kMaxFaultInterval = 600ms;
constexpr Duration kMaxFailoverInterval = 100ms;
constexpr Duration kMaxSuspension = 600ms;
// Longer than the timeout of a connection.
constexpr Duration kMaxZoneOutage = 4s;
constexpr Duration kMaxStall = 64ms;
constexpr int kStallsPerFault = 10;
constexpr int kFailoverWeightFactor = 20;
// About the duration of the repair of one block.
constexpr Duration kMaxRepairDuration = 1500ms;

// Does nothing if there is no table, or a compaction has just deleted the selected one.
void flip_table_bit(const fs::path& directory, std::mt19937_64& random) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".sst") paths.push_back(entry.path());
  }
  if (paths.empty()) return;
  std::fstream file(paths[random() % paths.size()], std::ios::in | std::ios::out | std::ios::binary | std::ios::ate);
  const std::streamoff size = file.tellg();
  if (size <= 0) return;
  const auto offset = static_cast<std::streamoff>(random() % size);
  const int byte = file.seekg(offset).get();
  file.seekp(offset).put(static_cast<char>(byte ^ (1 << (random() % 8))));
}

}  // namespace

std::span<const FaultInjector::Kind> FaultInjector::get_kinds() {
  static constexpr std::array kKinds = std::to_array<Kind>({
      {"kill-leader", Target::leader, 4, &FaultInjector::suspend_leader, SIGKILL},
      {"pause-leader", Target::leader, 2, &FaultInjector::suspend_leader, SIGSTOP},
      {"stop-leader", Target::leader, 2, &FaultInjector::suspend_leader, SIGTERM},
      {"kill-leader-and-standbys", Target::leader, 1, &FaultInjector::suspend_leader_and_standbys, SIGKILL},
      {"stall-leader", Target::leader, 1, &FaultInjector::stall_leaders, SIGSTOP},
      {"kill-standby", Target::node, 1, &FaultInjector::suspend_standby, SIGKILL},
      {"pause-standby", Target::node, 1, &FaultInjector::suspend_standby, SIGSTOP},
      {"stop-standby", Target::node, 1, &FaultInjector::suspend_standby, SIGTERM},
      {"kill-table", Target::table, 2, &FaultInjector::suspend_table, SIGKILL},
      {"pause-table", Target::table, 2, &FaultInjector::suspend_table, SIGSTOP},
      {"stop-table", Target::table, 1, &FaultInjector::suspend_table, SIGTERM},
      {"wipe-table", Target::table, 1, &FaultInjector::wipe_table, SIGKILL},
      {"damage-table", Target::table, 1, &FaultInjector::damage_table, SIGKILL},
      {"restore-table", Target::table, 1, &FaultInjector::restore_table, SIGKILL},
      {"restart-all", Target::table, 1, &FaultInjector::restart_everything, SIGKILL},
      {"drain-table", Target::table, 1, &FaultInjector::drain_table, 0},
      {"lose-table", Target::table, 1, &FaultInjector::lose_table, SIGKILL},
      {"kill-zone", Target::table, 2, &FaultInjector::suspend_zone, SIGKILL},
      {"pause-zone", Target::table, 2, &FaultInjector::suspend_zone, SIGSTOP},
      {"wipe-zone", Target::table, 1, &FaultInjector::wipe_zone, SIGKILL},
  });
  return kKinds;
}

std::vector<std::string> FaultInjector::list_kinds() {
  std::vector<std::string> names;
  for (const Kind& kind : get_kinds()) names.emplace_back(kind.name);
  return names;
}

FaultInjector::FaultInjector(ChaosCluster& cluster, const Options& options, checker::History& history)
    : cluster_(cluster), options_(options), history_(history), random_(options.seed) {
  for (const Kind& kind : get_kinds()) {
    if (!contains_name(options.kinds, kind.name)) continue;
    selected_kinds_.push_back(&kind);
    if (kind.target == Target::leader) selected_leader_kinds_.push_back(&kind);
  }
  for (const std::size_t table : cluster.list_servers("table")) table_names_[table] = cluster.get_server(table).name;
}

const FaultInjector::Kind& FaultInjector::draw_kind(std::span<const Kind* const> kinds) {
  std::vector<int> weights;
  for (const Kind* kind : kinds) {
    const bool is_preferred = options_.prefers_failovers && kind->target == Target::leader;
    weights.push_back(kind->weight * (is_preferred ? kFailoverWeightFactor : 1));
  }
  return *kinds[std::discrete_distribution<std::size_t>(weights.begin(), weights.end())(random_)];
}

Result<void> FaultInjector::inject_fault() {
  RETURN_IF_ERROR(
      cluster_.sleep_for(draw_duration(options_.prefers_failovers ? kMaxFailoverInterval : kMaxFaultInterval)));
  RETURN_IF_ERROR(replace_drained_table());
  if (selected_kinds_.empty()) return {};
  const Kind& kind = draw_kind(selected_kinds_);
  return kind.inject == &FaultInjector::drain_table && draining_table_ ? Result<void>() : apply_kind(kind);
}

Result<void> FaultInjector::apply_kind(const Kind& kind) {
  if (kind.target == Target::table) RETURN_IF_ERROR(cluster_.wait_for_redundancy());
  const Result<ChaosCluster::Leader> leader = cluster_.wait_for_leader(0);
  RETURN_IF_ERROR(leader);
  leader_ = *leader;
  faults_.push_back({kind.name, get_history_time()});
  Result<void> result = (this->*kind.inject)(kind.signal);
  if (!result) result.error().message = fmt::format("during {}: {}", kind.name, result.error().message);
  return result;
}

Result<void> FaultInjector::replace_leader(const std::vector<std::size_t>& nodes, int signal) {
  RETURN_IF_ERROR(cluster_.suspend_servers(nodes, signal));
  RETURN_IF_ERROR(cluster_.wait_for_leader(leader_.epoch));
  ++failover_count_;
  for (const std::size_t node : nodes) RETURN_IF_ERROR(cluster_.resume_server(node));
  return {};
}

Result<void> FaultInjector::suspend_leader(int signal) { return replace_leader({leader_.server}, signal); }

Result<void> FaultInjector::suspend_leader_and_standbys(int signal) {
  std::vector<std::size_t> nodes = leader_.standbys;
  nodes.insert(nodes.begin(), leader_.server);
  nodes.resize(std::min(nodes.size(), cluster_.list_servers("node").size() - 1));
  return replace_leader(nodes, signal);
}

// Each leader continues at some point of the takeover, or before it, so every suspicion is wrong.
Result<void> FaultInjector::stall_leaders(int signal) {
  for (int count = 0; count < kStallsPerFault; ++count) {
    RETURN_IF_ERROR(cluster_.suspend_servers({leader_.server}, signal));
    RETURN_IF_ERROR(cluster_.sleep_for(draw_duration(kMaxStall / (1 << (random_() % 4)))));
    RETURN_IF_ERROR(cluster_.resume_server(leader_.server));
    const Result<ChaosCluster::Leader> leader = cluster_.wait_for_leader(0);
    RETURN_IF_ERROR(leader);
    failover_count_ += leader->epoch > leader_.epoch;
    leader_ = *leader;
  }
  return {};
}

Result<void> FaultInjector::suspend_standby(int signal) {
  std::vector<std::size_t> nodes = leader_.standbys.empty() ? cluster_.list_servers("node") : leader_.standbys;
  std::erase(nodes, leader_.server);
  const std::size_t node = draw_element(nodes);
  RETURN_IF_ERROR(cluster_.suspend_servers({node}, signal));
  RETURN_IF_ERROR(cluster_.sleep_for(draw_duration(kMaxSuspension)));
  return cluster_.resume_server(node);
}

Result<void> FaultInjector::continue_under_load() {
  RETURN_IF_ERROR(cluster_.sleep_for(draw_duration(kMaxSuspension)));
  if (selected_leader_kinds_.empty() || random_() % 2 == 0) return {};
  return apply_kind(draw_kind(selected_leader_kinds_));
}

Result<void> FaultInjector::resume_table(std::size_t table, bool is_reboot) {
  if (!is_reboot) return cluster_.resume_server(table);
  const std::string marker_directory = fmt::format("{}/markers-{}", options_.directory, ++reboot_count_);
  fs::create_directory(marker_directory);
  return cluster_.resume_server(table, {"--marker-dir", marker_directory});
}

Result<void> FaultInjector::suspend_table(int signal) {
  const std::size_t table = draw_element(cluster_.list_servers("table"));
  RETURN_IF_ERROR(cluster_.suspend_servers({table}, signal));
  RETURN_IF_ERROR(continue_under_load());
  return resume_table(table, /*is_reboot=*/signal != SIGSTOP && random_() % 2 == 0);
}

Result<void> FaultInjector::suspend_zone(int signal) { return fail_zone(signal, /*erases_disks=*/false); }

Result<void> FaultInjector::wipe_zone(int signal) { return fail_zone(signal, /*erases_disks=*/true); }

Result<void> FaultInjector::fail_zone(int signal, bool erases_disks) {
  std::vector<std::size_t> tables = cluster_.list_servers("table");
  std::vector<std::size_t> servers = cluster_.list_servers("node");
  const std::string zone = cluster_.get_server(draw_element(tables)).zone;
  const auto is_outside_zone = [&](std::size_t server) { return cluster_.get_server(server).zone != zone; };
  std::erase_if(tables, is_outside_zone);
  std::erase_if(servers, is_outside_zone);
  std::ranges::copy(tables, std::back_inserter(servers));
  RETURN_IF_ERROR(cluster_.suspend_servers(servers, signal));
  for (const std::size_t table : tables) {
    if (erases_disks) fs::remove_all(cluster_.get_server(table).data_directory);
  }
  const bool has_lost_leader = !is_outside_zone(leader_.server);
  RETURN_IF_ERROR(cluster_.wait_for_leader(has_lost_leader ? leader_.epoch : 0));
  failover_count_ += has_lost_leader;
  RETURN_IF_ERROR(cluster_.sleep_for(draw_duration(kMaxZoneOutage)));
  const bool is_reboot = signal != SIGSTOP && random_() % 2 == 0;
  for (const std::size_t table : tables) RETURN_IF_ERROR(resume_table(table, is_reboot));
  return cluster_.resume_all_servers();
}

Result<void> FaultInjector::wipe_table(int signal) {
  const std::size_t table = draw_element(cluster_.list_servers("table"));
  RETURN_IF_ERROR(cluster_.suspend_servers({table}, signal));
  fs::remove_all(cluster_.get_server(table).data_directory);
  RETURN_IF_ERROR(continue_under_load());
  return resume_table(table, /*is_reboot=*/random_() % 2 == 0);
}

// A scrub finds the damage. In half of the cases, the server is killed during the repair.
Result<void> FaultInjector::damage_table(int signal) {
  const std::size_t table = draw_element(cluster_.list_servers("table"));
  flip_table_bit(cluster_.get_server(table).data_directory + "/rows/newest", random_);
  if (random_() % 2 == 0) {
    [[maybe_unused]] const auto scrub = std::async(std::launch::async, scrub_cluster, cluster_.collect_state(),
                                                   KeyRange{"", std::string(kKeySpaceEnd)}, kMaxRepairDuration);
    RETURN_IF_ERROR(cluster_.sleep_for(draw_duration(kMaxRepairDuration)));
    RETURN_IF_ERROR(cluster_.suspend_servers({table}, signal));
    RETURN_IF_ERROR(cluster_.resume_server(table));
  }
  return cluster_.scrub_replicas();
}

Result<void> FaultInjector::restore_table(int signal) {
  const std::size_t table = draw_element(cluster_.list_servers("table"));
  const std::string data_directory = cluster_.get_server(table).data_directory;
  const std::string backup_directory = options_.directory + "/backup";
  RETURN_IF_ERROR(cluster_.suspend_servers({table}, signal));
  fs::copy(data_directory, backup_directory, fs::copy_options::recursive);
  RETURN_IF_ERROR(cluster_.resume_server(table));
  RETURN_IF_ERROR(cluster_.wait_for_redundancy());
  RETURN_IF_ERROR(continue_under_load());

  faults_.push_back({"restore-table", get_history_time()});
  RETURN_IF_ERROR(cluster_.suspend_servers({table}, signal));
  fs::remove_all(data_directory);
  fs::rename(backup_directory, data_directory);
  return resume_table(table, /*is_reboot=*/random_() % 2 == 0);
}

Result<void> FaultInjector::restart_everything(int signal) {
  checker::Event event{
      .kind = checker::EventKind::excess_fault, .invocation = get_history_time(), .label = "restart-all"};
  const std::vector<std::size_t> tables = cluster_.list_servers("table");
  std::vector<std::size_t> servers = cluster_.list_servers("node");
  std::ranges::copy(tables, std::back_inserter(servers));
  RETURN_IF_ERROR(cluster_.suspend_servers(servers, signal));
  const bool is_reboot = random_() % 2 == 0;
  for (const std::size_t table : tables) RETURN_IF_ERROR(resume_table(table, is_reboot));
  RETURN_IF_ERROR(cluster_.resume_all_servers());
  event.completion = get_history_time();
  history_.events.push_back(std::move(event));
  RETURN_IF_ERROR(cluster_.wait_for_leader(leader_.epoch));
  return {};
}

// The drain continues during the following faults.
Result<void> FaultInjector::drain_table(int /*signal*/) {
  RETURN_IF_ERROR(cluster_.wait_until("all table servers to join", [&] {
    return cluster_.collect_state().topology.servers_size() == std::ssize(table_names_);
  }));
  draining_table_ = draw_element(cluster_.list_servers("table"));
  proto::AdminRequest request;
  request.set_drain_server(table_names_[*draining_table_]);
  RETURN_IF_ERROR(change_topology({.node_addresses = cluster_.get_node_addresses(), .skips_waiting = true}, request,
                                  request.drain_server(), {}));
  return {};
}

// The drain starts the rebuild on other servers without the wait for the server to count as dead. If a drain is in
// progress already, its server is the one that is lost.
Result<void> FaultInjector::lose_table(int signal) {
  if (!draining_table_) RETURN_IF_ERROR(drain_table(signal));
  const std::size_t table = draining_table_.value();
  RETURN_IF_ERROR(cluster_.suspend_servers({table}, signal));
  fs::remove_all(cluster_.get_server(table).data_directory);
  RETURN_IF_ERROR(continue_under_load());
  RETURN_IF_ERROR(cluster_.wait_until("the rebuild of a lost table server", [&] { return is_retired(table); }));
  return replace_drained_table();
}

bool FaultInjector::is_retired(std::size_t table) const {
  return contains_name(cluster_.collect_state().topology.retired_names(), table_names_.at(table));
}

// An empty server with a new name takes over the address, so that shards move back to it.
Result<void> FaultInjector::replace_drained_table() {
  if (!draining_table_) return {};
  const std::size_t table = *draining_table_;
  std::string& name = table_names_[table];
  if (!is_retired(table)) return {};
  draining_table_.reset();
  RETURN_IF_ERROR(cluster_.suspend_servers({table}, SIGTERM));
  fs::remove_all(cluster_.get_server(table).data_directory);
  name = fmt::format("{}.{}", cluster_.get_server(table).name, ++drain_count_);
  return cluster_.resume_server(table, {"--name", name});
}

}  // namespace tillerkv::cli
