// Which table servers without a log must return after a power loss.
#include <gtest/gtest-spi.h>

#include "tests/simulation/scenarios/identity_fixture.h"

namespace tillerkv::simulation {
namespace {

class PowerLossTest : public IdentityTest {
 protected:
  // The log moves from tables {0, 1, 2} to {2, 3, 4} while table 0 is down. After a power loss, table 1 is erased and
  // table 2 has an old disk, so only one current member has lost state. No server has flushed rows since the move.
  void start_former_members(const std::function<void()>& run_before_move = [] {}) {
    start_idle_cluster(9, 0);
    skip_final_checks();
    write_item("old");
    run_for(1s);
    const std::vector<DiskCopy> copies = copy_disks();
    kill_tables({0});
    run_before_move();
    for (const int index : {0, 1}) move_log(index, index + 3);
    cut_power_after_commit(copies);
    get_cluster().replace_disk(get_table(1), {});
    get_cluster().replace_disk(get_table(2), copies[2]);
    start_tables({0, 1, 2});
    start_nodes();
  }

  std::vector<DiskCopy> copy_disks() {
    std::vector<DiskCopy> copies;
    for (const Machine& table : get_cluster().get_tables()) copies.push_back(SimulatedCluster::copy_disk(table));
    return copies;
  }

  void move_log(int old_index, int new_index) {
    replace_log_member(get_table(old_index), get_table(new_index));
    run_for(500ms);
  }

  // Commits "confirmed" and cuts the power. No server has flushed rows since `copies` were made.
  void cut_power_after_commit(const std::vector<DiskCopy>& copies) {
    write_item("confirmed");
    cut_all_power();
    for (int index = 0; index < std::ssize(copies); ++index) get_table(index).rows = copies[index].rows;
  }

  // While a change of the members has learners, the next topology is the joint one.
  bool has_joint_topology(const SimulatedFrame& frame) {
    const proto::Topology& topology = get_monitor().get_topology();
    if (!has_records(frame) || topology.log_learners().empty()) return false;
    const proto::Message message = frame.decode_message();
    return std::ranges::any_of(message.append_request().records(), [&](const std::string& bytes) {
      const LogRecordPtr record = require_value(LogRecord::parse(bytes));
      return record->changes_topology() && record->get_header().index > topology.index();
    });
  }

  void expect_no_leader(const std::string& reason) {
    run_for(10s);
    ASSERT_EQ(read_item(), "no_leader");
    EXPECT_THAT(get_node_status(get_node()).election_failure_reason(), testing::HasSubstr(reason));
  }
};

TEST_F(PowerLossTest, ResumesOnceAllButOneOtherServerReturn) {
  start_idle_cluster(43, 0);
  write_item("confirmed");
  cut_all_power();
  for (int index = 0; index < 41; ++index) start_tables({index});
  start_nodes();
  expect_no_leader("start 1 of table41, table42");
  start_tables({41});
  EXPECT_EQ(read_item(), "confirmed");
}

TEST_F(PowerLossTest, TrustResumesWithoutOtherServers) {
  start_idle_cluster(5, 0);
  write_item("confirmed");
  cut_all_power();
  start_tables({0, 1, 2});
  start_nodes();
  expect_no_leader("start 1 of table3, table4");
  for (const int index : {0, 1}) trust_table(get_table(index));
  EXPECT_EQ(read_item(), "confirmed");
}

// The three disks have the same content as in EmptyMemberProvesNothingAboutAddedServers.
TEST_F(PowerLossTest, TrustResumesWithEmptyMember) {
  start_idle_cluster(3, 0);
  write_item("confirmed");
  cut_all_power();
  get_cluster().replace_disk(get_table(1), {});
  start_tables({0, 1, 2});
  start_nodes();
  expect_no_leader("log member table1 has an empty or replaced disk");
  for (const int index : {0, 2}) trust_table(get_table(index));
  EXPECT_EQ(read_item(), "confirmed");
}

// Expected to fail: resuming on this input loses a commit in EmptyMemberProvesNothingAboutAddedServers.
TEST_F(PowerLossTest, ExpectedFailureResumesByItselfWithEmptyMember) {
  start_idle_cluster(3, 0);
  skip_final_checks();
  write_item("confirmed");
  cut_all_power();
  get_cluster().replace_disk(get_table(1), {});
  start_tables({0, 1, 2});
  start_nodes();
  run_for(10s);
  const std::string value = read_item();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, "confirmed"), "no_leader");
}

