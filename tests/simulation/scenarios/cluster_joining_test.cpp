// A process joins only the cluster with its ID, although others have the same name and know its address.
#include <gtest/gtest-spi.h>

#include "protocol/cluster_id.h"
#include "tests/simulation/scenarios/identity_fixture.h"

namespace tillerkv::simulation {
namespace {

constexpr std::uint64_t kSecondInstanceId = std::uint64_t{1} << 63;

// Tables 0 to 2 hold the log of the first cluster, which keeps running.
class ClusterJoiningTest : public IdentityTest {
 protected:
  void SetUp() override {
    start_idle_cluster(4, 3);
    skip_final_checks();
    write_item("first");
    run_for(1s);
    // Every client has the addresses of all nodes.
    for (const int index : {1, 2})
      get_network().set_partitioned(std::string(kClientAddress), get_node(index).address, true);
  }

  std::string read_first_cluster() {
    get_cluster().kill_process(get_node());
    get_network().heal_partitions();
    return read_item(connect_client(get_node(1)));
  }

  // Stops node 0, and gives it and the tables with `indexes` a new cluster ID, and only those as seeds. Returns their
  // first topology.
  proto::Topology configure_cluster(std::initializer_list<int> indexes, std::uint64_t instance_id = kSecondInstanceId) {
    get_cluster().kill_process(get_node());
    get_node().table_addresses.clear();
    if (!copies_cluster_id_) {
      get_node().cluster_id = format_cluster_id(kClusterName, std::max(instance_id, kProvisionalInstanceId));
    }
    std::vector<proto::Server> servers;
    for (const int index : indexes) {
      servers.emplace_back().set_name(get_table(index).name);
      servers.back().set_address(get_node().table_addresses.emplace_back(get_table(index).address));
    }
    for (const int index : indexes) {
      get_cluster().cut_power(get_table(index));
      get_cluster().replace_disk(get_table(index), {});
      get_table(index).table_addresses = get_node().table_addresses;
      get_table(index).cluster_id = get_node().cluster_id;
    }
    proto::Topology topology = create_initial_topology(servers, static_cast<int>(servers.size()));
    topology.set_instance_id(instance_id);
    return topology;
  }

  Future<proto::Message> initialize_table(std::string_view name, const proto::Topology& topology) {
    proto::Message request;
    *request.mutable_initialize_request()->mutable_topology() = topology;
    return send_request(*get_cluster().find_machine(name), request);
  }

  void create_cluster(std::initializer_list<int> indexes, std::uint64_t instance_id = kSecondInstanceId) {
    const proto::Topology topology = configure_cluster(indexes, instance_id);
    start_tables(indexes);
    get_cluster().start_process(get_node());
    run_for(5s);
    for (const std::string& name : topology.log_members()) require_value(wait_for(initialize_table(name, topology)));
  }

  // Node 0 of a second cluster restarts before its table servers, with a server of the first one as a further seed.
  void restart_with_leftover_seed(std::initializer_list<int> indexes = {4, 5, 6}, int seed_index = 0) {
    create_cluster(indexes);
    write_item("second");
    kill_tables(indexes);
    get_cluster().kill_process(get_node());
    get_node().table_addresses.push_back(get_table(seed_index).address);
    get_cluster().start_process(get_node());
    run_for(5s);
  }

  // The first cluster drains tables 0 and 1, and the second one consists of the tables with `indexes`.
  void restart_with_reused_seeds(std::initializer_list<int> indexes) {
    start_tables({4});
    run_for(3s);
    for (const int index : {0, 1}) drain_table(index);
    restart_with_leftover_seed(indexes, /*seed_index=*/2);
    start_tables(indexes);
    run_for(8s);
  }

  void expect_separate_clusters(std::initializer_list<int> indexes) {
    const int server_count = get_monitor().get_topology().servers_size();
    create_cluster(indexes);
    ASSERT_EQ(read_item(), "absent");
    write_item("second");

    kill_tables(indexes);
    get_cluster().kill_process(get_node());
    get_cluster().start_process(get_node());
    run_for(5s);
    start_tables(indexes);
    EXPECT_EQ(read_item(), "second");
    EXPECT_EQ(get_node_status(get_node()).topology().servers_size(), indexes.size());
    EXPECT_EQ(read_first_cluster(), "first");
    EXPECT_EQ(get_node_status(get_node(1)).topology().servers_size(), server_count);
  }

