#include "common/test_hooks.h"
#include "protocol/topology.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

// Tables 0 to 2 hold the only shard. Tables 3 and 4 are spares.
class MembershipTest : public Scenario {
 protected:
  static ClusterOptions get_options() {
    ClusterOptions options = get_default_options();
    options.spare_table_count = 2;
    options.table.shard.version_retention = 2s;
    options.table.shard.pin_duration = 1s;
    options.node.store.management.max_apply_lag_bytes = 100'000;
    options.node.store.management.dead_server_timeout = 1h;
    options.node.leader.total_credit_count = 6;
    return options;
  }

  void add_spare_tables() {
    for (const int index : {3, 4}) get_cluster().start_process(get_table(index));
    wait_until([&] { return get_monitor().get_topology().servers_size() == 5; });
    run_for(1s);
  }

  Result<void> send_admin_request(const proto::AdminRequest& request) {
    const auto result = std::make_shared<std::optional<Result<void>>>();
    get_monitor().send_admin_request(get_follower(), request, [result](const Result<void>& reply) { *result = reply; });
    wait_until([&] { return result->has_value(); }, 2s);
    return **result;
  }

  Result<void> drain_table(int index) {
    proto::AdminRequest request;
    request.set_drain_server(get_table(index).name);
    return send_admin_request(request);
  }

  Result<void> cancel_drain(int index) {
    proto::AdminRequest request;
    request.set_cancel_drain(get_table(index).name);
    return send_admin_request(request);
  }

  void wait_for_retirement(int index) {
    wait_until([&] { return contains_name(get_monitor().get_topology().retired_names(), get_table(index).name); }, 30s);
  }

  void fill_row_disks(const Database& database) {
    require_value(wait_for(set_value(database, "item", "flushed")));
    run_for(1s);
    for (const int index : {0, 1, 2}) get_table(index).row_faults.is_disk_full = true;
    require_value(wait_for(set_value(database, "item", "unflushed")));
    run_for(3s);
    ASSERT_EQ(get_result_name(wait_for(set_value(database, "refused", ""))), "out_of_space");
  }

  void TearDown() override {
    for (Machine& table : get_cluster().get_tables()) table.row_faults = {};
    Scenario::TearDown();
  }
};