// Expected to fail: resuming on this input loses a commit in CopiesWaitForDeadServersThatHaveSinceTakenOverLog.
TEST_F(PowerLossTest, ExpectedFailureResumesByItselfWithTwoAbsentServers) {
  start_idle_cluster(5, 0);
  skip_final_checks();
  write_item("confirmed");
  cut_all_power();
  start_tables({0, 1, 2});
  start_nodes();
  run_for(10s);
  const std::string value = read_item();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, "confirmed"), "no_leader");
}

TEST_F(PowerLossTest, EmptyMemberProvesNothingAboutAddedServers) {
  start_idle_cluster(3, 2);
  skip_final_checks();
  write_item("old");
  run_for(1s);
  const std::vector<DiskCopy> copies = copy_disks();
  for (const int index : {0, 1}) {
    kill_tables({index});
    start_tables({index + 3});
    run_for(3s);
    move_log(index, index + 3);
  }
  cut_power_after_commit(copies);
  get_cluster().replace_disk(get_table(1), {});
  get_cluster().replace_disk(get_table(2), copies[2]);
  start_tables({0, 1, 2});
  start_nodes();
  expect_no_leader("log member table1 has an empty or replaced disk");
}

// One current member has missed the change and another is empty, so a single absent server holds the later commits.
TEST_F(PowerLossTest, EmptyMemberProvesNothingAboutOneAbsentServer) {
  start_idle_cluster(4, 0);
  skip_final_checks();
  write_item("old");
  run_for(1s);
  const std::vector<DiskCopy> copies = copy_disks();
  kill_tables({2});
  move_log(0, 3);
  cut_power_after_commit(copies);
  get_cluster().replace_disk(get_table(0), copies[0]);
  get_cluster().replace_disk(get_table(1), {});
  start_tables({0, 1, 2});
  start_nodes();
  expect_no_leader("log member table1 has an empty or replaced disk");
  start_tables({3});
  for (const int index : {2, 3}) trust_table(get_table(index));
  run_for(3s);
  EXPECT_EQ(read_item(), "confirmed");
}

TEST_F(PowerLossTest, OldCopiesWaitForAbsentPairDespiteOldWitnesses) {
  start_idle_cluster(8, 0);
  skip_final_checks();
  write_item("old");
  run_for(1s);
  const std::vector<DiskCopy> copies = copy_disks();
  kill_tables({0});
  for (const int index : {0, 1}) move_log(index, index + 3);
  cut_power_after_commit(copies);
  for (const int index : {1, 2, 5, 6, 7}) get_cluster().replace_disk(get_table(index), copies[index]);
  start_tables({0, 1, 2, 5, 6, 7});
  start_nodes();
  expect_no_leader("start 1 of table3, table4");
  start_tables({3, 4});
  EXPECT_EQ(read_item(), "confirmed");
}

TEST_F(PowerLossTest, FiveFormerMembersWaitForQuorumOfThree) {
  ClusterOptions options = get_default_options();
  options.table_count = 7;
  options.log_member_count = 5;
  start_cluster(options, /*has_workload=*/false);
  skip_final_checks();
  write_item("old");
  run_for(1s);
  const std::vector<DiskCopy> copies = copy_disks();
  kill_tables({0, 1});
  run_for(1s);
  proto::AdminRequest request;
  request.set_resize_log(3);
  require_value(execute_admin(request));
  wait_until([&] { return get_monitor().get_topology().log_members_size() == 3; }, 30s);
  for (const int index : {3, 4}) move_log(index, index + 2);
  cut_power_after_commit(copies);
  for (const int index : {2, 3, 4}) get_cluster().replace_disk(get_table(index), copies[index]);
  start_tables({0, 1, 2, 3, 4});
  start_nodes();
  expect_no_leader("start 1 of table5, table6");
  start_tables({5, 6});
  EXPECT_EQ(read_item(), "confirmed");
}

