#include <gtest/gtest-spi.h>

#include "common/test_hooks.h"
#include "protocol/topology.h"
#include "tests/simulation/harness/zone_faults.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

class ZoneTest : public Scenario {
 protected:
  static ClusterOptions get_options() {
    ClusterOptions options = get_default_options();
    options.table_count = 6;
    options.zone_count = 3;
    options.table.shard.version_retention = 500ms;
    options.table.shard.pin_duration = 1s;
    options.table.log.cache_bytes = 1;
    options.node.store.management.dead_server_timeout = 3s;
    options.node.store.management.max_retained_log_records = 100;
    return options;
  }

  Result<void> set_maintenance(const std::string& name, Duration duration) {
    proto::AdminRequest request;
    request.mutable_maintenance()->set_name(name);
    request.mutable_maintenance()->set_duration_ms(to_milliseconds(duration));
    return execute_admin(request);
  }

  // Returns the bytes that table 0 copies after an outage of its zone.
  std::uint64_t measure_copy_after_outage(std::size_t log_retention_bytes) {
    ClusterOptions options = get_options();
    options.table.log.retention_bytes = log_retention_bytes;
    // Table 0 stays a log member, and would otherwise catch up from the leader's memory.
    options.node.store.retained_log_bytes = 1;
    start_cluster(options);
    for (Machine* machine : get_cluster().list_zone_machines("zone-0")) get_cluster().cut_power(*machine);
    run_for(20s);
    get_cluster().start_process(get_table(0));
    const std::uint64_t commit_index = get_monitor().get_commit_index();
    wait_until([&] { return get_monitor().have_rows_caught_up(get_table(0), commit_index); });
    EXPECT_TRUE(is_shard_assigned(get_monitor().get_topology().shards(0), get_table(0).name));
    return get_monitor().get_shard_status(get_table(0)).copied_bytes();
  }

