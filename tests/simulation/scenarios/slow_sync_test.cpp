#include <gtest/gtest-spi.h>

#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using SlowSyncTest = Scenario;

// Expected to fail: a log replica saves its state file on the thread that syncs its records.
TEST_F(SlowSyncTest, ExpectedFailureEachCommitTakesOneSyncWhileLogMemberIsDown) {
  constexpr Duration kSyncDuration = 3s;
  ClusterOptions options = get_default_options();
  options.table_count = 3;
  options.node_count = 1;
  options.node.store.management.dead_server_timeout = 60s;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_leader());
  for (const int index : {1, 2})
    get_table(index).disk.get_faults().sync_latency = {.minimum = kSyncDuration, .maximum = kSyncDuration};
  get_cluster().kill_process(get_table(0));
  int slow_commit_count = 0;
  for (int count = 0; count < 40; ++count) {
    const Duration start_time = get_time();
    const Transaction transaction = database.begin();
    require_value(transaction.set("row", "value"));
    require_value(wait_for(transaction.commit()));
    slow_commit_count += get_time() - start_time > kSyncDuration * 3 / 2;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(slow_commit_count, 0), "slow_commit_count");
  for (const int index : {1, 2}) get_table(index).disk.get_faults() = {};
  run_for(kSyncDuration);
}

}  // namespace
}  // namespace tillerkv::simulation
