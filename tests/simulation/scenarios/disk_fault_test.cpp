#include "common/test_hooks.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

class DiskFaultTest : public Scenario {
 protected:
  static bool has_durable_bytes(const Machine& table, std::string_view bytes) {
    return std::ranges::any_of(table.disk.copy_image(), [&](const auto& file) { return file.second.contains(bytes); });
  }

  void restart_process(Machine& machine) {
    get_cluster().kill_process(machine);
    get_cluster().start_process(machine);
  }

  // The commit needs the acknowledgement of table 0, whose next call of one kind fails.
  void expect_durable_commit_after_error(int DiskFaults::* error_count) {
    start_cluster(get_default_options(), /*has_workload=*/false);
    const Database database = connect_client(get_leader());
    get_network().set_isolated(get_table(2).address, true);
    get_table(0).disk.get_faults().*error_count = 1;
    Future<Version> commit = set_value(database, "item", "confirmed value");
    wait_until([&] { return get_monitor().get_log_status(get_table(0)).has_disk_error(); });
    EXPECT_FALSE(commit.await_ready());

    require_value(wait_for(std::move(commit)));

    EXPECT_TRUE(has_durable_bytes(get_table(0), "confirmed value"));
    get_network().heal_partitions();
    get_cluster().cut_power(get_table(0), PowerLossMode::drop_all);
    get_cluster().start_process(get_table(0));
    EXPECT_EQ(get_value(database, "item"), "confirmed value");
  }
};

TEST_F(DiskFaultTest, PowerLossOfAllMachinesDiscardsOnlyIncompleteRecord) {
  start_cluster();
  const Database database = connect_client(get_follower());
  for (Machine& table : get_cluster().get_tables()) table.disk.get_faults().sync_latency = {20ms, 20ms};
  require_value(wait_for(set_value(database, "item", "confirmed")));
  const std::string large_value(50'000, 'x');
  const Transaction torn = database.begin();
  require_value(torn.set("torn", large_value));
  Future<Version> commit = torn.commit();
  run_for(10ms);
  ASSERT_FALSE(commit.await_ready());

  for (Machine* machine : get_cluster().get_machines()) get_cluster().cut_power(*machine, PowerLossMode::keep_prefix);
  for (Machine* machine : get_cluster().get_machines()) get_cluster().start_process(*machine);

  EXPECT_EQ(get_value(database, "item"), "confirmed");
  EXPECT_TRUE(is_success(wait_for(std::move(commit))));
  EXPECT_EQ(get_value(database, "torn"), large_value);
  EXPECT_EQ(probe_counts["log_recovery_found_damage"], 0);
}

TEST_F(DiskFaultTest, CommitsContinueWhileOneDiskIsStalled) {
  ClusterOptions options = get_default_options();
  options.workload.actions_per_second = 10;
  start_cluster(options);
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  for (Machine& table : get_cluster().get_tables()) {
    table.disk.get_faults().is_stalled = true;
    for (const Duration end = get_time() + 60s; get_time() < end; run_for(5s)) expect_commit();
    EXPECT_GT(get_monitor().get_log_status(table).sync_pending_ms(), 50'000);
    table.disk.get_faults().is_stalled = false;
    run_for(1s);
  }
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);
}

// A node has no disk; a stalled machine blocks its thread.
TEST_F(DiskFaultTest, StalledLeaderLosesLease) {
  start_cluster();
  const Machine& leader = get_leader();
  for (const auto& loop : leader.host->get_loops()) loop->stall_for(60s);
  expect_commit();
  EXPECT_NE(&get_leader(), &leader);
}

TEST_F(DiskFaultTest, FullQuorumRefusesCommitsAndServesReads) {
  start_cluster();
  const Database database = connect_client(get_follower());
  const std::string large_value(200'000, 'x');
  get_table(0).disk.get_faults().is_full = true;
  for (int count = 0; count < 10; ++count) require_value(wait_for(set_value(database, "item", large_value)));
  run_for(200ms);
  EXPECT_TRUE(get_monitor().get_log_status(get_table(0)).has_disk_error());

  for (Machine& table : get_cluster().get_tables()) table.disk.get_faults().is_full = true;
  for (int count = 0; wait_for(set_value(database, "filler", large_value)); ++count) ASSERT_LT(count, 20);
  const Result<Version> refused = wait_for(set_value(database, "refused", ""));
  ASSERT_EQ(get_result_name(refused), "out_of_space");
  EXPECT_EQ(get_value(database, "item"), large_value);

  restart_process(get_table(1));
  const std::uint64_t generation = get_table(1).generation;
  run_for(3s);
  EXPECT_EQ(get_table(1).generation, generation);
  const Snapshot snapshot = require_value(wait_for(database.snapshot({.allow_stale = true})));
  EXPECT_EQ(require_value(wait_for(snapshot.get("item"))), large_value);

  for (Machine& table : get_cluster().get_tables()) table.disk.get_faults().is_full = false;
  run_for(1s);
  expect_commit();
  EXPECT_EQ(get_value(database, "refused"), std::nullopt);
}

TEST_F(DiskFaultTest, ReplicaDoesNotAcknowledgeShortWrite) {
  expect_durable_commit_after_error(&DiskFaults::write_error_count);
}

TEST_F(DiskFaultTest, ReplicaDoesNotTrustSyncAfterFailedSync) {
  expect_durable_commit_after_error(&DiskFaults::sync_error_count);
}

TEST_F(DiskFaultTest, ErasedReplicaFormsNoQuorumThatOmitsCommit) {
  start_cluster();
  const Database database = connect_client(get_follower());
  get_network().set_isolated(get_table(2).address, true);
  require_value(wait_for(set_value(database, "item", "confirmed")));
  get_cluster().kill_process(get_table(0));
  get_cluster().replace_disk(get_table(1), {});
  get_cluster().start_process(get_table(1));
  for (Machine& node : get_cluster().get_nodes()) restart_process(node);
  get_network().heal_partitions();

  EXPECT_FALSE(wait_for(set_value(database, "other", "")).has_value());
  EXPECT_FALSE(get_monitor().get_log_status(get_table(1)).is_verified());

  get_cluster().start_process(get_table(0));
  EXPECT_EQ(get_value(database, "item"), "confirmed");
}

TEST_F(DiskFaultTest, RowWriteStallThrottlesCommitsWithoutElection) {
  ClusterOptions options = get_default_options();
  options.node.store.management.max_apply_lag_bytes = 100'000;
  start_cluster(options);
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  const Database database = connect_client(get_follower());
  const std::string value(10'000, 'x');
  get_table(0).row_faults.is_write_stalled = true;
  for (int count = 0; count < 50; ++count, run_for(50ms)) require_value(wait_for(set_value(database, "item", value)));
  EXPECT_TRUE(get_monitor().get_shard_status(get_table(0)).is_write_stalled());

  for (Machine& table : get_cluster().get_tables()) table.row_faults.is_write_stalled = true;
  const Version version = require_value(wait_for(set_value(database, "item", "unapplied")));
  int commit_count = 0;
  for (; commit_count < 100 && wait_for(set_value(database, "filler", value)); run_for(50ms)) ++commit_count;

  EXPECT_LT(commit_count, 30);
  EXPECT_NE(get_node_status(get_leader()).throttle_reason(), "");
  const Result<Snapshot> snapshot = wait_for(database.snapshot({.version = version, .timeout = 1s}));
  EXPECT_FALSE(snapshot && wait_for(snapshot->get("item")));
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);
}

}  // namespace
}  // namespace tillerkv::simulation
