// One disk counts for a name, also among copies, rebound disks and trusted disks.
#include "common/test_hooks.h"
#include "tests/simulation/scenarios/identity_fixture.h"

namespace tillerkv::simulation {
namespace {

class DiskBindingTest : public IdentityTest {
 protected:
  void SetUp() override {
    start_idle_cluster(3, 0);
    write_item("old");
    run_for(1s);
  }

  std::uint64_t get_bound_id(int index) { return get_monitor().get_topology().servers(index).disk_id(); }

  void switch_disk(Machine& old_table, Machine& new_table) {
    get_cluster().kill_process(old_table);
    get_cluster().start_process(new_table);
    run_for(3s);
    ASSERT_EQ(get_monitor().get_topology().servers(0).address(), new_table.address);
  }

  Machine& bind_copy_and_rebind_original() {
    get_cluster().kill_process(get_table(0));
    Machine& copy = copy_table(0);
    switch_disk(get_table(0), copy);
    switch_disk(copy, get_table(0));
    return copy;
  }

  // Only `current_table` and table 1 store a commit. Then only `stale_table` and table 2 run.
  void expect_no_quorum_with(Machine& stale_table, Machine& current_table) {
    kill_tables({2});
    write_item("confirmed");
    kill_nodes();
    kill_tables({1});
    get_cluster().kill_process(current_table);
    get_cluster().start_process(stale_table);
    stale_table.host->set_paused(false);
    start_tables({2});
    start_nodes();
    ASSERT_EQ(read_item(), "no_leader");
    start_tables({1});
    EXPECT_EQ(read_item(), "confirmed");
  }

  void expect_no_quorum_after_replacement() {
    Machine& replacement = get_cluster().add_duplicate(get_table(0));
    get_cluster().start_process(replacement);
    run_for(6s);
    expect_no_quorum_with(get_table(0), replacement);
  }

  // Attempts a commit while table 0 is paused and table 2 receives no record. Then only those two run.
  void expect_no_loss_at_return_of_original(Machine& copy) {
    const Database database = connect_client(get_node());
    const bool is_acknowledged = wait_for(set_value(database, "item", "new")).has_value();
    database.close();
    kill_nodes();
    kill_tables({1});
    get_cluster().kill_process(copy);
    run_for(100ms);
    release_frames();
    get_table(0).host->set_paused(false);
    start_nodes();
    EXPECT_EQ(read_item(), is_acknowledged ? "new" : "old");
  }

