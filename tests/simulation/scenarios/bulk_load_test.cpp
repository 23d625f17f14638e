#include "protocol/topology.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using BulkLoadTest = Scenario;

// A move of the shard that receives the writes would pass to all the shards that are split off it before the move ends.
TEST_F(BulkLoadTest, LoadInKeyOrderIsSpreadWithoutRepeatedCopies) {
  constexpr int kTableCount = 6;
  constexpr int kRowCount = 400;
  constexpr std::size_t kValueBytes = 64 << 10;
  ClusterOptions options = get_default_options();
  options.table_count = kTableCount;
  options.spare_table_count = 0;
  options.table.shard.read_thread_count = 1;
  options.table.shard.version_retention = 10s;
  options.table.shard.flush_interval = 1s;
  options.node.store.management.max_shard_bytes = 12 * kValueBytes;
  options.node.store.management.min_split_bytes = 12 * kValueBytes;
  options.node.store.management.min_split_load = 50;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());

  for (int row = 0; row < kRowCount; ++row, run_for(300ms)) {
    const std::string key = fmt::format("row/{:04}", row);
    require_value(wait_for(set_value(database, key, std::string(kValueBytes, 'x'))));
    const proto::Topology& topology = get_monitor().get_topology();
    ASSERT_THAT(topology.shards(find_shard_index(topology, key)).incoming(), testing::IsEmpty()) << key;
  }
  run_for(3s);

  // The servers that received no writes have copied their share once.
  const double expected_bytes = 1.0 * kRowCount * kValueBytes * kShardReplicaCount / kTableCount;
  for (int index = kShardReplicaCount; index < kTableCount; ++index) {
    const auto copied_bytes = static_cast<double>(get_monitor().get_shard_status(get_table(index)).copied_bytes());
    EXPECT_NEAR(copied_bytes, expected_bytes, 0.2 * expected_bytes) << index;
  }
}

}  // namespace
}  // namespace tillerkv::simulation
