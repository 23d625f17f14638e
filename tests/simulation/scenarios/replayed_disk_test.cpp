// A table server whose disk has lost flushes replays records that the log need no longer keep.
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using ReplayedDiskTest = Scenario;

TEST_F(ReplayedDiskTest, IsNotDurableBeforeItHasFlushedThroughTheTrimIndex) {
  start_cluster();
  Machine& table = get_table(0);
  run_for(2s);
  const MemoryRowState old_rows = table.rows;
  const auto get_status = [&] -> const proto::ShardStatus& { return get_monitor().get_shard_status(table); };
  const auto is_durable = [&] { return std::ranges::any_of(get_status().shards(), &proto::ShardReport::is_durable); };
  run_for(3s);
  const std::uint64_t flushed_index = get_status().flushed_index();
  run_for(1s);
  get_cluster().kill_process(table);
  table.rows = old_rows;
  table.row_faults.is_flush_stalled = true;
  get_cluster().start_process(table);
  run_for(3s);
  ASSERT_GT(get_status().applied_point().index(), flushed_index);
  ASSERT_LT(get_status().flushed_index(), flushed_index);
  ASSERT_EQ(get_status().copied_bytes(), 0);
  ASSERT_FALSE(get_status().shards().empty());
  EXPECT_FALSE(is_durable());
  table.row_faults.is_flush_stalled = false;
  wait_until(is_durable);
  EXPECT_GE(get_status().flushed_index(), flushed_index);
}

}  // namespace
}  // namespace tillerkv::simulation
