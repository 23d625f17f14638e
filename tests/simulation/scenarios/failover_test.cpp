#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using proto::Message;

class FailoverTest : public Scenario {
 protected:
  void expect_stable_leader(const Machine& client_node) {
    run_for(10s);
    const std::uint64_t epoch = get_monitor().get_leader_epoch();
    const Database database = connect_client(client_node);
    for (int count = 0; count < 10; ++count, run_for(500ms)) require_value(wait_for(set_value(database, "item", "")));
    EXPECT_EQ(get_monitor().get_leader_epoch(), epoch);
    EXPECT_EQ(database.get_statistics().connection_count, 1) << "the client has left " << client_node.name;
  }
};

TEST_F(FailoverTest, ResumedLeaderNeitherCommitsNorConfirmsThroughUnfencedReplica) {
  start_cluster();
  Machine& old_leader = get_leader();
  const Machine& unfenced = get_table(2);
  const Database database = connect_client(get_follower());
  intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
    if (frame.source_address == old_leader.address) return has_records(frame);
    return frame.target_address == unfenced.address && frame.source_address.starts_with("node");
  });
  const Database old_database = connect_client(old_leader);
  const Transaction in_flight = old_database.begin();
  require_value(in_flight.add("counter", 1));
  Future<Version> commit = in_flight.commit();
  run_for(20ms);
  intercept_frames(FrameAction::hold, [](const SimulatedFrame& frame) {
    return frame.source_address.starts_with("operator") && frame.get_type() == Message::kCommitRequest;
  });
  Future<Message> validation = request_confirmation(old_leader);
  run_for(5ms);
  old_leader.host->set_paused(true);
  for (const Machine* machine : get_cluster().get_machines()) {
    if (machine != &unfenced) get_network().set_blocked(machine->address, old_leader.address, true);
  }
  const Version new_version = require_value(wait_for(set_value(database, "item", "new")));
  ASSERT_NE(&get_leader(), &old_leader);

  // The old leader hears only from the replica that was never fenced.
  release_frames();
  for (const Machine& node : get_cluster().get_nodes()) {
    get_network().set_blocked(node.address, unfenced.address, &node != &old_leader);
  }
  run_for(5ms);
  old_leader.host->set_paused(false);
  run_for(1s);
  get_network().heal_partitions();

  expect_no_older_confirmation(std::move(validation), new_version);
  EXPECT_TRUE(is_success(wait_for(std::move(commit))));
  EXPECT_EQ(get_counter(database, "counter"), 1);
}

TEST_F(FailoverTest, ResumedLeaderNeverReportsItselfAsLeaderOfNewEpoch) {
  start_cluster();
  Machine& old_leader = get_leader();
  const std::uint64_t old_epoch = get_monitor().get_leader_epoch();
  intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
    return frame.target_address == old_leader.address && frame.get_type() == Message::kAppendReply;
  });
  run_for(5ms);
  old_leader.host->set_paused(true);
  require_value(wait_for(set_value(connect_client(get_follower()), "item", "new")));
  old_leader.host->set_paused(false);

  bool has_known_new_epoch = false;
  for (auto status = get_node_status(old_leader); status.role() == "leader"; status = get_node_status(old_leader)) {
    ASSERT_EQ(status.epoch(), old_epoch);
    has_known_new_epoch |= status.known_point().epoch() > old_epoch;
  }
  EXPECT_TRUE(has_known_new_epoch);
  release_frames();
}

TEST_F(FailoverTest, HeldBlindWritesDoNotDelayStartOfTransaction) {
  ClusterOptions options = get_default_options();
  options.node.leader.total_credit_count = 300;
  start_cluster(options);
  const Database database = connect_client(get_follower());
  require_value(wait_for(set_value(database, "item", "value")));
  intercept_frames(FrameAction::hold, [](const SimulatedFrame& frame) {
    return frame.source_address.starts_with("node") && frame.target_address.starts_with("node") &&
           frame.get_type() == Message::kCommitRequest;
  });
  std::vector<Future<Version>> writes;
  std::generate_n(std::back_inserter(writes), 300, [&] { return set_value(database, "other", "value"); });
  run_for(20ms);

  bool is_read = false;
  const Transaction transaction = database.begin({.allow_stale = true});
  transaction.get("item").then([&](const auto& value) { is_read = value.has_value(); });
  run_for(100ms);

  EXPECT_TRUE(is_read);
  release_frames();
  for (Future<Version>& write : writes) require_value(wait_for(std::move(write)));
}