// Damage can remove the record from the log, and leaves the state.
TEST_F(PowerLossTest, MemberStoresGenerationWithUncommittedChange) {
  start_idle_cluster(4, 0);
  write_item("confirmed");
  const std::uint64_t generation = get_monitor().get_topology().log_generation();
  intercept_frames(FrameAction::hold, [this](const SimulatedFrame& frame) {
    return frame.target_address != get_table(0).address && has_joint_topology(frame);
  });
  start_log_replacement(get_table(1), get_table(3));
  wait_until([&] { return get_monitor().get_log_status(get_table(0)).topology().is_log_joint(); });
  ASSERT_FALSE(get_monitor().get_topology().is_log_joint());
  EXPECT_EQ(get_monitor().get_log_status(get_table(0)).witness_record().log_generation(), generation + 1);
}

TEST_F(PowerLossTest, WitnessesExposeFormerMembersBesideEmptyDisk) {
  start_former_members();
  start_tables({5, 6, 7, 8});
  expect_no_leader("precede a change of the log members");
  start_tables({3, 4});
  EXPECT_EQ(read_item(), "confirmed");
}

// The former members do not know the added servers, so only the witnesses can expose them.
TEST_F(PowerLossTest, WitnessesPreventElectionByFormerMembers) {
  start_idle_cluster(5, 2);
  skip_final_checks();
  write_item("old");
  run_for(1s);
  const std::vector<DiskCopy> copies = copy_disks();
  start_tables({5, 6});
  run_for(3s);
  for (const int index : {0, 1}) move_log(index, index + 5);
  cut_power_after_commit(copies);
  for (const int index : {0, 1, 2}) get_cluster().replace_disk(get_table(index), copies[index]);
  start_tables({0, 1, 2, 3, 4});
  start_nodes();
  expect_no_leader("precede a change of the log members");
}

TEST_F(PowerLossTest, FormerMembersWithoutWitnessesElectNoLeader) {
  start_former_members([this] { kill_tables({7, 8}); });
  start_tables({7, 8});
  expect_no_leader("may have moved to absent table servers");
}

TEST_F(PowerLossTest, ErasedServersAreNoWitnesses) {
  start_former_members();
  for (const int index : {5, 6, 7, 8}) get_cluster().replace_disk(get_table(index), {});
  start_tables({5, 6, 7, 8});
  expect_no_leader("may have moved to absent table servers");
}

TEST_F(PowerLossTest, ChangeOfMembersEndsWhileMostOtherServersAreDown) {
  start_idle_cluster(9, 0);
  kill_tables({5, 6, 7, 8});
  run_for(1s);
  move_log(0, 3);
  EXPECT_FALSE(is_log_changing(get_monitor().get_topology()));
}

class ChangeInterruptionTest : public PowerLossTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(FileOperations, ChangeInterruptionTest, testing::Range(0, 8));

// Only table 0 receives the joint topology, and loses power after the parameter's number of file operations.
TEST_P(ChangeInterruptionTest, ResumesAfterPowerLossWhileMemberStoresChange) {
  start_idle_cluster(4, 0);
  write_item("confirmed");
  bool is_joint_sent = false;
  intercept_frames(FrameAction::drop, [&](const SimulatedFrame& frame) {
    if (!has_joint_topology(frame)) return false;
    if (frame.target_address != get_table(0).address) return true;
    if (!std::exchange(is_joint_sent, true)) get_table(0).disk.get_faults().operations_until_power_cut = GetParam();
    return false;
  });
  start_log_replacement(get_table(1), get_table(3));
  wait_until([&] { return is_joint_sent; });
  run_for(20ms);
  cut_all_power();
  get_table(0).disk.get_faults().operations_until_power_cut.reset();
  release_frames();
  start_tables({0, 1, 2, 3});
  start_nodes();
  EXPECT_EQ(read_item(), "confirmed");
}

}  // namespace
}  // namespace tillerkv::simulation
