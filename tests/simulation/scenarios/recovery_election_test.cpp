// Elections without a verified quorum: which absent servers delay them, and the detection of the forks that they begin.
#include "common/test_hooks.h"
#include "tests/simulation/scenarios/identity_fixture.h"

namespace tillerkv::simulation {
namespace {

class RecoveryElectionTest : public IdentityTest {
 protected:
  void start_with_item(int table_count, int spare_table_count) {
    start_idle_cluster(table_count, spare_table_count);
    skip_final_checks();
    write_item("old");
    run_for(2s);
  }

  // Commits "confirmed", kills all servers after `kill_delay`, and starts the nodes and earlier copies of the first
  // `copy_count` tables. The rows of the originals lack that commit, as they do before a flush.
  std::vector<Machine*> start_old_copies(int copy_count, Duration kill_delay = 2s) {
    std::vector<Machine*> copies{&copy_table(0), &copy_table(1), &copy_table(2)};
    kill_nodes();
    start_nodes();
    write_item("confirmed");
    run_for(kill_delay);
    kill_nodes();
    kill_tables({0, 1, 2});
    return start_copies(std::move(copies), copy_count);
  }

  std::vector<Machine*> start_copies(std::vector<Machine*> copies, int copy_count) {
    for (const int index : {0, 1, 2}) get_table(index).rows = copies[index]->rows;
    copies.resize(copy_count);
    for (Machine* copy : copies) {
      for (Machine* machine : get_cluster().get_machines()) machine->table_addresses.push_back(copy->address);
      for (Machine* other : copies) other->table_addresses.push_back(copy->address);
    }
    for (Machine& node : get_cluster().get_nodes()) {
      node.table_addresses.erase(node.table_addresses.begin(), node.table_addresses.begin() + copy_count);
    }
    for (Machine* copy : copies) get_cluster().start_process(*copy);
    start_nodes();
    return copies;
  }

  // The copies lack `commit_count` commits of their last epoch. The originals lose power `delay` after the last one.
  std::vector<Machine*> fork_after_commits(int commit_count, Duration delay) {
    write_item("old");
    run_for(150ms);
    const std::vector<Machine*> copies{&copy_table(0), &copy_table(1), &copy_table(2)};
    for (int count = 0; count < commit_count; ++count) write_item("confirmed");
    run_for(delay);
    cut_all_power();
    start_copies(copies, 3);
    write_item("forked");
    get_cluster().kill_process(*copies.back());
    return copies;
  }

  void expect_divergence_after_start(int index) {
    start_tables({index});
    run_for(3s);
    const proto::LogStatus status = get_monitor().get_log_status(get_table(index));
    EXPECT_THAT(status.divergence_reason(), testing::HasSubstr("may have forked"));
    EXPECT_FALSE(status.is_verified());
  }