class StandbyLagTest : public Scenario {
 protected:
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.node.leader.replay_tail_bytes = 2048;
    start_cluster(options, /*has_workload=*/false);
  }

  Machine& get_standby(int rank) { return *get_cluster().find_machine(get_node_status(get_leader()).standbys(rank)); }

  // The standbys of the first `count` ranks never receive one record, which many others follow.
  void create_lag(int count) {
    for (int rank = 0; rank < count; ++rank) {
      intercept_frames(FrameAction::hold, [address = get_standby(rank).address](const SimulatedFrame& frame) {
        return frame.target_address == address && frame.get_type() == Message::kFollowBatch &&
               frame.payload.contains("other/100");
      });
    }
    const Database database = connect_client(get_leader());
    for (int index = 0; index < 300; ++index, run_for(1ms)) {
      require_value(wait_for(set_value(database, fmt::format("other/{}", index), std::string(1000, 'v'))));
    }
  }
};

TEST_F(StandbyLagTest, CurrentStandbyTakesOverBeforeLaggingOne) {
  const Machine& current_standby = get_standby(1);
  const Database database = connect_client(current_standby);
  const Transaction transaction = database.begin({.allow_stale = true});
  require_value(wait_for(transaction.get("item")));
  create_lag(1);

  const Duration start_time = get_time();
  get_cluster().kill_process(get_leader());

  require_value(transaction.set("item", "value"));
  EXPECT_TRUE(is_success(wait_for(transaction.commit())));
  EXPECT_LT(get_time() - start_time, 1s);
  EXPECT_EQ(&get_leader(), &current_standby);
}

TEST_F(StandbyLagTest, LaggingStandbySkipsToTailAndRejectsOlderSnapshots) {
  const Database database = connect_client(get_standby(0));
  const Transaction transaction = database.begin({.allow_stale = true});
  require_value(wait_for(transaction.get("other/150")));
  create_lag(2);

  const Duration start_time = get_time();
  get_cluster().kill_process(get_leader());

  require_value(wait_for(set_value(database, "item", "value")));
  EXPECT_LT(get_time() - start_time, 1s);
  require_value(transaction.set("item", "stale"));
  EXPECT_EQ(get_result_name(wait_for(transaction.commit())), "transaction_too_old");
}

TEST_F(FailoverTest, SmallLagAfterLargeCommitsKeepsHistory) {
  ClusterOptions options = get_default_options();
  options.node.leader.replay_tail_bytes = 64 << 10;
  options.table.log.storage.segment_bytes = 4 << 20;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  const Transaction transaction = database.begin({.allow_stale = true});
  require_value(wait_for(transaction.get("item")));
  for (int index = 0; index < 30; ++index) {
    const Transaction large = database.begin();
    for (char byte = 'A'; byte <= 'Z'; ++byte) require_value(large.set(std::string(9000, byte), ""));
    require_value(wait_for(large.commit()));
  }
  run_for(20ms);
  bool is_leader_alive = true;
  intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
    return is_leader_alive && frame.target_address.starts_with("node") && frame.get_type() == Message::kFollowBatch;
  });
  for (int index = 0; index < 8; ++index) require_value(wait_for(set_value(database, "other", "")));

  is_leader_alive = false;
  get_cluster().kill_process(get_leader());

  require_value(transaction.set("item", "value"));
  EXPECT_TRUE(is_success(wait_for(transaction.commit())));
  release_frames();
}

// The parameters are the number of log replicas that fail, and whether they restart instead of pausing.
class LogOutageTest : public Scenario, public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(LogOutageTest, OpenTransactionsCommitAfterwards) {
  const auto [failed_count, is_restart] = GetParam();
  ClusterOptions options = get_default_options();
  options.node_count = 9;
  options.node.leader.replay_tail_bytes = 2048;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  for (int outage = 0; outage < 3; ++outage) {
    run_for(3s);
    const Transaction transaction = database.begin();
    require_value(wait_for(transaction.get("item")));
    for (int index = 0; index < 20; ++index) require_value(wait_for(set_value(database, std::string(1000, 'k'), "")));
    run_for(100ms);

    for (int index = 0; index < failed_count; ++index) {
      is_restart ? get_cluster().kill_process(get_table(index)) : get_table(index).host->set_paused(true);
    }
    run_for(4s);
    for (int index = 0; index < failed_count; ++index) {
      is_restart ? get_cluster().start_process(get_table(index)) : get_table(index).host->set_paused(false);
    }

    require_value(transaction.set("item", "value"));
    EXPECT_TRUE(is_success(wait_for(transaction.commit()))) << "outage " << outage;
  }
}

INSTANTIATE_TEST_SUITE_P(Quorum, LogOutageTest, testing::Combine(testing::Values(2, 3), testing::Bool()));

TEST_F(FailoverTest, PartitionBetweenTwoReplicasKeepsLeader) {
  start_cluster();
  get_network().set_partitioned(get_table(0).address, get_table(1).address, true);
  expect_stable_leader(get_follower());
}

TEST_F(FailoverTest, NodeWithoutRouteToLeaderCommitsThroughRelay) {
  start_cluster();
  const Machine& node = get_follower();
  get_network().set_partitioned(get_leader().address, node.address, true);
  expect_stable_leader(node);
  EXPECT_TRUE(get_node_status(node).is_relayed());
}

