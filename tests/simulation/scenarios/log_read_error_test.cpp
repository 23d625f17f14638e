#include <gtest/gtest-spi.h>

#include "common/test_hooks.h"
#include "tests/simulation/scenarios/identity_fixture.h"

namespace tillerkv::simulation {
namespace {

constexpr int kRowCount = 12;

// The rows are not flushed before the final checks, so a restarted shard replica reads every record from a log disk.
class LogReadErrorTest : public IdentityTest {
 protected:
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.table_count = table_count_;
    options.table.log.cache_bytes = 1;
    options.table.log.storage.segment_bytes = 8 * kBlockBytes;
    options.table.shard.flush_interval = 50s;
    start_cluster(options, /*has_workload=*/false);
    const Database database = connect_client(get_follower());
    for (int index = 0; index < kRowCount; ++index) {
      require_value(wait_for(set_value(database, format_key(index), "value")));
      run_for(10ms);
    }
  }

  static std::string format_key(int index) { return fmt::format("row-{:04}", index); }

  // Returns the path and the offset of a row's key in the log.
  static std::pair<std::string, std::uint64_t> locate_row(const Machine& table, int index) {
    for (const auto& [path, content] : table.disk.copy_image()) {
      const std::size_t offset = content.find(format_key(index));
      if (path.contains("/segment-") && offset != std::string::npos) return {path, offset};
    }
    throw std::runtime_error(fmt::format("the log of {} lacks row {}", table.name, index));
  }

  void make_row_unreadable(int table_index, int row_index) {
    get_table(table_index).disk.get_faults().unreadable_sector = locate_row(get_table(table_index), row_index);
  }

  void clear_read_errors() {
    for (Machine& table : get_cluster().get_tables()) table.disk.get_faults().unreadable_sector.reset();
  }

  void restart_tables(std::initializer_list<int> indexes) {
    for (const int index : indexes) get_cluster().kill_process(get_table(index));
    run_for(2s);
    for (const int index : indexes) get_cluster().start_process(get_table(index));
    run_for(3s);
  }

  // The first restart is shorter than a lease, so a running leader starts the catch-up of both members.
  void restart_quorum_with_temporary_read_errors() {
    for (const int index : {0, 1}) {
      get_cluster().kill_process(get_table(index));
      make_row_unreadable(index, 2);
    }
    for (const int index : {0, 1}) get_cluster().start_process(get_table(index));
    run_for(5s);
    clear_read_errors();
    restart_tables({0, 1});
  }

  // No leader then catches up or verifies a log.
  void kill_nodes() {
    for (Machine& node : get_cluster().get_nodes()) get_cluster().kill_process(node);
  }

  // A failed write makes each row store reopen, and read the whole log again.
  void start_log_replays() {
    for (Machine& table : get_cluster().get_tables()) table.row_faults.io_error_count = 1;
    expect_commit();
    run_for(6s);
    ASSERT_GE(probe_counts["log_read_corruption"], 3);
  }

  proto::LogStatus get_log_status(int index) { return get_monitor().get_log_status(get_table(index)); }

  void expect_all_rows() {
    expect_commit();
    const Database database = connect_client(get_leader());
    for (int index = 0; index < kRowCount; ++index) EXPECT_EQ(get_value(database, format_key(index)), "value");
  }

