#include "cli/admin/diagnosis.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/topology.h"

namespace tillerkv::cli {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;

ClusterState make_healthy_state() {
  ClusterState state{.cluster_id = "test"};
  std::vector<proto::Server> servers;
  for (const char* name : {"a", "b", "c"}) {
    servers.emplace_back().set_name(name);
    TableState& table = state.tables[name] = {fmt::format("{}:1", name), proto::LogStatus(), proto::ShardStatus()};
    table.log->set_is_verified(true);
    proto::ShardReport& report = *table.shard->add_shards();
    report.set_end(std::string(kKeySpaceEnd));
    report.set_readable_from(1);
  }
  state.topology = create_initial_topology(servers, 3);
  proto::NodeStatus& node = *state.nodes["node:1"];
  node.set_role("leader");
  node.set_epoch(2);
  node.set_leader_address("node:1");
  return state;
}

TEST(DiagnosisTest, ReportsNoProblemForHealthyCluster) {
  const ClusterState state = make_healthy_state();
  EXPECT_THAT(list_problems(state), testing::IsEmpty());
  EXPECT_EQ(get_failure_tolerance(state).log_replica_count, 1);
  EXPECT_EQ(get_failure_tolerance(state).shard_replica_count, 2);
}

TEST(DiagnosisTest, DoesNotCountStalledLogReplica) {
  ClusterState state = make_healthy_state();
  state.tables["b"].log->set_sync_pending_ms(5000);
  EXPECT_THAT(list_problems(state), testing::ElementsAre(HasSubstr("table b has a stalled disk")));
  EXPECT_EQ(get_failure_tolerance(state).log_replica_count, 0);
}

TEST(DiagnosisTest, DoesNotCountLaggingLogReplica) {
  ClusterState state = make_healthy_state();
  state.tables["b"].log->set_lag_ms(kMaxLogLagMs - 1);
  EXPECT_THAT(list_problems(state), testing::IsEmpty());
  state.tables["b"].log->set_lag_ms(kMaxLogLagMs);
  EXPECT_THAT(list_problems(state), testing::ElementsAre(HasSubstr("table b has a lagging log")));
  EXPECT_EQ(get_failure_tolerance(state).log_replica_count, 0);
}

TEST(DiagnosisTest, ReportsShardReplicaThatCatchesUp) {
  ClusterState state = make_healthy_state();
  state.tables["b"].shard->mutable_announced_point()->set_index(kMaxApplyLagRecords + 1);
  EXPECT_THAT(list_problems(state), testing::ElementsAre(HasSubstr("table b serves no current reads")));
}

TEST(DiagnosisTest, SuggestsTrustingIntactDiskWithoutQuorum) {
  ClusterState state = make_healthy_state();
  state.tables["a"].log->set_is_verified(false);
  state.tables["a"].log->set_has_lost_state(true);
  state.tables["b"].log->set_is_verified(false);
  state.tables["c"] = TableState();
  EXPECT_THAT(list_problems(state), Contains(AllOf(HasSubstr("Start c."), HasSubstr("tillerkv trust b:1"))));
}

TEST(DiagnosisTest, CountsReplicaWithFullDiskAsReadableWhileItIsCurrent) {
  ClusterState state = make_healthy_state();
  for (auto& [name, table] : state.tables) {
    table.shard->mutable_error()->set_code(static_cast<std::uint32_t>(ErrorCode::out_of_space));
    table.shard->mutable_announced_point()->set_version(7);
  }
  EXPECT_THAT(list_problems(state), Contains(AllOf(HasSubstr("no readable replica"), HasSubstr("on a, b, c"))));
  state.tables["b"].shard->mutable_applied_point()->set_version(7);
  EXPECT_THAT(list_problems(state), testing::Each(HasSubstr("out_of_space")));
  EXPECT_EQ(get_failure_tolerance(state).shard_replica_count, 0);
}

TEST(DiagnosisTest, IgnoresDeposedLeader) {
  ClusterState state = make_healthy_state();
  state.nodes["node:2"] = state.nodes["node:1"];
  state.nodes["node:2"]->set_epoch(3);
  EXPECT_EQ(find_leader(state), "node:2");
}

}  // namespace
}  // namespace tillerkv::cli
