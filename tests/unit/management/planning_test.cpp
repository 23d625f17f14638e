#include <gmock/gmock.h>

#include <functional>
#include <set>

#include "table/placement/log_trimming.h"
#include "table/placement/shard_placement.h"
#include "tests/support/simulated_scheduler.h"
#include "tests/unit/management/model_cluster.h"

namespace tillerkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

// Returns the highest value divided by the mean.
double compute_imbalance(const std::map<std::string, std::uint64_t>& values) {
  double sum = 0;
  double maximum = 0;
  for (const auto& [name, value] : values) {
    sum += static_cast<double>(value);
    maximum = std::max(maximum, static_cast<double>(value));
  }
  return maximum * static_cast<double>(values.size()) / sum;
}

TEST(LogTrimmingTest, KeepsLogForDeadServerUpToRetentionIndex) {
  ModelCluster cluster(3);
  cluster.servers["t1"].flushed_index = 80;
  cluster.servers["t2"] = {.outage_duration = 1h, .flushed_index = 10};
  EXPECT_EQ(plan_trim_index(cluster.create_view(), 0), 10);
  EXPECT_EQ(plan_trim_index(cluster.create_view(), 50), 50);
  EXPECT_EQ(plan_trim_index(cluster.create_view(), 500), 80);
}

TEST(LogTrimmingTest, CountsNeitherIncomingNorDisconnectedServersAsCopies) {
  ModelCluster cluster(4);
  cluster.topology.mutable_shards(0)->add_incoming("t3");
  cluster.servers["t3"].flushed_index = 20;
  EXPECT_EQ(plan_trim_index(cluster.create_view(), 0), 20);
  cluster.servers["t1"].outage_duration = cluster.servers["t2"].outage_duration = 1ms;
  EXPECT_EQ(plan_trim_index(cluster.create_view(), 500), 0);
}

TEST(LogTrimmingTest, FullLogIsKeptOnlyUntilAbsentServerIsDead) {
  ModelCluster cluster(3);
  cluster.servers["t1"].flushed_index = 80;
  cluster.servers["t2"] = {.outage_duration = 10s, .flushed_index = 10};
  EXPECT_EQ(plan_full_log_trim_index(cluster.create_view()), 10);
  cluster.servers["t2"].outage_duration = 1h;
  EXPECT_EQ(plan_full_log_trim_index(cluster.create_view()), 80);
  cluster.servers["t1"].outage_duration = 1h;
  EXPECT_EQ(plan_full_log_trim_index(cluster.create_view()), 0);
}

TEST(LogTrimmingTest, FullLogIsKeptForDeadServerThatMayBecomeSecondCopy) {
  ModelCluster cluster(4);
  cluster.topology.mutable_shards(0)->add_incoming("t3");
  cluster.topology.mutable_shards(0)->add_outgoing("t0");
  cluster.servers["t3"] = {.outage_duration = 1h, .flushed_index = 10};
  EXPECT_EQ(plan_full_log_trim_index(cluster.create_view()), 100);
  cluster.servers["t2"] = {.outage_duration = 1h, .flushed_index = 10};
  EXPECT_EQ(plan_full_log_trim_index(cluster.create_view()), 10);
}

TEST(LogTrimmingTest, IgnoresReportsForAnotherTopology) {
  ModelCluster cluster(3);
  ClusterView view = cluster.create_view();
  cluster.topology.set_index(2);
  view.topology = cluster.create_view().topology;
  EXPECT_EQ(plan_trim_index(view, 500), 0);
}

TEST(LogTrimmingTest, KeepsLogForLostShardWhileLogMembersHaveSpace) {
  ModelCluster cluster(3);
  proto::Shard& shard = *cluster.topology.add_shards();
  shard.set_begin(ModelCluster::format_key(1));
  shard.set_is_lost(true);
  EXPECT_EQ(plan_trim_index(cluster.create_view(), 500), 0);
  EXPECT_EQ(plan_full_log_trim_index(cluster.create_view()), 100);
  cluster.servers["t1"].free_disk_bytes = 500 * kMebibyte;
  EXPECT_EQ(plan_trim_index(cluster.create_view(), 500), 100);
}

TEST(LogTrimmingTest, TrimsWithSingleReplica) { EXPECT_EQ(plan_trim_index(ModelCluster(1).create_view(), 0), 100); }