TEST_F(MembershipTest, DrainsEndRefusalOfCommitsByFullDisks) {
  start_cluster(get_options(), /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  fill_row_disks(database);
  add_spare_tables();

  for (const int index : {0, 1}) {
    ASSERT_TRUE(is_success(drain_table(index)));
    wait_for_retirement(index);
  }

  run_for(1s);
  expect_commit();
  for (const int index : {0, 1}) get_cluster().kill_process(get_table(index));
  get_table(2).row_faults.is_write_stalled = true;
  expect_commit();
  EXPECT_EQ(get_value(database, "item"), "unflushed");
}

TEST_F(MembershipTest, ShardsLeaveFullDisksWithoutOperator) {
  ClusterOptions options = get_options();
  options.node.store.management.dead_server_timeout = 20s;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  fill_row_disks(database);
  add_spare_tables();

  wait_until([] { return probe_counts["shard_replica_rebuilt"] >= 2; }, 30s);

  run_for(1s);
  expect_commit();
  EXPECT_EQ(get_value(database, "item"), "unflushed");
}

TEST_F(MembershipTest, DrainStartsWhileStalledReplicasThrottleCommits) {
  start_cluster(get_options(), /*has_workload=*/false);
  add_spare_tables();
  const Database database = connect_client(get_follower());
  expect_commit();
  for (const int index : {0, 1, 2}) get_table(index).row_faults.is_write_stalled = true;
  std::vector<Future<Version>> commits;
  for (int count = 0; count < 60; ++count, run_for(20ms)) {
    commits.push_back(set_value(database, fmt::format("item{}", count), std::string(10'000, 'x')));
  }
  ASSERT_NE(get_node_status(get_leader()).throttle_reason(), "");
  ASSERT_FALSE(commits.back().await_ready());

  ASSERT_TRUE(is_success(drain_table(0)));
  wait_until([&] { return !contains_name(get_monitor().get_topology().log_members(), get_table(0).name); });
  ASSERT_NE(get_node_status(get_leader()).throttle_reason(), "");
  get_table(2).row_faults.is_write_stalled = false;
  wait_for_retirement(0);

  expect_commit();
}

TEST_F(MembershipTest, LearnerIsPacedOnlyWhileOutgoingMemberWorks) {
  start_cluster(get_options(), /*has_workload=*/false);
  add_spare_tables();
  // The log is kept for the stalled replica.
  get_table(2).row_faults.is_write_stalled = true;
  const Database database = connect_client(get_follower());
  for (int count = 0; count < 240; ++count) {
    require_value(wait_for(set_value(database, "item", std::string(100'000, 'x'))));
  }
  proto::AdminRequest request;
  request.mutable_replace_log()->set_old_name(get_table(0).name);
  request.mutable_replace_log()->set_new_name(get_table(3).name);
  const auto get_learner_index = [&] { return get_monitor().get_log_status(get_table(3)).last_index(); };

  ASSERT_TRUE(is_success(send_admin_request(request)));
  run_for(500ms);

  EXPECT_GT(get_learner_index(), 0);
  EXPECT_LT(get_learner_index(), get_monitor().get_commit_index() * 2 / 3);
  get_cluster().kill_process(get_table(0));
  run_for(300ms);
  EXPECT_GE(get_learner_index() + 2, get_monitor().get_commit_index());
}

TEST_F(MembershipTest, NodeClosesLinksToSeedsWithoutLogUntilLogHasMoved) {
  ClusterOptions options = get_options();
  options.table_count = 6;
  options.spare_table_count = 0;
  start_cluster(options, /*has_workload=*/false);
  run_for(3s);
  const auto notice_count = std::make_shared<int>();
  intercept_frames(FrameAction::drop, [this, notice_count](const SimulatedFrame& frame) {
    *notice_count += frame.get_type() == proto::Message::kLogNotice && frame.source_address == get_table(5).address &&
                     frame.target_address.starts_with("node");
    return false;
  });
  run_for(1s);
  EXPECT_EQ(*notice_count, 0);

  const Machine& isolated_node = get_follower(1);
  get_network().set_isolated(isolated_node.address, true);
  for (const int index : {0, 1, 2}) {
    require_value(drain_table(index));
    wait_for_retirement(index);
    get_cluster().kill_process(get_table(index));
  }
  get_network().heal_partitions();
  run_for(3s);

  EXPECT_TRUE(is_success(wait_for(set_value(connect_client(isolated_node), "item", "value"))));
  EXPECT_EQ(get_node_status(isolated_node).topology().index(), get_monitor().get_topology().index());
}

TEST_F(MembershipTest, CanceledDrainKeepsReplicaAcrossLeaderChange) {
  start_cluster(get_options());
  add_spare_tables();
  const auto& get_shard = [&]() -> const proto::Shard& { return get_monitor().get_topology().shards(0); };
  ASSERT_TRUE(is_success(drain_table(0)));
  wait_until([&] { return !get_shard().incoming().empty(); });
  run_for(100ms);

  ASSERT_TRUE(is_success(cancel_drain(0)));
  get_cluster().kill_process(get_leader());
  run_for(10s);

  EXPECT_TRUE(contains_name(get_shard().replicas(), get_table(0).name));
  EXPECT_THAT(get_shard().incoming(), testing::IsEmpty());
  EXPECT_FALSE(find_server(get_monitor().get_topology(), get_table(0).name)->is_draining());
  EXPECT_EQ(get_monitor().get_topology().log_members_size(), 3);
}

}  // namespace
}  // namespace tillerkv::simulation
