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

// Each shard is on three random servers, and none is on the last `empty_count` servers.
proto::Topology create_topology(const benchmark::State& state, int empty_count = 0) {
  std::vector<proto::Server> servers(state.range(1));
  for (std::size_t index = 0; index < servers.size(); ++index) {
    servers[index].set_name(fmt::format("table-{:03}", index));
    servers[index].set_address(servers[index].name() + ":7200");
  }
  proto::Topology topology = create_initial_topology(servers, 3);
  topology.clear_shards();
  std::minstd_rand random(state.range(0));
  for (int index = 0; index < state.range(0); ++index) {
    proto::Shard& shard = *topology.add_shards();
    if (index > 0) shard.set_begin(fmt::format("actor/{:08x}/archive", index));
    while (shard.replicas_size() < kShardReplicaCount) {
      const std::string& name = servers[random() % (servers.size() - empty_count)].name();
      if (!contains_name(shard.replicas(), name)) shard.add_replicas(name);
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
                                   .address = server.address()};
  }
  return view;
}

// One round on the leader's planning thread, after a server was added.
void plan_round(benchmark::State& state) {
  set_log_level(LogLevel::warning);
  const ClusterView view = create_view(create_topology(state, /*empty_count=*/1));
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(plan_trim_index(view, 0));
    benchmark::DoNotOptimize(plan_topology(view));
  }
}

// The work of the leader's commit thread for each new topology.
void append_topology(benchmark::State& state) {
  const proto::Topology topology = create_topology(state);
  const LogSizeHistory history({}, 1, 1);
  CommitThrottle throttle(history, 1);
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(validate_topology(topology));
    benchmark::DoNotOptimize(LogRecord::create({}, "", &topology));
    throttle.set_topology(topology);
  }
  state.counters["topology_bytes"] = static_cast<double>(topology.ByteSizeLong());
}

// The work of every node for each new topology.
void receive_topology(benchmark::State& state) {
  const LogRecordPtr record =
      LogRecord::create({}, "", std::make_unique<proto::Topology>(create_topology(state)).get());
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(RouteTable(*(*LogRecord::parse(record->get_bytes()))->get_topology()));
  }
}

void add_sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"shards", "servers"})->Unit(benchmark::kMillisecond);
  benchmark->Args({300, 60})->Args({1500, 100})->Args({3000, 100})->Args({30'000, 200});
}

BENCHMARK(plan_round)->Apply(add_sizes);
BENCHMARK(append_topology)->Apply(add_sizes);
BENCHMARK(receive_topology)->Apply(add_sizes);

}  // namespace
}  // namespace tillerkv

BENCHMARK_MAIN();