  bool copies_cluster_id_ = false;
};

class CopiedClusterIdTest : public ClusterJoiningTest {
 protected:
  CopiedClusterIdTest() { copies_cluster_id_ = true; }
};

TEST_F(CopiedClusterIdTest, EarlierClusterCapturesNoNodeAtKnownAddress) { expect_separate_clusters({4, 5, 6}); }

TEST_F(CopiedClusterIdTest, EarlierClusterCapturesNoServerAtDrainedAddress) {
  drain_table(0);
  expect_separate_clusters({0, 5, 6});
}

TEST_F(CopiedClusterIdTest, EarlierClusterCapturesNoServerWithNameAndAddressOfMember) {
  expect_separate_clusters({0, 5, 6});
}

// The node has the input of NodeJoinsDespiteUnrecordedSeed: no seed runs, and a cluster with its ID has drained all of
// them but one.
TEST_F(CopiedClusterIdTest, EarlierClusterCapturesNoNodeWithOneUnrecordedSeed) {
  start_tables({4});
  run_for(3s);
  for (const int index : {0, 1}) drain_table(index);
  expect_separate_clusters({0, 1, 6});
}

TEST_F(ClusterJoiningTest, EarlierClusterCapturesNoNodeAtKnownAddress) { expect_separate_clusters({4, 5, 6}); }

TEST_F(ClusterJoiningTest, EarlierClusterCapturesNoServerAtDrainedAddress) {
  drain_table(0);
  expect_separate_clusters({0, 5, 6});
}

TEST_F(ClusterJoiningTest, EarlierClusterCapturesNoServerWithNameAndAddressOfMember) {
  expect_separate_clusters({0, 5, 6});
}

TEST_F(ClusterJoiningTest, NodeWithoutClusterForwardsNoCommitToEarlierCluster) {
  configure_cluster({4, 5, 6});
  get_cluster().start_process(get_node());
  run_for(5s);
  const Database database = connect_client(get_node());
  EXPECT_FALSE(wait_for(set_value(database, "item", "second")));
  database.close();
  EXPECT_EQ(read_first_cluster(), "first");
}

TEST_F(ClusterJoiningTest, EarlierClusterCapturesNoNodeWhoseSilentSeedsWereAllItsOwn) {
  drain_table(0);
  create_cluster({0});
  write_item("second");
  kill_tables({0});
  get_cluster().kill_process(get_node());
  get_cluster().start_process(get_node());
  run_for(5s);
  EXPECT_NE(read_item(), "first");
  kill_nodes();
  start_nodes();
  run_for(5s);
  EXPECT_NE(read_item(), "first");
  start_tables({0});
  EXPECT_EQ(read_item(), "second");
  EXPECT_EQ(read_first_cluster(), "first");
}

TEST_F(ClusterJoiningTest, NodeIgnoresIntroductionByEarlierCluster) {
  drain_table(0);
  const proto::Topology topology = configure_cluster({0});
  kill_nodes();
  get_cluster().start_process(get_node());
  run_for(5s);
  EXPECT_EQ(get_node_status(get_node()).leader_address(), "");
  get_cluster().start_process(get_node(1));
  start_tables({0});
  run_for(50ms);
  require_value(wait_for(initialize_table(get_table(0).name, topology)));
  EXPECT_EQ(read_item(), "absent");
  EXPECT_EQ(read_first_cluster(), "first");
}

TEST_F(ClusterJoiningTest, EarlierClusterCapturesNoNodeThroughItsOnlyRunningSeed) {
  restart_with_leftover_seed();
  EXPECT_EQ(read_item(), "no_leader");
  start_tables({4, 5, 6});
  EXPECT_EQ(read_item(), "second");
}

TEST_F(ClusterJoiningTest, NodeWithLeftoverSeedWaitsForInitialization) {
  const proto::Topology topology = configure_cluster({4, 5, 6});
  start_tables({4, 5, 6});
  run_for(1s);
  get_node().table_addresses.push_back(get_table(0).address);
  get_cluster().start_process(get_node());
  run_for(5s);
  for (const std::string& name : topology.log_members()) require_value(wait_for(initialize_table(name, topology)));
  EXPECT_EQ(read_item(), "absent");
}

TEST_F(ClusterJoiningTest, NodeJoinsItsClusterThroughMinorityOfSeeds) {
  create_cluster({4});
  write_item("second");
  kill_tables({4});
  get_cluster().kill_process(get_node());
  for (const int index : {0, 1}) get_node().table_addresses.push_back(get_table(index).address);
  get_cluster().start_process(get_node());
  run_for(5s);
  start_tables({4});
  EXPECT_EQ(read_item(), "second");
}

TEST_F(ClusterJoiningTest, EarlierClusterCapturesNoNodeWithSomeOfItsFormerAddresses) {
  restart_with_reused_seeds({0, 1, 5});
  EXPECT_EQ(read_item(), "second");
}

TEST_F(ClusterJoiningTest, EarlierClusterCapturesNoNodeWithOnlyItsFormerAddresses) {
  restart_with_reused_seeds({0, 1});
  EXPECT_EQ(read_item(), "second");
}

TEST_F(ClusterJoiningTest, EarlierClusterCapturesNoNodeOfClusterThatItNeverReached) {
  drain_table(0);
  for (const int index : {1, 2}) get_network().set_partitioned(get_table(0).address, get_node(index).address, true);
  for (const int index : {1, 2, 3}) get_network().set_partitioned(get_table(0).address, get_table(index).address, true);
  create_cluster({0});
  write_item("second");
  kill_tables({0});
  get_cluster().kill_process(get_node());
  get_cluster().start_process(get_node());
  run_for(5s);
  EXPECT_EQ(read_item(), "no_leader");
}

TEST_F(ClusterJoiningTest, EarlierClusterCapturesNoEmptyServerWithNameAndSeedsOfMember) {
  const proto::Topology topology = configure_cluster({0});
  start_tables({0});
  run_for(5s);
  const Result<proto::Message> reply = wait_for(initialize_table(get_table(0).name, topology));
  const bool is_initialized = reply && reply->log_status().is_granted();
  EXPECT_TRUE(is_initialized);
}

// Tables 0 to 2 hold the log, and table 3 is a running server without a log.
class EmptyMemberSeedTest : public IdentityTest {
 protected:
  // Kills table 1, restarts table 2 on an empty disk with table `seed_index` as its seed, and trusts it.
  void trust_empty_member(int seed_index) {
    start_idle_cluster(4, 0);
    skip_final_checks();
    write_item("first");
    run_for(1s);
    kill_nodes();
    kill_tables({0, 1});
    get_cluster().cut_power(get_table(2));
    get_cluster().replace_disk(get_table(2), {});
    get_table(0).table_addresses = {get_table(3).address};
    get_table(2).table_addresses = {get_table(seed_index).address};
    start_tables({0});
    start_nodes();
    run_for(2s);
    start_tables({2});
    run_for(5s);
    proto::Message request;
    request.mutable_trust_request();
    require_value(wait_for(send_request(get_table(2), request)));
    run_for(5s);
  }
};

TEST_F(EmptyMemberSeedTest, TrustRestoresQuorumWithLogMemberAsSeed) {
  trust_empty_member(0);
  EXPECT_EQ(read_item(), "first");
}

TEST_F(EmptyMemberSeedTest, TrustRestoresQuorumWithSeedWithoutLog) {
  trust_empty_member(3);
  EXPECT_EQ(read_item(), "first");
}

// Tables 3 to 5 have replaced all seeds.
class ReplacedSeedsTest : public IdentityTest {
 protected:
  void SetUp() override {
    start_idle_cluster(3, 4);
    skip_final_checks();
    start_tables({3, 4, 5});
    run_for(3s);
    for (const int index : {0, 1, 2}) drain_table(index);
  }

