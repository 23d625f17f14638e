#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using proto::Message;

// Runs without the workload, so that all frames from kClientAddress belong to the client under test.
class NodeSelectionTest : public Scenario {
 protected:
  // Connects `database_` to `node_`, which is not the leader.
  void start_client(ClusterOptions options = get_default_options()) {
    start_cluster(std::move(options), /*has_workload=*/false);
    node_ = &get_follower();
    database_ = connect_client(*node_);
    require_value(wait_for(set_value(*database_, "item", "value")));
    require_value(wait_for(read_stale_snapshot()));
    run_for(2s);
    intercept_frames(FrameAction::deliver, [this](const SimulatedFrame& frame) {
      if (frame.source_address == kClientAddress) ++frame_counts_[frame.get_type()];
      return false;
    });
  }

  void cut_from_tables(const Machine& node) {
    for (const Machine& table : get_cluster().get_tables()) {
      get_network().set_partitioned(node.address, table.address, true);
    }
  }

  void cut_from_nodes(const Machine& node) {
    for (const Machine& other : get_cluster().get_nodes()) {
      get_network().set_partitioned(node.address, other.address, true);
    }
  }

  Future<Snapshot> read_stale_snapshot(Duration timeout = 30s) {
    return database_->snapshot({.allow_stale = true, .timeout = timeout});
  }

  // Unlike a snapshot's read, it is never hedged.
  Future<std::optional<std::string>> start_transaction(Duration timeout = 30s) {
    return database_->begin({.allow_stale = true, .timeout = timeout}).get("item");
  }

  template <typename T>
  void expect_success_within(Duration limit, Future<T> future) {
    const Duration start_time = get_time();
    EXPECT_TRUE(is_success(wait_for(std::move(future))));
    EXPECT_LT(to_milliseconds(get_time() - start_time), to_milliseconds(limit));
  }

  // The first connection is no move.
  std::uint64_t get_move_count() { return database_->get_statistics().connection_count - 1; }

  Machine* node_ = nullptr;
  std::optional<Database> database_;
  std::map<Message::BodyCase, int> frame_counts_;
};

TEST_F(NodeSelectionTest, ReadLeavesNodeThatIsCutOffFromTables) {
  start_client();
  cut_from_tables(*node_);
  expect_success_within(750ms, start_transaction());
}

TEST_F(NodeSelectionTest, SnapshotsContinueWhileClientLeavesNodeThatIsCutOff) {
  start_client();
  cut_from_tables(*node_);
  for (int count = 0; count < 200; ++count, run_for(5ms)) {
    expect_success_within(750ms, read_stale_snapshot());
  }
  EXPECT_EQ(get_move_count(), 1);
}

TEST_F(NodeSelectionTest, CommitLeavesNodeThatIsCutOffFromNodes) {
  start_client();
  cut_from_nodes(*node_);
  const Transaction transaction = database_->begin({.allow_stale = true});
  require_value(transaction.add("counter", 1));
  expect_success_within(1s, transaction.commit());

  get_network().heal_partitions();
  run_for(2s);
  EXPECT_EQ(get_counter(*database_, "counter"), 1);
}

TEST_F(NodeSelectionTest, ReadSkipsOtherNodesThatAreCutOff) {
  ClusterOptions options = get_default_options();
  options.node_count = 4;
  start_client(options);
  for (const Machine& node : get_cluster().get_nodes()) {
    if (&node != &get_leader()) cut_from_tables(node);
  }
  expect_success_within(1200ms, start_transaction());
  EXPECT_EQ(get_move_count(), 1);
}

TEST_F(NodeSelectionTest, CallsWithShortTimeoutsLeaveNodeThatIsCutOff) {
  start_client();
  cut_from_tables(*node_);
  const Duration deadline = get_time() + 1s;
  while (!wait_for(start_transaction(50ms))) ASSERT_LT(get_time(), deadline);
}

TEST_F(NodeSelectionTest, ReadLeavesNodeThatIsCutOffDuringLeaderOutage) {
  start_client();
  for (const int index : {0, 1}) get_table(index).host->set_paused(true);
  const Future<Version> commit = set_value(*database_, "item", "other");
  run_for(8s);
  cut_from_tables(*node_);
  expect_success_within(750ms, start_transaction());
}

TEST_F(NodeSelectionTest, ReturnsToFirstNodeOnlyAfterItsPartitionEnds) {
  start_client();
  cut_from_tables(*node_);
  require_value(wait_for(start_transaction()));
  for (int count = 0; count < 700; ++count, run_for(100ms)) expect_success_within(50ms, start_transaction());
  EXPECT_EQ(get_move_count(), 1);

  get_network().heal_partitions();
  run_for(8s);
  EXPECT_EQ(get_move_count(), 2);
}

