// Damage in the log of a running member.
#include "common/test_hooks.h"
#include "tests/simulation/scenarios/identity_fixture.h"

namespace tillerkv::simulation {
namespace {

constexpr int kRowCount = 60;

class LogRepairTest : public IdentityTest {
 protected:
  void start_with_rows() {
    ClusterOptions options = get_default_options();
    options.table.log.cache_bytes = 1;
    options.table.log.retention_bytes = std::size_t{1} << 30;
    options.table.log.storage.segment_bytes = 8 * kBlockBytes;
    options.table.log.storage.scanned_tail_bytes = 16 * kBlockBytes;
    start_cluster(options, /*has_workload=*/false);
    write_rows(0, kRowCount);
    run_for(1s);
  }

  void write_rows(int first_index, int end_index) {
    const Database database = connect_client(get_node());
    for (int index = first_index; index < end_index; ++index) {
      require_value(wait_for(set_value(database, format_key(index), "value")));
      run_for(10ms);
    }
    database.close();
  }

  static std::string format_key(int index) { return fmt::format("row-{:04}", index); }

  // Returns the path and the offset of a row's key in the log.
  std::pair<std::string, std::uint64_t> locate_row(int table_index, int row_index) {
    for (const auto& [path, content] : get_table(table_index).disk.copy_image()) {
      const std::size_t offset = content.find(format_key(row_index));
      if (path.contains("/segment-") && offset != std::string::npos) return {path, offset};
    }
    throw std::runtime_error(fmt::format("the log of table {} lacks row {}", table_index, row_index));
  }

  // Damages the record of a row, or else the header of its block.
  void damage_row(int table_index, int row_index, bool is_header = false) {
    const auto [path, offset] = locate_row(table_index, row_index);
    get_table(table_index).disk.flip_bit(path, 8 * (is_header ? offset / kBlockBytes * kBlockBytes + 9 : offset));
  }

  // Returns the number of damaged segments.
  std::uint64_t scrub_log(int index) {
    proto::Message request;
    request.mutable_vote_request()->set_scrubs_log(true);
    return require_value(wait_for(send_request(get_table(index), request)))
        .log_status()
        .scrub_counts()
        .damaged_segment_count();
  }

  proto::LogStatus get_log_status(int index) { return get_monitor().get_log_status(get_table(index)); }