TEST_F(FailoverTest, LeadershipSettlesUnderEachOneWayPartition) {
  start_cluster();
  for (const bool is_outgoing : {true, false}) {
    const auto block_link = [&](const Machine& peer) {
      const std::string& leader_address = get_leader().address;
      get_network().set_blocked(is_outgoing ? leader_address : peer.address,
                                is_outgoing ? peer.address : leader_address, true);
    };
    const Machine& node = get_follower();
    block_link(node);
    expect_stable_leader(node);
    get_network().heal_partitions();
    const Machine& leader = get_leader();
    std::ranges::for_each(get_cluster().get_tables(), block_link);
    expect_stable_leader(leader);
    get_network().heal_partitions();
    run_for(2s);
  }
}

TEST_F(FailoverTest, BacklogOfFortyNodesDrainsAfterOneElection) {
  constexpr int kCommitsPerNode = 2000;
  ClusterOptions options = get_default_options();
  options.node_count = 40;
  start_cluster(options, /*has_workload=*/false);
  const std::uint64_t epoch = get_monitor().get_leader_epoch();
  std::vector<Database> databases;
  for (const Machine& node : get_cluster().get_nodes()) databases.push_back(connect_client(node));
  run_for(100ms);
  Machine& old_leader = get_leader();
  old_leader.host->set_paused(true);
  const auto counts = std::make_shared<std::map<std::string_view, std::size_t>>();
  for (const Database& database : databases) {
    for (int count = 0; count < kCommitsPerNode; ++count) {
      const Transaction transaction = database.begin(10s);
      require_value(transaction.add("counter", 1));
      transaction.commit().then([counts](const Result<Version>& result) { ++(*counts)[get_result_name(result)]; });
    }
  }
  run_for(100ms);
  get_cluster().kill_process(old_leader);

  const std::size_t commit_count = databases.size() * kCommitsPerNode;
  for (const Duration deadline = get_time() + 10s; (*counts)["success"] < commit_count; run_for(1ms)) {
    ASSERT_LT(get_time(), deadline) << testing::PrintToString(*counts);
    if (&get_leader() == &old_leader) continue;
    proto::NodeStatus status = get_node_status(get_leader());
    EXPECT_LE((*status.mutable_counters())["leader_waiting_requests"], options.node.leader.total_credit_count);
  }
  EXPECT_EQ(get_counter(databases.front(), "counter"), commit_count);
  EXPECT_LE(get_monitor().get_leader_epoch(), epoch + 2);
}

TEST_F(FailoverTest, CommitsResumeAfterEachMachineDisappearsSilently) {
  start_cluster();
  for (int round = 0; round < 3; ++round) {
    const std::array machines{&get_leader(), &get_table(0), &get_follower()};
    const Database database = connect_client(get_follower());
    require_value(wait_for(set_value(database, "item", "before")));
    get_cluster().cut_power(*machines.at(round));
    const Duration start_time = get_time();

    EXPECT_TRUE(is_success(wait_for(set_value(database, "item", "after"))));
    EXPECT_EQ(get_value(database, "item"), "after");
    EXPECT_LT(get_time() - start_time, 10s);
    get_cluster().start_process(*machines.at(round));
    run_for(1s);
  }
}

TEST_F(FailoverTest, CallEndsAtDeadlineWhenAllNodesDisappearSilently) {
  start_cluster();
  const Database database = connect_client(get_follower());
  require_value(wait_for(set_value(database, "item", "before")));
  for (Machine& node : get_cluster().get_nodes()) get_cluster().cut_power(node);
  const Duration start_time = get_time();
  EXPECT_EQ(get_result_name(wait_for(set_value(database, "item", "after"))), "unknown_outcome");
  EXPECT_LT(get_time() - start_time, 10s + 100ms);
}

// Protocol logic has no wall clock, so a step of it has no effect. This steps the monotonic clock instead, and each
// restarted process has an unrelated clock, which may be far behind.
TEST_F(FailoverTest, ClockJumpsKeepVersionsIncreasingAndOutcomesStored) {
  start_cluster();
  const Database database = connect_client(get_follower());
  const Transaction transaction = database.begin();
  require_value(transaction.set("item", "value"));
  const Version first_version = require_value(wait_for(transaction.commit({"actor", 1})));
  Version version = first_version;
  for (int round = 0; round < 3; ++round) {
    std::array{&get_leader(), &get_follower(), &get_table(0)}.at(round)->host->advance_clock(1h);
    EXPECT_LT(version, expect_commit());
    Machine& leader = get_leader();
    get_cluster().kill_process(leader);
    const Version next_version = expect_commit();
    EXPECT_LT(std::exchange(version, next_version), next_version);
    get_cluster().start_process(leader);
    run_for(1s);
  }
  EXPECT_EQ(require_value(wait_for(database.get_outcome("actor", 1))).version, first_version);
}

}  // namespace
}  // namespace tillerkv::simulation
