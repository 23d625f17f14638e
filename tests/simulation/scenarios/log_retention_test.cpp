// What disk errors cost of the log that is kept for change feeds and archives.
#include "common/test_hooks.h"
#include "tests/simulation/scenarios/identity_fixture.h"

namespace tillerkv::simulation {
namespace {

class LogRetentionTest : public IdentityTest {
 protected:
  static constexpr int kSegmentBlockCount = 16;

  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.table.log.cache_bytes = 1;
    options.table.log.retention_bytes = std::size_t{1} << 30;
    options.table.log.storage.segment_bytes = kSegmentBlockCount * kBlockBytes;
    options.table.shard.flush_interval = 100ms;
    start_cluster(options, /*has_workload=*/false);
    write_records(20 * kSegmentBlockCount);
    run_for(5s);
  }

  // Each record takes one block.
  void write_records(int record_count) {
    const Database database = connect_client(get_node());
    for (int count = 0; count < record_count; ++count) {
      require_value(wait_for(set_value(database, "item", "value")));
      run_for(20ms);
    }
    database.close();
  }

  proto::LogStatus get_log_status() { return get_monitor().get_log_status(get_table(0)); }
};

TEST_F(LogRetentionTest, FailedWritesAndSyncsDiscardNoRecord) {
  get_table(0).disk.get_faults().sync_error_count = 10;
  get_table(0).disk.get_faults().write_error_count = 5;
  write_records(1);
  wait_until([&] { return get_log_status().has_disk_error(); });
  wait_until([&] { return !get_log_status().has_disk_error(); });
  write_records(2 * kSegmentBlockCount);
  EXPECT_EQ(get_log_status().base_index(), 0);
}

TEST_F(LogRetentionTest, FullDiskDiscardsOnlyWhatNewRecordsNeed) {
  const std::uint64_t record_count = get_log_status().last_index();
  get_table(0).disk.get_faults().is_full = true;
  write_records(5 * kSegmentBlockCount);
  run_for(3s);
  const proto::LogStatus status = get_log_status();
  EXPECT_FALSE(status.has_disk_error());
  EXPECT_EQ(status.commit_index(), get_monitor().get_commit_index());
  EXPECT_GT(status.base_index(), 0);
  EXPECT_GE(status.last_index() - status.base_index(), record_count - 3 * kSegmentBlockCount);

  get_table(0).disk.get_faults().is_full = false;
  write_records(5 * kSegmentBlockCount);
  EXPECT_EQ(get_log_status().base_index(), status.base_index());
}

}  // namespace
}  // namespace tillerkv::simulation
