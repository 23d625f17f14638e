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

  // The log grows from tables 0 to 2 to tables 0 to 4. Cluster version 3 keeps it joint while most witnesses are down.
  void start_joint_topology() {
    ClusterOptions options = get_default_options();
    options.table_count = 8;
    options.table.shard.version_retention = 2s;
    options.table.shard.pin_duration = 1s;
    options.cluster_version = kMinClusterVersion;
    start_cluster(options, /*has_workload=*/false);
    write_item("first");
    kill_tables({5, 6, 7});
    run_for(1s);
    request_log_size(5);
    run_for(3s);
    ASSERT_TRUE(get_topology().is_log_joint());
  }

  const proto::Topology& get_topology() { return get_monitor().get_topology(); }
};

TEST_F(JointConsensusTest, MajorityOfNewMembersAloneCommitsNothing) {
  start_joint_topology();
  kill_tables({0, 1});
  EXPECT_EQ(read_item(), "no_leader");
  start_tables({0});
  EXPECT_EQ(read_item(), "first");
}

TEST_F(JointConsensusTest, MajorityOfOldMembersAloneCommitsNothing) {
  start_joint_topology();
  kill_tables({2, 3, 4});
  EXPECT_EQ(read_item(), "no_leader");
  start_tables({4});
  EXPECT_EQ(read_item(), "first");
}

TEST_F(JointConsensusTest, ChangeEndsAfterPowerLossWithErasedMember) {
  start_joint_topology();
  write_item("second");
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