  // Zone 1 fails while the rows of zone 0 still catch up after an outage. Once both have caught up, zone 2 fails.
  // Returns whether a version from the time of that overlap is readable, within its retention.
  bool read_old_version_after_three_outages(bool has_log_gap) {
    ClusterOptions options = get_options();
    options.workload.leaderless_snapshots_per_second = 0;
    options.table.shard.version_retention = 300s;
    options.table.log.retention_bytes = (has_log_gap ? 200 : 10'000) * kBlockBytes;
    options.node.store.retained_log_bytes = 1;
    start_cluster(options);
    const Database database = connect_client(get_follower());
    const auto stop_zone = [&](int index) {
      for (Machine* machine : get_cluster().list_zone_machines(get_table(index).zone))
        get_cluster().cut_power(*machine);
    };
    // It returns after the zone's replica has caught up. Otherwise the leader could move the shard to it.
    const auto get_spare_table = [&](int index) -> Machine& { return get_table(index + options.zone_count); };
    const auto start_zone = [&](int index) {
      for (Machine* machine : get_cluster().list_zone_machines(get_table(index).zone)) {
        if (machine != &get_spare_table(index)) get_cluster().start_process(*machine);
      }
      get_monitor().reconnect_table(get_table(index));
      const std::uint64_t commit_index = get_monitor().get_commit_index();
      wait_until([&] { return get_monitor().has_log_caught_up(get_table(index), commit_index); });
    };
    const auto wait_for_rows = [&](int index) {
      const std::uint64_t commit_index = get_monitor().get_commit_index();
      wait_until([&] { return get_monitor().have_rows_caught_up(get_table(index), commit_index); });
      EXPECT_THAT(get_monitor().get_topology().shards(0).replicas(), testing::Contains(get_table(index).name));
      EXPECT_EQ(get_monitor().get_shard_status(get_table(index)).copied_bytes() > 0, has_log_gap) << index;
      get_cluster().start_process(get_spare_table(index));
    };
    stop_zone(0);
    run_for(20s);
    get_table(0).row_faults.is_write_stalled = true;
    start_zone(0);
    stop_zone(1);
    const Version version = require_value(wait_for(set_value(database, "item", "old")));
    require_value(wait_for(set_value(database, "item", "new")));
    get_table(0).row_faults.is_write_stalled = false;
    wait_for_rows(0);
    run_for(20s);
    start_zone(1);
    wait_for_rows(1);

    const auto read_old_version = [&] {
      const Result<Snapshot> snapshot = wait_for(database.snapshot({.version = version, .timeout = 10s}));
      return snapshot && wait_for(snapshot->get("item")) == "old";
    };
    EXPECT_TRUE(read_old_version());
    stop_zone(2);
    expect_commit();
    return read_old_version();
  }
};

TEST_F(ZoneTest, ZoneReplaysRetainedLog) { EXPECT_EQ(measure_copy_after_outage(10'000 * kBlockBytes), 0); }

TEST_F(ZoneTest, ZoneCopiesRowsBeyondRetainedLog) { EXPECT_GT(measure_copy_after_outage(200 * kBlockBytes), 0); }

TEST_F(ZoneTest, OldVersionSurvivesZoneLossAfterOthersReplayedLog) {
  EXPECT_TRUE(read_old_version_after_three_outages(/*has_log_gap=*/false));
}

TEST_F(ZoneTest, OldVersionSurvivesZoneLossAfterOthersCopiedRows) {
  const bool is_readable = read_old_version_after_three_outages(/*has_log_gap=*/true);
  EXPECT_TRUE(is_readable);
}

TEST_F(ZoneTest, ReadsAndFollowersStayInTheirZone) {
  start_cluster(get_options());
  run_for(10s);
  std::map<std::pair<proto::Message::BodyCase, bool>, int> frame_counts;
  intercept_frames(FrameAction::drop, [&](const SimulatedFrame& frame) {
    const Machine* source = get_cluster().find_machine(frame.source_address);
    const Machine* target = get_cluster().find_machine(frame.target_address);
    // A read at an expired version must ask the other replicas too.
    if (source && target && !frame.decode_message().read_reply().has_error())
      ++frame_counts[{frame.get_type(), source->zone == target->zone}];
    return false;
  });
  run_for(5s);
  release_frames();
  for (const auto type : {proto::Message::kReadReply, proto::Message::kFollowBatch}) {
    EXPECT_GT((frame_counts[{type, true}]), 100);
    EXPECT_LT((frame_counts[{type, false}]), (frame_counts[{type, true}]) / 100) << type;
  }
}

TEST_F(ZoneTest, ClusterWithoutZonesRebalancesOnceServersHaveThem) {
  ClusterOptions options = get_options();
  options.zone_count = 0;
  options.node.store.management.min_split_bytes = 300;
  start_cluster(options);
  for (int index = 0; index < options.table_count; ++index) {
    get_cluster().kill_process(get_table(index));
    get_table(index).zone = fmt::format("zone-{}", index / 2);
    get_cluster().start_process(get_table(index));
    run_for(2s);
  }
  wait_until([&] { return check_zone_placement(get_monitor().get_topology()).has_value(); }, 30s);
  EXPECT_GT(probe_counts["shard_move_for_zone"], 0);
  get_monitor().set_topology_check(check_zone_placement);
  for (Machine* table : get_cluster().list_zone_machines("zone-0")) get_cluster().replace_disk(*table, {});
  expect_commit();
}

TEST_F(ZoneTest, MaintenanceDelaysRebuildAcrossFailoverUntilItExpires) {
  start_cluster(get_options());
  EXPECT_EQ(get_result_name(set_maintenance("zone-7", 20s)), "invalid_argument");
  ASSERT_TRUE(is_success(set_maintenance("zone-0", 20s)));
  get_cluster().kill_process(get_table(0));
  run_for(8s);
  get_cluster().kill_process(get_leader());
  run_for(10s);
  const proto::Topology& topology = get_monitor().get_topology();
  EXPECT_FALSE(is_shard_assigned(topology.shards(0), get_table(3).name));
  EXPECT_FALSE(is_log_assigned(topology, get_table(3).name));
  wait_until([&] {
    return !is_shard_assigned(topology.shards(0), get_table(0).name) && !is_log_assigned(topology, get_table(0).name);
  });
}

TEST_F(ZoneTest, WrongClockOfLeaderEndsNoMaintenance) {
  start_cluster(get_options(), /*has_workload=*/false);
  get_leader().host->set_wall_clock_error(-24h);
  run_for(1s);
  ASSERT_TRUE(is_success(set_maintenance("zone-0", 1h)));
  get_leader().host->set_wall_clock_error(24h);
  run_for(2s);
  EXPECT_NE(find_server(get_monitor().get_topology(), get_table(0).name)->maintenance_end_ms(), 0);
}

}  // namespace
}  // namespace tillerkv::simulation
