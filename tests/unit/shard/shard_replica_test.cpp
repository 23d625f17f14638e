#include <gtest/gtest.h>

#include "protocol/pins.h"
#include "tests/unit/shard/shard_cluster.h"

namespace tillerkv {
namespace {

constexpr int kRowCount = 300;

class ShardReplicaTest : public testing::Test {
 protected:
  explicit ShardReplicaTest(ShardOptions options = get_test_options())
      : cluster({{"", "abc"}}, std::move(options)), first_version(cluster.commit_rows(kRowCount, "value")) {
    cluster.scheduler.run_for(1s);
  }

  void fail_operation(char name, RowStoreOperation failing, ErrorCode code) {
    cluster.get_server(name).inject_error = [=](RowStoreOperation operation) -> Result<void> {
      if (operation == failing) return make_error(code, "injected");
      return {};
    };
  }

  const proto::ShardStatus& get_status(char name) { return cluster.get_server(name).status; }

  ShardCluster cluster;
  Version first_version;
};

TEST_F(ShardReplicaTest, ObtainsCommittedRecordFromTheReadsCommitPoint) {
  cluster.log.set_needs_hints(true);
  const Version version = cluster.commit_rows(1, "new");
  EXPECT_EQ(cluster.read_direct('a', request_keys({"k000"})).version(), version);
}

TEST_F(ShardReplicaTest, ServesFlushedVersionsAfterRestartWithoutLog) {
  cluster.stop_server('a');
  cluster.network.set_isolated(ScriptedLog::kAddress, true);
  cluster.start_server('a');
  EXPECT_EQ(cluster.scan_server('a'), kRowCount);
  cluster.commit_rows(1, "new");
  EXPECT_EQ(get_error_code(cluster.read_direct('a', request_keys({"k000"}))), ErrorCode::unavailable);
}

TEST_F(ShardReplicaTest, RefusesInvalidAndUnassignedReads) {
  EXPECT_EQ(get_error_code(cluster.read_direct('a', request_range("z", "a"))), ErrorCode::invalid_argument);
  EXPECT_EQ(get_error_code(cluster.read_direct('a', request_keys({"\xff\xff/topology"}))), ErrorCode::invalid_argument);
  EXPECT_EQ(get_error_code(cluster.read_direct('d', request_keys({"k000"}))), ErrorCode::wrong_shard);
}

TEST_F(ShardReplicaTest, KeepsPinnedVersionUntilThePinExpires) {
  cluster.node.loop.post([&] { cluster.node.router.pin_version(first_version); });
  cluster.run_commits(3500ms);
  EXPECT_FALSE(cluster.read_direct('a', request_keys({"k000"}, first_version)).has_error());
  cluster.run_commits(kPinRenewalInterval + 1s);
  EXPECT_EQ(get_error_code(cluster.read_direct('a', request_keys({"k000"}, first_version))),
            ErrorCode::transaction_too_old);
}

TEST_F(ShardReplicaTest, CopiesIncomingShardWithItsHistory) {
  cluster.run_commits(50ms);
  cluster.change_shards({{"", "abc"}, {"k100", "abc", "d"}});
  ASSERT_TRUE(cluster.wait_until_durable('d'));

  EXPECT_EQ(cluster.scan_server('d', "k100"), kRowCount - 100);
  EXPECT_FALSE(cluster.read_direct('d', request_keys({"k100"}, first_version)).has_error());
  EXPECT_TRUE(get_status('d').shards(0).has_full_history());
  EXPECT_TRUE(get_status('a').shards(1).has_full_history());
  cluster.run_commits(3s);
  EXPECT_TRUE(get_status('d').shards(0).has_full_history());
}

TEST_F(ShardReplicaTest, KeepsHistoryOfShardBeforeACopiedOne) {
  cluster.change_shards({{"", "abc"}, {"k100", "bc"}});
  cluster.run_commits(50ms);
  cluster.change_shards({{"", "abc"}, {"k100", "bc", "a"}});
  ASSERT_TRUE(cluster.wait_until_durable('a'));
  EXPECT_FALSE(cluster.read_direct('a', request_keys({"k000"}, first_version)).has_error());
}

TEST_F(ShardReplicaTest, RemovesRowsOfDroppedShard) {
  cluster.change_shards({{"", "abc"}, {"k100", "bc"}});
  cluster.run_commits(4s);
  EXPECT_TRUE(cluster.get_server('a').disk.rows.contains("k099"));
  EXPECT_FALSE(cluster.get_server('a').disk.rows.contains("k100"));
}

TEST_F(ShardReplicaTest, RefusesReadThatOverlapsTheRemovalOfItsRange) {
  cluster.get_server('a').inject_error = [](RowStoreOperation operation) {
    if (operation == RowStoreOperation::read) block_running_loop(100ms);
    return Result<void>();
  };
  cluster.scheduler.schedule_task(10ms, [&] { cluster.change_shards({{"", "bc"}}); });
  EXPECT_EQ(get_error_code(cluster.read_direct('a', request_keys({"k000"}))), ErrorCode::wrong_shard);
}

TEST_F(ShardReplicaTest, DiscardsStaleRowsAfterLogGap) {
  cluster.stop_server('a');
  cluster.commit_mutations({{MutationType::clear_range, "k100", "k200"}});
  cluster.run_commits(1s);
  cluster.log.trim_through(cluster.log.get_point().index);
  cluster.start_server('a');
  ASSERT_TRUE(
      cluster.scheduler.run_until([&] { return get_status('a').copied_bytes() > 0 && cluster.is_durable('a'); }));
  EXPECT_EQ(cluster.scan_server('a'), kRowCount - 100);
}

TEST_F(ShardReplicaTest, ServesReadsAndReportsErrorWhileDiskIsFull) {
  fail_operation('a', RowStoreOperation::write, ErrorCode::out_of_space);
  cluster.run_commits(5s);
  ASSERT_TRUE(cluster.scheduler.run_until([&] { return get_status('a').has_error(); }));
  EXPECT_EQ(decode_error(get_status('a').error()).code, ErrorCode::out_of_space);
  EXPECT_FALSE(cluster.read_direct('a', request_keys({"k000"}, first_version)).has_error());

  cluster.get_server('a').inject_error = nullptr;
  ASSERT_TRUE(cluster.wait_until_durable('a'));
  EXPECT_EQ(cluster.scan_server('a'), kRowCount);
}

TEST_F(ShardReplicaTest, ReportsFailedBackgroundFlushWithNextRecord) {
  ASSERT_TRUE(
      cluster.scheduler.run_until([&] { return get_status('a').flushed_index() == cluster.log.get_point().index; }));
  cluster.get_server('a').disk.space_error = format_error(ErrorCode::out_of_space, "injected");
  cluster.run_commits(50ms);
  // The harness keeps only statuses with shards, which a new topology causes.
  cluster.change_shards({{"", "abc"}});
  cluster.scheduler.run_for(50ms);
  EXPECT_EQ(decode_error(get_status('a').error()).code, ErrorCode::out_of_space);
}

TEST_F(ShardReplicaTest, RebuildsCorruptStore) {
  cluster.log.trim_through(cluster.log.get_point().index);
  fail_operation('a', RowStoreOperation::read, ErrorCode::corruption);
  EXPECT_EQ(get_error_code(cluster.read_direct('a', request_keys({"k000"}))), ErrorCode::unavailable);
  cluster.get_server('a').inject_error = nullptr;
  cluster.scheduler.run_for(100ms);
  EXPECT_FALSE(get_status('a').shards(0).is_durable());

  ASSERT_TRUE(cluster.wait_until_durable('a'));
  EXPECT_GT(get_status('a').copied_bytes(), 0);
  EXPECT_EQ(cluster.scan_server('a'), kRowCount);
}

TEST_F(ShardReplicaTest, KeepsErasedRowsUntilRebuildIsDurable) {
  cluster.log.trim_through(cluster.log.get_point().index);
  fail_operation('a', RowStoreOperation::read, ErrorCode::corruption);
  EXPECT_EQ(get_error_code(cluster.read_direct('a', request_keys({"k000"}))), ErrorCode::unavailable);
  cluster.get_server('a').inject_error = nullptr;
  ASSERT_TRUE(cluster.scheduler.run_until([&] { return cluster.get_server('a').disk.has_erased_rows; }));
  for (const char name : {'b', 'c'}) cluster.stop_server(name);
  cluster.run_commits(10s);
  EXPECT_TRUE(cluster.get_server('a').disk.has_erased_rows);

  for (const char name : {'b', 'c'}) cluster.start_server(name);
  ASSERT_TRUE(cluster.scheduler.run_until([&] { return !cluster.get_server('a').disk.has_erased_rows; }));
  for (const char name : {'a', 'b', 'c'}) cluster.stop_server(name);
  cluster.start_server('a');
  ASSERT_TRUE(cluster.wait_until_durable('a'));
  EXPECT_EQ(cluster.scan_server('a'), kRowCount);
}

class DamagedReplicaTest : public ShardReplicaTest {
 protected:
  DamagedReplicaTest() { cluster.log.trim_through(cluster.log.get_point().index); }

