// No replica gives up rows that exist nowhere else.
#include <gtest/gtest.h>

#include "protocol/import_jobs.h"
#include "tests/unit/shard/shard_cluster.h"

namespace tillerkv {
namespace {

constexpr int kRowCount = 300;

class RepairCluster : public ShardCluster {
 public:
  explicit RepairCluster(std::uint64_t seed = 1) : ShardCluster({{"", "abc"}}, get_test_options(), seed) {
    commit_rows(kRowCount, "value");
    run_commits(1s);
  }

  void trim_log() { log.trim_through(get_server('a').status.flushed_index()); }

  void damage_store(char name) {
    get_server(name).inject_error = [](RowStoreOperation operation) -> Result<void> {
      if (operation == RowStoreOperation::read) return make_error(ErrorCode::corruption, "injected");
      return {};
    };
    EXPECT_EQ(get_error_code(read_direct(name, request_keys({"k000"}))), ErrorCode::unavailable);
    get_server(name).inject_error = nullptr;
  }

  bool is_erased(char name) { return get_server(name).disk.has_erased_rows; }

  // Commits for `duration`, and returns the most servers that could not read "k000" at one time.
  int count_concurrent_repairs(std::string_view names, Duration duration) {
    int max_count = 0;
    for (const Duration end_time = scheduler.get_time() + duration; scheduler.get_time() < end_time;) {
      int count = 0;
      for (const char name : names) count += read_direct(name, request_keys({"k000"})).has_error() ? 1 : 0;
      max_count = std::max(max_count, count);
      run_commits(50ms);
    }
    return max_count;
  }