TEST_F(NodeSelectionTest, NodeInMinorityPartitionKeepsListingOtherNodes) {
  start_client();
  for (const Machine* machine : get_cluster().get_machines()) {
    if (machine == node_ || machine == &get_table(0)) continue;
    get_network().set_partitioned(machine->address, node_->address, true);
    get_network().set_partitioned(machine->address, get_table(0).address, true);
  }
  intercept_frames(FrameAction::deliver, [this](const SimulatedFrame& frame) {
    if (frame.source_address == node_->address && frame.get_type() == Message::kNodeList) {
      EXPECT_EQ(frame.decode_message().node_list().addresses_size(), get_cluster().get_nodes().size());
    }
    return false;
  });
  run_for(6s);
  expect_success_within(1s, set_value(*database_, "item", "other"));
}

TEST_F(NodeSelectionTest, StaysAndLimitsTrafficWhileAllNodesAreCutOff) {
  constexpr int kRequestCount = 100;
  start_client();
  for (const Machine& node : get_cluster().get_nodes()) cut_from_tables(node);
  std::vector<Future<Snapshot>> snapshots;
  for (int count = 0; count < kRequestCount; ++count) {
    snapshots.push_back(read_stale_snapshot());
    snapshots.push_back(database_->snapshot());
  }
  run_for(20s);

  EXPECT_EQ(get_move_count(), 0);
  // Each of the two checks has 4 fast rounds, and then slows to one in 1.6 s. A node holds a read for 2 s. Up to 3
  // hedges occur before the silence that they need exceeds the interval of the keepalives, and then one in 10 s.
  EXPECT_LE(frame_counts_[Message::kHello], 2 * 17 + 5);
  EXPECT_LE(frame_counts_[Message::kReadRequest], (10 + 5) * kRequestCount + 2 * 17);
  EXPECT_LE(frame_counts_[Message::kCommitRequest], 2 * kRequestCount + 2 * 17);
  get_network().heal_partitions();
  for (Future<Snapshot>& snapshot : snapshots) require_value(wait_for(std::move(snapshot)));
}

TEST_F(NodeSelectionTest, StaysWithNodeThatHasNoCredits) {
  ClusterOptions options = get_default_options();
  options.node.leader.total_credit_count = 30;
  start_client(options);
  // The leader receives the node's commits and answers none, as when it is throttled. Validations still pass.
  intercept_frames(FrameAction::postpone, [](const SimulatedFrame& frame) {
    return frame.service == Service::peer && frame.get_type() == Message::kCommitRequest &&
           frame.decode_message().commit_request().kind() == proto::CommitRequest::COMMIT;
  });
  std::vector<Future<Version>> writes;
  std::generate_n(std::back_inserter(writes), 100, [&] { return set_value(*database_, "item", "other"); });
  run_for(5s);

  EXPECT_EQ(frame_counts_[Message::kHello], 0);
  EXPECT_EQ(database_->get_statistics().resend_count, 0);
  release_frames();
  for (Future<Version>& write : writes) require_value(wait_for(std::move(write)));
}

TEST_F(NodeSelectionTest, StaysWithNodeThatDrainsBacklogOfReads) {
  start_client();
  require_value(wait_for(set_value(*database_, "item", std::string(10'000, 'x'))));
  const Snapshot snapshot = require_value(wait_for(read_stale_snapshot()));
  for (const Machine& table : get_cluster().get_tables())
    get_network().set_bandwidth(table.address, node_->address, 2e6);
  std::vector<Future<std::optional<std::string>>> reads;
  std::generate_n(std::back_inserter(reads), 600, [&] { return snapshot.get("item"); });
  const Duration start_time = get_time();
  for (auto& read : reads) require_value(wait_for(std::move(read)));

  EXPECT_GT(get_time() - start_time, 1s);
  EXPECT_EQ(frame_counts_[Message::kHello], 0);
}

TEST_F(NodeSelectionTest, ElectionOpensNoConnection) {
  start_client();
  get_leader().host->set_paused(true);
  require_value(wait_for(set_value(*database_, "item", "other")));
  run_for(2s);
  EXPECT_EQ(frame_counts_[Message::kHello], 0);
}

TEST_F(NodeSelectionTest, ExpiredShortTimeoutsKeepNode) {
  start_client();
  for (int count = 0; count < 20; ++count, run_for(300ms)) {
    for (Machine& table : get_cluster().get_tables()) table.host->set_paused(true);
    EXPECT_EQ(get_result_name(wait_for(read_stale_snapshot(10ms))), "timeout");
    for (Machine& table : get_cluster().get_tables()) table.host->set_paused(false);
  }
  EXPECT_EQ(frame_counts_[Message::kHello], 0);
}

}  // namespace
}  // namespace tillerkv::simulation