  void expect_fork_after_start(int index) {
    start_tables({index});
    run_for(3s);
    EXPECT_EQ(read_item(), "wrong_cluster");
    EXPECT_THAT(get_monitor().get_log_status(get_table(index)).fork_reason(), testing::HasSubstr("has forked"));
  }
};

TEST_F(RecoveryElectionTest, ForkByTrustedCopiesIsDetected) {
  start_with_item(3, 0);
  for (const Machine* copy : start_old_copies(2)) trust_table(*copy);
  write_item("forked");
  expect_fork_after_start(2);
}

TEST_F(RecoveryElectionTest, ForkByTrustedCopiesIsDetectedAfterTrim) {
  ClusterOptions options = get_default_options();
  options.table.log.cache_bytes = 8192;
  options.node.store.management.max_retained_log_records = 16;
  start_cluster(options, /*has_workload=*/false);
  skip_final_checks();
  const std::vector<Machine*> copies = start_old_copies(2, /*kill_delay=*/40s);
  const std::uint64_t commit_index = get_monitor().get_commit_index();
  for (const Machine* copy : copies) trust_table(*copy);
  for (int count = 0; count < 200; ++count) write_item("forked");
  run_for(70s);
  proto::Message request;
  request.mutable_vote_request();
  for (const Machine* copy : copies) {
    ASSERT_GT(require_value(wait_for(send_request(*copy, request))).log_status().base_index(), commit_index);
  }
  expect_fork_after_start(2);
}

TEST_F(RecoveryElectionTest, ForkIsDetectedByMemberWithoutFlushedRows) {
  start_with_item(3, 0);
  Machine& third_copy = *start_old_copies(3).back();
  write_item("forked");
  get_cluster().kill_process(third_copy);
  expect_fork_after_start(2);
}

TEST_F(RecoveryElectionTest, FormerAddressesInSeedsDoNotBlockRecovery) {
  start_with_item(3, 0);
  std::vector<Machine*> moved_tables;
  for (const int index : {0, 1}) {
    kill_tables({index});
    get_cluster().start_process(*moved_tables.emplace_back(&copy_table(index)));
    run_for(3s);
  }
  write_item("confirmed");
  cut_all_power();
  for (Machine* table : moved_tables) get_cluster().cut_power(*table);
  for (Machine* table : moved_tables) get_cluster().start_process(*table);
  start_tables({2});
  start_nodes();
  EXPECT_EQ(read_item(), "confirmed");
}

TEST_F(RecoveryElectionTest, DrainedServersExcuseNoUnknownSeed) {
  start_with_item(5, 2);
  for (const int index : {3, 4}) drain_table(index);
  std::vector<DiskCopy> copies;
  for (const int index : {0, 1, 2}) copies.push_back(SimulatedCluster::copy_disk(get_table(index)));
  start_tables({5, 6});
  run_for(1s);
  for (const int index : {0, 1}) {
    for (Machine& node : get_cluster().get_nodes()) node.table_addresses[index + 3] = get_table(index + 5).address;
    replace_log_member(get_table(index), get_table(index + 5));
    run_for(500ms);
  }
  write_item("confirmed");
  cut_all_power();
  for (const int index : {0, 1, 2}) get_cluster().replace_disk(get_table(index), copies[index]);
  start_tables({0, 1, 2});
  start_nodes();
  run_for(10s);
  ASSERT_EQ(read_item(), "no_leader");
  start_tables({5, 6});
  EXPECT_EQ(read_item(), "confirmed");
}

TEST_F(RecoveryElectionTest, SpareWithPromiseOfLosingCandidateBecomesMember) {
  start_with_item(4, 0);
  proto::Message message;
  proto::VoteRequest& request = *message.mutable_vote_request();
  request.set_phase(proto::VoteRequest::GRANT);
  request.set_epoch(50'000);
  request.set_observed_epoch(request.epoch());
  ASSERT_TRUE(require_value(wait_for(send_request(get_table(3), message))).log_status().is_granted());
  // The spare never answers a pre-vote before the quorum does.
  intercept_frames(FrameAction::drop, [this](const SimulatedFrame& frame) {
    return frame.target_address == get_table(3).address && frame.get_type() == proto::Message::kVoteRequest;
  });
  kill_tables({0});

  run_for(get_cluster().get_options().node.store.management.dead_server_timeout + 5s);

  EXPECT_THAT(get_monitor().get_topology().log_members(), testing::ElementsAre("table1", "table2", "table3"));
  EXPECT_EQ(read_item(), "old");
}

// Outside the failure model: the copies receive the same input as after a power loss.
TEST_F(RecoveryElectionTest, OldCopiesOfAllMembersServe) {
  start_with_item(3, 0);
  start_old_copies(3);
  run_for(10s);
  EXPECT_EQ(read_item(), "old");
}

// The parameter selects the only process that keeps running: one of five nodes, or table 3, which has no log.
class SurvivingProcessTest : public IdentityTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Processes, SurvivingProcessTest, testing::Range(0, 6));

TEST_P(SurvivingProcessTest, PreventsElectionByCopiesThatLackOnlyLastCommit) {
  ClusterOptions options = get_default_options();
  options.node_count = 5;
  options.table_count = 4;
  start_cluster(options, /*has_workload=*/false);
  skip_final_checks();
  write_item("old");
  run_for(2s);
  std::vector<DiskCopy> copies;
  for (const int index : {0, 1, 2}) copies.push_back(SimulatedCluster::copy_disk(get_table(index)));
  const Machine& node = get_node(GetParam() % options.node_count);
  const Machine& survivor = GetParam() < options.node_count ? node : get_table(3);
  const Database database = connect_client(node, /*has_one_address=*/true);
  require_value(wait_for(set_value(database, "item", "confirmed")));
  database.close();
  run_for(2ms);
  std::vector<Machine*> machines = get_cluster().get_machines();
  std::erase(machines, &survivor);
  for (Machine* machine : machines) get_cluster().cut_power(*machine);
  for (const int index : {0, 1, 2}) get_cluster().replace_disk(get_table(index), copies[index]);
  // Until it gives up its epoch, a leader would send the missing record to the copies.
  run_for(2s);
  for (Machine* machine : machines) get_cluster().start_process(*machine);
  run_for(10s);
  EXPECT_EQ(read_item(), "no_leader");
  EXPECT_THAT(get_node_status(get_node()).election_failure_reason(), testing::HasSubstr("are old copies"));
}

TEST_F(RecoveryElectionTest, ForkIsDetectedByMemberThatCrashedAfterFirstCommitOfEpoch) {
  start_with_item(3, 0);
  Machine& third_copy = *start_old_copies(3, /*kill_delay=*/0s).back();
  write_item("forked");
  get_cluster().kill_process(third_copy);
  expect_fork_after_start(2);
}

TEST_F(RecoveryElectionTest, ForkIsDetectedByMemberThatLostPowerDuringCommits) {
  start_with_item(3, 0);
  fork_after_commits(3, /*delay=*/0s);
  expect_fork_after_start(2);
}

TEST_F(RecoveryElectionTest, ForkIsDetectedByMemberThatLostPowerSoonAfterOnlyCommit) {
  start_with_item(3, 0);
  fork_after_commits(1, /*delay=*/60ms);
  expect_fork_after_start(2);
}

// The original holds no later commit point, so only its own last record is evidence.
TEST_F(RecoveryElectionTest, MemberThatSavedNoLaterCommitReportsForkAndKeepsCommit) {
  start_with_item(3, 0);
  const std::vector<Machine*> copies = fork_after_commits(1, /*delay=*/0s);
  for (int count = 0; count < 2; ++count) {
    expect_divergence_after_start(2);
    get_cluster().cut_power(get_table(2));
  }

  // The operator keeps the history of the originals.
  for (Machine* copy : copies) get_cluster().kill_process(*copy);
  kill_nodes();
  start_tables({2});
  trust_table(get_table(2));
  kill_tables({2});
  for (Machine& node : get_cluster().get_nodes()) node.table_addresses = {get_table(2).address};
  start_tables({0, 1, 2});
  start_nodes();
  run_for(3s);
  EXPECT_EQ(read_item(), "confirmed");
}

TEST_F(RecoveryElectionTest, MemberThatSavedNoLaterCommitReportsForkAfterTrim) {
  ClusterOptions options = get_default_options();
  options.table.log.cache_bytes = 8192;
  options.node.store.retained_log_bytes = 8192;
  options.node.store.management.max_retained_log_records = 16;
  options.node.store.management.dead_server_timeout = 1h;
  start_cluster(options, /*has_workload=*/false);
  skip_final_checks();
  fork_after_commits(1, /*delay=*/0s);
  for (int count = 0; count < 200; ++count) write_item("forked");
  run_for(70s);
  const std::uint64_t reset_count = probe_counts["log_reset_to_base"];
  ASSERT_GT(probe_counts["log_trimmed"], 0);
  expect_divergence_after_start(2);
  EXPECT_EQ(probe_counts["log_reset_to_base"], reset_count);
}

// The disks hold the same records as in MemberThatSavedNoLaterCommitReportsForkAndKeepsCommit, but only one is old.
TEST_F(RecoveryElectionTest, UncommittedRecordOfReturningOriginalStopsNoService) {
  start_with_item(3, 0);
  Machine& copy = copy_table(2);
  for (const int index : {0, 1}) drop_records_to(get_table(index));
  const Database database = connect_client(get_node());
  const Future<Version> commit = set_value(database, "item", "uncommitted");
  run_for(50ms);
  const proto::LogStatus status = get_monitor().get_log_status(get_table(2));
  ASSERT_GT(status.last_index(), status.commit_index());
  database.close();
  cut_all_power();
  release_frames();
  start_tables({0, 1});
  get_cluster().start_process(copy);
  start_nodes();
  write_item("confirmed");
  get_cluster().kill_process(copy);
  expect_divergence_after_start(2);
  EXPECT_EQ(read_item(), "confirmed");
  kill_tables({2});
  get_cluster().replace_disk(get_table(2), {});
  start_tables({2});
  wait_until([&] { return get_monitor().get_log_status(get_table(2)).is_verified(); });
}

TEST_F(RecoveryElectionTest, SlowVoterWithLongerLogOfEarlierEpochReportsNoFork) {
  start_with_item(3, 0);
  for (const int index : {0, 1}) drop_records_to(get_table(index));
  const Database database = connect_client(get_node());
  std::vector<Future<Version>> commits;
  for (int count = 0; count < 4; ++count) {
    commits.push_back(set_value(database, "item", "uncommitted"));
    run_for(20ms);
  }
  database.close();
  const std::uint64_t last_index = get_monitor().get_log_status(get_table(2)).last_index();
  kill_nodes();
  kill_tables({2});
  release_frames();
  start_nodes();
  ASSERT_EQ(read_item(), "old");
  ASSERT_LT(get_monitor().get_commit_index(), last_index);

  cut_all_power();
  drop_records_to(get_table(2));
  start_tables({0, 1, 2});
  start_nodes();
  write_item("confirmed");
  run_for(1s);
  release_frames();
  EXPECT_EQ(get_monitor().get_log_status(get_table(2)).divergence_reason(), "");
}

TEST_F(RecoveryElectionTest, FormerMemberWithLongerLogOfEarlierEpochReportsNoFork) {
  start_with_item(4, 0);
  // With slower syncs, the leader keeps more records in flight.
  for (const int index : {0, 1}) get_table(index).disk.get_faults().sync_latency = {.minimum = 10ms, .maximum = 10ms};
  for (int count = 0; count < 2; ++count) {
    run_for(1s);
    write_item("old");
  }
  for (const int index : {0, 1}) drop_records_to(get_table(index));
  const Database database = connect_client(get_leader(), /*has_one_address=*/true);
  std::vector<Future<Version>> commits;
  for (int count = 0; count < 20; ++count) {
    commits.push_back(set_value(database, fmt::format("item-{}", count), "uncommitted"));
    run_for(10ms);
  }
  database.close();
  const std::uint64_t last_index = get_monitor().get_log_status(get_table(2)).last_index();
  kill_nodes();
  kill_tables({2});
  release_frames();
  start_nodes();
  ASSERT_EQ(read_item(), "old");
  replace_log_member(get_table(2), get_table(3));
  run_for(500ms);

  cut_all_power();
  start_tables({0, 1, 3});
  start_nodes();
  run_for(6s);
  write_item("confirmed");
  ASSERT_LE(get_monitor().get_topology().recovery_points().rbegin()->index(), last_index);
  start_tables({2});
  run_for(3s);
  EXPECT_EQ(get_monitor().get_log_status(get_table(2)).divergence_reason(), "");
}

TEST_F(RecoveryElectionTest, MemberThatMissedTrustedRecoveryDiscardsUncommittedRecord) {
  start_with_item(3, 0);
  for (const int index : {0, 1}) drop_records_to(get_table(index));
  const Database database = connect_client(get_node());
  const Future<Version> commit = set_value(database, "item", "uncommitted");
  run_for(50ms);
  database.close();
  cut_all_power();
  release_frames();
  start_tables({0, 1});
  for (const int index : {0, 1}) trust_table(get_table(index));
  start_nodes();
  write_item("confirmed");
  start_tables({2});
  wait_until([&] { return get_monitor().get_log_status(get_table(2)).is_verified(); });
}

// The copies have the same input as the disks in RecoveryWaitsWhileAllOtherServersAreAbsent.
TEST_F(RecoveryElectionTest, CopiesWaitForDeadServersThatHaveSinceTakenOverLog) {
  start_with_item(5, 0);
  kill_tables({3, 4});
  run_for(get_cluster().get_options().node.store.management.dead_server_timeout + 5s);
  std::vector<DiskCopy> copies;
  for (const int index : {0, 1, 2}) copies.push_back(SimulatedCluster::copy_disk(get_table(index)));
  start_tables({3, 4});
  run_for(3s);
  for (const int index : {0, 1}) {
    replace_log_member(get_table(index), get_table(index + 3));
    run_for(500ms);
  }
  write_item("confirmed");
  cut_all_power();
  for (const int index : {0, 1, 2}) get_cluster().replace_disk(get_table(index), copies[index]);
  start_tables({0, 1, 2});
  start_nodes();
  run_for(10s);
  ASSERT_EQ(read_item(), "no_leader");
  start_tables({3, 4});
  EXPECT_EQ(read_item(), "confirmed");
}

TEST_F(RecoveryElectionTest, RecoveryWaitsWhileAllOtherServersAreAbsent) {
  start_with_item(5, 0);
  kill_tables({3, 4});
  run_for(get_cluster().get_options().node.store.management.dead_server_timeout + 5s);
  cut_all_power();
  start_tables({0, 1, 2});
  start_nodes();
  run_for(10s);
  ASSERT_EQ(read_item(), "no_leader");
  start_tables({3});
  run_for(3s);
  EXPECT_EQ(read_item(), "old");
}

}  // namespace
}  // namespace tillerkv::simulation
