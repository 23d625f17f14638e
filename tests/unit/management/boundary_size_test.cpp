#include "runtime/event_loop.h"
#include "table/placement/shard_boundaries.h"
#include "tests/unit/management/model_cluster.h"

namespace tillerkv {
namespace {

TEST(BoundarySizeTest, SplitsStopAt28MebibytesOfBoundsPerServer) {
  const std::string prefix(9995, 'k');
  ModelCluster cluster(3);
  ClusterView view = cluster.create_view();
  proto::Topology next = cluster.topology;
  std::vector<ShardUsage> usage(1);
  for (int index = 0; index < 2934; ++index) {
    proto::Shard& shard = *next.add_shards() = cluster.topology.shards(0);
    shard.set_begin(fmt::format("{}{:05}", prefix, 2 * index));
    usage.push_back({.size_split_key = fmt::format("{}{:05}", prefix, 2 * index + 1), .is_oversized = true});
  }
  view.topology = std::make_shared<proto::Topology>(next);
  view.shard_ages.resize(usage.size());
  plan_shard_boundaries(view, usage, next);
  EXPECT_EQ(next.shards_size(), 2938);
}

// Appends shards with first keys of 10,000 bytes, until the topology has `shard_count` shards.
void append_long_shards(ModelCluster& cluster, int shard_count, std::initializer_list<const char*> replicas) {
  for (int index = cluster.topology.shards_size(); index < shard_count; ++index) {
    proto::Shard& shard = *cluster.topology.add_shards();
    shard.set_begin(ModelCluster::format_key(index) + std::string(9996, 'k'));
    for (const char* name : replicas) shard.add_replicas(name);
  }
  cluster.shard_age = 0s;
}

// The status of "t2" just fits in a frame, and it is the only target for the shards of "t3".
TEST(BoundarySizeTest, DrainKeepsStatusWithinFrame) {
  ModelCluster cluster(4);
  append_long_shards(cluster, 3350, {"t0", "t1", "t2"});
  append_long_shards(cluster, 3354, {"t0", "t1", "t3"});
  const auto get_status_bytes = [&] { return cluster.create_view().get_server("t2").status->ByteSizeLong(); };
  ASSERT_LT(get_status_bytes(), kMaxFrameBytes);
  ASSERT_TRUE(cluster.drain_server("t3"));
  cluster.run_planner();
  EXPECT_LT(get_status_bytes(), kMaxFrameBytes);

  cluster.servers["t4"];
  cluster.run_until_stable();
  EXPECT_LT(get_status_bytes(), kMaxFrameBytes);
  EXPECT_TRUE(get_assigned_ranges(cluster.topology, "t3").empty());
}

TEST(BoundarySizeTest, DrainUsesTargetBeyondLimitForSplits) {
  ModelCluster cluster(4);
  append_long_shards(cluster, 3300, {"t0", "t1", "t2"});
  append_long_shards(cluster, 3304, {"t0", "t1", "t3"});
  ASSERT_TRUE(cluster.drain_server("t3"));
  cluster.run_until_stable();
  EXPECT_TRUE(get_assigned_ranges(cluster.topology, "t3").empty());
}

TEST(BoundarySizeTest, SplitRespectsLimitOfIncomingServer) {
  ModelCluster cluster(6);
  append_long_shards(cluster, 3000, {"t0", "t1", "t2"});
  append_long_shards(cluster, 3001, {"t3", "t4", "t5"});
  const ClusterView view = cluster.create_view();
  std::vector<ShardUsage> usage(3001);
  usage.back() = {.size_split_key = "4000", .is_oversized = true};
  for (const bool is_moving : {false, true}) {
    proto::Topology next = cluster.topology;
    if (is_moving) next.mutable_shards(3000)->add_incoming("t2");
    plan_shard_boundaries(view, usage, next);
    EXPECT_EQ(next.shards_size(), is_moving ? 3001 : 3002);
  }
}

}  // namespace
}  // namespace tillerkv
