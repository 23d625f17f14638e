// Schedules that need one rule of the election or of verification each; random faults rarely produce them.
#include "common/test_hooks.h"
#include "protocol/log_record.h"
#include "protocol/topology.h"
#include "tests/simulation/scenarios/identity_fixture.h"

namespace tillerkv::simulation {
namespace {

using proto::Message;

// The log replicas are tables 0, 1 and 2.
class ElectionSafetyTest : public Scenario {
 protected:
  void SetUp() override { start_cluster(get_default_options(), /*has_workload=*/false); }

  std::uint64_t get_last_index(int table_index) {
    return get_monitor().get_log_status(get_table(table_index)).last_index();
  }

  void partition_from_nodes(const Machine& table) {
    for (const Machine& node : get_cluster().get_nodes())
      get_network().set_partitioned(table.address, node.address, true);
  }

  // Also ends all partitions and frame rules, once nothing of the old processes is in flight.
  void kill_nodes() {
    for (Machine& node : get_cluster().get_nodes()) get_cluster().kill_process(node);
    intercept_frames(FrameAction::drop, has_records);
    get_network().heal_partitions();
    run_for(10ms);
    release_frames();
  }

  void start_nodes() {
    for (Machine& node : get_cluster().get_nodes()) get_cluster().start_process(node);
  }

  void restore_disk(Machine& table, const DiskCopy& copy) {
    get_cluster().replace_disk(table, copy);
    get_cluster().start_process(table);
  }

  // Commits a value that replica 2 does not receive, and returns replica 1's disk from before it.
  DiskCopy commit_without_third_replica() {
    DiskCopy copy = SimulatedCluster::copy_disk(get_table(1));
    intercept_frames(FrameAction::drop, [this](const SimulatedFrame& frame) {
      return frame.target_address == get_table(2).address && has_records(frame);
    });
    require_value(wait_for(set_value(connect_client(get_leader()), "item", "confirmed")));
    kill_nodes();
    return copy;
  }

  // Lets a leader reach all replicas without sending them a record. Then replicas 1 and 2 alone must not elect one.
  void expect_no_verification_without_records() {
    intercept_frames(FrameAction::drop, has_records);
    start_nodes();
    run_for(1s);
    kill_nodes();
    expect_no_leader_without_first_replica();
  }

