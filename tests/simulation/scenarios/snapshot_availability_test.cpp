#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

// The client under test holds a snapshot, and sends no request.
class IdleSnapshotTest : public Scenario {
 protected:
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.table.shard.version_retention = 3s;
    options.table.shard.pin_duration = 10s;
    start_cluster(options, /*has_workload=*/false);
    node_ = &get_follower();
    reader_ = connect_client(*node_);
    writer_ = connect_client(get_leader());
    require_value(wait_for(set_value(*reader_, "item", "old")));
    run_for(1s);
    snapshot_ = require_value(wait_for(reader_->snapshot()));
  }

  void partition_node_from_tables() {
    for (const Machine& table : get_cluster().get_tables()) {
      get_network().set_partitioned(node_->address, table.address, true);
    }
  }

  void expect_snapshot_after_pin_duration() {
    for (int count = 0; count < 75; ++count, run_for(200ms))
      require_value(wait_for(set_value(*writer_, "item", "new")));
    EXPECT_EQ(require_value(wait_for(snapshot_->get("item"))), "old");
  }

  Machine* node_ = nullptr;
  std::optional<Database> reader_;
  std::optional<Database> writer_;
  std::optional<Snapshot> snapshot_;
};

TEST_F(IdleSnapshotTest, OutlastsPartitionOfItsNode) {
  run_for(2s);
  partition_node_from_tables();
  expect_snapshot_after_pin_duration();
}

TEST_F(IdleSnapshotTest, OutlastsPartitionBeforeItsFirstPin) {
  partition_node_from_tables();
  expect_snapshot_after_pin_duration();
}

TEST_F(IdleSnapshotTest, OutlastsPartitionOfItsNodeTogetherWithOneTableServer) {
  run_for(2s);
  partition_machines({node_, &get_table(0)});
  expect_snapshot_after_pin_duration();
  get_network().heal_partitions();
  run_for(3s);
  EXPECT_EQ(require_value(wait_for(snapshot_->get("item"))), "old");
}

TEST_F(IdleSnapshotTest, StaysWithNodeThatReachesOtherReplicas) {
  get_network().set_partitioned(node_->address, get_table(0).address, true);
  expect_snapshot_after_pin_duration();
  EXPECT_EQ(reader_->get_statistics().connection_count, 1);
}

}  // namespace
}  // namespace tillerkv::simulation
