#include "protocol/topology_difference.h"

#include "table/log/topology_history.h"
#include "tests/support/simulated_scheduler.h"
#include "tests/unit/management/model_cluster.h"

namespace tillerkv {
namespace {

// The topologies of a cluster that splits, moves and merges shards, and adds and retires servers.
std::vector<TopologyPtr> generate_topologies(std::uint64_t seed) {
  SimulatedRandom random(seed);
  ModelCluster cluster(5);
  std::vector<TopologyPtr> topologies{std::make_shared<proto::Topology>(cluster.topology)};
  for (int round = 0; round < 200; ++round) {
    if (round % 10 == 0) cluster.set_total_bytes(random.draw_logarithmic(kMebibyte, 20'000 * kMebibyte));
    if (round % 30 == 0) cluster.servers["t" + std::to_string(round + 5)];
    if (round % 20 == 0) std::ignore = cluster.drain_server(random.draw_element(cluster.topology.servers()).name());
    if (cluster.run_planner()) topologies.push_back(std::make_shared<proto::Topology>(cluster.topology));
  }
  return topologies;
}

TEST(TopologyDifferenceTest, TurnsAnyTopologyIntoAnyOther) {
  const std::vector<TopologyPtr> topologies = generate_topologies(1);
  SimulatedRandom random(1);
  for (int count = 0; count < 1000; ++count) {
    const TopologyPtr& base = random.draw_element(topologies);
    proto::Topology next = *random.draw_element(topologies);
    next.mutable_servers()->SwapElements(0, static_cast<int>(random.draw_index(next.servers_size())));
    ASSERT_EQ(apply_difference(base, compute_difference(*base, next)).value()->SerializeAsString(),
              next.SerializeAsString());
  }
}

TEST(TopologyDifferenceTest, OmitsUnchangedShardsAndServers) {
  ModelCluster cluster(100);
  cluster.set_total_bytes(1'000'000 * kMebibyte);
  for (int round = 0; round < 12; ++round) cluster.run_planner();
  proto::Topology next = cluster.topology;
  next.mutable_shards(500)->add_incoming("t99");
  next.mutable_servers(50)->set_outage_ms(4000);
  EXPECT_GT(next.ByteSizeLong(), 20'000);
  EXPECT_LT(compute_difference(cluster.topology, next).ByteSizeLong(), 150);
}

TEST(TopologyDifferenceTest, RejectsWrongBaseAndInvalidEdits) {
  const std::vector<TopologyPtr> topologies = generate_topologies(1);
  proto::TopologyDifference difference = compute_difference(*topologies[5], *topologies[6]);
  EXPECT_FALSE(apply_difference(topologies[4], difference));
  EXPECT_FALSE(apply_difference(nullptr, difference));
  difference.mutable_server_edits(0)->set_removed_count(UINT32_MAX);
  EXPECT_FALSE(apply_difference(topologies[5], difference));
  difference.clear_server_edits();
  EXPECT_FALSE(apply_difference(topologies[5], difference));
}

TEST(TopologyHistoryTest, FindsEveryTopologyAndHoldsFewWhole) {
  const std::vector<TopologyPtr> topologies = generate_topologies(2);
  ASSERT_GT(topologies.size(), 70);
  for (const bool is_recovered : {false, true}) {
    TopologyHistory history;
    std::vector<std::weak_ptr<const proto::Topology>> results;
    for (std::size_t index = 1; index < topologies.size(); ++index) {
      const auto created = LogRecord::create_difference({.index = topologies[index]->index()}, *topologies[index - 1],
                                                        *topologies[index]);
      const LogRecordPtr record = LogRecord::parse(created->get_bytes()).value();
      const TopologyPtr result = is_recovered ? nullptr : record->apply_topology(topologies[index - 1]).value();
      history.add_change(record, result);
      results.push_back(result);
    }
    history.set_base(topologies[0]->index(), topologies[0]);
    if (is_recovered) ASSERT_TRUE(history.resolve_changes());
    EXPECT_LT(std::ranges::count_if(results, [](const auto& result) { return !result.expired(); }), 12);
    for (const TopologyPtr& expected : topologies) {
      ASSERT_EQ(history.find_topology(expected->index())->SerializeAsString(), expected->SerializeAsString());
    }
    history.truncate_changes(topologies[50]->index());
    history.set_base(topologies[40]->index(), topologies[40]);
    EXPECT_EQ(history.find_topology(UINT64_MAX)->SerializeAsString(), topologies[49]->SerializeAsString());
  }
}

}  // namespace
}  // namespace tillerkv