  // Table 0 restarts, and forms the only quorum with table 2.
  void expect_intact_log_after_restart() {
    kill_tables({0, 1});
    start_tables({0});
    expect_commit();
    EXPECT_EQ(scrub_log(0), 0);
    EXPECT_EQ(probe_counts["log_recovery_found_damage"], 0);
  }
};

TEST_F(LogRepairTest, ScrubRepairsOldAndNewestSegments) {
  start_with_rows();
  EXPECT_EQ(scrub_log(0), 0);
  damage_row(0, 0);
  damage_row(0, 20, /*is_header=*/true);
  get_table(0).disk.get_faults().unreadable_sector = locate_row(0, 35);
  damage_row(0, kRowCount - 1);
  EXPECT_EQ(scrub_log(0), 4);
  run_for(2s);
  EXPECT_EQ(get_log_status(0).damaged_index(), 0);
  EXPECT_EQ(get_log_status(0).base_index(), 0);
  expect_intact_log_after_restart();
}

TEST_F(LogRepairTest, ScrubRepairsBothManifests) {
  start_with_rows();
  for (const auto& [path, content] : get_table(0).disk.copy_image()) {
    if (path.contains("/manifest-")) get_table(0).disk.flip_bit(path, 0);
  }
  EXPECT_EQ(scrub_log(0), 2);
  expect_intact_log_after_restart();
}

// The process still reads such a file through its descriptor.
TEST_F(LogRepairTest, ScrubRepairsRemovedSegments) {
  start_with_rows();
  for (const int row_index : {10, kRowCount - 1}) {
    const std::string path = locate_row(0, row_index).first;
    ASSERT_TRUE(is_success(get_table(0).disk.remove_file(path)));
  }
  EXPECT_EQ(scrub_log(0), 2);
  run_for(2s);
  expect_intact_log_after_restart();
}

TEST_F(LogRepairTest, MemberFindsDamageWithoutRequest) {
  start_with_rows();
  damage_row(0, 10);
  wait_until([&] { return probe_counts["log_segment_repaired"] == 1; }, 90s);
  expect_intact_log_after_restart();
}

TEST_F(LogRepairTest, FailedReadStartsRepair) {
  start_with_rows();
  for (const int index : {0, 1, 2}) damage_row(index, 10 + index);
  const Database database = connect_client(get_node());
  const ChangeFeed feed = database.read_changes("row-", "row.", kGenesisPoint.version);
  for (std::size_t count = 0; count < kRowCount;) {
    count += require_value(wait_for(feed.read_batch({.timeout = 10s}))).changes.size();
  }
  wait_until([&] { return probe_counts["log_segment_repaired"] > 0; });
}

TEST_F(LogRepairTest, DamageIsReportedUntilIntactMemberReturns) {
  start_with_rows();
  kill_tables({1});
  for (const int index : {0, 2}) damage_row(index, 10);
  EXPECT_EQ(scrub_log(0), 1);
  run_for(10s);
  EXPECT_NE(get_log_status(0).damaged_index(), 0);
  start_tables({1});
  wait_until([&] { return get_log_status(0).damaged_index() == 0; });
  expect_intact_log_after_restart();
}

TEST_F(LogRepairTest, RestartKeepsLogWithUnrepairedOldSegment) {
  start_with_rows();
  kill_tables({1});
  for (const int index : {0, 2}) damage_row(index, 10);
  EXPECT_EQ(scrub_log(0), 1);
  run_for(1s);
  kill_tables({0});
  start_tables({0});
  expect_commit();
}

TEST_F(LogRepairTest, RecordThatAllOtherMembersHaveTrimmedIsTrimmed) {
  start_with_rows();
  run_for(40s);
  for (const int index : {1, 2}) {
    proto::Message request;
    request.mutable_purge_request()->set_version(kGenesisPoint.version);
    request.mutable_purge_request()->set_trim_index(kRowCount / 2);
    for (int count = 0; count < 2; ++count) require_value(wait_for(send_request(get_table(index), request)));
  }
  damage_row(0, 10);
  EXPECT_EQ(scrub_log(0), 1);
  run_for(2s);
  EXPECT_EQ(get_log_status(0).damaged_index(), 0);
  EXPECT_LE(get_log_status(0).base_index(), std::min(get_log_status(1).base_index(), get_log_status(2).base_index()));
  EXPECT_GT(get_log_status(0).base_index(), 0);
  EXPECT_EQ(scrub_log(0), 0);
}

// The member in the leader's zone is the preferred source. No reply to its repair arrives.
TEST_F(LogRepairTest, NewMemberCatchesUpBesideUnreadableRecord) {
  ClusterOptions options = get_default_options();
  options.table_count = 4;
  options.zone_count = 3;
  options.node_count = 1;
  options.table.log.cache_bytes = 1;
  options.table.log.retention_bytes = 30 * kBlockBytes;
  options.table.log.storage.segment_bytes = 8 * kBlockBytes;
  options.table.shard.flush_interval = 100ms;
  options.node.store.retained_log_bytes = 1;
  start_cluster(options, /*has_workload=*/false);
  ASSERT_EQ(get_node().zone, get_table(0).zone);
  write_rows(0, 2 * kRowCount);
  run_for(3s);
  const proto::LogStatus status = get_log_status(0);
  ASSERT_GT(status.base_index(), 0);
  intercept_frames(FrameAction::drop, [this](const SimulatedFrame& frame) {
    return frame.target_address == get_table(0).address && frame.get_type() == proto::Message::kFetchReply;
  });
  damage_row(0, 2 * kRowCount - 3);
  proto::Message request;
  for (std::uint64_t index = status.base_index() + 1; index <= status.last_index(); ++index) {
    request.mutable_fetch_request()->set_first_index(index);
    require_value(wait_for(send_request(get_table(0), request)));
  }
  run_for(500ms);
  ASSERT_NE(get_log_status(0).damaged_index(), 0);
  replace_log_member(get_table(0), get_table(3));
  // The leader refuses the base after the unreadable record, or else the new member lacks retained records.
  EXPECT_LT(get_log_status(3).base_index(), status.last_index() - 10);
}

}  // namespace
}  // namespace tillerkv::simulation
