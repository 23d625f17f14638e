#include <gtest/gtest-spi.h>

#include <random>

#include "tests/unit/management/model_cluster.h"

namespace tillerkv {
namespace {

// In each planning round, each of 16 key ranges has 1 or 40 MiB at random, so all have the same mean size.
// Returns the number of rounds with a move.
int count_rounds_with_moves(ModelCluster& cluster, std::minstd_rand& random) {
  constexpr int kRangeKeyCount = ModelCluster::kKeyCount / 16;
  int round_count = 0;
  for (int round = 0; round < 400; ++round) {
    for (auto key = cluster.key_bytes.begin(); key != cluster.key_bytes.end(); key += kRangeKeyCount) {
      std::fill_n(key, kRangeKeyCount, (random() % 4 == 0 ? 40 : 1) * kMebibyte / kRangeKeyCount);
    }
    // A move takes one round here and a minute in a cluster, so merges are allowed once in 10 rounds.
    cluster.shard_age = round % 10 == 0 ? cluster.options.merge_delay : 0s;
    cluster.run_planner();
    round_count += std::ranges::any_of(cluster.topology.shards(), &proto::Shard::incoming_size);
  }
  return round_count;
}

// Expected to fail: the planner balances the latest sizes, however briefly they last.
TEST(TransientSizeTest, MovesEndUnderTransientSizeChanges) {
  ModelCluster cluster(6);
  std::minstd_rand random(1);
  for (int count = 0; count < 3; ++count) count_rounds_with_moves(cluster, random);
  const int round_count = count_rounds_with_moves(cluster, random);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(round_count, 0), "round_count");
  cluster.run_until_stable();
}

}  // namespace
}  // namespace tillerkv
