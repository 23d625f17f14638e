// How the log reaches many table servers.
#include "common/test_hooks.h"
#include "protocol/log_record.h"
#include "protocol/topology.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

class FanOutTest : public Scenario {
 protected:
  static constexpr int kTableCount = 20;

  static ClusterOptions get_options() {
    ClusterOptions options = get_default_options();
    options.table_count = kTableCount;
    return options;
  }

  int count_servers_with_shards() {
    std::set<std::string> names;
    for (const proto::Shard& shard : get_monitor().get_topology().shards()) {
      names.insert(shard.replicas().begin(), shard.replicas().end());
    }
    return static_cast<int>(names.size());
  }
};

TEST_F(FanOutTest, UntouchedFollowerGetsOnlyWatermarksAndAtOnce) {
  start_cluster(get_options(), /*has_workload=*/false);
  const Database database = connect_client(get_leader());
  Machine& table = get_table(kTableCount - 1);
  const auto records = std::make_shared<std::vector<LogRecordPtr>>();
  intercept_frames(FrameAction::drop, [&table, records](const SimulatedFrame& frame) {
    if (frame.target_address != table.address || frame.service != Service::follower) return false;
    const proto::Message message = frame.decode_message();
    for (const std::string& bytes : message.follow_batch().records()) {
      records->push_back(require_value(LogRecord::parse(bytes)));
    }
    return false;
  });
  get_cluster().kill_process(table);
  for (int count = 0; count < 200; ++count) require_value(wait_for(set_value(database, "key", "value")));
  get_cluster().start_process(table);
  run_for(1s);
  EXPECT_LT(records->size(), 20);

  const Version version = require_value(wait_for(set_value(database, "key", "value")));
  run_for(500us);

  ASSERT_FALSE(records->empty());
  EXPECT_EQ(records->back()->get_header().last_version, version);
  for (const LogRecordPtr& record : *records) EXPECT_EQ(record->get_entries(), "");
}

TEST_F(FanOutTest, HistoryHoldsWhileShardsMoveAndLogMembersCrash) {
  ClusterOptions options = get_options();
  options.table.shard.version_retention = 500ms;
  options.table.shard.pin_duration = 1s;
  options.node.store.management.min_split_bytes = 500;
  options.node.store.management.shards_per_server = 2;
  start_cluster(options);
  wait_until([&] { return count_servers_with_shards() >= kTableCount / 2; }, 60s);
  for (int index = 0; index < 3; ++index) {
    get_cluster().kill_process(get_table(index), index == 1 ? CrashMode::silent : CrashMode::reset);
    run_for(300ms);
    expect_commit();
    get_cluster().start_process(get_table(index));
    run_for(1s);
  }
  EXPECT_GT(probe_counts["follower_skipped_records"], 0);
}

}  // namespace
}  // namespace tillerkv::simulation
