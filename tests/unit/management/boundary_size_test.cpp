#include <gtest/gtest-spi.h>

#include "runtime/event_loop.h"
#include "table/placement/shard_boundaries.h"
#include "tests/unit/management/model_cluster.h"

namespace tillerkv {
namespace {

TEST(BoundarySizeTest, SplitsStopAt28MebibytesOfBoundsPerServer) {
  const std::string prefix(9995, 'k');
  ModelCluster cluster(3);
  const ClusterView view = cluster.create_view();
  proto::Topology next = cluster.topology;
  std::vector<ShardUsage> usage(1);
  for (int index = 0; index < 2934; ++index) {
    proto::Shard& shard = *next.add_shards() = cluster.topology.shards(0);
    shard.set_begin(fmt::format("{}{:05}", prefix, 2 * index));
    usage.push_back({.size_split_key = fmt::format("{}{:05}", prefix, 2 * index + 1), .is_oversized = true});
  }
  plan_shard_boundaries(view, usage, next);
  EXPECT_EQ(next.shards_size(), 2938);
}

// The status of "t2" just fits in a frame, and it is the only target for the shards of "t3".
TEST(BoundarySizeTest, ExpectedFailureDrainKeepsStatusWithinFrame) {
  ModelCluster cluster(4);
  for (int index = 1; index < 3354; ++index) {
    proto::Shard& shard = *cluster.topology.add_shards();
    shard.set_begin(ModelCluster::format_key(index) + std::string(9996, 'k'));
    for (const char* name : {"t0", "t1", index < 3350 ? "t2" : "t3"}) shard.add_replicas(name);
  }
  cluster.shard_age = 0s;
  const auto get_status_bytes = [&] { return cluster.create_view().get_server("t2").status->ByteSizeLong(); };
  ASSERT_LT(get_status_bytes(), kMaxFrameBytes);
  if (cluster.drain_server("t3")) cluster.run_planner();
  const std::size_t status_bytes = get_status_bytes();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(status_bytes, kMaxFrameBytes), "status_bytes");
}

}  // namespace
}  // namespace tillerkv
