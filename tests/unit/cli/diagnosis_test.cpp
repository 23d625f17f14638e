#include "cli/admin/diagnosis.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "cli/admin/health_observer.h"
#include "protocol/conversions.h"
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

TEST(DiagnosisTest, ReportsDrainAndRebuildWhoseTargetsLackSpace) {
  ClusterState state = make_healthy_state();
  for (auto& [name, table] : state.tables) table.shard->mutable_shards(0)->set_size_bytes(100 << 20);
  state.topology.add_servers()->set_name("d");
  proto::ShardStatus& target = *(state.tables["d"] = {"d:1", proto::LogStatus(), proto::ShardStatus()}).shard;
  target.set_free_disk_bytes(150 << 20);
  EXPECT_THAT(list_problems(state), testing::IsEmpty());
  const auto is_reported = Contains(AllOf(HasSubstr("1 shard(s) cannot leave a"), HasSubstr("201 MiB free")));

  state.topology.mutable_servers(0)->set_is_draining(true);
  EXPECT_THAT(list_problems(state), is_reported);
  state.topology.mutable_servers(0)->set_is_draining(false);
  state.tables["a"].log = make_error(ErrorCode::timeout, "no reply");
  EXPECT_THAT(list_problems(state), is_reported);
  target.set_free_disk_bytes(250 << 20);
  EXPECT_THAT(list_problems(state), testing::Not(is_reported));
}

// `wait` must not return, or the operator may replace the disk of "c" too.
TEST(DiagnosisTest, ReportsHistoryOnOneReplica) {
  ClusterState state = make_healthy_state();
  state.tables["a"].shard->add_pins()->set_version(5);
  state.tables["a"].shard->mutable_shards(0)->set_readable_from(6);
  EXPECT_THAT(list_problems(state), testing::IsEmpty());
  state.tables["b"].shard->mutable_shards(0)->set_readable_from(9);
  ASSERT_EQ(list_problems(state).size(), 1);
  EXPECT_THAT(list_problems(state).front(), HasSubstr("only table c holds the version of an open snapshot"));
}

TEST(DiagnosisTest, ReportsRetainedVersionsOnOneReplica) {
  ClusterState state = make_healthy_state();
  const auto get_report = [&](const char* name) { return state.tables[name].shard->mutable_shards(0); };
  get_report("c")->set_has_full_history(true);
  EXPECT_THAT(list_problems(state), testing::IsEmpty());
  for (const char* name : {"a", "b"}) get_report(name)->set_readable_from(9);
  EXPECT_THAT(list_problems(state), testing::ElementsAre(HasSubstr("only table c holds all retained versions")));
  get_report("b")->set_has_full_history(true);
  EXPECT_THAT(list_problems(state), testing::IsEmpty());
}

TEST(DiagnosisTest, ReportsNodeThatDoesNotReachReadableShard) {
  ClusterState state = make_healthy_state();
  auto& counters = *state.nodes["node:1"]->mutable_counters();
  counters["shard_unreachable_seconds"] = 0;
  EXPECT_THAT(list_problems(state), testing::IsEmpty());
  counters["shard_unreachable_seconds"] = 1;
  EXPECT_THAT(list_problems(state), testing::ElementsAre(HasSubstr("node node:1 has no connection to any replica")));
  for (auto& [name, table] : state.tables) table.are_rows_behind = true;
  EXPECT_THAT(list_problems(state), testing::Not(Contains(HasSubstr("node node:1"))));
}

TEST(DiagnosisTest, CountsOnlyReplicasThatSomeNodeReaches) {
  ClusterState state = make_healthy_state();
  *state.nodes["node:1"]->mutable_topology() = state.topology;
  state.nodes["node:2"] = state.nodes["node:1"];
  for (const char* name : {"a", "b"}) state.nodes["node:1"]->add_unreached_tables(name);
  state.nodes["node:2"]->add_unreached_tables("a");
  EXPECT_EQ(get_failure_tolerance(state).shard_replica_count, 1);
  EXPECT_THAT(list_problems(state), Contains(HasSubstr("table a runs, but node(s) node:1, node:2 cannot connect")));
  EXPECT_THAT(list_problems(state), Contains(HasSubstr("table b runs, but node(s) node:1 cannot connect")));
}

