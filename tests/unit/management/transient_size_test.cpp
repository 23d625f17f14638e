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
    cluster.measure_peak_sizes();
    cluster.run_planner();
    round_count += std::ranges::any_of(cluster.topology.shards(), &proto::Shard::incoming_size);
  }
  return round_count;
}

TEST(TransientSizeTest, MovesEndUnderTransientSizeChanges) {
  ModelCluster cluster(6);
  std::minstd_rand random(1);
  for (int count = 0; count < 3; ++count) count_rounds_with_moves(cluster, random);
  const int round_count = count_rounds_with_moves(cluster, random);
  EXPECT_EQ(round_count, 0);
  cluster.run_until_stable();
}

TEST(TransientSizeTest, BalancesGrowthWithoutDelay) {
  ModelCluster cluster(6);
  ModelCluster cluster_without_peaks(6);
  for (std::uint64_t round = 1; round <= 50; ++round) {
    cluster.set_total_bytes(round * 100 * kMebibyte);
    cluster_without_peaks.key_bytes = cluster.key_bytes;
    cluster.measure_peak_sizes();
    cluster.run_planner();
    cluster_without_peaks.run_planner();
    ASSERT_EQ(cluster.topology.DebugString(), cluster_without_peaks.topology.DebugString()) << round;
  }
  EXPECT_GT(cluster.sum_by_server(cluster.key_bytes).at("t5"), 0);
}

TEST(TransientSizeTest, BalancesAfterLastingDeletion) {
  ModelCluster cluster(6);
  cluster.set_total_bytes(16'384 * kMebibyte);
  cluster.run_until_stable();
  cluster.measure_peak_sizes();
  std::fill(cluster.key_bytes.begin() + ModelCluster::kKeyCount / 16, cluster.key_bytes.end(), 0);
  for (int round = 0; round < 1200; ++round) {
    cluster.measure_peak_sizes();
    cluster.run_planner();
  }
  for (const auto& [name, bytes] : cluster.sum_by_server(cluster.key_bytes)) {
    EXPECT_NEAR(static_cast<double>(bytes) / kMebibyte, 512, 128) << name;
  }
}

}  // namespace
}  // namespace tillerkv