  // Erases the store of "a", and stops the other replicas before it has copied a row.
  void interrupt_rebuild() {
    trim_log();
    damage_store('a');
    ASSERT_TRUE(scheduler.run_until([&] { return is_erased('a'); }));
    for (const char name : {'b', 'c'}) stop_server(name);
  }
};

TEST(RepairTest, CompleteLogIsNoSourceForImportedRange) {
  RepairCluster cluster;
  cluster.change_shards({{"", "abc"}, {"x", "abc"}, {"y", "abc"}});
  proto::Topology topology = cluster.log.get_topology();
  proto::ImportJob& job = *topology.add_imports();
  job.set_begin("x");
  job.set_end("y");
  job.set_shard_totals(encode_shard_totals(std::vector<RowTotals>(1)));
  job.set_version(cluster.log.get_point().version + 1);
  job.set_state(proto::ImportJob::PUBLISHED);
  job.set_publication_index(cluster.log.get_point().index + 1);
  std::string mutations;
  append_mutation(mutations, {MutationType::clear_range, "x", "y"});
  cluster.log.append_record(mutations, topology);
  cluster.run_commits(1s);
  for (const char name : {'b', 'c'}) cluster.stop_server(name);
  cluster.damage_store('a');
  cluster.run_commits(5s);
  EXPECT_EQ(decode_error(cluster.get_server('a').status.error()).code, ErrorCode::corruption);
  EXPECT_FALSE(cluster.is_erased('a'));
}

TEST(RepairTest, CompleteLogIsNoSourceForMovedShard) {
  RepairCluster cluster;
  cluster.change_shards({{"", "abc", "de"}});
  for (const char name : {'d', 'e'}) ASSERT_TRUE(cluster.wait_until_durable(name));
  cluster.change_shards({{"", "de"}});
  // This server held the shard in the first topology, but not in all.
  cluster.change_shards({{"", "de", "a"}});
  ASSERT_TRUE(cluster.wait_until_durable('a'));
  cluster.change_shards({{"", "ade"}});
  cluster.run_commits(1s);
  cluster.stop_server('e');
  for (const char name : {'a', 'd'}) cluster.damage_store(name);
  EXPECT_EQ(cluster.count_concurrent_repairs("ad", 8s), 0);
  for (const char name : {'a', 'd'}) EXPECT_EQ(cluster.scan_server(name, "k", "l"), kRowCount);
}

TEST(RepairTest, ReplicasTakeTurnsWhicheverFindsItsDamageFirst) {
  for (const bool is_log_trimmed : {false, true}) {
    for (int delay_ms = 0; delay_ms <= 60; delay_ms += 3) {
      for (const std::string_view names : {"ab", "ba"}) {
        SCOPED_TRACE(fmt::format("is_log_trimmed={} delay_ms={} names={}", is_log_trimmed, delay_ms, names));
        RepairCluster cluster(delay_ms);
        if (is_log_trimmed) cluster.trim_log();
        cluster.damage_store(names[0]);
        cluster.scheduler.run_for(std::chrono::milliseconds(delay_ms));
        cluster.damage_store(names[1]);
        ASSERT_EQ(cluster.count_concurrent_repairs(names, 5s), 1);
        for (const char name : names) ASSERT_TRUE(cluster.wait_until_durable(name));
      }
    }
  }
}

TEST(RepairTest, RebuildWithoutSourceReturnsToErasedRowsAndResumesLater) {
  for (const bool should_restart : {false, true}) {
    RepairCluster cluster;
    ASSERT_NO_FATAL_FAILURE(cluster.interrupt_rebuild());
    cluster.commit_rows(kRowCount + 1, "newer value");
    for (int second = 0; second < 20; ++second) {
      cluster.run_commits(1s);
      // The leader keeps the log from the flushed index of each server on.
      cluster.trim_log();
      if (!should_restart || (second != 2 && second != 18)) continue;
      cluster.stop_server('a');
      cluster.start_server('a');
    }
    ASSERT_FALSE(cluster.read_direct('a', request_keys({"k000"})).has_error());
    EXPECT_EQ(cluster.scan_server('a', "k", "l"), kRowCount + 1);
    EXPECT_EQ(decode_error(cluster.get_server('a').status.error()).code, ErrorCode::corruption);

    // This replica is behind the log, and copies the restored rows.
    cluster.start_server('b');
    cluster.run_commits(15s);
    EXPECT_TRUE(cluster.is_durable('a') && !cluster.is_erased('a'));
    EXPECT_EQ(cluster.scan_server('a', "k", "l"), kRowCount + 1);
  }
}

TEST(RepairTest, ServesErasedRowsBehindTrimmedLog) {
  RepairCluster cluster;
  ASSERT_NO_FATAL_FAILURE(cluster.interrupt_rebuild());
  cluster.run_commits(1s);
  cluster.log.trim_through(cluster.log.get_point().index);
  cluster.run_commits(20s);
  ASSERT_FALSE(cluster.read_direct('a', request_keys({"k000"})).has_error());
  EXPECT_EQ(cluster.scan_server('a', "k", "l"), kRowCount);
}

TEST(RepairTest, RepeatsFailedReadOfSavedRecords) {
  RepairCluster cluster;
  ASSERT_NO_FATAL_FAILURE(cluster.interrupt_rebuild());
  cluster.run_commits(1s);
  cluster.log.trim_through(cluster.log.get_point().index);
  MemoryRowState& disk = cluster.get_server('a').disk;
  auto erased_state = std::make_shared<MemoryRowState>(*disk.other_state);
  erased_state->should_fail_saved_read = true;
  disk.other_state = std::move(erased_state);
  cluster.run_commits(20s);
  EXPECT_FALSE(disk.should_fail_saved_read);
  EXPECT_EQ(cluster.scan_server('a', "k", "l"), kRowCount);
}

TEST(RepairTest, SavedRecordsSurviveRestartsAndTopologyChanges) {
  for (int restart_second = 0; restart_second < 14; ++restart_second) {
    SCOPED_TRACE(restart_second);
    RepairCluster cluster;
    ASSERT_NO_FATAL_FAILURE(cluster.interrupt_rebuild());
    cluster.commit_rows(kRowCount / 2, "newer value");
    cluster.change_shards({{"", "abc"}, {"k200", "bc"}});
    cluster.commit_mutations({{MutationType::clear_range, "k190", "k210"}});
    for (int second = 0; second < 30; ++second) {
      const std::uint64_t retention_index = cluster.log.get_point().index;
      cluster.commit_mutations({{MutationType::add, "counter", std::string(8, '\1')}});
      cluster.run_commits(1s);
      // The log is retained for 1 s.
      cluster.log.trim_through(retention_index);
      cluster.trim_log();
      if (second != restart_second) continue;
      cluster.stop_server('a');
      cluster.start_server('a');
    }
    ASSERT_FALSE(cluster.read_direct('a', request_keys({"counter"})).has_error());
    EXPECT_EQ(cluster.scan_server('a', "k", "k200"), 190);
  }
}

TEST(RepairTest, ContinuesIfSavedRecordsReachTheGapAndLogIsTrimmedWhileTheyAreApplied) {
  RepairCluster cluster;
  cluster.trim_log();
  cluster.damage_store('a');
  ASSERT_TRUE(cluster.scheduler.run_until([&] { return cluster.is_erased('a'); }));
  for (const char name : {'b', 'c'}) {
    cluster.get_server(name).inject_error = [](RowStoreOperation operation) -> Result<void> {
      if (operation == RowStoreOperation::read) return make_error(ErrorCode::corruption, "injected");
      return {};
    };
  }
  cluster.run_commits(5s);
  cluster.log.trim_through(cluster.log.get_point().index);
  int write_count = 0;  // To the restored rows.
  cluster.get_server('a').inject_error = [&](RowStoreOperation operation) -> Result<void> {
    if (operation != RowStoreOperation::write || cluster.is_erased('a')) return {};
    ++write_count;
    block_running_loop(2ms);
    return {};
  };
  // Without commits, the gap ends with the last saved record.
  ASSERT_TRUE(cluster.scheduler.run_until([&] { return write_count >= 5; }, 60s));
  cluster.run_commits(100ms);
  cluster.log.trim_through(cluster.log.get_point().index - 1);
  cluster.run_commits(5s);
  for (const char name : {'a', 'b', 'c'}) cluster.get_server(name).inject_error = nullptr;
  cluster.run_commits(15s);
  EXPECT_EQ(cluster.scan_server('a', "k", "l"), kRowCount);
}

// The restored rows are outdated, and only a copy from the damaged replicas can create an intact one.
TEST(RepairTest, CopiesRowsIfLogIsTrimmedPastSavedRecordsWhileTheyAreApplied) {
  RepairCluster cluster;
  cluster.trim_log();
  cluster.damage_store('a');
  ASSERT_TRUE(cluster.scheduler.run_until([&] { return cluster.is_erased('a'); }));
  for (const char name : {'b', 'c'}) {
    cluster.get_server(name).inject_error = [](RowStoreOperation operation) -> Result<void> {
      if (operation == RowStoreOperation::read) return make_error(ErrorCode::corruption, "injected");
      return {};
    };
  }
  // The gap spans several writes of saved records.
  cluster.run_commits(5s);
  cluster.log.trim_through(cluster.log.get_point().index);
  int write_count = 0;  // To the restored rows.
  cluster.get_server('a').inject_error = [&](RowStoreOperation operation) -> Result<void> {
    if (operation != RowStoreOperation::write || cluster.is_erased('a')) return {};
    ++write_count;
    block_running_loop(2ms);
    return {};
  };
  for (int count = 0; count < 400 && write_count < 5; ++count) {
    cluster.run_commits(50ms);
    if (cluster.is_erased('a')) cluster.trim_log();
  }
  ASSERT_GE(write_count, 5);
  cluster.run_commits(100ms);
  cluster.log.trim_through(cluster.log.get_point().index - 1);
  cluster.run_commits(5s);
  for (const char name : {'a', 'b', 'c'}) cluster.get_server(name).inject_error = nullptr;
  cluster.run_commits(15s);
  EXPECT_EQ(cluster.scan_server('a', "k", "l"), kRowCount);
}

TEST(RepairTest, CopiesOtherShardsDuringWaitAtLogGap) {
  ShardCluster cluster({{"", "ab"}, {"m", "ac"}}, get_test_options(), /*seed=*/1);
  cluster.commit_rows(kRowCount, "value");
  ASSERT_TRUE(cluster.wait_until_durable('a'));
  cluster.stop_server('a');
  cluster.run_commits(3s);
  cluster.log.trim_through(cluster.get_server('c').status.flushed_index());
  cluster.stop_server('c');
  cluster.start_server('a');
  cluster.run_commits(15s);
  ASSERT_FALSE(cluster.read_direct('b', request_keys({"k000"})).has_error());
  const bool is_readable = !cluster.read_direct('a', request_keys({"k000"})).has_error();
  EXPECT_TRUE(is_readable);
  cluster.start_server('c');
  cluster.run_commits(15s);
  EXPECT_EQ(cluster.scan_server('a', "k", "l"), kRowCount);
}

TEST(RepairTest, ServesOldVersionOfShardWithoutSourceAtLogGap) {
  ShardCluster cluster({{"", "ab"}, {"m", "ac"}});
  const Version version = cluster.commit_mutations({{MutationType::set, "m", "value"}});
  ASSERT_TRUE(cluster.scheduler.run_until(
      [&] { return cluster.get_server('a').status.flushed_index() == cluster.log.get_point().index; }));
  const auto renew_pin = [&](int seconds) {
    for (int second = 0; second < seconds; ++second) {
      cluster.node.loop.post([&] { cluster.node.router.pin_version(version); });
      cluster.run_commits(1s);
    }
  };
  cluster.stop_server('a');
  renew_pin(3);
  cluster.log.trim_through(cluster.get_server('c').status.flushed_index());
  cluster.stop_server('c');
  cluster.start_server('a');
  renew_pin(15);
  const proto::ReadReply reply = cluster.read_direct('a', request_keys({"m"}, version));
  EXPECT_FALSE(reply.has_error()) << reply.error().message();
}

TEST(RepairTest, KeepsRowsBeforeLogGapUntilAnotherReplicaHoldsShard) {
  RepairCluster cluster;
  ASSERT_TRUE(cluster.scheduler.run_until(
      [&] { return cluster.get_server('a').status.flushed_index() == cluster.log.get_point().index; }));
  cluster.stop_server('a');
  cluster.commit_rows(kRowCount + 1, "newer value");
  ASSERT_TRUE(cluster.scheduler.run_until(
      [&] { return cluster.get_server('b').status.flushed_index() == cluster.log.get_point().index; }));
  for (const char name : {'b', 'c'}) cluster.stop_server(name);
  cluster.log.trim_through(cluster.log.get_point().index);
  const auto stored_rows = cluster.get_server('a').disk.rows;
  cluster.start_server('a');
  cluster.run_commits(15s);
  for (const auto& [key, versions] : stored_rows) {
    if (key < kKeySpaceEnd) EXPECT_EQ(*cluster.get_server('a').disk.rows.at(key).rbegin(), *versions.rbegin());
  }
  EXPECT_FALSE(cluster.is_durable('a'));

  cluster.start_server('b');
  cluster.run_commits(15s);
  EXPECT_EQ(cluster.scan_server('a', "k", "l"), kRowCount + 1);
}

// The only other replica may have undetected damage.
TEST(RepairTest, StoreThatCannotBeReopenedServesUntilTwoOtherReplicasHoldItsRows) {
  RepairCluster cluster;
  cluster.trim_log();
  cluster.stop_server('b');
  cluster.get_server('a').disk.can_reopen_files = false;
  cluster.damage_store('a');
  EXPECT_EQ(cluster.count_concurrent_repairs("a", 8s), 0);
  EXPECT_EQ(decode_error(cluster.get_server('a').status.error()).code, ErrorCode::corruption);

  cluster.start_server('b');
  cluster.run_commits(15s);
  EXPECT_TRUE(cluster.is_durable('a'));
  EXPECT_FALSE(cluster.get_server('a').status.has_error());
  EXPECT_EQ(cluster.scan_server('a', "k", "l"), kRowCount);
}

TEST(RepairTest, ErasedRowsBehindTheLogAreKeptAndNotServed) {
  RepairCluster cluster;
  ASSERT_NO_FATAL_FAILURE(cluster.interrupt_rebuild());
  // The server never receives this record.
  cluster.stop_server('a');
  cluster.commit_rows(kRowCount, "newer value");
  cluster.log.trim_through(cluster.log.get_point().index);
  cluster.start_server('a');
  cluster.run_commits(20s);
  EXPECT_TRUE(cluster.is_erased('a'));
  EXPECT_EQ(get_error_code(cluster.read_direct('a', request_keys({"k000"}))), ErrorCode::wrong_shard);
}

// A move would otherwise end, and rely on a copy that the return to the erased rows sets aside.
TEST(RepairTest, UnfinishedRebuildReportsNoShardAsDurable) {
  RepairCluster cluster;
  cluster.change_shards({{"", "abc"}, {"k100", "abc", "d"}});
  ASSERT_TRUE(cluster.wait_until_durable('d'));
  cluster.change_shards({{"", "abc"}, {"k100", "bcd"}});
  cluster.run_commits(1s);
  ASSERT_NO_FATAL_FAILURE(cluster.interrupt_rebuild());
  cluster.change_shards({{"", "abc"}, {"k100", "bcd", "a"}});
  cluster.run_commits(6s);
  ASSERT_FALSE(cluster.read_direct('a', request_keys({"k299"})).has_error());
  EXPECT_FALSE(cluster.get_server('a').status.shards(1).is_durable());
}

}  // namespace
}  // namespace tillerkv
