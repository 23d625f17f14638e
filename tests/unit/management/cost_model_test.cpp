// Which splits, merges and moves are worth their cost.
#include <gmock/gmock.h>

#include <numeric>
#include <ranges>

#include "protocol/release.h"
#include "table/placement/shard_age_tracker.h"
#include "tests/support/simulated_scheduler.h"
#include "tests/unit/management/model_cluster.h"

namespace tillerkv {
namespace {

std::vector<std::string> list_shard_begins(const ModelCluster& cluster) {
  std::vector<std::string> begins;
  for (const proto::Shard& shard : cluster.topology.shards()) begins.push_back(shard.begin());
  return begins;
}

int count_servers_with(const ModelCluster& cluster, const std::vector<std::uint64_t>& key_values) {
  return static_cast<int>(
      std::ranges::count_if(cluster.sum_by_server(key_values), [](const auto& entry) { return entry.second > 0; }));
}

double get_max_fill(const ModelCluster& cluster) {
  double max_fill = 0;
  for (const auto& [name, bytes] : cluster.sum_by_server(cluster.key_bytes)) {
    max_fill =
        std::max(max_fill, static_cast<double>(bytes) / static_cast<double>(cluster.servers.at(name).capacity_bytes));
  }
  return max_fill;
}

TEST(LoadCostTest, OnlyBusyOrLaggingServerGivesUpLargeShardsForLoad) {
  const auto has_moves = [](float utilization, bool is_lagging) {
    ModelCluster cluster(12);
    cluster.set_total_bytes(1000 * kMebibyte);
    cluster.run_until_stable();
    for (auto& [name, server] : cluster.servers) server.utilization = utilization;
    cluster.servers["t5"].is_lagging = is_lagging;
    for (int key_index = 0; key_index < ModelCluster::kKeyCount; ++key_index) {
      const int shard_index = find_shard_index(cluster.topology, ModelCluster::format_key(key_index));
      cluster.key_loads[key_index] = contains_name(cluster.topology.shards(shard_index).replicas(), "t5") ? 10 : 0;
    }
    return cluster.run_planner();
  };
  EXPECT_FALSE(has_moves(0.1F, false));
  EXPECT_TRUE(has_moves(0.3F, false));
  EXPECT_TRUE(has_moves(0.1F, true));
}

TEST(LoadCostTest, TinyHotShardsSpreadBeforeTheirServersAreBusy) {
  ModelCluster cluster(6);
  cluster.set_total_bytes(40 * kMebibyte);
  for (auto& [name, server] : cluster.servers) server.utilization = 0;
  cluster.run_until_stable();
  std::fill_n(cluster.key_loads.begin(), 32, 300);
  cluster.run_until_stable();
  EXPECT_GE(count_servers_with(cluster, cluster.key_loads), 5);
}

TEST(MergeTest, RowsWhoseLoadComesAndGoesAreSplitOnce) {
  ModelCluster cluster(9);
  cluster.set_total_bytes(1000 * kMebibyte);
  std::fill_n(cluster.key_loads.begin(), 16, 5000);
  cluster.run_until_stable();
  const std::vector<std::string> begins = list_shard_begins(cluster);
  cluster.key_loads.assign(ModelCluster::kKeyCount, 0);
  cluster.run_until_stable();
  EXPECT_EQ(list_shard_begins(cluster), begins);
}

ModelCluster create_cleared_cluster(std::string_view zones) {
  ModelCluster cluster(6, 3, zones);
  cluster.options.max_shard_bytes = 5 * kMebibyte;
  cluster.set_total_bytes(1000 * kMebibyte);
  cluster.run_until_stable();
  EXPECT_GT(cluster.topology.shards_size(), 200);
  cluster.set_total_bytes(0);
  return cluster;
}

TEST(MergeTest, EmptyNeighborsWithDifferentReplicasMergeWithoutLosingZones) {
  for (const std::string_view zones : {"", "abcabc"}) {
    ModelCluster cluster = create_cleared_cluster(zones);
    for (int round = 0; cluster.run_planner(); ++round) {
      ASSERT_LT(round, 1000);
      const FailureDomains domains(cluster.topology);
      for (const proto::Shard& shard : cluster.topology.shards()) {
        ASSERT_EQ(domains.list_domains(shard.replicas()).count_domains(), 3);
      }
    }
    EXPECT_EQ(cluster.topology.shards_size(), 40);
  }
}

TEST(MergeTest, EmptyShardsDoNotBlockLoadSplit) {
  ModelCluster cluster = create_cleared_cluster("");
  std::fill(cluster.key_loads.end() - 4, cluster.key_loads.end(), 5000);
  const std::string last_begin = list_shard_begins(cluster).back();
  cluster.run_planner();
  EXPECT_GT(list_shard_begins(cluster).back(), last_begin);
}

TEST(ShardAgeTrackerTest, SplitResetsAgeAndMergeKeepsLowestOne) {
  ShardAgeTracker tracker;
  const auto set_begins = [&](std::initializer_list<const char*> begins, Duration time) {
    const auto topology = std::make_shared<proto::Topology>();
    for (const char* begin : begins) topology->add_shards()->set_begin(begin);
    tracker.set_topology(topology, Instant(time));
    return tracker.compute_ages(Instant(time));
  };
  set_begins({"", "b", "d"}, 0s);
  EXPECT_THAT(set_begins({"", "b", "c", "d"}, 10s), testing::ElementsAre(10s, 0s, 0s, 10s));
  EXPECT_THAT(set_begins({"", "c", "d"}, 15s), testing::ElementsAre(5s, 5s, 15s));
  EXPECT_THAT(set_begins({"", "b", "d"}, 20s), testing::ElementsAre(0s, 0s, 20s));
}

TEST(SystemRowsTest, SpreadOverAllServersBesideFarMoreUserRowsWithoutLoad) {
  ModelCluster cluster(30, 3, "abcabcabcabcabcabcabcabcabcabc");
  cluster.topology.set_cluster_version(kClusterVersion5);
  cluster.first_system_key = 3072;
  std::fill_n(cluster.key_bytes.begin(), cluster.first_system_key, 20 * kMebibyte);
  cluster.run_until_stable();
  const proto::Topology before = cluster.topology;
  ASSERT_EQ(before.shards().rbegin()->begin(), kSystemKeyBegin);

  std::vector<std::uint64_t> system_bytes(ModelCluster::kKeyCount);
  for (int index = cluster.first_system_key; index < ModelCluster::kKeyCount; ++index) {
    cluster.key_bytes[index] = system_bytes[index] = 100'000;
  }
  cluster.run_until_stable();

  const std::uint64_t mean_bytes = std::reduce(system_bytes.begin(), system_bytes.end()) / 10;
  for (const auto& [name, bytes] : cluster.sum_by_server(system_bytes)) {
    EXPECT_THAT(bytes, testing::AllOf(testing::Gt(mean_bytes / 2), testing::Lt(mean_bytes * 3 / 2))) << name;
  }
  for (int index = 0; index + 1 < before.shards_size(); ++index) {
    EXPECT_EQ(cluster.topology.shards(index).DebugString(), before.shards(index).DebugString());
  }
}

TEST(CapacityTest, GrowingDataLeavesSmallDisksBeforeTheyFill) {
  for (const std::string_view zones : {"", "abcabc"}) {
    ModelCluster cluster(6, 3, zones);
    for (auto& [name, server] : cluster.servers) server.capacity_bytes = (name < "t3" ? 2000 : 20'000) * kMebibyte;
    for (std::uint64_t mebibytes = 200; mebibytes <= 10'000; mebibytes += 200) {
      cluster.set_total_bytes(mebibytes * kMebibyte);
      cluster.run_until_stable();
      ASSERT_LT(get_max_fill(cluster), 0.6) << mebibytes;
      // Until a disk is a third full, its size does not matter.
      if (mebibytes == 1000) EXPECT_GT(cluster.sum_by_server(cluster.key_bytes).at("t0"), 400 * kMebibyte);
    }
  }
}

TEST(CapacityTest, RandomUnequalServersConvergeBelowSixtyPercent) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedRandom random(seed);
    ModelCluster cluster(12, 3, seed % 2 == 0 ? "" : "abcabcabcabc");
    std::map<std::string, std::uint64_t> zone_capacities;
    for (auto& [name, server] : cluster.servers) {
      server.capacity_bytes = random.draw_logarithmic(1000, 8000) * kMebibyte;
      zone_capacities[cluster.zones[name]] += server.capacity_bytes / (seed % 2 == 0 ? 3 : 1);
    }
    for (int step = 1; step <= 8; ++step) {
      cluster.set_total_bytes(std::ranges::min(zone_capacities | std::views::values) * step / 20);
      cluster.run_until_stable();
    }
    EXPECT_LT(get_max_fill(cluster), 0.6);
  }
}

}  // namespace
}  // namespace tillerkv
