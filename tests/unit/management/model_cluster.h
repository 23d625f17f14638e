#pragma once

#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

#include "protocol/failure_domains.h"
#include "protocol/log_quorum.h"
#include "table/placement/membership.h"
#include "table/placement/topology_planner.h"
#include "table/shard/peak_sizes.h"

namespace tillerkv {

inline constexpr std::uint64_t kMebibyte = 1 << 20;

// Table servers "t0", "t1"... that report synthetic data: kKeyCount keys with a size and a load each.
class ModelCluster {
 public:
  static constexpr int kKeyCount = 4096;

  struct Server {
    Duration outage_duration{};  // Connected if 0.
    std::uint64_t flushed_index = 100;
    bool is_log_current = true;  // While it is a connected member or learner.
    bool is_lagging = false;
    Version oldest_version = 1;
    std::optional<Version> pinned_version;
    std::optional<Version> unrenewed_pin_version;
    bool knows_all_pins = true;                       // False for the pin duration after a restart.
    std::uint64_t free_disk_bytes = kMebibyte << 30;  // Each server reports that its rows occupy 1 MiB.
    // The progress of all its incoming shards.
    bool has_durable_copies = true;
    bool has_full_history = true;
    bool is_recently_rebuilt = false;  // It lacks the full history as a replica.
    double size_factor = 1;            // Of its reports: rows that no compaction has removed yet.
    bool is_disk_full = false;         // It stays connected during its outage.
    bool is_log_only = false;
    float utilization = 1;
    std::uint64_t capacity_bytes = 0;  // If not 0, it replaces free_disk_bytes.
    ShardMeasurements measurements;    // Of the last measure_peak_sizes.
  };

  // Each character of `zone_names` is the zone of one server.
  explicit ModelCluster(int server_count, int log_member_count = 3, std::string_view zone_names = "") {
    assign_zones(zone_names);
    std::vector<proto::Server> members(server_count);
    for (int index = 0; index < server_count; ++index) {
      members[index].set_name("t" + std::to_string(index));
      members[index].set_address(members[index].name() + ":1");
      members[index].set_zone(zones[members[index].name()]);
      servers[members[index].name()];
    }
    topology = create_initial_topology(members, log_member_count);
  }

  void assign_zones(std::string_view zone_names) {
    for (std::size_t index = 0; index < zone_names.size(); ++index)
      zones["t" + std::to_string(index)] = zone_names[index];
  }

  static std::string format_key(int key_index, int first_system_key = kKeyCount) {
    if (key_index >= first_system_key) return fmt::format("{}{:04}", kSystemRowPrefix, key_index);
    return key_index == 0 ? "" : fmt::format("{:04}", key_index);
  }

  void set_total_bytes(std::uint64_t bytes) { key_bytes.assign(kKeyCount, bytes / kKeyCount); }

  ClusterView create_view() const {
    ClusterView view{.options = options, .topology = std::make_shared<proto::Topology>(topology)};
    view.shard_ages.assign(topology.shards_size(), shard_age);
    for (const auto& [name, server] : servers) {
      ServerView& state = view.servers[name];
      state = {.outage_duration = server.outage_duration, .flushed_index = server.flushed_index};
      if (server.outage_duration > 0s && !server.is_disk_full) continue;
      state.is_disk_full = server.is_disk_full;
      state.is_connected = true;
      state.is_healthy = !server.is_lagging && !server.is_disk_full;
      state.is_log_current = server.is_log_current && is_log_assigned(topology, name);
      state.address = name + ":1";
      state.status = create_status(name, server);
      proto::Server& present = view.present_servers.emplace_back();
      present.set_name(name);
      present.set_address(state.address);
      present.set_is_log_only(state.is_log_only = server.is_log_only);
      if (zones.contains(name)) present.set_zone(state.zone = zones.at(name));
    }
    return view;
  }

  // One round of StoreMonitor on each server. Without it, the servers report no peak sizes.
  void measure_peak_sizes() {
    for (auto& [name, server] : servers) {
      const ShardMeasurements previous = std::exchange(server.measurements, {});
      const auto status = create_status(name, server);
      for (const proto::ShardReport& report : status->shards()) server.measurements[report.begin()] = report;
      update_peak_sizes(previous, server.measurements);
    }
  }

  // Returns true if the topology changed.
  bool run_planner() { return adopt_topology(plan_topology(create_view())); }

  void run_until_stable() {
    for (int round = 0; round < 1000; ++round) {
      if (!run_planner()) return;
    }
    ADD_FAILURE() << "the topology keeps changing";
  }

  Result<void> drain_server(const std::string& name) {
    proto::AdminRequest request;
    request.set_drain_server(name);
    return execute_admin(request);
  }

  Result<void> cancel_drain(const std::string& name) {
    proto::AdminRequest request;
    request.set_cancel_drain(name);
    return execute_admin(request);
  }

  Result<void> replace_log(const std::string& old_name, const std::string& new_name) {
    proto::AdminRequest request;
    request.mutable_replace_log()->set_old_name(old_name);
    request.mutable_replace_log()->set_new_name(new_name);
    return execute_admin(request);
  }

  Result<void> resize_log(int member_count) {
    proto::AdminRequest request;
    request.set_resize_log(member_count);
    return execute_admin(request);
  }

