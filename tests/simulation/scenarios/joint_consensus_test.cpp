// Changes of the number of log members.
#include "tests/simulation/scenarios/identity_fixture.h"

namespace tillerkv::simulation {
namespace {

class JointConsensusTest : public IdentityTest {
 protected:
  void request_log_size(int member_count) {
    proto::AdminRequest request;
    request.set_resize_log(member_count);
    // The leader refuses while it commits another topology.
    for (int attempt = 0; attempt < 50 && get_target_log_size(get_topology()) != member_count; ++attempt) {
      get_monitor().send_admin_request(get_leader(), request, [](const Result<void>&) {});
      run_for(5ms);
    }
    ASSERT_EQ(get_target_log_size(get_topology()), member_count);
  }

  void wait_for_log_size(int member_count) {
    wait_until([&] { return !is_log_changing(get_topology()) && get_topology().log_members_size() == member_count; },
               30s);
  }

  // The log grows from tables 0 to 2 to tables 0 to 4. It stays joint until the next planning.
  void start_joint_topology(ClusterVersion cluster_version) {
    ClusterOptions options = get_default_options();
    options.table_count = 8;
    options.table.shard.version_retention = 2s;
    options.table.shard.pin_duration = 1s;
    options.cluster_version = cluster_version;
    options.node.store.management.planning_interval = 1s;
    start_cluster(options, /*has_workload=*/false);
    write_item("first");
    kill_tables({5, 6, 7});
    run_for(1s);
    request_log_size(5);
    wait_until([&] { return get_topology().is_log_joint(); });
    ASSERT_TRUE(get_topology().is_log_joint());
  }

  const proto::Topology& get_topology() { return get_monitor().get_topology(); }
};

class JointTopologyTest : public JointConsensusTest, public testing::WithParamInterface<ClusterVersion> {};

INSTANTIATE_TEST_SUITE_P(ClusterVersions, JointTopologyTest, testing::Values(kClusterVersion5, kClusterVersion4));

TEST_P(JointTopologyTest, MajorityOfNewMembersAloneCommitsNothing) {
  start_joint_topology(GetParam());
  kill_tables({0, 1});
  // The present leader could end the change with the new members alone.
  kill_nodes();
  start_nodes();
  EXPECT_EQ(read_item(), "no_leader");
  start_tables({0});
  EXPECT_EQ(read_item(), "first");
}

TEST_P(JointTopologyTest, MajorityOfOldMembersAloneCommitsNothing) {
  start_joint_topology(GetParam());
  kill_tables({2, 3, 4});
  EXPECT_EQ(read_item(), "no_leader");
  start_tables({4});
  EXPECT_EQ(read_item(), "first");
}

TEST_P(JointTopologyTest, ChangeEndsAfterPowerLossWithErasedMember) {
  start_joint_topology(GetParam());
  write_item("second");
  run_for(100ms);
  ASSERT_TRUE(get_monitor().get_log_status(get_table(2)).topology().is_log_joint());
  cut_all_power();
  get_cluster().replace_disk(get_table(1), {});
  start_tables({0, 1, 2, 3, 4, 5, 6, 7});
  start_nodes();
  trust_intact_tables({0, 2, 3});
  EXPECT_EQ(read_item(), "second");
  wait_for_log_size(5);
}

TEST_F(JointConsensusTest, NextLeaderEndsEachChangeUnderLoad) {
  ClusterOptions options = get_default_options();
  options.table_count = 9;
  options.zone_count = 3;
  start_cluster(options);
  for (const int member_count : {5, 3}) {
    request_log_size(member_count);
    wait_until([&] { return get_topology().is_log_joint(); });
    Machine& leader = get_leader();
    get_cluster().kill_process(leader);
    wait_for_log_size(member_count);
    get_cluster().start_process(leader);
    run_for(1s);
  }
}

}  // namespace
}  // namespace tillerkv::simulation
