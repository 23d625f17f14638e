// A drain keeps the last replica of a snapshot whose pin no running table server has received.
#include "protocol/topology.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

// Tables 0 to 2 are the replicas. Table 0 is drained, and table 3 is the target.
class DrainedSnapshotTest : public Scenario {
 protected:
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.table_count = 4;
    options.table.shard.version_retention = 10s;
    start_cluster(options, /*has_workload=*/false);
    writer_ = connect_client(get_leader());
    reader_node_ = &get_follower();
    reader_ = connect_client(*reader_node_, /*has_one_address=*/true);
  }

  Version write_item(std::string_view value) { return require_value(wait_for(set_value(*writer_, "item", value))); }

  void drop_pins_to(const Machine& table) {
    intercept_frames(FrameAction::drop, [this, &table](const SimulatedFrame& frame) {
      return frame.get_type() == proto::Message::kPinRequest && frame.source_address == reader_node_->address &&
             frame.target_address == table.address;
    });
  }

  // The restarted server has no history below `oldest_version`.
  void restart_table(int index, Version oldest_version) {
    Machine& table = get_table(index);
    get_cluster().kill_process(table);
    table.rows.gc_watermark = std::max(table.rows.gc_watermark, oldest_version);
    get_cluster().start_process(table);
    run_for(1s);
  }

  // Leaves the returned snapshot on table 0 only, and ends the renewals of its pin.
  Snapshot open_silent_snapshot() {
    drop_pins_to(get_table(3));
    const Version version = write_item("snapshot");
    Snapshot snapshot = require_value(wait_for(reader_->snapshot()));
    const Version later_version = write_item("later");
    run_for(3s);
    for (int index = 0; index < 3; ++index) drop_pins_to(get_table(index));
    for (int index = 0; index < 3; ++index) restart_table(index, index == 0 ? version : later_version);
    return snapshot;
  }

  bool is_source_assigned() { return is_shard_assigned(get_monitor().get_topology().shards(0), get_table(0).name); }

  // The target cannot reach table 0, and therefore copies the history of another replica.
  void expect_snapshot_after_drain(const Snapshot& snapshot) {
    get_network().set_partitioned(get_table(0).address, get_table(3).address, true);
    proto::AdminRequest request;
    request.set_drain_server(get_table(0).name);
    require_value(execute_admin(request));
    run_for(35s);
    const proto::ShardStatus& status = get_monitor().get_shard_status(get_table(3));
    ASSERT_EQ(status.shards_size(), 1);
    EXPECT_TRUE(status.shards(0).has_full_history());
    EXPECT_TRUE(is_source_assigned());
    EXPECT_EQ(require_value(wait_for(snapshot.get("item"))), "snapshot");
  }

  Machine* reader_node_ = nullptr;
  std::optional<Database> writer_;
  std::optional<Database> reader_;
};

TEST_F(DrainedSnapshotTest, SurvivesIfLogNamesOnlyOlderPinThatSourceLacks) {
  write_item("older");
  std::optional<Snapshot> older_snapshot = require_value(wait_for(writer_->snapshot()));
  for (int count = 0; count < 15; ++count, run_for(1s)) write_item("newer");
  expect_snapshot_after_drain(open_silent_snapshot());
  older_snapshot.reset();
  wait_until([&] { return !is_source_assigned(); }, 70s);
}

TEST_F(DrainedSnapshotTest, SurvivesRestartsBeforeFirstVersionExpires) {
  const Snapshot snapshot = open_silent_snapshot();
  restart_table(3, /*oldest_version=*/0);
  ASSERT_EQ(get_monitor().get_shard_status(get_table(0)).gc_watermark(), 0);
  expect_snapshot_after_drain(snapshot);
  wait_until([&] { return !is_source_assigned(); }, 70s);
}

}  // namespace
}  // namespace tillerkv::simulation