  // Returns the sum of `key_values` over the replicas of each server in the topology.
  std::map<std::string, std::uint64_t> sum_by_server(const std::vector<std::uint64_t>& key_values) const {
    std::map<std::string, std::uint64_t> sums;
    for (const proto::Server& server : topology.servers()) sums[server.name()];
    for (int index = 0; index < topology.shards_size(); ++index) {
      for (const auto& name : topology.shards(index).replicas()) sums[name] += measure_shard(index, key_values).first;
    }
    return sums;
  }

  ManagementOptions options;
  proto::Topology topology;
  std::map<std::string, Server> servers;
  std::map<std::string, std::string> zones;  // By server name.
  std::vector<std::uint64_t> key_bytes = std::vector<std::uint64_t>(kKeyCount);
  std::vector<std::uint64_t> key_loads = std::vector<std::uint64_t>(kKeyCount);
  int first_system_key = kKeyCount;
  Duration shard_age = 1h;

 private:
  Result<void> execute_admin(const proto::AdminRequest& request) {
    proto::Topology next = topology;
    RETURN_IF_ERROR(plan_admin_request(create_view(), request, next));
    adopt_topology(std::move(next));
    return {};
  }

  // Checks the invariants of every change.
  bool adopt_topology(proto::Topology next) {
    if (next.SerializeAsString() == topology.SerializeAsString()) return false;
    EXPECT_TRUE(validate_topology(next));
    EXPECT_TRUE(LogQuorum(next).shares_configuration_with(LogQuorum(topology)));
    for (const proto::Shard& shard : next.shards()) {
      const proto::Shard& previous = topology.shards(find_shard_index(topology, shard.begin()));
      EXPECT_GE(shard.replicas_size(), previous.replicas_size());
      EXPECT_LE(shard.replicas_size() + shard.incoming_size() - shard.outgoing_size(), kShardReplicaCount);
      EXPECT_LE(shard.outgoing_size(), shard.incoming_size());
      for (const std::string& name : shard.replicas()) {
        EXPECT_TRUE(contains_name(previous.replicas(), name) ||
                    (contains_name(previous.incoming(), name) && servers.at(name).has_durable_copies));
      }
    }
    next.set_index(topology.index() + 1);
    topology = std::move(next);
    return true;
  }

  // Returns the sum of `key_values` in the shard, and the key that halves it.
  std::pair<std::uint64_t, std::string> measure_shard(int index, const std::vector<std::uint64_t>& key_values) const {
    const auto get_first_key = [&](int shard_index) {
      if (shard_index == topology.shards_size()) return kKeyCount;
      const std::string& key = topology.shards(shard_index).begin();
      if (key == kSystemKeyBegin) return first_system_key;
      return std::stoi("0" + key.substr(key.starts_with(kSystemRowPrefix) ? kSystemRowPrefix.size() : 0));
    };
    const int first_key = get_first_key(index);
    const int end_key = get_first_key(index + 1);
    std::uint64_t sum = 0;
    for (int key = first_key; key < end_key; ++key) sum += key_values[key];
    int split_key = first_key;
    for (std::uint64_t lower_sum = 0; lower_sum < sum / 2; ++split_key) lower_sum += key_values[split_key];
    return {sum, format_key(split_key, first_system_key)};
  }

  std::shared_ptr<proto::ShardStatus> create_status(const std::string& name, const Server& server) const {
    auto status = std::make_shared<proto::ShardStatus>();
    status->set_topology_index(topology.index());
    status->set_flushed_index(server.flushed_index);
    status->set_disk_bytes(kMebibyte);
    if (server.pinned_version) status->add_pins()->set_version(*server.pinned_version);
    if (server.unrenewed_pin_version) status->add_unrenewed_pin_versions(*server.unrenewed_pin_version);
    status->set_gc_watermark(1);
    if (server.knows_all_pins) status->set_proposed_gc_watermark(1);
    status->set_free_disk_bytes(server.free_disk_bytes);
    for (int index = 0; index < topology.shards_size(); ++index) {
      const bool is_replica = contains_name(topology.shards(index).replicas(), name);
      if (!is_replica && !contains_name(topology.shards(index).incoming(), name)) continue;
      proto::ShardReport& report = *status->add_shards();
      report.set_begin(topology.shards(index).begin());
      report.set_end(std::string(get_shard_end(topology, index)));
      report.set_is_durable(is_replica || server.has_durable_copies);
      report.set_has_full_history(is_replica ? !server.is_recently_rebuilt : server.has_full_history);
      report.set_readable_from(report.is_durable() ? server.oldest_version : 0);
      report.set_is_measured(true);
      const auto [size_bytes, size_split_key] = measure_shard(index, key_bytes);
      const auto [load, load_split_key] = measure_shard(index, key_loads);
      report.set_size_bytes(static_cast<std::uint64_t>(static_cast<double>(size_bytes) * server.size_factor));
      if (const auto entry = server.measurements.find(report.begin());
          entry != server.measurements.end() && entry->second.end() == report.end()) {
        report.set_peak_size_bytes(entry->second.peak_size_bytes());
      }
      report.set_size_split_key(size_split_key);
      report.set_operations_per_second(load);
      report.set_sustained_load(static_cast<double>(load));
      report.set_load_split_key(load_split_key);
      if (server.capacity_bytes == 0) continue;
      status->set_disk_bytes(status->disk_bytes() + size_bytes);
    }
    status->set_utilization(server.utilization);
    if (server.capacity_bytes != 0) {
      status->set_free_disk_bytes(server.capacity_bytes - std::min(status->disk_bytes(), server.capacity_bytes - 1));
    }
    return status;
  }
};

}  // namespace tillerkv
