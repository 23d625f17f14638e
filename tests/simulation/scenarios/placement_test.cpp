// Placement follows the capacity of the servers and the rows that they read.
#include "common/test_hooks.h"
#include "protocol/topology.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

class PlacementTest : public Scenario {
 protected:
  static ClusterOptions get_options() {
    ClusterOptions options = get_default_options();
    options.table_count = 6;
    options.table.shard.version_retention = 500ms;
    options.table.shard.pin_duration = 1s;
    options.workload.actions_per_second = 5;
    options.node.store.management.min_split_bytes = 10'000;
    options.node.store.management.balance_delay = 3s;
    options.node.store.management.load_split_delay = 1s;
    return options;
  }

  void write_rows(const Database& database, std::string_view prefix, int row_count, std::size_t value_bytes) {
    const Transaction transaction = database.begin();
    for (int index = 0; index < row_count; ++index) {
      require_value(transaction.set(fmt::format("{}{:04}", prefix, index), std::string(value_bytes, 'v')));
    }
    require_value(wait_for(transaction.commit()));
  }

  std::size_t count_servers(const std::string& begin, const std::string& end) {
    const proto::Topology& topology = get_monitor().get_topology();
    std::set<std::string> names;
    for (int index = find_shard_index(topology, begin); index <= find_shard_index(topology, end); ++index) {
      names.insert(topology.shards(index).replicas().begin(), topology.shards(index).replicas().end());
    }
    return names.size();
  }
};

class UnequalDisksTest : public PlacementTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Zones, UnequalDisksTest, testing::Values(0, 3));

TEST_P(UnequalDisksTest, SmallDisksNeverFillWhileLargeOnesHaveSpace) {
  constexpr std::uint64_t kSmallBytes = 300'000;
  ClusterOptions options = get_options();
  options.zone_count = GetParam();
  start_cluster(options);
  for (int index = 0; index < 6; ++index) {
    get_cluster().kill_process(get_table(index));
    get_table(index).capacity_bytes = index < 3 ? kSmallBytes : 10 * kSmallBytes;
    get_cluster().start_process(get_table(index));
    run_for(500ms);
  }
  const Database database = connect_client(get_follower());

  for (int step = 0; step < 20; ++step) {
    write_rows(database, fmt::format("row/{:02}/", step * 7 % 20), 40, 1000);
    run_for(2s);
    for (int index = 0; index < 3; ++index) {
      const proto::Topology& topology = get_monitor().get_topology();
      std::uint64_t bytes = 0;
      for (const auto& [key, versions] : get_table(index).rows.rows) {
        const proto::Shard& shard = topology.shards(find_shard_index(topology, key));
        if (key.starts_with("row/") && is_shard_assigned(shard, get_table(index).name)) bytes += 1000;
      }
      ASSERT_LT(bytes, kSmallBytes * 9 / 10) << "table " << index << " at step " << step;
    }
  }
  EXPECT_GT(probe_counts["shard_move_for_space"], 0);
}

// 20 scans in a second would be no load at all as single operations.
TEST_F(PlacementTest, RowsOfRareLargeScansSplitAndSpread) {
  ClusterOptions options = get_options();
  options.node.store.management.min_split_bytes = 1'000'000;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  write_rows(database, "hot/", 1500, 1);
  ASSERT_EQ(count_servers("hot/", "hot0"), 3);

  for (const Duration deadline = get_time() + 60s; count_servers("hot/", "hot0") < 5; run_for(50ms)) {
    ASSERT_LT(get_time(), deadline);
    const Transaction transaction = database.begin();
    ASSERT_EQ(require_value(wait_for(transaction.get_range("hot/", "hot0"))).size(), 1500);
  }
  EXPECT_GT(probe_counts["shard_split_by_load"], 0);
}

TEST_F(PlacementTest, HistoryHoldsWhileEmptiedShardsAreColocatedAndMerged) {
  ClusterOptions options = get_options();
  options.node.store.management.max_shard_bytes = 5000;
  options.node.store.management.shards_per_server = 2;
  options.node.store.management.merge_delay = 3s;
  start_cluster(options);
  const Database database = connect_client(get_follower());
  write_rows(database, "season/", 1000, 150);
  wait_until(
      [&] { return get_monitor().get_topology().shards_size() >= 32 && count_servers("season/", "season0") == 6; },
      30s);
  run_for(5s);

  const Transaction deletion = database.begin();
  require_value(deletion.clear_range("season/", "season0"));
  require_value(wait_for(deletion.commit()));

  wait_until([&] { return get_monitor().get_topology().shards_size() <= 18; }, 60s);
  EXPECT_GT(probe_counts["shard_move_for_merge"], 0);
}

}  // namespace
}  // namespace tillerkv::simulation
