// Raising the cluster version under load. These tests link tests/compatibility/next_release.cpp, which supports
// version 5.
#include "protocol/log_record.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

constexpr ClusterVersion kNextVersion = kClusterVersion5 + 1;

bool has_record_of_next_version(const SimulatedFrame& frame) {
  return has_records(frame) &&
         require_value(LogRecord::parse(*frame.decode_message().append_request().records().rbegin()))
                 ->get_header()
                 .cluster_version == kNextVersion;
}

class ClusterUpgradeTest : public Scenario {
 protected:
  using PendingResult = std::shared_ptr<std::optional<Result<void>>>;

  PendingResult start_upgrade(ClusterVersion version) {
    proto::AdminRequest request;
    request.set_raise_cluster_version(version);
    auto result = std::make_shared<std::optional<Result<void>>>();
    get_monitor().send_admin_request(get_leader(), request, [result](const Result<void>& reply) { *result = reply; });
    return result;
  }

  Result<void> upgrade_cluster(ClusterVersion version = kNextVersion) {
    const PendingResult result = start_upgrade(version);
    wait_until([&] { return result->has_value(); });
    return **result;
  }
};

TEST_F(ClusterUpgradeTest, RefusesUnsupportedVersionAbsentTableServerAndLowerVersion) {
  start_cluster();
  EXPECT_THAT(upgrade_cluster(kNextVersion + 1).error().message, testing::HasSubstr("at most cluster version 6"));
  get_cluster().kill_process(get_table(1));
  run_for(500ms);
  EXPECT_THAT(upgrade_cluster().error().message, testing::HasSubstr(get_table(1).name));
  get_cluster().start_process(get_table(1));
  run_for(1s);
  EXPECT_TRUE(is_success(upgrade_cluster()));
  EXPECT_TRUE(is_success(upgrade_cluster()));
  EXPECT_EQ(get_result_name(upgrade_cluster(kMinClusterVersion)), "invalid_argument");
}

TEST_F(ClusterUpgradeTest, RefusesServerThatSupportsOnlyVersion3) {
  struct Peer : ConnectionHandler {
    void handle_frame(std::string_view payload) override { received_bytes += payload; }
    void handle_close(const Error& /*error*/) override {}

    std::string received_bytes;
  };
  start_cluster();
  for (const ClusterVersion version : {kMinClusterVersion, kClusterVersion4}) {
    SimulatedHost host(get_network(), "peer:1");
    Peer peer;
    const std::unique_ptr<Connection> connection = host.create_loop("peer").connect(get_table(0).address, Service::log);
    connection->set_handler(peer);
    proto::Message message;
    message.mutable_hello()->set_cluster_id(std::string(kClusterId));
    message.mutable_hello()->set_address(host.get_address());
    message.mutable_hello()->set_max_cluster_version(version);
    connection->send_frame(message);
    run_for(100ms);
    EXPECT_EQ(peer.received_bytes.contains("run `tillerkv upgrade` first"), version == kMinClusterVersion);
  }
}

// The parameter is the number of log members that receive the record before the leader dies.
class InterruptedUpgradeTest : public ClusterUpgradeTest, public testing::WithParamInterface<int> {};

TEST_P(InterruptedUpgradeTest, RepetitionCompletesItAndItSurvivesPowerLoss) {
  start_cluster();
  const auto is_sent = std::make_shared<bool>();
  intercept_frames(FrameAction::drop, [this, is_sent](const SimulatedFrame& frame) {
    if (!has_record_of_next_version(frame)) return false;
    *is_sent = true;
    return std::ranges::count(get_cluster().get_tables().begin() + GetParam(), get_cluster().get_tables().end(),
                              frame.target_address, &Machine::address) != 0;
  });
  start_upgrade(kNextVersion);
  wait_until([&] { return *is_sent; });
  run_for(2ms);
  Machine& old_leader = get_leader();
  get_cluster().kill_process(old_leader, CrashMode::silent);
  run_for(1ms);
  release_frames();
  expect_commit();
  run_for(1s);
  if (GetParam() != 1) EXPECT_EQ(get_cluster_version(get_monitor().get_topology()) == kNextVersion, GetParam() >= 2);

  ASSERT_TRUE(is_success(upgrade_cluster()));
  for (Machine* machine : get_cluster().get_machines()) get_cluster().cut_power(*machine);
  for (Machine* machine : get_cluster().get_machines()) get_cluster().start_process(*machine);
  expect_commit();

  EXPECT_EQ(get_cluster_version(get_monitor().get_topology()), kNextVersion);
}

INSTANTIATE_TEST_SUITE_P(ReceiverCounts, InterruptedUpgradeTest, testing::Range(0, 4));

}  // namespace
}  // namespace tillerkv::simulation
