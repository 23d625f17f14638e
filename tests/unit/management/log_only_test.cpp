#include <gmock/gmock.h>

#include "protocol/release.h"
#include "tests/unit/management/model_cluster.h"

namespace tillerkv {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

// Servers t0 to t5 hold rows and the log. Each of their three zones then gets two log-only servers.
ModelCluster create_cluster(ClusterVersion version = kClusterVersion5) {
  ModelCluster cluster(6, 3, "abcabcabcabc");
  cluster.topology.set_cluster_version(version);
  cluster.set_total_bytes(1000 * kMebibyte);
  for (int index = 6; index < 12; ++index) cluster.servers["t" + std::to_string(index)].is_log_only = true;
  cluster.run_until_stable();
  return cluster;
}

bool are_members_log_only(const ModelCluster& cluster) {
  return std::ranges::all_of(cluster.topology.log_members(),
                             [&](const std::string& name) { return cluster.servers.at(name).is_log_only; });
}

TEST(LogOnlyTest, TakesOverLogAndReceivesNoShards) {
  const ModelCluster cluster = create_cluster();
  EXPECT_TRUE(are_members_log_only(cluster));
  EXPECT_EQ(FailureDomains(cluster.topology).list_domains(cluster.topology.log_members()).count_domains(), 3);
  for (const auto& [name, bytes] : cluster.sum_by_server(cluster.key_bytes)) {
    EXPECT_EQ(bytes == 0, cluster.servers.at(name).is_log_only) << name;
  }
}

TEST(LogOnlyTest, HasNoEffectBeforeClusterVersion5) {
  const ModelCluster cluster = create_cluster(kClusterVersion4);
  EXPECT_THAT(cluster.topology.log_members(), ElementsAre("t0", "t1", "t2"));
  EXPECT_TRUE(std::ranges::none_of(cluster.topology.servers(), &proto::Server::is_log_only));
}

TEST(LogOnlyTest, SpareReplacesDeadMemberAndRowServerDoesSoOnlyWithoutSpare) {
  ModelCluster cluster = create_cluster();
  const std::string member_name = cluster.topology.log_members(0);
  cluster.servers[member_name].outage_duration = 60s;
  cluster.run_until_stable();
  EXPECT_FALSE(contains_name(cluster.topology.log_members(), member_name));
  EXPECT_TRUE(are_members_log_only(cluster));

  cluster.servers[*cluster.topology.log_members().rbegin()].outage_duration = 60s;
  cluster.run_until_stable();
  EXPECT_FALSE(are_members_log_only(cluster));
  cluster.servers[member_name].outage_duration = 0s;
  cluster.run_until_stable();
  EXPECT_TRUE(are_members_log_only(cluster));
}

TEST(LogOnlyTest, KeepsRowsUntilAnotherServerOfItsZoneCanTakeThem) {
  ModelCluster cluster(3, 3, "abcaab");
  cluster.topology.set_cluster_version(kClusterVersion5);
  for (auto& [name, server] : cluster.servers) server.is_log_only = true;
  cluster.servers["t3"];
  cluster.servers["t4"];
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.shards(0).replicas(), UnorderedElementsAre("t1", "t2", "t3"));
  cluster.servers["t5"];
  cluster.run_until_stable();
  EXPECT_THAT(cluster.topology.shards(0).replicas(), UnorderedElementsAre("t2", "t3", "t5"));
  EXPECT_THAT(cluster.topology.log_members(), ElementsAre("t0", "t1", "t2"));
}

TEST(LogOnlyTest, RefusesRequestsThatCannotLast) {
  ModelCluster cluster = create_cluster();
  const std::string member_name = cluster.topology.log_members(0);
  const std::string row_name = "t" + std::to_string(cluster.zones[member_name][0] - 'a');
  EXPECT_EQ(cluster.replace_log(member_name, row_name).error().code, ErrorCode::invalid_argument);
  for (const char* name : {"t0", "t1", "t2"}) ASSERT_TRUE(cluster.drain_server(name));
  EXPECT_EQ(cluster.drain_server("t3").error().code, ErrorCode::invalid_argument);
}

TEST(LogOnlyTest, InitialTopologySeparatesLogAndRows) {
  std::vector<proto::Server> servers(6);
  for (int index = 0; index < 6; ++index) {
    servers[index].set_name("t" + std::to_string(index));
    servers[index].set_is_log_only(index % 2 == 1);
  }
  const proto::Topology topology = create_initial_topology(servers, 3);
  EXPECT_THAT(topology.log_members(), ElementsAre("t1", "t3", "t5"));
  EXPECT_THAT(topology.shards(0).replicas(), ElementsAre("t0", "t2", "t4"));
}

}  // namespace
}  // namespace tillerkv