  void damage_store(char name) {
    fail_operation(name, RowStoreOperation::read, ErrorCode::corruption);
    EXPECT_EQ(get_error_code(cluster.read_direct(name, request_keys({"k000"}))), ErrorCode::unavailable);
    cluster.get_server(name).inject_error = nullptr;
  }

  bool is_erased(char name) { return cluster.get_server(name).disk.has_erased_rows; }

  bool wait_until_repaired(char name) {
    return cluster.scheduler.run_until([&] {
      return get_status(name).copied_bytes() > 0 && !get_status(name).has_error() && cluster.is_durable(name) &&
             !is_erased(name);
    });
  }
};

TEST_F(DamagedReplicaTest, LastCopyKeepsServingUntilAnotherReplicaReturns) {
  for (const char name : {'b', 'c'}) cluster.stop_server(name);
  damage_store('a');
  cluster.run_commits(10s);
  EXPECT_FALSE(is_erased('a'));
  EXPECT_EQ(decode_error(get_status('a').error()).code, ErrorCode::corruption);
  EXPECT_EQ(get_error_code(cluster.read_direct('a', request_keys({"k001"}))), ErrorCode{});

  cluster.start_server('b');
  EXPECT_TRUE(wait_until_repaired('a'));
}

TEST_F(DamagedReplicaTest, StoreThatCannotOpenIsKeptWithoutAnotherReplica) {
  for (const char name : {'a', 'b', 'c'}) cluster.stop_server(name);
  fail_operation('a', RowStoreOperation::open, ErrorCode::corruption);
  cluster.start_server('a');
  cluster.run_commits(3s);
  cluster.get_server('a').inject_error = nullptr;
  ASSERT_TRUE(cluster.wait_until_durable('a'));
  EXPECT_FALSE(is_erased('a'));
}

TEST_F(DamagedReplicaTest, DamagedReplicasDoNotRelyOnEachOtherAndRepairInTurn) {
  cluster.stop_server('c');
  for (const char name : {'a', 'b'}) damage_store(name);
  cluster.run_commits(5s);
  EXPECT_FALSE(is_erased('a') || is_erased('b'));

  cluster.start_server('c');
  ASSERT_TRUE(cluster.scheduler.run_until([&] { return is_erased('b'); }));
  EXPECT_GT(get_status('a').copied_bytes(), 0);
  EXPECT_TRUE(cluster.is_durable('a'));
  EXPECT_TRUE(wait_until_repaired('b'));
}

TEST_F(DamagedReplicaTest, DeletesErasedRowsEarlyOnlyForSpaceAndWithTwoOtherCopies) {
  cluster.stop_server('c');
  damage_store('a');
  fail_operation('a', RowStoreOperation::flush, ErrorCode::out_of_space);
  ASSERT_TRUE(cluster.scheduler.run_until([&] { return is_erased('a'); }));
  cluster.get_server('a').disk.is_disk_nearly_full = true;
  cluster.run_commits(5s);
  EXPECT_TRUE(is_erased('a'));

  cluster.get_server('a').disk.is_disk_nearly_full = false;
  // The statistics are sampled periodically.
  cluster.run_commits(1s);
  cluster.start_server('c');
  cluster.run_commits(5s);
  EXPECT_TRUE(is_erased('a'));
  cluster.get_server('a').disk.is_disk_nearly_full = true;
  EXPECT_TRUE(cluster.scheduler.run_until([&] { return !is_erased('a'); }));
}

TEST_F(ShardReplicaTest, RebuildsOnlyCopyFromCompleteLog) {
  for (const char name : {'b', 'c'}) cluster.stop_server(name);
  fail_operation('a', RowStoreOperation::read, ErrorCode::corruption);
  EXPECT_EQ(get_error_code(cluster.read_direct('a', request_keys({"k000"}))), ErrorCode::unavailable);
  cluster.get_server('a').inject_error = nullptr;
  cluster.run_commits(5s);
  EXPECT_FALSE(get_status('a').has_error());
  EXPECT_TRUE(cluster.is_durable('a'));
}

TEST_F(ShardReplicaTest, KeepsStoreWithUnknownFormatVersion) {
  cluster.stop_server('a');
  cluster.get_server('a').disk.metadata[0] = 99;
  cluster.start_server('a');
  cluster.scheduler.run_for(5s);
  EXPECT_TRUE(get_status('a').has_error());
  EXPECT_TRUE(cluster.get_server('a').disk.rows.contains("k000"));
}

TEST_F(ShardReplicaTest, ReportsStallWhileWriteBlocks) {
  cluster.get_server('a').inject_error = [](RowStoreOperation operation) {
    if (operation == RowStoreOperation::write) block_running_loop(5s);
    return Result<void>();
  };
  cluster.run_commits(1s);
  EXPECT_TRUE(get_status('a').is_write_stalled());
  EXPECT_EQ(get_status('a').applied_point().version(), first_version);
}

TEST_F(ShardReplicaTest, ReportsStallWhileFlushBlocks) {
  cluster.get_server('a').inject_error = [is_first = true](RowStoreOperation operation) mutable {
    if (operation == RowStoreOperation::flush && std::exchange(is_first, false)) block_running_loop(100s);
    return Result<void>();
  };
  cluster.run_commits(1s);
  cluster.scheduler.run_for(50s);
  EXPECT_FALSE(get_status('a').is_flush_stalled());
  cluster.scheduler.run_for(45s);
  EXPECT_TRUE(get_status('a').is_flush_stalled());
  cluster.scheduler.run_for(45s);
  EXPECT_FALSE(get_status('a').is_flush_stalled());
}

TEST_F(ShardReplicaTest, ReportsSizeLoadAndSplitKeys) {
  for (int index = 0; index < 3000; ++index) {
    cluster.commit_rows(10, "value");
    cluster.scheduler.run_for(1ms);
  }
  const proto::ShardReport& report = get_status('a').shards(0);
  EXPECT_EQ(report.size_bytes(), kRowCount * 9);
  EXPECT_EQ(report.size_split_key(), "k150");
  EXPECT_NEAR(report.operations_per_second(), 10'000, 6000);
  // The median of about 150 samples of 10 keys has a standard error of 0.4 keys.
  EXPECT_GE(report.load_split_key(), "k004");
  EXPECT_LE(report.load_split_key(), "k006");
}

TEST_F(ShardReplicaTest, ReportsExactLoadSplitKeyFromLargeSample) {
  for (int index = 0; index < 22'000; ++index) {
    cluster.commit_rows(10, "value");
    cluster.scheduler.run_for(100us);
  }
  EXPECT_EQ(get_status('a').shards(0).load_split_key(), "k005");
}

TEST(FlushRequestTest, FlushesBeforeTheInterval) {
  ShardCluster cluster({{"", "abc"}}, {.read_thread_count = 1, .flush_interval = 1h});
  cluster.run_commits(2s);
  TestServer& server = cluster.get_server('d');
  ASSERT_LT(server.status.flushed_index(), cluster.log.get_point().index);
  cluster.node.loop.post([&] {
    proto::Message message;
    message.mutable_shard_status_request()->set_flush_index(server.status.flushed_index() + 1);
    server.link->send_message(message);
  });
  cluster.scheduler.run_for(500ms);
  EXPECT_EQ(server.status.flushed_index(), cluster.log.get_point().index);
}

class RateLimitedCopyTest : public ShardReplicaTest {
 protected:
  static constexpr int kCopiedBytes = kRowCount * 12;
  static constexpr int kHistoryBytes = 200 * 13;  // Of 2 s of commits.

  RateLimitedCopyTest()
      : ShardReplicaTest({.read_thread_count = 1, .flush_interval = 100ms, .copy_bytes_per_second = 1000}) {}
};

TEST_F(RateLimitedCopyTest, ResumesAfterCrash) {
  cluster.expire_history();
  cluster.change_shards({{"", "abc", "d"}});
  cluster.run_commits(2s);
  EXPECT_NEAR(get_status('d').copied_bytes(), 2000, 700);
  EXPECT_EQ(get_status('d').shards(0).readable_from(), 0);
  cluster.stop_server('d');
  cluster.start_server('d');

  ASSERT_TRUE(cluster.wait_until_durable('d'));
  EXPECT_LT(get_status('d').copied_bytes(), kCopiedBytes + kHistoryBytes - 1000);
  EXPECT_EQ(cluster.scan_server('d'), kRowCount);
}

}  // namespace
}  // namespace tillerkv