TEST(DiagnosisTest, ReadinessNamesNoKey) {
  ClusterState state = make_healthy_state();
  proto::Shard unreadable_shard = state.topology.shards(0);
  unreadable_shard.set_begin("a\" secret");
  proto::Shard lost_shard;
  lost_shard.set_begin("b secret");
  lost_shard.set_is_lost(true);
  state.topology.mutable_shards()->DeleteSubrange(1, state.topology.shards_size() - 1);
  for (const proto::Shard& shard : {unreadable_shard, lost_shard}) *state.topology.add_shards() = shard;
  for (auto& [name, table] : state.tables) {
    encode_error(format_error(ErrorCode::corruption, "row {} is damaged", quote_key("secret")),
                 *table.shard->mutable_error());
  }
  EXPECT_THAT(list_problems(state), Contains(HasSubstr("secret")));
  const std::vector<std::string> reasons = create_health_report(state, {"a:1", "a"}).unready_reasons;
  EXPECT_THAT(reasons, Contains(HasSubstr("no readable replica")));
  EXPECT_THAT(reasons, testing::Not(Contains(HasSubstr("secret"))));
}

TEST(DiagnosisTest, SuggestsForcedDrainOnlyIfNoRunningReplicaHoldsShard) {
  ClusterState state = make_healthy_state();
  for (const char* name : {"a", "b"}) state.tables[name].shard = make_error(ErrorCode::unavailable, "refused");
  state.tables["c"].shard->mutable_error()->set_code(std::to_underlying(ErrorCode::corruption));
  EXPECT_THAT(list_problems(state), Contains(HasSubstr("still holds its rows")));
  EXPECT_THAT(list_problems(state), testing::Not(Contains(HasSubstr("--force"))));
  state.tables["c"].shard->mutable_shards(0)->clear_readable_from();
  EXPECT_THAT(list_problems(state), Contains(HasSubstr("drain --force")));
}

TEST(DiagnosisTest, ReportsRowsThatDependOnTrimmableRecords) {
  ClusterState state = make_healthy_state();
  state.tables["b"].shard->set_trim_index(224);
  state.tables["b"].shard->set_flushed_index(131);
  EXPECT_THAT(list_problems(state), testing::ElementsAre(HasSubstr("table b has flushed its rows through index 131")));
  state.tables["b"].shard->set_flushed_index(224);
  EXPECT_THAT(list_problems(state), testing::IsEmpty());
}

TEST(DiagnosisTest, ReportsStalledFlush) {
  ClusterState state = make_healthy_state();
  state.tables["b"].shard->set_is_flush_stalled(true);
  EXPECT_THAT(list_problems(state), testing::ElementsAre(HasSubstr("table b has stalled row writes")));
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
  state.tables["b"].are_rows_behind = true;
  EXPECT_THAT(list_problems(state), testing::ElementsAre(HasSubstr("1 shard(s) run on 2 copies"),
                                                         HasSubstr("table b serves no current reads")));
  EXPECT_EQ(get_failure_tolerance(state).shard_replica_count, 1);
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
    table.are_rows_behind = true;
  }
  EXPECT_THAT(list_problems(state), Contains(AllOf(HasSubstr("no readable replica"), HasSubstr("on a, b, c"))));
  state.tables["b"].are_rows_behind = false;
  EXPECT_THAT(list_problems(state), testing::ElementsAre(HasSubstr("run on a single copy"), HasSubstr("out_of_space"),
                                                         HasSubstr("out_of_space"), HasSubstr("out_of_space")));
  EXPECT_EQ(get_failure_tolerance(state).shard_replica_count, 0);
}

std::vector<std::string> get_unready_reasons(const ClusterState& state, const std::string& table_name) {
  return create_health_report(state, {table_name + ":1", table_name}).unready_reasons;
}

TEST(DiagnosisTest, LaggingLogIsUnreadyAndCountsInNoQuorum) {
  ClusterState state = make_healthy_state();
  state.tables["b"].is_log_behind = true;
  EXPECT_THAT(get_unready_reasons(state, "a"), testing::IsEmpty());
  EXPECT_THAT(get_unready_reasons(state, "b"), testing::ElementsAre(HasSubstr("lagging log")));
  EXPECT_THAT(create_health_report(state, {"b:1", "b"}).metrics, HasSubstr("tillerkv_log_counts_in_quorum 0\n"));
}