  int table_count_ = 3;
};

TEST_F(LogReadErrorTest, BlocksThatAreUnreadableThroughoutStartsOfAllMembersLoseNoCommit) {
  for (const int index : {0, 1, 2}) make_row_unreadable(index, 1 + 5 * index);
  for (int count = 0; count < 2; ++count) {
    restart_tables({0, 1, 2});
    for (const int index : {0, 1, 2}) EXPECT_TRUE(get_log_status(index).has_lost_state());
  }
  clear_read_errors();
  restart_tables({0, 1, 2});
  expect_all_rows();
}

TEST_F(LogReadErrorTest, MemberWithBadSectorCatchesUpDurably) {
  make_row_unreadable(0, 2);
  restart_tables({0});
  ASSERT_TRUE(get_log_status(0).is_verified());
  expect_commit();
  run_for(100ms);
  const std::uint64_t last_index = get_log_status(0).last_index();
  kill_nodes();
  restart_tables({0});
  EXPECT_TRUE(get_log_status(0).is_verified());
  EXPECT_EQ(get_log_status(0).last_index(), last_index);
}

TEST_F(LogReadErrorTest, UnreadableBlockDoesNotHideLossOfLastFrame) {
  get_cluster().kill_process(get_table(0));
  const auto [path, offset] = locate_row(get_table(0), kRowCount - 1);
  get_table(0).disk.flip_bit(path, 8 * offset);
  make_row_unreadable(0, 2);
  kill_nodes();
  restart_tables({0});
  clear_read_errors();
  restart_tables({0});
  EXPECT_TRUE(get_log_status(0).has_lost_state());
  EXPECT_EQ(probe_counts["log_recovery_found_old_disk"], 1);
}

TEST_F(LogReadErrorTest, CrashDuringStartWithUnreadableBlockLeavesNoOldDisk) {
  Machine& table = get_table(0);
  table.disk.get_faults().sync_latency = {2ms, 2ms};
  for (Duration delay = 1ms; delay < 44ms; delay += 2ms) {
    get_cluster().kill_process(table);
    make_row_unreadable(0, 2);
    get_cluster().start_process(table);
    run_for(delay);
    get_cluster().kill_process(table);
    clear_read_errors();
    get_cluster().start_process(table);
    run_for(1500ms);
    ASSERT_EQ(probe_counts["log_recovery_found_old_disk"], 0) << "delay_ms=" << to_milliseconds(delay);
    ASSERT_TRUE(get_log_status(0).is_verified());
  }
}

TEST_F(LogReadErrorTest, QuorumWithUnreadableBlocksRecoversIfNoLeaderWasRunning) {
  kill_nodes();
  restart_quorum_with_temporary_read_errors();
  for (Machine& node : get_cluster().get_nodes()) get_cluster().start_process(node);
  expect_all_rows();
}

TEST_F(LogReadErrorTest, QuorumWithUnreadableBlocksRecoversAfterPartialCatchUp) {
  restart_quorum_with_temporary_read_errors();
  expect_all_rows();
}

TEST_F(LogReadErrorTest, UndoneCatchUpKeepsCommitThatThirdMemberLacks) {
  get_cluster().kill_process(get_table(2));
  const Database database = connect_client(get_leader());
  require_value(wait_for(set_value(database, "last", "confirmed")));
  database.close();
  restart_quorum_with_temporary_read_errors();
  for (Machine* machine : get_cluster().get_machines()) get_cluster().cut_power(*machine);
  for (Machine* machine : get_cluster().get_machines()) get_cluster().start_process(*machine);
  expect_all_rows();
  EXPECT_EQ(get_value(connect_client(get_leader()), "last"), "confirmed");
}

class AddedMemberReadErrorTest : public LogReadErrorTest {
 protected:
  AddedMemberReadErrorTest() { table_count_ = 4; }
};

TEST_F(AddedMemberReadErrorTest, TopologyOfFormerMemberMakesNoTruncatedLogObsolete) {
  // A new binding follows the rows, so table 0 announces a newer topology than table 3 can read.
  get_cluster().cut_power(get_table(2));
  restart_tables({2});
  get_cluster().kill_process(get_table(0));
  replace_log_member(get_table(0), get_table(3));
  run_for(500ms);
  for (Machine* machine : get_cluster().get_machines()) get_cluster().cut_power(*machine);
  make_row_unreadable(3, 2);
  restart_tables({0, 3});
  ASSERT_TRUE(get_log_status(3).has_lost_state());
  clear_read_errors();
  get_cluster().replace_disk(get_table(2), {});
  restart_tables({0, 1, 2, 3});
  EXPECT_FALSE(get_log_status(3).has_lost_state());
  for (Machine& node : get_cluster().get_nodes()) get_cluster().start_process(node);
  trust_intact_tables({1, 3});
  expect_all_rows();
}

TEST_F(LogReadErrorTest, FollowersResumeAndNoticesOmitUnreadableIndexAfterReadErrorsEnd) {
  std::uint64_t unreadable_index = 0;
  intercept_frames(FrameAction::hold, [&](const SimulatedFrame& frame) {
    if (frame.get_type() == proto::Message::kLogNotice) {
      unreadable_index = std::max(unreadable_index, frame.decode_message().log_notice().unreadable_index());
    }
    return false;
  });
  for (const int index : {0, 1, 2}) make_row_unreadable(index, 5);
  start_log_replays();
  EXPECT_GT(unreadable_index, 0);
  clear_read_errors();
  run_for(6s);
  unreadable_index = 0;
  run_for(1s);
  EXPECT_EQ(unreadable_index, 0);
  release_frames();
  expect_all_rows();
}

TEST_F(LogReadErrorTest, FollowersReadRecordsThatAreEachIntactOnTwoMembers) {
  for (const int index : {0, 1, 2}) make_row_unreadable(index, 6 + index);
  // Every member announces its unreadable record before a follower can change its source.
  intercept_frames(FrameAction::hold, [](const SimulatedFrame& frame) {
    return frame.get_type() == proto::Message::kFollowRequest && frame.source_address != frame.target_address;
  });
  start_log_replays();
  release_frames();
  run_for(10s);
  for (const Machine& table : get_cluster().get_tables()) {
    EXPECT_EQ(get_monitor().get_shard_status(table).applied_point().index(), get_monitor().get_commit_index());
  }
  expect_all_rows();
}

}  // namespace
}  // namespace tillerkv::simulation
