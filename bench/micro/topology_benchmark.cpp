// The costs that grow with the number of shards and table servers. See journal/scale-out.md.
#include <benchmark/benchmark.h>

#include <random>

#include "common/logging.h"
#include "protocol/log_record.h"
#include "table/client/reads/route_table.h"
#include "table/placement/commit_throttle.h"
#include "table/placement/log_trimming.h"
#include "table/placement/topology_planner.h"

namespace tillerkv {
namespace {

constexpr std::uint64_t kShardBytes = std::uint64_t{1} << 30;

// Each shard is on a random server of each of three zones, and none is on the last `empty_count` servers.
proto::Topology create_topology(const benchmark::State& state, int empty_count = 0) {
  std::vector<proto::Server> servers(state.range(1));
  for (std::size_t index = 0; index < servers.size(); ++index) {
    servers[index].set_name(fmt::format("table-{:03}", index));
    servers[index].set_address(servers[index].name() + ":7200");
    servers[index].set_zone(fmt::format("zone-{}", index % kShardReplicaCount));
  }
  proto::Topology topology = create_initial_topology(servers, 3);
  topology.clear_shards();
  std::minstd_rand random(state.range(0));
  for (int index = 0; index < state.range(0); ++index) {
    proto::Shard& shard = *topology.add_shards();
    if (index > 0) shard.set_begin(fmt::format("actor/{:08x}/archive", index));
    while (shard.replicas_size() < kShardReplicaCount) {
      const auto server_index = static_cast<int>(random() % (servers.size() - empty_count));
      if (server_index % kShardReplicaCount == shard.replicas_size()) shard.add_replicas(servers[server_index].name());
    }
  }
  return topology;
}

ClusterView create_view(const proto::Topology& topology) {
  ClusterView view{.topology = std::make_shared<proto::Topology>(topology)};
  view.shard_ages.resize(topology.shards_size());
  std::map<std::string, proto::ShardStatus> statuses;
  for (int index = 0; index < topology.shards_size(); ++index) {
    for (const std::string& name : topology.shards(index).replicas()) {
      proto::ShardReport& report = *statuses[name].add_shards();
      report.set_begin(topology.shards(index).begin());
      report.set_end(std::string(get_shard_end(topology, index)));
      report.set_is_durable(true);
      report.set_has_full_history(true);
      report.set_is_measured(true);
      report.set_readable_from(1);
      report.set_size_bytes(kShardBytes);
    }
  }
  for (const proto::Server& server : topology.servers()) {
    statuses[server.name()].set_topology_index(topology.index());
    view.servers[server.name()] = {.is_connected = true,
                                   .is_healthy = true,
                                   .is_log_current = true,
                                   .status = std::make_shared<proto::ShardStatus>(statuses[server.name()]),
                                   .address = server.address(),
                                   .zone = server.zone()};
    view.present_servers.push_back(server);
  }
  return view;
}

enum class Event { server_added, servers_doubled, zone_dead, zones_assigned, zones_removed };

// The first round on the leader's planning thread after `event`.
void plan_round(benchmark::State& state, Event event) {
  set_log_level(LogLevel::error);
  proto::Topology topology =
      create_topology(state, event == Event::servers_doubled ? static_cast<int>(state.range(1) / 2) : 1);
  for (int index = 0; index < topology.servers_size(); ++index) {
    if (event == Event::zones_removed) topology.mutable_servers(index)->clear_zone();
    if (event == Event::zones_assigned)
      topology.mutable_servers(index)->set_zone(fmt::format("zone-{}", index / 3 % 3));
  }
  ClusterView view = create_view(topology);
  for (auto& [name, server] : view.servers) {
    if (event == Event::zone_dead && server.zone == "zone-0") server = {.outage_duration = 1h};
  }
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(plan_trim_index(view, 0));
    benchmark::DoNotOptimize(plan_topology(view));
  }
}

proto::Topology start_move(proto::Topology topology) {
  proto::Shard& shard = *topology.mutable_shards(topology.shards_size() / 2);
  shard.add_outgoing(shard.replicas(0));
  shard.add_incoming(topology.servers(0).name());
  return topology;
}

// The work of the leader's commit thread for each new topology.
void append_topology(benchmark::State& state) {
  const proto::Topology previous = create_topology(state);
  const proto::Topology topology = start_move(previous);
  const LogSizeHistory history({}, 1, 1);
  CommitThrottle throttle(history, 1);
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(validate_topology(topology));
    benchmark::DoNotOptimize(LogRecord::create_difference({}, previous, topology));
    throttle.set_topology(topology);
  }
  state.counters["topology_bytes"] = static_cast<double>(topology.ByteSizeLong());
  state.counters["record_bytes"] =
      static_cast<double>(LogRecord::create_difference({}, previous, topology)->get_bytes().size());
}

// The work of every node for each new topology.
void receive_topology(benchmark::State& state) {
  const TopologyPtr previous = std::make_shared<proto::Topology>(create_topology(state));
  const LogRecordPtr record = LogRecord::create_difference({}, *previous, start_move(*previous));
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(RouteTable(**(*LogRecord::parse(record->get_bytes()))->apply_topology(previous)));
  }
}

void add_sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"shards", "servers"})->Unit(benchmark::kMillisecond);
  benchmark->Args({300, 60})
      ->Args({1500, 100})
      ->Args({3000, 100})
      ->Args({1800, 450})
      ->Args({2800, 700})
      ->Args({30'000, 200});
}

BENCHMARK_CAPTURE(plan_round, server_added, Event::server_added)->Apply(add_sizes);
BENCHMARK_CAPTURE(plan_round, servers_doubled, Event::servers_doubled)->Apply(add_sizes);
BENCHMARK_CAPTURE(plan_round, zone_dead, Event::zone_dead)->Apply(add_sizes);
BENCHMARK_CAPTURE(plan_round, zones_assigned, Event::zones_assigned)->Apply(add_sizes);
BENCHMARK_CAPTURE(plan_round, zones_removed, Event::zones_removed)->Apply(add_sizes);
BENCHMARK(append_topology)->Apply(add_sizes);
BENCHMARK(receive_topology)->Apply(add_sizes);

}  // namespace
}  // namespace tillerkv

BENCHMARK_MAIN();
