// How clients, nodes and followers leave a peer that is silent, receives nothing, or is cut off.
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using proto::Message;

class PeerSelectionTest : public Scenario {
 protected:
  // Connects `database_` to `node_`, which is not the leader.
  void start_client(int node_count = 3, int table_count = 3, std::uint64_t max_apply_lag_bytes = 32 << 20) {
    ClusterOptions options = get_default_options();
    options.node_count = node_count;
    options.table_count = table_count;
    options.node.store.management.max_apply_lag_bytes = max_apply_lag_bytes;
    options.table.log.storage.segment_bytes = 4 << 20;
    start_cluster(options, /*has_workload=*/false);
    node_ = &get_follower();
    database_ = connect_client(*node_);
    measure_commit_stall(1s);
  }

  Future<Version> add_to_counter() {
    const Transaction transaction = database_->begin({.allow_stale = true});
    require_value(transaction.add("counter", 1));
    ++counter_;
    return transaction.commit();
  }

  template <typename T>
  std::int64_t measure_milliseconds(Future<T> future) {
    const Duration start_time = get_time();
    require_value(wait_for(std::move(future)));
    return to_milliseconds(get_time() - start_time);
  }

  // Returns the longest of consecutive transactions that read and write, in milliseconds.
  std::int64_t measure_commit_stall(Duration duration) {
    std::int64_t longest = 0;
    for (const Duration end_time = get_time() + duration; get_time() < end_time;) {
      const Transaction transaction = database_->begin({.allow_stale = true});
      const std::int64_t read_milliseconds = measure_milliseconds(transaction.get("item"));
      require_value(transaction.set("item", "value"));
      longest = std::max(longest, read_milliseconds + measure_milliseconds(transaction.commit()));
    }
    return longest;
  }

  void cut_from_servers(const Machine& node) {
    for (const Machine* other : get_cluster().get_machines())
      get_network().set_partitioned(node.address, other->address, true);
  }

  std::uint64_t get_move_count() { return database_->get_statistics().connection_count - 1; }

  const std::string client_address_{kClientAddress};
  Machine* node_ = nullptr;
  std::optional<Database> database_;
  std::int64_t counter_ = 0;
};

TEST_F(PeerSelectionTest, CommitLeavesPausedNodeWithin100Milliseconds) {
  start_client();
  node_->host->set_paused(true);
  EXPECT_LT(measure_milliseconds(add_to_counter()), 100);
  node_->host->set_paused(false);
  run_for(1s);
  EXPECT_EQ(get_counter(*database_, "counter"), counter_);
}

TEST_F(PeerSelectionTest, CommitLeavesConnectionThatDeliversOnlyFromNode) {
  start_client();
  get_network().set_blocked(client_address_, node_->address, true);
  EXPECT_LT(measure_milliseconds(add_to_counter()), 100);
}

TEST_F(PeerSelectionTest, ClientReconnectsToOnlyReachableNodeIfOneConnectionIsBlocked) {
  start_client();
  for (const Machine& node : get_cluster().get_nodes())
    get_network().set_blocked(client_address_, node.address, &node != node_);
  intercept_frames(FrameAction::hold, [this](const SimulatedFrame& frame) {
    return frame.source_address == client_address_ && frame.get_type() == Message::kCommitRequest &&
           !frame.decode_message().commit_request().is_repeated();
  });
  EXPECT_LT(measure_milliseconds(add_to_counter()), 100);
}

TEST_F(PeerSelectionTest, CommitDoesNotWaitAtIsolatedNodeAfterClientReturnsToFirstAddress) {
  start_client();
  get_cluster().kill_process(*node_);
  std::string second_address;
  intercept_frames(FrameAction::deliver, [&](const SimulatedFrame& frame) {
    if (frame.source_address == client_address_ && frame.get_type() == Message::kCommitRequest)
      second_address = frame.target_address;
    return false;
  });
  require_value(wait_for(add_to_counter()));
  release_frames();
  get_cluster().start_process(*node_);
  // The second node never forwards the commit, and serves every probe.
  intercept_frames(FrameAction::postpone, [&](const SimulatedFrame& frame) {
    return frame.source_address == second_address && frame.get_type() == Message::kCommitRequest &&
           frame.decode_message().commit_request().kind() == proto::CommitRequest::COMMIT;
  });
  Future<Version> commit = add_to_counter();
  wait_until([&] { return get_move_count() == 2; });
  ASSERT_FALSE(commit.await_ready());

  EXPECT_LT(measure_milliseconds(std::move(commit)), 20);
  release_frames();
  EXPECT_EQ(get_counter(*database_, "counter"), counter_);
}

TEST_F(PeerSelectionTest, SnapshotFindsOnlyNodeOfFortyThatReachesTables) {
  start_client(40);
  for (const Machine& node : get_cluster().get_nodes()) {
    for (const Machine& table : get_cluster().get_tables())
      get_network().set_partitioned(node.address, table.address, &node != &get_leader());
  }
  EXPECT_LT(measure_milliseconds(database_->snapshot({.allow_stale = true})), 500);
}