  proto::NodeStatus restart_node() {
    get_cluster().kill_process(get_node());
    get_cluster().start_process(get_node());
    run_for(8s);
    return get_node_status(get_node());
  }
};

TEST_F(ReplacedSeedsTest, NodeJoinsDespiteEmptyServerAtFormerSeedAddress) {
  get_cluster().replace_disk(get_table(0), {});
  start_tables({0});
  run_for(3s);
  EXPECT_NE(restart_node().leader_address(), "");
}

// A node of another cluster with a copied ID has the same input until that seed answers.
TEST_F(ReplacedSeedsTest, NodeWithUnrecordedSeedJoinsOnceSomeSeedRuns) {
  ASSERT_NE(restart_node().leader_address(), "");
  get_node().table_addresses.front() = get_table(6).address;
  EXPECT_EQ(restart_node().leader_address(), "");
  get_table(6).table_addresses = {get_table(3).address};
  start_tables({6});
  run_for(8s);
  EXPECT_NE(get_node_status(get_node()).leader_address(), "");
}

// Expected to fail: joining on this input lets an earlier cluster with a copied ID capture the node.
TEST_F(ReplacedSeedsTest, ExpectedFailureNodeJoinsDespiteUnrecordedSeed) {
  ASSERT_NE(restart_node().leader_address(), "");
  get_node().table_addresses.front() = get_table(6).address;
  const std::string leader_address = restart_node().leader_address();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(leader_address, ""), "leader_address");
}

TEST_F(ReplacedSeedsTest, NodeStaysWhenMostOfItsDrainedSeedsAreReused) {
  get_node().table_addresses = {get_table(0).address, get_table(1).address, get_table(3).address};
  ASSERT_NE(restart_node().leader_address(), "");
  std::vector<proto::Server> servers;
  for (const int index : {0, 1}) {
    servers.emplace_back().set_name(get_table(index).name);
    servers.back().set_address(get_table(index).address);
    get_cluster().replace_disk(get_table(index), {});
    get_table(index).table_addresses = {get_table(0).address, get_table(1).address};
    get_table(index).cluster_id = format_cluster_id(kClusterName, kSecondInstanceId);
  }
  start_tables({0, 1});
  run_for(50ms);
  proto::Message request;
  proto::Topology& topology = *request.mutable_initialize_request()->mutable_topology();
  topology = create_initial_topology(servers, 2);
  topology.set_instance_id(kSecondInstanceId);
  for (const int index : {0, 1}) require_value(wait_for(send_request(get_table(index), request)));
  run_for(8s);
  EXPECT_EQ(read_item(connect_client(get_node(), /*has_one_address=*/true)), "absent");
  EXPECT_NE(restart_node().leader_address(), "");
}

TEST_F(ClusterJoiningTest, ProcessesJoinThroughSeedWithoutLogThatJoinsLater) {
  get_cluster().kill_process(get_node());
  get_node().table_addresses = get_table(5).table_addresses = {get_table(4).address};
  for (const int index : {0, 1, 2, 3})
    get_network().set_partitioned(get_table(4).address, get_table(index).address, true);
  start_tables({4, 5});
  get_cluster().start_process(get_node());
  run_for(500ms);
  get_network().heal_partitions();
  run_for(5s);
  EXPECT_NE(find_server(get_monitor().get_topology(), get_table(5).name), nullptr);
  EXPECT_NE(get_node_status(get_node()).leader_address(), "");
}

TEST_F(ClusterJoiningTest, NodeWhoseLogMembersBelongToLaterClusterRefusesClients) {
  kill_tables({3});
  create_cluster({0, 1, 2});
  write_item("second");
  run_for(2s);
  proto::Message request;
  request.mutable_read_request();
  EXPECT_EQ(get_result_name(wait_for(send_request(get_node(1), request))), "wrong_cluster");
}

TEST_F(ClusterJoiningTest, ClustersCreatedWithoutInstanceIdRefuseClientsOfEachOther) {
  create_cluster({4}, /*instance_id=*/0);
  const Database database = connect_client(get_node());
  require_value(wait_for(set_value(database, "item", "second")));
  run_for(5s);
  kill_tables({4});
  create_cluster({5}, /*instance_id=*/0);
  for (int count = 0; count < 5; ++count) write_item("third");

  EXPECT_EQ(read_item(), "third");
  get_network().heal_partitions();
  EXPECT_EQ(read_item(database), "wrong_cluster");
  EXPECT_EQ(get_node_status(get_node()).fork_reason(), "");
}

TEST_F(ClusterJoiningTest, ServerThatMissedGeneratedInstanceIdRejoins) {
  const proto::Topology topology = configure_cluster({4, 5, 6}, /*instance_id=*/0);
  start_tables({4, 5, 6});
  run_for(1s);
  for (const std::string& name : topology.log_members()) require_value(wait_for(initialize_table(name, topology)));
  run_for(2s);
  kill_tables({6});
  get_cluster().start_process(get_node());
  const Database database = connect_client(get_node());
  for (const int index : {4, 5}) trust_table(get_table(index));
  write_item("second");

  start_tables({6});
  run_for(3s);
  kill_tables({4});
  EXPECT_EQ(read_item(database), "second");
}

// Both histories begin with the same epoch.
TEST_F(ClusterJoiningTest, ForkByCopyFromBeforeFirstElectionIsDetected) {
  const proto::Topology topology = configure_cluster({4});
  start_tables({4});
  run_for(1s);
  require_value(wait_for(initialize_table(get_table(4).name, topology)));
  Machine& copy = copy_table(4);
  get_node().table_addresses.push_back(copy.address);
  copy.table_addresses.push_back(copy.address);
  for (Machine* table : {&get_table(4), &copy}) {
    get_cluster().kill_process(get_node());
    kill_tables({4});
    get_cluster().start_process(*table);
    get_cluster().start_process(get_node());
    write_item(table->address);
  }
  start_tables({4});
  run_for(3s);
  EXPECT_THAT(get_node_status(get_node()).fork_reason(), testing::HasSubstr("has forked"));
}

TEST_F(ClusterJoiningTest, InitializationIsRepeatableAfterPowerLossAtAnyTime) {
  for (Duration delay = 5ms; delay < 200ms; delay += 10ms) {
    proto::Topology topology = configure_cluster({4, 5, 6});
    for (const int index : {4, 5, 6}) get_table(index).disk.get_faults().sync_latency = {15ms, 15ms};
    start_tables({4, 5, 6});
    run_for(1s);
    std::vector<Future<proto::Message>> replies;
    for (const int index : {4, 5}) replies.push_back(initialize_table(get_table(index).name, topology));
    run_for(delay);
    for (const int index : {4, 5, 6}) get_cluster().cut_power(get_table(index));
    start_tables({4, 5, 6});
    run_for(2s);

    // As `tillerkv init` does, this generates another instance ID unless a server holds the record.
    proto::Message request;
    request.mutable_vote_request();
    const auto has_record = [&](int index) {
      return require_value(wait_for(send_request(get_table(index), request))).log_status().last_index() != 0;
    };
    if (!has_record(4) && !has_record(5)) topology.set_instance_id(kSecondInstanceId + 1);
    for (const std::string& name : topology.log_members()) require_value(wait_for(initialize_table(name, topology)));
    get_cluster().start_process(get_node());
    ASSERT_EQ(read_item(), "absent") << "delay_ms=" << to_milliseconds(delay);
  }
}

TEST_F(ClusterJoiningTest, InitializationAcceptsMemberThatHasVotedInFirstElection) {
  const proto::Topology topology = configure_cluster({4, 5, 6});
  start_tables({4, 5, 6});
  run_for(1s);
  intercept_frames(FrameAction::drop, [this](const SimulatedFrame& frame) {
    return frame.target_address == get_table(6).address && frame.get_type() == proto::Message::kAppendRequest;
  });
  for (const int index : {4, 5}) require_value(wait_for(initialize_table(get_table(index).name, topology)));
  get_cluster().start_process(get_node());
  run_for(2s);

  const proto::LogStatus status = require_value(wait_for(initialize_table(get_table(6).name, topology))).log_status();
  EXPECT_GT(status.promised_epoch(), 1);
  EXPECT_EQ(status.last_index(), 1);
  release_frames();
  write_item("second");
}

}  // namespace
}  // namespace tillerkv::simulation
