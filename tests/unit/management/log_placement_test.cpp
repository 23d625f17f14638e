#include <gmock/gmock.h>

#include "tests/support/simulated_scheduler.h"
#include "tests/unit/management/model_cluster.h"

namespace tillerkv {
namespace {

using testing::UnorderedElementsAre;

bool has_quorum_without_any_zone(const proto::Topology& topology) {
  return std::ranges::all_of(topology.servers(), [&](const proto::Server& lost) {
    return LogQuorum(topology).is_reached(
        [&](const std::string& name) { return find_server(topology, name)->zone() != lost.zone(); });
  });
}

TEST(LogQuorumTest, JointTopologyNeedsBothMajorities) {
  ModelCluster cluster(5);
  ASSERT_TRUE(cluster.resize_log(5));
  while (!cluster.topology.is_log_joint()) ASSERT_TRUE(cluster.run_planner());
  const LogQuorum quorum(cluster.topology);
  using Names = std::vector<std::string>;
  EXPECT_FALSE(quorum.is_reached_by(Names{"t0", "t1"}));
  EXPECT_FALSE(quorum.is_reached_by(Names{"t2", "t3", "t4"}));
  EXPECT_TRUE(quorum.is_reached_by(Names{"t0", "t1", "t4"}));
  EXPECT_EQ(quorum.find_value([](const std::string& name) { return std::stoul(name.substr(1)); }), 1);
}

TEST(LogPlacementTest, ReplacesDeadMemberInItsZone) {
  ModelCluster cluster(6, 3, "abcabc");
  cluster.servers["t2"].outage_duration = 60s;
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.log_members(), UnorderedElementsAre("t0", "t1", "t5"));
}

TEST(LogPlacementTest, KeepsMemberOfLostZoneUntilItIsDrained) {
  ModelCluster cluster(6, 3, "abcabc");
  cluster.servers["t2"].outage_duration = cluster.servers["t5"].outage_duration = 60s;
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.log_members(), UnorderedElementsAre("t0", "t1", "t2"));
  ASSERT_TRUE(cluster.drain_server("t2"));
  cluster.run_until_stable();
  EXPECT_FALSE(contains_name(cluster.topology.log_members(), "t2"));
  cluster.servers["t5"].outage_duration = 0s;
  cluster.run_until_stable();
  EXPECT_TRUE(has_quorum_without_any_zone(cluster.topology));
}

TEST(LogPlacementTest, DrainWaitsForRestartingServerOfSameZone) {
  ModelCluster cluster(6, 3, "abcabc");
  cluster.servers["t5"].outage_duration = 10s;
  ASSERT_TRUE(cluster.drain_server("t2"));
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.log_members(), UnorderedElementsAre("t0", "t1", "t2"));
  cluster.servers["t5"].outage_duration = 0s;
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.log_members(), UnorderedElementsAre("t0", "t1", "t5"));
}

TEST(LogPlacementTest, SpreadsMembersOnceServersHaveZones) {
  for (const int member_count : {3, 5}) {
    ModelCluster cluster(9, member_count);
    cluster.assign_zones("aaaaabbcc");
    cluster.run_until_stable();
    EXPECT_EQ(cluster.topology.log_members_size(), member_count);
    EXPECT_TRUE(has_quorum_without_any_zone(cluster.topology));
  }
}

TEST(LogPlacementTest, RefusesRequestsThatWouldNeedOneZone) {
  ModelCluster cluster(5, 3, "abcaa");
  EXPECT_EQ(cluster.replace_log("t1", "t3").error().code, ErrorCode::invalid_argument);
  EXPECT_EQ(cluster.resize_log(5).error().code, ErrorCode::unavailable);
  EXPECT_EQ(cluster.resize_log(4).error().code, ErrorCode::invalid_argument);
  EXPECT_TRUE(cluster.replace_log("t0", "t3"));
}

TEST(LogPlacementTest, ShrinkingRemovesMembersThatAreDown) {
  ModelCluster cluster(5, 5);
  cluster.servers["t1"].outage_duration = cluster.servers["t3"].outage_duration = 10s;
  ASSERT_TRUE(cluster.resize_log(3));
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.log_members(), UnorderedElementsAre("t0", "t2", "t4"));
}

// Releases before 0.3.0 added the learner as a fourth member, and then removed the outgoing one.
TEST(LogPlacementTest, FinishesReplacementThatEarlierReleaseBegan) {
  ModelCluster cluster(4, 4);
  cluster.topology.add_log_outgoing("t1");
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.log_members(), UnorderedElementsAre("t0", "t2", "t3"));
}

TEST(LogPlacementTest, StartsGenerationsAfterUpgrade) {
  ModelCluster cluster(3);
  cluster.topology.clear_log_generation();
  cluster.run_until_stable();
  EXPECT_EQ(cluster.topology.log_generation(), 1);
}

TEST(LogPlacementTest, NoTopologyNeedsOneZoneUnderRandomFaultsAndRequests) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedRandom random(seed);
    std::string zones = "abc";
    while (zones.size() < 9) zones += static_cast<char>('a' + random.draw_index(4));
    ModelCluster cluster(9, 3, zones);
    const auto draw_name = [&] { return "t" + std::to_string(random.draw_index(9)); };
    for (int round = 0; round < 150; ++round) {
      cluster.servers[draw_name()].outage_duration = random.draw_bool(0.7) ? 0s : random.draw_duration(1s, 120s);
      if (random.draw_bool(0.1)) std::ignore = cluster.resize_log(random.draw_bool(0.5) ? 3 : 5);
      if (random.draw_bool(0.3)) std::ignore = cluster.replace_log(draw_name(), draw_name());
      cluster.run_planner();
      ASSERT_TRUE(has_quorum_without_any_zone(cluster.topology));
    }
    for (auto& [name, server] : cluster.servers) server = {};
    cluster.run_until_stable();
    EXPECT_FALSE(is_log_changing(cluster.topology));
    EXPECT_EQ(cluster.topology.log_members_size(), get_target_log_size(cluster.topology));
  }
}

}  // namespace
}  // namespace tillerkv
