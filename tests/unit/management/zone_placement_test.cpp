#include <gmock/gmock.h>

#include "tests/support/simulated_scheduler.h"
#include "tests/unit/management/model_cluster.h"

namespace tillerkv {
namespace {

using testing::UnorderedElementsAre;

int count_fewest_zones(const proto::Topology& topology) {
  const FailureDomains domains(topology);
  int count = kShardReplicaCount;
  for (const proto::Shard& shard : topology.shards())
    count = std::min(count, domains.list_domains(shard.replicas()).count_domains());
  return count;
}

// Runs the planner until it is stable, and checks every topology.
void expect_zones_until_stable(ModelCluster& cluster, int zone_count) {
  for (int round = 0; cluster.run_planner(); ++round) {
    ASSERT_EQ(count_fewest_zones(cluster.topology), zone_count);
    ASSERT_LT(round, 1000);
  }
}

ModelCluster create_loaded_cluster(std::string_view zone_names) {
  ModelCluster cluster(static_cast<int>(zone_names.size()), 3, zone_names);
  cluster.set_total_bytes(60'000 * kMebibyte);
  expect_zones_until_stable(cluster, count_fewest_zones(cluster.topology));
  return cluster;
}

TEST(ZonePlacementTest, NewClusterUsesEachZone) {
  const ModelCluster cluster(6, 3, "aabbcc");
  EXPECT_THAT(cluster.topology.log_members(), UnorderedElementsAre("t0", "t2", "t4"));
  EXPECT_THAT(cluster.topology.shards(0).replicas(), UnorderedElementsAre("t0", "t2", "t4"));
}

TEST(ZonePlacementTest, BalancesEachOfThreeUnequalZones) {
  const std::string_view zone_names = "aabbbbcccccc";
  const ModelCluster cluster = create_loaded_cluster(zone_names);
  for (const auto& [name, bytes] : cluster.sum_by_server(cluster.key_bytes)) {
    const double expected_mib =
        60'000.0 / static_cast<double>(std::ranges::count(zone_names, cluster.zones.at(name)[0]));
    EXPECT_NEAR(static_cast<double>(bytes) / kMebibyte, expected_mib, 0.3 * expected_mib) << name;
  }
}

TEST(ZonePlacementTest, BalancesAcrossFourZones) {
  const ModelCluster cluster = create_loaded_cluster("aabbccdd");
  for (const auto& [name, bytes] : cluster.sum_by_server(cluster.key_bytes)) {
    EXPECT_NEAR(static_cast<double>(bytes) / kMebibyte, 22'500, 5000) << name;
  }
}

TEST(ZonePlacementTest, KeepsReplicaInEachOfTwoZones) {
  ModelCluster cluster = create_loaded_cluster("aaaabb");
  cluster.servers["t4"].outage_duration = 1h;
  expect_zones_until_stable(cluster, 2);
  EXPECT_EQ(cluster.sum_by_server(cluster.key_bytes).at("t4"), 0);
}

TEST(ZonePlacementTest, SeparatesReplicasOfClusterThatHadNoZones) {
  ModelCluster cluster(12);
  cluster.set_total_bytes(60'000 * kMebibyte);
  cluster.run_until_stable();
  cluster.assign_zones("aaaabbbbcccc");
  cluster.run_planner();
  ASSERT_LT(count_fewest_zones(cluster.topology), 3);
  cluster.run_until_stable();
  EXPECT_EQ(count_fewest_zones(cluster.topology), 3);
}

TEST(ZonePlacementTest, ReplacesDeadServerWithinItsZone) {
  ModelCluster cluster = create_loaded_cluster("aabbbbcccc");
  cluster.servers["t0"].outage_duration = 1h;
  expect_zones_until_stable(cluster, 3);
  EXPECT_EQ(cluster.sum_by_server(cluster.key_bytes).at("t0"), 0);
}

TEST(ZonePlacementTest, ReplacesDeadZoneWithFourthZone) {
  ModelCluster cluster = create_loaded_cluster("aabbccdd");
  cluster.servers["t0"].outage_duration = cluster.servers["t1"].outage_duration = 1h;
  expect_zones_until_stable(cluster, 3);
  EXPECT_EQ(cluster.sum_by_server(cluster.key_bytes).at("t0"), 0);
}

TEST(ZonePlacementTest, RunsOnTwoCopiesUntilOperatorDrainsDeadServer) {
  ModelCluster cluster(5, 3, "abcab");
  cluster.set_total_bytes(3 * kMebibyte);
  cluster.servers["t0"].outage_duration = 1h;
  cluster.servers["t3"].free_disk_bytes = kMebibyte;
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.shards(0).replicas(), UnorderedElementsAre("t0", "t1", "t2"));
  ASSERT_TRUE(cluster.drain_server("t0"));
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.shards(0).replicas(), UnorderedElementsAre("t1", "t2", "t4"));
  cluster.servers["t3"] = {};
  cluster.run_until_stable();
  EXPECT_EQ(count_fewest_zones(cluster.topology), 3);
}

TEST(ZonePlacementTest, SingleCopyGetsOneMoreInItsOwnZone) {
  ModelCluster cluster(5, 3, "abccc");
  cluster.servers["t0"].outage_duration = cluster.servers["t1"].outage_duration = 1h;
  cluster.run_until_stable();
  EXPECT_EQ(std::ranges::count_if(cluster.topology.shards(0).replicas(),
                                  [&](auto& name) { return cluster.zones[name] == "c"; }),
            2);
  cluster.servers["t0"] = cluster.servers["t1"] = {};
  cluster.run_until_stable();
  EXPECT_EQ(count_fewest_zones(cluster.topology), 3);
}

TEST(ZonePlacementTest, DrainWaitsForRestartingServerOfSameZone) {
  ModelCluster cluster(5, 3, "abcab");
  cluster.servers["t3"].outage_duration = 10s;
  ASSERT_TRUE(cluster.drain_server("t0"));
  expect_zones_until_stable(cluster, 3);
  cluster.servers["t3"] = {};
  expect_zones_until_stable(cluster, 3);
  EXPECT_THAT(cluster.topology.shards(0).replicas(), UnorderedElementsAre("t1", "t2", "t3"));
}

TEST(ZonePlacementTest, DrainTakesOverMoveFromOnlyOtherZone) {
  ModelCluster cluster(5, 3, "abcdc");
  cluster.topology.mutable_shards(0)->add_outgoing("t1");
  cluster.topology.mutable_shards(0)->add_incoming("t3");
  cluster.servers["t3"].has_full_history = false;
  ASSERT_TRUE(cluster.drain_server("t0"));
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.shards(0).outgoing(), UnorderedElementsAre("t0"));
  EXPECT_THAT(cluster.topology.shards(0).incoming(), UnorderedElementsAre("t3"));
}

TEST(ZonePlacementTest, ConcurrentCopiesGrowWithCluster) {
  ModelCluster cluster(30);
  cluster.set_total_bytes(200'000 * kMebibyte);
  cluster.run_until_stable();
  for (int index = 30; index < 60; ++index) cluster.servers["t" + std::to_string(index)].has_durable_copies = false;
  cluster.run_until_stable();
  EXPECT_GE(std::ranges::count(cluster.topology.shards(), 1, &proto::Shard::incoming_size), 60);
}

// Moves of one shard overlap, end in any order and are canceled, while the servers of one zone at a time die.
TEST(ZonePlacementTest, KeepsThreeZonesThroughRandomFaults) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedRandom random(seed);
    std::string zone_names = "abc";
    while (zone_names.size() < 9) zone_names += static_cast<char>('a' + random.draw_index(3 + seed % 3));
    ModelCluster cluster(9, 3, zone_names);
    for (int round = 0; round < 100; ++round) {
      if (round % 10 == 0) cluster.set_total_bytes(random.draw_logarithmic(kMebibyte, 10'000 * kMebibyte));
      const char dead_zone = random.draw_element(zone_names);
      for (auto& [name, server] : cluster.servers) {
        server.outage_duration = random.draw_bool(0.7) ? 0s : cluster.zones[name][0] == dead_zone ? 3600s : 10s;
        server.has_durable_copies = random.draw_bool(0.6);
        server.has_full_history = random.draw_bool(0.3);
      }
      cluster.run_planner();
      ASSERT_EQ(count_fewest_zones(cluster.topology), 3) << "round " << round;
    }
  }
}

TEST(LogSourceTest, FollowersPreferMemberInTheirZone) {
  const proto::Topology topology = ModelCluster(7, 3, "abccbad").topology;
  EXPECT_EQ(choose_log_source(topology, "t1", "b"), "t1");
  EXPECT_EQ(choose_log_source(topology, "t3", "c"), "t2");
  EXPECT_EQ(choose_log_source(topology, "t6", "d"), "t0");
  EXPECT_EQ(choose_log_source(topology, "", "b"), "t1");
  EXPECT_EQ(choose_log_source(topology, "", ""), "");
}

}  // namespace
}  // namespace tillerkv
