#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using UnreachedReplicaTest = Scenario;

TEST_F(UnreachedReplicaTest, NodeReportsReplicaUntilItsLinkReturns) {
  start_cluster();
  const Machine& node = get_follower();
  get_value(connect_client(node, /*has_one_address=*/true), "key");
  run_for(1s);
  EXPECT_THAT(get_node_status(node).unreached_tables(), testing::IsEmpty());
  get_network().set_partitioned(node.address, get_table(1).address, true);
  run_for(10s);
  EXPECT_THAT(get_node_status(node).unreached_tables(), testing::ElementsAre(get_table(1).name));
  get_network().heal_partitions();
  run_for(5s);
  EXPECT_THAT(get_node_status(node).unreached_tables(), testing::IsEmpty());
}

}  // namespace
}  // namespace tillerkv::simulation