  void expect_no_leader_without_first_replica() {
    get_cluster().kill_process(get_table(0));
    start_nodes();
    const Database database = connect_client(get_leader());
    if (const Result<Snapshot> snapshot = wait_for(database.snapshot({.timeout = 3s}))) {
      EXPECT_EQ(require_value(wait_for(snapshot->get("item"))), "confirmed");
    }
    get_cluster().start_process(get_table(0));
    EXPECT_EQ(get_value(database, "item"), "confirmed");
  }
};

TEST_F(ElectionSafetyTest, AcknowledgedCommitSurvivesImmediatePowerLoss) {
  for (Machine& table : get_cluster().get_tables()) table.disk.get_faults().sync_latency = {20ms, 20ms};
  const Database database = connect_client(get_leader());
  require_value(wait_for(set_value(database, "item", "confirmed")));
  // The client would report its commit, and so prevent an election that lacks it.
  database.close();
  for (Machine* machine : get_cluster().get_machines()) get_cluster().cut_power(*machine, PowerLossMode::drop_all);
  for (Machine* machine : get_cluster().get_machines()) get_cluster().start_process(*machine);
  EXPECT_EQ(get_value(connect_client(get_leader()), "item"), "confirmed");
}

TEST_F(ElectionSafetyTest, MarkerRevealsOldDisk) {
  restore_disk(get_table(1), commit_without_third_replica());
  expect_no_leader_without_first_replica();
}

TEST_F(ElectionSafetyTest, UnverifiedQuorumElectsNoLeader) {
  const DiskCopy copy = commit_without_third_replica();
  get_cluster().cut_power(get_table(1));
  restore_disk(get_table(1), copy);
  expect_no_leader_without_first_replica();
}

TEST_F(ElectionSafetyTest, CatchUpVerifiesOnlyWithWholeLog) {
  restore_disk(get_table(1), commit_without_third_replica());
  expect_no_verification_without_records();
}

TEST_F(ElectionSafetyTest, CommittedBindingVerifiesNoReplicaThatLacksRecords) {
  Machine& table = get_table(1);
  const auto get_bound_disk_id = [&] { return find_server(get_monitor().get_topology(), table.name)->disk_id(); };
  const std::uint64_t disk_id = get_bound_disk_id();
  get_cluster().cut_power(table);
  expect_commit();
  intercept_frames(FrameAction::drop, [&table](const SimulatedFrame& frame) {
    return frame.target_address == table.address && has_records(frame);
  });
  get_cluster().start_process(table);
  wait_until([&] { return get_bound_disk_id() != disk_id; });
  expect_commit();
  run_for(1s);
  // The safeguard test matches the message of EXPECT_EQ.
  EXPECT_EQ(get_monitor().get_log_status(table).is_verified(), false);

  release_frames();
  wait_until([&] { return get_monitor().get_log_status(table).is_verified(); });
}

TEST_F(ElectionSafetyTest, VoteAfterPowerLossVerifiesOnlyWithEpochStart) {
  const DiskCopy copy = commit_without_third_replica();
  for (Machine& table : get_cluster().get_tables()) get_cluster().cut_power(table);
  restore_disk(get_table(1), copy);
  for (Machine& table : get_cluster().get_tables()) get_cluster().start_process(table);
  expect_no_verification_without_records();
}

TEST_F(ElectionSafetyTest, DeposedLeaderCannotVerifyOldDisk) {
  Machine& old_leader = get_leader();
  const DiskCopy copy = SimulatedCluster::copy_disk(get_table(1));
  old_leader.host->set_paused(true);
  partition_from_nodes(get_table(2));
  const Version version = expect_commit();

  // Replicas 1 and 2 now both know only the old epoch, and the old leader reaches only them.
  partition_from_nodes(get_table(1));
  restore_disk(get_table(1), copy);
  run_for(50ms);
  for (const Machine* machine : get_cluster().get_machines()) {
    const bool is_reachable = machine == &get_table(1) || machine == &get_table(2) || machine == &old_leader;
    get_network().set_partitioned(old_leader.address, machine->address, !is_reachable);
  }
  old_leader.host->set_paused(false);

  expect_no_older_confirmation(request_confirmation(old_leader), version);
}

TEST_F(ElectionSafetyTest, CandidateDoesNotCountVoterThatForgotItsGrant) {
  Machine& leader = get_leader();
  const Machine& candidate = get_follower(0);
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  const Database database = connect_client(leader);
  const DiskCopy copy = SimulatedCluster::copy_disk(get_table(1));
  get_cluster().kill_process(get_follower(1));
  get_network().set_partitioned(candidate.address, get_table(0).address, true);
  intercept_frames(FrameAction::hold, [this](const SimulatedFrame& frame) {
    return frame.target_address == get_table(2).address &&
           frame.decode_message().vote_request().phase() == proto::VoteRequest::GRANT;
  });
  leader.host->set_paused(true);
  wait_until([&] { return get_monitor().get_log_status(get_table(1)).promised_epoch() > epoch; });
  run_for(10ms);

  // Replica 1 loses its grant, and the old leader verifies it and commits with it.
  get_network().set_partitioned(candidate.address, get_table(1).address, true);
  restore_disk(get_table(1), copy);
  run_for(50ms);
  leader.host->set_paused(false);
  wait_until([&] { return get_monitor().get_log_status(get_table(1)).is_verified(); });
  intercept_frames(FrameAction::hold, [this](const SimulatedFrame& frame) {
    return frame.target_address == get_table(2).address && has_records(frame);
  });
  require_value(wait_for(set_value(database, "item", "confirmed")));

  get_cluster().kill_process(leader);
  get_network().reset_connections(get_table(2).address, leader.address);
  release_frames();
  get_network().set_partitioned(candidate.address, get_table(1).address, false);
  EXPECT_EQ(get_value(database, "item"), "confirmed");
}

// Figure 8 of the Raft paper. The history checker compares what the replicas reported as committed.
TEST_F(ElectionSafetyTest, QuorumOfCopiesDoesNotCommitRecordOfEarlierEpoch) {
  const std::uint64_t first_epoch = get_monitor().get_leader_epoch();
  const std::uint64_t index = get_last_index(0) + 1;
  const auto deliver_records_only_to = [this](const Machine& table) {
    intercept_frames(FrameAction::drop, [&table](const SimulatedFrame& frame) {
      return frame.target_address != table.address && has_records(frame);
    });
  };
  deliver_records_only_to(get_table(0));
  const Database database = connect_client(get_leader());
  Future<Version> commit = set_value(database, "item", "replaced");
  wait_until([&] { return get_last_index(0) == index; });
  database.close();
  kill_nodes();

  // A second epoch puts its epoch_start at the same index, on replica 2 only.
  partition_from_nodes(get_table(0));
  deliver_records_only_to(get_table(2));
  start_nodes();
  wait_until([&] { return get_last_index(2) == index; });
  kill_nodes();

  // A third epoch copies the first record to replica 1, and none of its own.
  partition_from_nodes(get_table(2));
  intercept_frames(FrameAction::drop, [first_epoch](const SimulatedFrame& frame) {
    return has_records(frame) &&
           require_value(LogRecord::parse(frame.decode_message().append_request().records(0)))->get_header().epoch >
               first_epoch;
  });
  start_nodes();
  wait_until([&] { return get_last_index(1) == index; });
  run_for(200ms);
  kill_nodes();

  partition_from_nodes(get_table(0));
  start_nodes();
  EXPECT_EQ(get_value(connect_client(get_leader()), "item"), std::nullopt);
}

using MemberDiscoveryTest = IdentityTest;

TEST_F(MemberDiscoveryTest, ElectionFindsMemberThatOnlyLostLogsNamed) {
  ClusterOptions options = get_default_options();
  options.spare_table_count = 1;
  start_cluster(options, /*has_workload=*/false);
  // The handshakes would name the member too.
  disabled_safeguard = "received_log_addresses";
  get_cluster().start_process(get_table(3));
  wait_until([&] { return find_server(get_monitor().get_topology(), get_table(3).name) != nullptr; });
  run_for(500ms);
  intercept_frames(FrameAction::postpone, [this](const SimulatedFrame& frame) {
    return has_records(frame) && frame.target_address == get_table(0).address;
  });
  replace_log_member(get_table(1), get_table(3));
  require_value(wait_for(set_value(connect_client(get_follower()), "item", "confirmed")));

  // The nodes are configured with tables 0 to 2, and the log of table 0 ends before the replacement.
  for (Machine* machine : get_cluster().get_machines()) get_cluster().cut_power(*machine);
  for (const int index : {1, 2}) get_table(index).disk.restore_image({});
  release_frames();
  for (Machine* machine : get_cluster().get_machines()) get_cluster().start_process(*machine);

  trust_intact_tables({0, 3});
  EXPECT_EQ(get_value(connect_client(get_follower()), "item"), "confirmed");
  EXPECT_GT(probe_counts["election_searched_for_members"], 0);
}

// The log moves from tables {0, 1, 2} to {2, 3, 4}.
class MembershipSafetyTest : public Scenario {
 protected:
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.spare_table_count = 2;
    start_cluster(options, /*has_workload=*/false);
    for (const Machine& table : get_cluster().get_tables()) copies_.push_back(SimulatedCluster::copy_disk(table));
    // Neither the copies nor any configuration names these two.
    for (const int index : {3, 4}) get_cluster().start_process(get_table(index));
    run_for(1s);
    for (const int index : {0, 1}) {
      replace_log_member(get_table(index), get_table(index + 3));
      run_for(500ms);
    }
  }