TEST(ShardBoundariesTest, SplitsOnlyAtSizeLimitWithThreeServers) {
  ModelCluster cluster(3);
  cluster.key_loads.assign(ModelCluster::kKeyCount, 1000);
  cluster.set_total_bytes(1000 * kMebibyte);
  EXPECT_FALSE(cluster.run_planner());
  cluster.set_total_bytes(3000 * kMebibyte);
  cluster.run_until_stable();
  EXPECT_EQ(cluster.topology.shards_size(), 4);
}

TEST(ShardBoundariesTest, BoundsShardCountOfLargeDataSet) {
  ModelCluster cluster(3);
  cluster.options.size_limit_shard_count = 100;
  cluster.set_total_bytes(4096 * cluster.options.max_shard_bytes);
  cluster.run_until_stable();
  EXPECT_GE(cluster.topology.shards_size(), 100);
  EXPECT_LE(cluster.topology.shards_size(), 200);
}

TEST(ShardBoundariesTest, MergesEmptiedShardsAfterDelay) {
  ModelCluster cluster(3);
  cluster.set_total_bytes(7000 * kMebibyte);
  cluster.run_until_stable();
  cluster.set_total_bytes(kMebibyte);
  cluster.shard_age = cluster.options.merge_delay - 1s;
  EXPECT_FALSE(cluster.run_planner());
  cluster.shard_age = cluster.options.merge_delay;
  cluster.run_until_stable();
  EXPECT_EQ(cluster.topology.shards_size(), 1);
}