TEST_F(PeerSelectionTest, SnapshotFindsOnlyNodeOfFortyThatClientReaches) {
  start_client(40);
  for (const Machine& node : get_cluster().get_nodes())
    get_network().set_partitioned(client_address_, node.address, &node != &get_leader());
  EXPECT_LT(measure_milliseconds(database_->snapshot({.allow_stale = true})), 200);
}

TEST_F(PeerSelectionTest, StrictSnapshotLeavesIsolatedNode) {
  start_client();
  cut_from_servers(*node_);
  EXPECT_LT(measure_milliseconds(database_->snapshot()), 500);
}

TEST_F(PeerSelectionTest, NodeRelaysBeforeItsClientsLeave) {
  start_client();
  for (const bool is_outgoing : {true, false}) {
    const std::string& leader_address = get_leader().address;
    get_network().set_blocked(is_outgoing ? node_->address : leader_address,
                              is_outgoing ? leader_address : node_->address, true);
    EXPECT_LT(measure_commit_stall(2s), 300);
    EXPECT_TRUE(get_node_status(*node_).is_relayed());
    get_network().heal_partitions();
    EXPECT_LT(measure_commit_stall(2s), 20);
    EXPECT_FALSE(get_node_status(*node_).is_relayed());
  }
  EXPECT_EQ(get_move_count(), 0);
}

TEST_F(PeerSelectionTest, LargeCommitsOverSlowLinkKeepNode) {
  start_client();
  get_network().set_bandwidth(client_address_, node_->address, 500e3);
  std::vector<Future<Version>> commits;
  std::generate_n(std::back_inserter(commits), 100,
                  [&] { return set_value(*database_, "item", std::string(10'000, 'x')); });
  for (Future<Version>& commit : commits) require_value(wait_for(std::move(commit)));
  EXPECT_EQ(database_->get_statistics().resend_count, 0);
}

TEST_F(PeerSelectionTest, PeersThatOweNoReplyAreNotProbed) {
  start_client(5, 6);
  run_for(2s);
  std::map<Service, int> probe_counts_by_service;
  intercept_frames(FrameAction::deliver, [&](const SimulatedFrame& frame) {
    const Message message = frame.decode_message();
    const bool is_probe = message.has_read_request() || (message.has_ping() && !message.ping().is_reply());
    probe_counts_by_service[frame.service] += is_probe;
    return false;
  });
  run_for(5s);
  release_frames();
  EXPECT_EQ(probe_counts_by_service[Service::client], 0);
  EXPECT_EQ(probe_counts_by_service[Service::shard], 0);
  // Each node measures its round trip to the leader once a second.
  EXPECT_LE(probe_counts_by_service[Service::peer], 5 * 5);
}

TEST_F(PeerSelectionTest, CommitsDoNotWaitForSilentShardReplicas) {
  start_client(3, 3, /*max_apply_lag_bytes=*/100'000);
  intercept_frames(FrameAction::hold, [this](const SimulatedFrame& frame) {
    return frame.service == Service::shard && frame.source_address.starts_with("table") &&
           frame.source_address != get_table(0).address;
  });
  for (int count = 0; count < 300; ++count, run_for(2ms)) {
    ASSERT_LT(measure_milliseconds(set_value(*database_, "item", std::string(1000, 'x'))), 20) << count;
  }
}

TEST_F(PeerSelectionTest, EachTableFaultStallsCommitsForLessThan20Milliseconds) {
  start_client(3, 6);
  for (int index = 0; index < 6; ++index) {
    Machine& table = get_table(index);
    table.host->set_paused(true);
    EXPECT_LT(measure_commit_stall(300ms), 20) << "paused " << table.name;
    for (int round = 0; round < 6; ++round) {
      table.host->set_paused(false);
      EXPECT_LT(measure_commit_stall(5ms), 20) << "slow " << table.name;
      table.host->set_paused(true);
      EXPECT_LT(measure_commit_stall(45ms), 20) << "slow " << table.name;
    }
    table.host->set_paused(false);
    EXPECT_LT(measure_commit_stall(500ms), 20) << "resumed " << table.name;
    get_cluster().kill_process(table);
    EXPECT_LT(measure_commit_stall(300ms), 20) << "killed " << table.name;
    get_cluster().start_process(table);
    EXPECT_LT(measure_commit_stall(1s), 20) << "restarted " << table.name;
  }
}

TEST_F(PeerSelectionTest, ClientWithOneAddressLeavesNodeThatPausesAfterFirstReply) {
  start_client();
  for (const Duration connect_delay : {0ms, 20ms, 100ms}) {
    get_cluster().kill_process(*node_);
    get_cluster().start_process(*node_);
    run_for(connect_delay);
    database_ = connect_client(*node_, /*has_one_address=*/true);
    require_value(wait_for(add_to_counter()));
    node_->host->set_paused(true);
    EXPECT_LT(measure_milliseconds(add_to_counter()), 100) << connect_delay;
  }
  node_->host->set_paused(false);
}

}  // namespace
}  // namespace tillerkv::simulation