  void reboot_table(int index, int reboot_count = 1) {
    for (int count = 0; count < reboot_count; ++count) {
      get_cluster().cut_power(get_table(index));
      start_tables({index});
      run_for(50ms);
    }
  }
};

TEST_F(DiskBindingTest, CopyFormsNoQuorumAfterOriginalIsRebound) {
  Machine& copy = bind_copy_and_rebind_original();
  expect_no_quorum_with(copy, get_table(0));
  get_cluster().kill_process(copy);
}

// The running process still announces the ID of its original.
TEST_F(DiskBindingTest, PausedCopyFormsNoQuorumAfterOriginalIsRebound) {
  Machine& copy = copy_table(0);
  switch_disk(get_table(0), copy);
  copy.host->set_paused(true);
  start_tables({0});
  run_for(6s);
  expect_no_quorum_with(copy, get_table(0));
  get_cluster().kill_process(copy);
}

TEST_F(DiskBindingTest, CopyCountsOnlyAfterItsBindingIsCommitted) {
  get_table(0).host->set_paused(true);
  Machine& copy = copy_table(0);
  drop_records_to(get_table(2));
  get_cluster().start_process(copy);
  wait_until(
      [&] { return get_monitor().get_log_status(get_table(1)).topology().servers(0).address() == copy.address; });
  expect_no_loss_at_return_of_original(copy);
}

TEST_F(DiskBindingTest, RecoveryWithCopyCommitsNothingWhileOriginalHasQuorum) {
  kill_nodes();
  get_table(0).host->set_paused(true);
  Machine& copy = copy_table(0);
  get_cluster().start_process(copy);
  reboot_table(1);
  drop_records_to(get_table(2));
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  start_nodes();
  wait_until([&] { return get_monitor().get_leader_epoch() > epoch; });
  expect_no_loss_at_return_of_original(copy);

  // The copy and table 1 hold a record that binds both of them.
  write_item("confirmed");
  kill_nodes();
  kill_tables({0, 2});
  get_cluster().start_process(copy);
  start_tables({1});
  start_nodes();
  EXPECT_EQ(read_item(), "no_leader");
  get_cluster().kill_process(copy);
}

TEST_F(DiskBindingTest, RecoveryVerifiesBoundDiskOnlyWithEpochStart) {
  const std::uint64_t first_id = get_bound_id(1);
  drop_records_to(get_table(1));
  reboot_table(1);
  wait_until([&] { return get_bound_id(1) != first_id; });
  write_item("confirmed");
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  reboot_table(0);
  wait_until([&] { return get_monitor().get_leader_epoch() > epoch; });
  run_for(1s);
  EXPECT_EQ(get_monitor().get_log_status(get_table(1)).is_verified(), false);
}

TEST_F(DiskBindingTest, TrustEndsWhenClusterRecovers) {
  kill_tables({1, 2});
  run_for(1s);
  trust_table(get_table(0));
  start_tables({1, 2});
  expect_commit();
  run_for(1s);
  EXPECT_FALSE(get_monitor().get_log_status(get_table(0)).is_trusted());
  get_table(0).host->set_paused(true);
  expect_no_quorum_after_replacement();
}

TEST_F(DiskBindingTest, TrustOverridesNoLaterReplacement) {
  kill_tables({1, 2});
  run_for(1s);
  trust_table(get_table(0));
  get_table(0).host->set_paused(true);
  start_tables({1, 2});
  expect_no_quorum_after_replacement();
}

TEST_F(DiskBindingTest, TrustOverridesEarlierReplacementAndSurvivesProcessRestart) {
  Machine& replacement = get_cluster().add_duplicate(get_table(0));
  switch_disk(get_table(0), replacement);
  write_item("confirmed");
  run_for(100ms);
  kill_nodes();
  get_cluster().kill_process(replacement);
  kill_tables({1});
  start_tables({0});
  run_for(2s);
  trust_table(get_table(0));
  kill_tables({0});
  start_tables({0});
  start_nodes();
  EXPECT_EQ(read_item(), "confirmed");
}

TEST_F(DiskBindingTest, TrustOfMemberInQuorumKeepsLeader) {
  kill_tables({2});
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  trust_table(get_table(0));
  write_item("confirmed");
  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);
}

TEST_F(DiskBindingTest, ElectionRestartsAfterTrustBetweenPreVoteAndGrant) {
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  kill_nodes();
  kill_tables({2});
  bool has_grant_request = false;
  intercept_frames(FrameAction::drop, [&](const SimulatedFrame& frame) {
    const bool is_grant_request = frame.get_type() == proto::Message::kVoteRequest &&
                                  frame.decode_message().vote_request().phase() == proto::VoteRequest::GRANT;
    has_grant_request |= is_grant_request;
    return is_grant_request;
  });
  get_cluster().start_process(get_cluster().get_nodes().front());
  wait_until([&] { return has_grant_request; });
  trust_table(get_table(0));
  release_frames();
  const Duration start_time = get_time();
  wait_until([&] { return get_monitor().get_leader_epoch() > epoch; });
  EXPECT_LT(to_milliseconds(get_time() - start_time), 1000);
}

// A power loss after a revocation would leave one intact disk fewer.
TEST_F(DiskBindingTest, LeaderDoesNotRevokeRebootedDiskThatIsTrusted) {
  intercept_frames(FrameAction::drop, [this](const SimulatedFrame& frame) {
    return frame.target_address == get_table(0).address && frame.get_type() == proto::Message::kAppendRequest;
  });
  const std::uint64_t first_id = get_bound_id(0);
  reboot_table(0);
  trust_table(get_table(0));
  release_frames();
  wait_until([&] { return get_bound_id(0) != first_id; });
  EXPECT_EQ(probe_counts["log_disk_revoked"], 0);
}

TEST_F(DiskBindingTest, TrustedDiskThatMissedItsBindingStaysIntact) {
  const std::uint64_t first_id = get_bound_id(0);
  drop_records_to(get_table(0));
  reboot_table(0);
  wait_until([&] { return get_bound_id(0) != first_id; });
  write_item("confirmed");
  cut_all_power();
  release_frames();
  start_tables({0});
  trust_table(get_table(0));
  get_cluster().replace_disk(get_table(1), {});
  start_tables({1, 2});
  start_nodes();
  trust_intact_tables({2});
  EXPECT_EQ(read_item(), "confirmed");
}

TEST_F(DiskBindingTest, DiskStaysIntactThroughRebootsBeforeAndAfterMissedBinding) {
  const std::uint64_t first_id = get_bound_id(0);
  kill_nodes();
  reboot_table(0, 20);
  drop_records_to(get_table(0));
  start_nodes();
  wait_until([&] { return get_bound_id(0) != first_id; });
  write_item("confirmed");
  kill_nodes();
  reboot_table(0, 70);
  release_frames();
  get_cluster().replace_disk(get_table(1), {});
  start_tables({1});
  start_nodes();
  trust_intact_tables({0, 2});
  EXPECT_EQ(read_item(), "confirmed");
}

}  // namespace
}  // namespace tillerkv::simulation