TEST(ShardPlacementTest, SpreadsSmallAndLargeDataSets) {
  for (const auto& [server_count, mebibytes] : {std::pair(4, 100), {9, 100}, {9, 9000}, {24, 200'000}}) {
    ModelCluster cluster(server_count);
    cluster.set_total_bytes(mebibytes * kMebibyte);
    cluster.run_until_stable();
    EXPECT_LT(compute_imbalance(cluster.sum_by_server(cluster.key_bytes)), 1.25) << "server_count=" << server_count;
  }
}

TEST(ShardPlacementTest, SharesShardsOfEachServerWithManyPeers) {
  ModelCluster cluster(9);
  cluster.set_total_bytes(100 * kMebibyte);
  cluster.run_until_stable();
  std::map<std::string, std::set<std::string>> peers;
  for (const proto::Shard& shard : cluster.topology.shards()) {
    for (const auto& name : shard.replicas()) peers[name].insert(shard.replicas().begin(), shard.replicas().end());
  }
  for (const auto& [name, names] : peers) EXPECT_GE(names.size() - 1, 4) << name;
}

TEST(ShardPlacementTest, SpreadsHotRange) {
  ModelCluster cluster(9);
  cluster.set_total_bytes(1000 * kMebibyte);
  cluster.run_until_stable();
  std::fill_n(cluster.key_loads.begin(), 64, 5000);
  cluster.run_until_stable();
  EXPECT_LT(compute_imbalance(cluster.sum_by_server(cluster.key_loads)), 1.6);
}

TEST(ShardPlacementTest, IgnoresMeasurementNoise) {
  ModelCluster cluster(9);
  cluster.set_total_bytes(900 * kMebibyte);
  SimulatedRandom random(1);
  int late_change_count = 0;
  for (int round = 0; round < 100; ++round) {
    for (std::uint64_t& load : cluster.key_loads) load = random.draw_index(100);
    if (cluster.run_planner() && round >= 50) ++late_change_count;
  }
  EXPECT_EQ(late_change_count, 0);
}

// Runs the planner after each call of `change_reports`, and returns the number of moves that it started.
int count_moves(ModelCluster& cluster, int round_count, const std::function<void()>& change_reports) {
  int move_count = 0;
  for (int round = 0; round < round_count; ++round) {
    change_reports();
    cluster.run_planner();
    for (const proto::Shard& shard : cluster.topology.shards()) move_count += shard.incoming_size();
  }
  return move_count;
}

TEST(ShardPlacementTest, IgnoresLoadNoiseOfManyServers) {
  ModelCluster cluster(48);
  cluster.set_total_bytes(100'000 * kMebibyte);
  cluster.run_until_stable();
  SimulatedRandom random(1);
  const int move_count = count_moves(cluster, 50, [&] {
    for (auto first = cluster.key_loads.begin(); first != cluster.key_loads.end(); first += 32) {
      std::fill_n(first, 32, random.draw_integer(50, 150));
    }
  });
  EXPECT_EQ(move_count, 0);
}

TEST(ShardPlacementTest, MovesShardsForLoadOnlyIfLoadOutweighsCopy) {
  const auto count_load_moves = [](std::uint64_t total_mebibytes) {
    ModelCluster cluster(12);
    cluster.options.max_shard_bytes = total_mebibytes * kMebibyte;
    cluster.set_total_bytes(total_mebibytes * kMebibyte);
    cluster.run_until_stable();
    for (int key_index = 0; key_index < ModelCluster::kKeyCount; ++key_index) {
      const int shard_index = find_shard_index(cluster.topology, ModelCluster::format_key(key_index));
      cluster.key_loads[key_index] = contains_name(cluster.topology.shards(shard_index).replicas(), "t5") ? 10 : 0;
    }
    return count_moves(cluster, 5, [] {});
  };
  EXPECT_GT(count_load_moves(1'000), 0);
  EXPECT_EQ(count_load_moves(100'000), 0);
}

TEST(ShardPlacementTest, IgnoresSpaceAmplificationOfSingleServers) {
  ModelCluster cluster(12);
  cluster.set_total_bytes(20'000 * kMebibyte);
  cluster.run_until_stable();
  auto amplified = cluster.servers.begin();
  const int move_count = count_moves(cluster, 11, [&] {
    (amplified++)->second.size_factor = 1;
    amplified->second.size_factor = 3;
  });
  EXPECT_EQ(move_count, 0);
}

TEST(ShardPlacementTest, DoesNotRebuildOntoDiskThatCopyWouldFill) {
  ModelCluster cluster(3);
  cluster.set_total_bytes(3 * kMebibyte);
  cluster.servers["t3"].free_disk_bytes = 4 * kMebibyte;
  cluster.servers["t1"].outage_duration = 60s;
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.shards(0).replicas(), UnorderedElementsAre("t0", "t1", "t2"));
  cluster.servers["t3"].free_disk_bytes = 7 * kMebibyte;
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.shards(0).replicas(), UnorderedElementsAre("t0", "t2", "t3"));
}

TEST(ShardPlacementTest, MovesShardsAwayFromLaggingServer) {
  ModelCluster cluster(9);
  cluster.set_total_bytes(100 * kMebibyte);
  cluster.servers["t0"].is_lagging = true;
  cluster.run_until_stable();
  EXPECT_LT(cluster.sum_by_server(cluster.key_bytes).at("t0"), 50 * kMebibyte);
}

TEST(ShardPlacementTest, ReportsFillingDisksOnlyForMajorityWithPendingMove) {
  ModelCluster cluster(12);
  cluster.set_total_bytes(100 * kMebibyte);
  const auto find_source = [&](std::initializer_list<std::string> filling_names) {
    ClusterView view = cluster.create_view();
    for (const std::string& name : filling_names) view.servers[name].is_disk_filling = true;
    return find_filling_source(view);
  };
  EXPECT_EQ(find_source({"t0", "t1", "t2"}), "");
  cluster.topology.mutable_shards(0)->add_incoming("t3");
  cluster.topology.mutable_shards(0)->add_outgoing("t1");
  EXPECT_EQ(find_source({"t1"}), "");
  EXPECT_EQ(find_source({"t0", "t1"}), "t1");
}

TEST(ShardPlacementTest, IgnoresFillingDisksOfBalancedServers) {
  ModelCluster cluster(12);
  cluster.set_total_bytes(1024 * kMebibyte);
  cluster.run_until_stable();
  cluster.topology.mutable_shards(0)->add_outgoing(cluster.topology.shards(0).replicas(0));
  ClusterView view = cluster.create_view();
  for (auto& [name, server] : view.servers) server.is_disk_filling = true;
  EXPECT_EQ(find_filling_source(view), "");
}

TEST(ShardPlacementTest, DoesNotBalanceOntoHalfFullDisk) {
  ModelCluster cluster(5);
  cluster.set_total_bytes(1024 * kMebibyte);
  cluster.servers["t3"].free_disk_bytes = 1;
  cluster.run_until_stable();
  EXPECT_EQ(cluster.sum_by_server(cluster.key_bytes).at("t3"), 0);
  EXPECT_GT(cluster.sum_by_server(cluster.key_bytes).at("t4"), 0);
}

ModelCluster create_full_cluster() {
  ModelCluster cluster(3);
  cluster.set_total_bytes(1024 * kMebibyte);
  cluster.run_until_stable();
  for (auto& [name, server] : cluster.servers) server = {.outage_duration = 10s, .is_disk_full = true};
  cluster.servers["t3"];
  cluster.run_until_stable();
  EXPECT_TRUE(cluster.drain_server("t0"));
  cluster.run_until_stable();
  EXPECT_EQ(find_server(cluster.topology, "t0"), nullptr);
  cluster.servers["t4"];
  return cluster;
}

TEST(ShardPlacementTest, BalancingLeavesTargetForDrainOfEitherFullServer) {
  for (const char* name : {"t1", "t2"}) {
    ModelCluster cluster = create_full_cluster();
    cluster.run_until_stable();
    EXPECT_TRUE(cluster.drain_server(name));
    cluster.run_until_stable();
    EXPECT_EQ(find_server(cluster.topology, name), nullptr);
  }
}

TEST(ShardPlacementTest, RefusesDrainWhoseOnlyTargetIsFull) {
  ModelCluster cluster = create_full_cluster();
  cluster.servers["t2"].outage_duration = cluster.options.dead_server_timeout;
  cluster.run_until_stable();
  const Result<void> refusal = cluster.drain_server("t1");
  ASSERT_FALSE(refusal);
  EXPECT_EQ(refusal.error().code, ErrorCode::unavailable);

  cluster.servers["t5"];
  cluster.run_planner();
  EXPECT_TRUE(cluster.drain_server("t1"));
  cluster.run_until_stable();
  EXPECT_EQ(find_server(cluster.topology, "t1"), nullptr);
}

TEST(ShardPlacementTest, BoundsConcurrentCopies) {
  ModelCluster cluster(3);
  cluster.set_total_bytes(60'000 * kMebibyte);
  cluster.run_until_stable();
  cluster.servers["t3"].has_durable_copies = false;
  cluster.run_until_stable();
  EXPECT_EQ(std::ranges::count(cluster.topology.shards(), 1, &proto::Shard::incoming_size),
            cluster.options.max_copies_per_server);
}

TEST(ShardPlacementTest, LimitsCopiesOfDrainUntilItsServerFails) {
  ModelCluster cluster(9);
  cluster.set_total_bytes(20'000 * kMebibyte);
  cluster.run_until_stable();
  for (auto& [name, server] : cluster.servers) server.has_durable_copies = false;
  const auto count_copies = [&] {
    cluster.run_until_stable();
    return std::ranges::count(cluster.topology.shards(), 1, &proto::Shard::incoming_size);
  };
  ASSERT_TRUE(cluster.drain_server("t0"));
  EXPECT_EQ(count_copies(), cluster.options.max_routine_copies_per_source);
  cluster.servers["t0"].outage_duration = 10s;
  EXPECT_GE(count_copies(), 8);
}

TEST(ShardPlacementTest, RebuildsReplicaOfDeadServerWithoutWaitingForHistory) {
  ModelCluster cluster(4);
  cluster.servers["t3"].has_full_history = false;
  cluster.servers["t1"].outage_duration = 59s;
  EXPECT_FALSE(cluster.run_planner());
  cluster.servers["t1"].outage_duration = 60s;
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.shards(0).replicas(), UnorderedElementsAre("t0", "t2", "t3"));
  EXPECT_THAT(cluster.topology.log_members(), UnorderedElementsAre("t0", "t2", "t3"));
}

TEST(ShardPlacementTest, RedirectsMoveFromDeadTarget) {
  ModelCluster cluster(5);
  cluster.servers["t3"].has_durable_copies = false;
  ASSERT_TRUE(cluster.drain_server("t0"));
  cluster.run_until_stable();
  ASSERT_THAT(cluster.topology.shards(0).incoming(), ElementsAre("t3"));
  cluster.servers["t3"].outage_duration = 60s;
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.shards(0).replicas(), UnorderedElementsAre("t1", "t2", "t4"));
}

TEST(ShardPlacementTest, AddsReplicasWhenServersJoin) {
  ModelCluster cluster(1);
  cluster.servers["t1"];
  cluster.servers["t2"];
  cluster.servers["t3"];
  cluster.run_until_stable();
  EXPECT_EQ(cluster.topology.shards(0).replicas_size(), 3);
}

TEST(MembershipTest, DrainWaitsForHistoryAndRetiresServer) {
  ModelCluster cluster(4);
  cluster.servers["t3"].has_full_history = false;
  ASSERT_TRUE(cluster.drain_server("t0"));
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.shards(0).replicas(), ElementsAre("t0", "t1", "t2"));
  cluster.servers["t3"].has_full_history = true;
  cluster.run_until_stable();
  EXPECT_EQ(find_server(cluster.topology, "t0"), nullptr);
  EXPECT_THAT(cluster.topology.log_members(), ElementsAre("t1", "t2", "t3"));
  EXPECT_TRUE(cluster.drain_server("t0"));
}

TEST(MembershipTest, CanceledDrainEndsItsMovesAndItsLogReplacement) {
  ModelCluster cluster(4);
  cluster.servers["t3"].has_full_history = cluster.servers["t3"].is_log_current = false;
  proto::Topology expected = cluster.topology;
  ASSERT_TRUE(cluster.drain_server("t0"));
  cluster.run_until_stable();
  ASSERT_THAT(cluster.topology.log_learners(), ElementsAre("t3"));

  ASSERT_TRUE(cluster.cancel_drain("t0"));

  EXPECT_TRUE(cluster.cancel_drain("t0"));
  EXPECT_FALSE(cluster.run_planner());
  expected.set_index(cluster.topology.index());
  EXPECT_EQ(cluster.topology.DebugString(), expected.DebugString());
}

TEST(MembershipTest, CanceledDrainOfDeadServerKeepsItsRebuild) {
  ModelCluster cluster(4);
  cluster.servers["t3"].has_durable_copies = false;
  cluster.servers["t0"].outage_duration = 10s;
  ASSERT_TRUE(cluster.drain_server("t0"));
  cluster.run_until_stable();
  ASSERT_TRUE(cluster.cancel_drain("t0"));
  EXPECT_THAT(cluster.topology.shards(0).incoming(), ElementsAre("t3"));
}

TEST(MembershipTest, RefusesToCancelFinishedDrain) {
  ModelCluster cluster(4);
  ASSERT_TRUE(cluster.drain_server("t0"));
  cluster.run_until_stable();
  for (const char* name : {"t0", "absent"}) {
    EXPECT_EQ(cluster.cancel_drain(name).error().code, ErrorCode::invalid_argument);
  }
}

TEST(MembershipTest, SingleLogMemberGrowsToThreeOnceThreeServersWork) {
  ModelCluster cluster(4, /*log_member_count=*/1);
  cluster.servers["t2"].outage_duration = cluster.servers["t3"].outage_duration = 10s;
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.log_members(), ElementsAre("t0"));
  cluster.servers["t2"].outage_duration = cluster.servers["t3"].outage_duration = 0s;
  cluster.run_until_stable();
  EXPECT_EQ(cluster.topology.log_members_size(), 3);
  EXPECT_THAT(cluster.topology.log_learners(), IsEmpty());
}

TEST(MembershipTest, FixedLogSizeIsKept) {
  ModelCluster cluster(4, /*log_member_count=*/1);
  cluster.topology.set_is_log_size_fixed(true);
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.log_members(), ElementsAre("t0"));
}

TEST(MembershipTest, RefusesUnsafeDrain) {
  EXPECT_EQ(ModelCluster(3).drain_server("t0").error().code, ErrorCode::invalid_argument);
  EXPECT_EQ(ModelCluster(5, 5).drain_server("t4").error().code, ErrorCode::invalid_argument);
  ModelCluster cluster(4);
  EXPECT_EQ(cluster.drain_server("absent").error().code, ErrorCode::invalid_argument);
  cluster.servers["t1"].outage_duration = 1ms;
  EXPECT_EQ(cluster.drain_server("t0").error().code, ErrorCode::overloaded);
  cluster.servers["t1"].outage_duration = 10s;
  EXPECT_EQ(cluster.drain_server("t0").error().code, ErrorCode::unavailable);
  EXPECT_TRUE(cluster.drain_server("t1"));
  EXPECT_EQ(cluster.drain_server("t3").error().code, ErrorCode::invalid_argument);
}

TEST(MembershipTest, ReplacesLogMemberOnlyWithCurrentQuorum) {
  ModelCluster cluster(5);
  cluster.servers["t0"].outage_duration = 10s;
  cluster.servers["t3"].is_log_current = false;
  ASSERT_TRUE(cluster.replace_log("t0", "t3"));
  EXPECT_EQ(cluster.replace_log("t1", "t4").error().code, ErrorCode::unavailable);
  EXPECT_FALSE(cluster.run_planner());
  cluster.servers["t3"].is_log_current = true;
  cluster.servers["t1"].is_log_current = false;
  EXPECT_FALSE(cluster.run_planner());
  cluster.servers["t1"].is_log_current = true;
  for (int step = 0; step < 2; ++step) {
    EXPECT_TRUE(cluster.run_planner());
    EXPECT_TRUE(cluster.replace_log("t0", "t3"));
  }
  EXPECT_THAT(cluster.topology.log_members(), ElementsAre("t1", "t2", "t3"));
  EXPECT_THAT(cluster.topology.log_outgoing(), IsEmpty());
}

TEST(MembershipTest, CancelsReplacementWhenLearnerDies) {
  ModelCluster cluster(4);
  ASSERT_TRUE(cluster.replace_log("t0", "t3"));
  cluster.servers["t3"].outage_duration = 60s;
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.log_members(), ElementsAre("t0", "t1", "t2"));
  EXPECT_THAT(cluster.topology.log_learners(), IsEmpty());
}

TEST(MembershipTest, RefusesInvalidReplacement) {
  ModelCluster cluster(5);
  for (const auto& [old_name, new_name] :
       {std::pair("t0", "t0"), {"t0", "t1"}, {"t3", "t4"}, {"x", "t1"}, {"t0", "x"}}) {
    EXPECT_EQ(cluster.replace_log(old_name, new_name).error().code, ErrorCode::invalid_argument)
        << old_name << new_name;
  }
}

TEST(MembershipTest, UpdatesChangedAddress) {
  ModelCluster cluster(3);
  cluster.topology.mutable_servers(1)->set_address("old:1");
  EXPECT_TRUE(cluster.run_planner());
  EXPECT_EQ(cluster.topology.servers(1).address(), "t1:1");
}

TEST(TopologyPlannerTest, ConvergesAfterRandomFaultsAndOperations) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedRandom random(seed);
    ModelCluster cluster(static_cast<int>(random.draw_integer(3, 8)));
    for (int round = 0; round < 100; ++round) {
      const auto draw_name = [&] { return "t" + std::to_string(random.draw_index(9)); };
      const Duration outage_duration = random.draw_bool(0.7) ? 0s : random.draw_duration(1s, 120s);
      cluster.servers[draw_name()] = {outage_duration, 100, random.draw_bool(0.8), random.draw_bool(0.5),
                                      random.draw_bool(0.5)};
      if (random.draw_bool(0.1)) cluster.set_total_bytes(random.draw_logarithmic(kMebibyte, 10'000 * kMebibyte));
      if (random.draw_bool(0.03)) std::ignore = cluster.drain_server(draw_name());
      if (random.draw_bool(0.1)) std::ignore = cluster.cancel_drain(draw_name());
      if (random.draw_bool(0.2)) std::ignore = cluster.replace_log(draw_name(), draw_name());
      cluster.run_planner();
    }
    for (auto& [name, server] : cluster.servers) server = {};
    cluster.run_until_stable();
    EXPECT_EQ(cluster.topology.log_members_size(), 3);
    EXPECT_THAT(cluster.topology.log_outgoing(), IsEmpty());
    EXPECT_TRUE(std::ranges::none_of(cluster.topology.servers(), &proto::Server::is_draining));
    EXPECT_TRUE(std::ranges::none_of(cluster.topology.shards(), &proto::Shard::incoming_size));
  }
}

}  // namespace
}  // namespace tillerkv
