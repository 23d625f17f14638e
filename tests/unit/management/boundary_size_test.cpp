#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tillerkv