TEST(DiagnosisTest, UnverifiedLogIsUnreadyOnlyOnMember) {
  ClusterState state = make_healthy_state();
  state.tables["c"].log->set_is_verified(false);
  state.tables["d"] = state.tables["c"];
  EXPECT_THAT(get_unready_reasons(state, "c"), testing::ElementsAre(HasSubstr("unverified")));
  EXPECT_THAT(get_unready_reasons(state, "d"), testing::ElementsAre(HasSubstr("has not joined")));
  state.topology.add_servers()->set_name("d");
  EXPECT_THAT(get_unready_reasons(state, "d"), testing::IsEmpty());
}

TEST(DiagnosisTest, ReportsCopyUntilItIsCompleteAndDurable) {
  ClusterState state = make_healthy_state();
  state.tables["b"].shard->set_copied_bytes(1);
  proto::ShardReport& report = *state.tables["b"].shard->mutable_shards(0);
  report.set_readable_from(0);
  EXPECT_THAT(list_problems(state),
              testing::ElementsAre(HasSubstr("run on 2 copies"), HasSubstr("table b is copying 1")));
  report.set_readable_from(1);
  EXPECT_THAT(list_problems(state), testing::ElementsAre(HasSubstr("table b has not yet flushed")));
  report.set_is_durable(true);
  EXPECT_THAT(list_problems(state), testing::IsEmpty());
}

TEST(DiagnosisTest, CountsReplicaOnlyIfItHoldsWholeShard) {
  ClusterState state = make_healthy_state();
  proto::ShardStatus& status = *state.tables["b"].shard;
  const proto::ShardReport whole_report = status.shards(0);
  status.mutable_shards(0)->set_end("m");
  EXPECT_EQ(get_failure_tolerance(state).shard_replica_count, 1);
  (*status.add_shards() = whole_report).set_begin("m");
  EXPECT_EQ(get_failure_tolerance(state).shard_replica_count, 2);
}

TEST(DiagnosisTest, ReportsFewerReplicasThanServersPermit) {
  ClusterState state = make_healthy_state();
  state.topology.mutable_log_members()->DeleteSubrange(1, 2);
  state.topology.mutable_shards(0)->mutable_replicas()->RemoveLast();
  EXPECT_THAT(list_problems(state),
              testing::ElementsAre(HasSubstr("the log has 1 of 3 replicas"), HasSubstr("fewer than 3 replicas")));
}

TEST(DiagnosisTest, DoesNotDenyLeaderThatRefusesQuery) {
  ClusterState state = make_healthy_state();
  (state.nodes["node:2"] = state.nodes["node:1"])->set_role("standby");
  state.nodes["node:1"] = make_error(ErrorCode::overloaded, "connection limit");
  EXPECT_THAT(list_problems(state), testing::ElementsAre(HasSubstr("node node:1 refuses the query")));
  EXPECT_EQ(get_failure_tolerance(state).node_count, 1);
}

TEST(DiagnosisTest, DoesNotCountReplacedDisk) {
  ClusterState state = make_healthy_state();
  state.tables["b"].is_disk_bound = false;
  EXPECT_THAT(get_unready_reasons(state, "b"), testing::ElementsAre(HasSubstr("no leader has bound it")));
  EXPECT_EQ(get_failure_tolerance(state).log_replica_count, 0);
  EXPECT_EQ(get_failure_tolerance(state).shard_replica_count, 1);
}

TEST(DiagnosisTest, ForkMakesEveryServerUnreadyAndSuggestsNoTrust) {
  ClusterState state = make_healthy_state();
  state.tables["a"].log->set_is_verified(false);
  state.tables["b"].log->set_fork_reason("the history has forked");
  EXPECT_THAT(get_unready_reasons(state, "c"), testing::ElementsAre("the history has forked"));
  EXPECT_THAT(list_problems(state), testing::Not(Contains(HasSubstr("tillerkv trust"))));
}

TEST(DiagnosisTest, IgnoresDeposedLeader) {
  ClusterState state = make_healthy_state();
  state.nodes["node:2"] = state.nodes["node:1"];
  state.nodes["node:2"]->set_epoch(3);
  EXPECT_EQ(find_leader(state), "node:2");
}

}  // namespace
}  // namespace tillerkv::cli