  void restart_from_old_disk(int index) {
    get_cluster().cut_power(get_table(index));
    get_table(index).disk.restore_image(copies_[index].files);
    get_cluster().start_process(get_table(index));
  }

  std::vector<DiskCopy> copies_;
};

TEST_F(MembershipSafetyTest, OldDisksOfEarlierMembershipElectNoLeader) {
  const Database database = connect_client(get_follower());
  require_value(wait_for(set_value(database, "item", "confirmed")));
  run_for(200ms);

  // Only table 2 is still a log member. The other two members stay reachable, but their votes are delayed.
  intercept_frames(FrameAction::postpone, [this](const SimulatedFrame& frame) {
    return frame.get_type() == Message::kVoteRequest && frame.source_address.starts_with("node") &&
           (frame.target_address == get_table(3).address || frame.target_address == get_table(4).address);
  });
  // The former members do not learn that their logs are obsolete.
  intercept_frames(FrameAction::postpone, [](const SimulatedFrame& frame) {
    return frame.get_type() == Message::kLogNotice && frame.target_address.starts_with("table");
  });
  get_cluster().kill_process(get_leader());
  for (const int index : {0, 1, 2}) restart_from_old_disk(index);
  run_for(2s);
  release_frames();

  EXPECT_EQ(get_value(database, "item"), "confirmed");
}

TEST_F(MembershipSafetyTest, LearnerThatLagsAfterPowerLossKeepsItsIntactDisk) {
  intercept_frames(FrameAction::postpone, [this](const SimulatedFrame& frame) {
    return has_records(frame) && frame.target_address == get_table(0).address;
  });
  start_log_replacement(get_table(2), get_table(0));
  wait_until([&] { return contains_name(get_monitor().get_topology().log_learners(), get_table(0).name); });
  run_for(1s);
  EXPECT_THAT(get_monitor().get_topology().log_learners(), testing::ElementsAre(get_table(0).name));

  get_cluster().cut_power(get_table(0));
  get_cluster().start_process(get_table(0));
  run_for(1s);

  EXPECT_FALSE(get_monitor().get_log_status(get_table(0)).has_lost_state());
}

TEST_F(MembershipSafetyTest, FormerMembersWithObsoleteLogsElectNoLeader) {
  for (const int index : {0, 1}) restart_from_old_disk(index);
  const Database database = connect_client(get_follower());
  require_value(wait_for(set_value(database, "item", "confirmed")));
  database.close();
  run_for(1s);
  const std::uint64_t epoch = get_monitor().get_leader_epoch();

  // No node, client or row store knows of the commit, and only the servers of the first membership run.
  for (Machine* machine : get_cluster().get_machines()) get_cluster().cut_power(*machine);
  for (const int index : {0, 1, 2}) get_table(index).rows = copies_[index].rows;
  restart_from_old_disk(2);
  for (const int index : {0, 1}) get_cluster().start_process(get_table(index));
  for (Machine& node : get_cluster().get_nodes()) get_cluster().start_process(node);
  run_for(3s);

  EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);
  for (const int index : {3, 4}) get_cluster().start_process(get_table(index));
  EXPECT_EQ(get_value(connect_client(get_follower()), "item"), "confirmed");
}

}  // namespace
}  // namespace tillerkv::simulation
