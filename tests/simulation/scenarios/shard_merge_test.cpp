#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using ShardMergeTest = Scenario;

TEST_F(ShardMergeTest, MergeDelaySpansLeases) {
  constexpr Duration kMergeDelay = 10s;
  ClusterOptions options = get_default_options();
  options.table.shard.version_retention = 500ms;
  options.node.store.management.max_shard_bytes = 60'000;
  options.node.store.management.merge_delay = kMergeDelay;
  start_cluster(options, /*has_workload=*/false);
  const auto get_shard_count = [&] { return get_monitor().get_topology().shards_size(); };
  const Database database = connect_client(get_follower());
  const Transaction insertion = database.begin();
  for (int index = 0; index < 80; ++index) {
    require_value(insertion.set(fmt::format("row/{:02}", index), std::string(1000, 'x')));
  }
  require_value(wait_for(insertion.commit()));
  wait_until([&] { return get_shard_count() == 2; }, 30s);
  const Duration split_time = get_time();
  const Transaction deletion = database.begin();
  require_value(deletion.clear_range("row/", "row0"));
  require_value(wait_for(deletion.commit()));

  while (get_shard_count() > 1 && get_time() < split_time + 3 * kMergeDelay) {
    const Machine& leader = get_leader();
    leader.host->set_paused(true);
    run_for(1s);
    leader.host->set_paused(false);
    run_for(2s);
    ASSERT_NE(&get_leader(), &leader);
  }
  EXPECT_EQ(get_shard_count(), 1);
  EXPECT_GE(get_time() - split_time, kMergeDelay);
}

}  // namespace
}  // namespace tillerkv::simulation
