// Which snapshots a copy holds, and what they cost its source.
#include <gmock/gmock.h>

#include <deque>

#include "protocol/import_jobs.h"
#include "tests/unit/shard/shard_cluster.h"

namespace tillerkv {
namespace {

constexpr int kRowCount = 1000;
constexpr int kRowsPerSecond = 80;
constexpr std::size_t kLongSnapshotCount = 16;
constexpr std::size_t kShortSnapshotCount = 20;

ShardOptions get_slow_copy_options() {
  ShardOptions options = get_test_options();
  options.pin_duration = 60s;
  options.copy_rows_per_second = kRowsPerSecond;
  return options;
}

class SnapshotCopyTest : public testing::Test {
 protected:
  SnapshotCopyTest() {
    cluster.commit_rows(kRowCount, "first");
    cluster.network.set_filter([this](const SimulatedFrame& frame) {
      if (frame.get_type() != proto::Message::kCopyRequest) return FrameAction::deliver;
      const proto::CopyRequest request = frame.decode_message().copy_request();
      if (request.begin() == "x") return FrameAction::deliver;
      const bool is_snapshot_read = request.kind() == proto::CopyRequest::CHANGES;
      if (request.kind() == proto::CopyRequest::ROWS && !page_begins.insert(request.begin()).second)
        ++repeated_read_count;
      const Duration now = cluster.scheduler.get_time();
      if (is_snapshot_read && next_outage_duration > 0s) outage_end_ = now + std::exchange(next_outage_duration, 0s);
      return now < outage_end_ ? FrameAction::drop : FrameAction::deliver;
    });
  }

  // Renews long_snapshots every 50 ms. With has_short_snapshots, also opens one each time, for 1 s.
  void run_snapshots(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      if (has_short_snapshots) pin_version(short_snapshots_.emplace_back(cluster.log.get_point().version));
      if (short_snapshots_.size() > kShortSnapshotCount) short_snapshots_.pop_front();
      for (const Version version : long_snapshots) pin_version(version);
      cluster.run_commits(50ms);
    }
  }

  void pin_version(Version version) {
    cluster.node.loop.post([=, this] { cluster.node.router.pin_version(version); });
  }

  Version open_long_snapshot() { return long_snapshots.emplace_back(cluster.commit_rows(1, "pinned")); }
  void start_copy() { cluster.change_shards({{"", "abc", "d"}, {"x", "abc"}}); }

  void finish_copy() {
    for (int second = 0; second < 60 && !cluster.is_durable('d'); ++second) run_snapshots(1s);
    ASSERT_TRUE(cluster.is_durable('d'));
    ASSERT_EQ(cluster.scan_server('d', "", "x"), kRowCount);
  }

  // Returns the version of a snapshot whose client is paused while `server_names` restart and the copy starts.
  Version copy_after_restarts(std::string_view server_names) {
    const Version version = open_long_snapshot();
    run_snapshots(2s);
    cluster.run_commits(2s);
    restart_and_copy(server_names);
    return version;
  }

  void restart_and_copy(std::string_view server_names) {
    for (const char name : server_names) {
      cluster.stop_server(name);
      cluster.start_server(name);
    }
    start_copy();
    cluster.run_commits(3s);
    finish_copy();
  }

  // The cluster compares each reply with its model.
  bool is_snapshot_copied(Version version) {
    for (std::string begin;;) {
      const proto::ReadReply reply = cluster.read_direct('d', request_range(begin, "x", version));
      if (reply.has_error() || !reply.ranges(0).has_resume_key()) return !reply.has_error();
      begin = reply.ranges(0).resume_key();
    }
  }

  ShardCluster cluster{{{"", "abc"}, {"x", "abc"}}, get_slow_copy_options()};
  std::vector<Version> long_snapshots;
  bool has_short_snapshots = false;
  Duration
      next_outage_duration{};  // From the next read at a snapshot, all reads of the copy are dropped for this long.
  std::set<std::string> page_begins;
  int repeated_read_count = 0;

 private:
  Duration outage_end_{};
  std::deque<Version> short_snapshots_;
};

TEST_F(SnapshotCopyTest, ShortSnapshotsCostNoReadsWhileOtherShardsChange) {
  has_short_snapshots = true;
  run_snapshots(2s);
  start_copy();
  run_snapshots(1200ms);
  repeated_read_count = 0;
  for (const char* incoming : {"d", "", "d", ""}) {
    cluster.change_shards({{"", "abc", "d"}, {"x", "abc", incoming}});
    run_snapshots(2s);
  }
  EXPECT_GT(cluster.get_server('d').status.copied_bytes(), 0);
  finish_copy();
  EXPECT_EQ(repeated_read_count, 0) << page_begins.size() << " chunks";
}

TEST_F(SnapshotCopyTest, ShortSnapshotsCostNoReadsInCopyOfManyShards) {
  has_short_snapshots = true;
  run_snapshots(2s);
  std::vector<ShardSpec> shards{{"", "abc", "d"}};
  for (int row = 20; row < kRowCount; row += 20) shards.push_back({fmt::format("k{:03}", row), "abc", "d"});
  cluster.change_shards(shards);
  const Duration start_time = cluster.scheduler.get_time();
  run_snapshots(1200ms);
  repeated_read_count = 0;
  finish_copy();
  EXPECT_EQ(repeated_read_count, 0) << page_begins.size() << " chunks";
  EXPECT_LT(cluster.scheduler.get_time() - start_time, 1s * kRowCount / kRowsPerSecond + 3s);
}

TEST_F(SnapshotCopyTest, HoldsSnapshotThatWasPinnedOnce) {
  const Version version = cluster.commit_rows(1, "pinned");
  pin_version(version);
  cluster.run_commits(1500ms);
  start_copy();
  finish_copy();
  EXPECT_TRUE(is_snapshot_copied(version));
}

TEST_F(SnapshotCopyTest, PinsOfExitedClientDoNotDisplaceOpenSnapshot) {
  while (long_snapshots.size() < 4 * kLongSnapshotCount) open_long_snapshot();
  run_snapshots(1s);
  long_snapshots = {long_snapshots.back()};
  run_snapshots(5s);
  start_copy();
  finish_copy();
  EXPECT_TRUE(is_snapshot_copied(long_snapshots.front()));
}

TEST_F(SnapshotCopyTest, ClosedSnapshotsDoNotDisplaceOpenOne) {
  while (long_snapshots.size() < 2 * kLongSnapshotCount) open_long_snapshot();
  run_snapshots(10s);
  long_snapshots = {long_snapshots.back()};
  run_snapshots(50ms);
  start_copy();
  finish_copy();
  EXPECT_TRUE(is_snapshot_copied(long_snapshots.front()));
}

TEST_F(SnapshotCopyTest, HoldsManyLongSnapshots) {
  while (long_snapshots.size() < 2 * kLongSnapshotCount) open_long_snapshot();
  run_snapshots(2s);
  start_copy();
  run_snapshots(1s);
  EXPECT_GT(cluster.get_server('d').status.copied_bytes(), 0);
  finish_copy();
  for (const Version version : long_snapshots) EXPECT_TRUE(is_snapshot_copied(version));
}

TEST_F(SnapshotCopyTest, HoldsSnapshotAtVersionOfFirstChunk) {
  const Version version = open_long_snapshot();
  pin_version(version);
  cluster.scheduler.run_for(200ms);
  start_copy();
  cluster.scheduler.run_for(1s);
  ASSERT_GT(page_begins.size(), 0);
  finish_copy();
  EXPECT_TRUE(is_snapshot_copied(version));
}

TEST_F(SnapshotCopyTest, HoldsSnapshotAfterOutageOfAllSources) {
  const Version version = open_long_snapshot();
  run_snapshots(1s);
  next_outage_duration = 10s;
  start_copy();
  finish_copy();
  EXPECT_TRUE(is_snapshot_copied(version));
}

TEST_F(SnapshotCopyTest, HoldsSnapshotAfterRepeatedResetsAtOneKey) {
  const Version version = open_long_snapshot();
  run_snapshots(1s);
  cluster.network.set_filter([version](const SimulatedFrame& frame) {
    if (frame.get_type() != proto::Message::kCopyRequest) return FrameAction::deliver;
    const proto::CopyRequest request = frame.decode_message().copy_request();
    const bool is_reset = request.kind() == proto::CopyRequest::ROWS && request.version() <= version;
    return is_reset ? FrameAction::reset : FrameAction::deliver;
  });
  start_copy();
  run_snapshots(20s);
  cluster.network.set_filter(nullptr);
  finish_copy();
  EXPECT_TRUE(is_snapshot_copied(version));
}

// Only "c" holds the snapshot, and it is stopped.
class LastHistoryCopyTest : public SnapshotCopyTest {
 protected:
  LastHistoryCopyTest() {
    run_snapshots(1s);
    for (const char name : {'a', 'b'}) cluster.discard_history(name);
    cluster.stop_server('c');
    start_copy();
  }

  const Version version = open_long_snapshot();
};

TEST_F(LastHistoryCopyTest, WaitsForSourceThatReturns) {
  run_snapshots(8s);
  cluster.start_server('c');
  finish_copy();
  EXPECT_TRUE(is_snapshot_copied(version));
}

TEST_F(LastHistoryCopyTest, CopiesNewestRowsIfSourceStaysDown) { finish_copy(); }

// Only "c" holds the snapshot. It replies to copy requests, but applies no record while is_stalled is set.
class StalledHistorySourceTest : public SnapshotCopyTest {
 protected:
  StalledHistorySourceTest() {
    run_snapshots(1s);
    for (const char name : {'a', 'b'}) cluster.discard_history(name);
    cluster.get_server('c').inject_error = [this](RowStoreOperation operation) {
      while (operation == RowStoreOperation::write && is_stalled) block_running_loop(100ms);
      return Result<void>();
    };
    run_snapshots(1s);
    start_copy();
  }

  ~StalledHistorySourceTest() override {
    is_stalled = false;
    cluster.scheduler.run_for(1s);
  }

  const Version version = open_long_snapshot();
  bool is_stalled = true;
};

TEST_F(StalledHistorySourceTest, WaitsForSourceThatCatchesUp) {
  run_snapshots(8s);
  is_stalled = false;
  finish_copy();
  EXPECT_TRUE(is_snapshot_copied(version));
}

TEST_F(StalledHistorySourceTest, CopiesNewestRowsIfSourceStaysBehind) { finish_copy(); }

TEST_F(SnapshotCopyTest, CopiesNewestRowsIfHistoryTimesOutAndOneSourceIsDown) {
  const Version version = open_long_snapshot();
  run_snapshots(1s);
  cluster.network.set_filter([version](const SimulatedFrame& frame) {
    if (frame.get_type() != proto::Message::kCopyRequest) return FrameAction::deliver;
    const proto::CopyRequest request = frame.decode_message().copy_request();
    const bool is_dropped = request.kind() != proto::CopyRequest::VERSION && request.version() <= version;
    return is_dropped ? FrameAction::drop : FrameAction::deliver;
  });
  cluster.stop_server('c');
  cluster.change_shards({{"", "ac", "d"}, {"x", "abc"}});
  finish_copy();
}

TEST_F(SnapshotCopyTest, CopiesNewestRowsIfEverySourceHasDamagedHistory) {
  open_long_snapshot();
  run_snapshots(1s);
  const Version intact_version = cluster.log.get_point().version;
  for (const char name : {'a', 'b', 'c'}) cluster.get_server(name).disk.intact_changes_version = intact_version;
  start_copy();
  finish_copy();
}

TEST_F(SnapshotCopyTest, HoldsSnapshotAroundRangeThatTargetHasDropped) {
  const Version version = open_long_snapshot();
  run_snapshots(1s);
  cluster.change_shards({{"", "abc"}, {"k503", "abc", "d"}, {"k507", "abc"}});
  run_snapshots(2s);
  cluster.change_shards({{"", "abc"}});
  run_snapshots(1s);
  start_copy();
  finish_copy();
  EXPECT_TRUE(is_snapshot_copied(version));
}

TEST_F(SnapshotCopyTest, HoldsSnapshotThatOpensDuringCopy) {
  start_copy();
  run_snapshots(2s);
  const Version version = open_long_snapshot();
  finish_copy();
  EXPECT_TRUE(is_snapshot_copied(version));
}

TEST_F(SnapshotCopyTest, HoldsSnapshotOfPausedClient) {
  const Version version = open_long_snapshot();
  run_snapshots(2s);
  start_copy();
  cluster.run_commits(8s);
  finish_copy();
  EXPECT_TRUE(is_snapshot_copied(version));
}

TEST_F(SnapshotCopyTest, HoldsSnapshotOfPausedClientAfterRestartOfSources) {
  EXPECT_TRUE(is_snapshot_copied(copy_after_restarts("abc")));
}

TEST_F(SnapshotCopyTest, HoldsSnapshotOfPausedClientAfterRestartOfTarget) {
  EXPECT_TRUE(is_snapshot_copied(copy_after_restarts("d")));
}

TEST_F(SnapshotCopyTest, HoldsSnapshotOfPausedClientAfterRestartOfSourcesAndTarget) {
  EXPECT_TRUE(is_snapshot_copied(copy_after_restarts("abcd")));
}

// The last flush precedes both the releases and the new pin.
TEST_F(SnapshotCopyTest, SnapshotsClosedJustBeforeRestartsDoNotDisplaceSnapshotOfPausedClient) {
  while (long_snapshots.size() < kLongSnapshotCount) open_long_snapshot();
  run_snapshots(2s);
  const Version version = cluster.commit_rows(1, "pinned");
  cluster.commit_rows(1, "newer");
  cluster.scheduler.run_for(1s);
  long_snapshots.clear();
  pin_version(version);
  cluster.scheduler.run_for(4s);
  restart_and_copy("abcd");
  EXPECT_TRUE(is_snapshot_copied(version));
}

TEST_F(SnapshotCopyTest, HoldsSnapshotOfPausedClientAfterRestartsAndLossOfNode) {
  TestNode node(cluster.network, "node2:1");
  const Version version = cluster.commit_rows(1, "pinned");
  node.loop.post([&] { node.router.pin_version(version); });
  cluster.run_commits(4s);
  node.host.crash(CrashMode::reset);
  restart_and_copy("abcd");
  EXPECT_FALSE(cluster.read_direct('a', request_keys({"k000"}, version)).has_error());
  EXPECT_TRUE(is_snapshot_copied(version));
}

TEST_F(SnapshotCopyTest, PinOfSilentClientIsNotOpenAndExpires) {
  const Version version = open_long_snapshot();
  run_snapshots(2s);
  cluster.run_commits(5s);
  cluster.stop_server('a');
  cluster.start_server('a');
  cluster.run_commits(2s);
  EXPECT_EQ(cluster.get_server('a').status.pins_size(), 0);
  for (int second = 0; second < 60; ++second) {
    cluster.commit_rows(1, "later");
    cluster.scheduler.run_for(1s);
  }
  for (const char name : {'a', 'b'}) EXPECT_GT(cluster.get_server(name).status.gc_watermark(), version) << name;
}

// The parameter names the servers that have no disk space for any version before the retention period.
class RevokedCopyTest : public testing::TestWithParam<std::string> {};

TEST_P(RevokedCopyTest, CompletesAlthoughEachTransferOutlastsItsBaseVersion) {
  ShardOptions options = get_slow_copy_options();
  options.min_copy_file_bytes = 1;
  ShardCluster cluster({{"", "abc"}}, options);
  cluster.commit_rows(kRowCount, "first");
  cluster.run_commits(2 * options.version_retention);
  for (const char name : GetParam()) cluster.get_server(name).pin_usage.min_version = ~Version{0};
  cluster.stop_server('c');
  cluster.change_shards({{"", "abc", "d"}});
  for (int second = 0; second < 90 && !cluster.is_durable('d'); ++second) cluster.run_commits(1s);
  ASSERT_TRUE(cluster.is_durable('d'));
  EXPECT_EQ(cluster.scan_server('d'), kRowCount);
}

INSTANTIATE_TEST_SUITE_P(FullServers, RevokedCopyTest, testing::Values("ab", "d"));

// A topology record does not advance the version, so both drops have the same interval in PastRanges.
TEST(RepeatedCopyTest, KeepsRowsAfterOverlappingDropsAtOneVersion) {
  ShardOptions options = get_test_options();
  options.version_retention = 60s;
  ShardCluster cluster({{"", "abc"}}, options);
  const Version version = cluster.commit_rows(kRowCount, "older");
  cluster.commit_rows(1, "newer");
  for (const char* end : {"k100", "k300"}) {
    cluster.change_shards({{"", "abc", "d"}, {end, "abc"}});
    ASSERT_TRUE(cluster.wait_until_durable('d'));
    cluster.change_shards({{"", "abc"}});
    ASSERT_TRUE(cluster.wait_until_durable('d'));
  }
  cluster.node.loop.post([&] { cluster.node.router.pin_version(version); });
  cluster.scheduler.run_for(200ms);
  cluster.change_shards({{"", "abc", "d"}});
  ASSERT_TRUE(cluster.wait_until_durable('d'));
  EXPECT_EQ(cluster.scan_server('d'), kRowCount);
}

TEST(RepeatedCopyTest, CopyAfterLogGapIsNotDelayedByDiscardedChunk) {
  ShardOptions options = get_test_options();
  options.copy_bytes_per_second = 1000;
  ShardCluster cluster({{"", "abc"}}, options);
  cluster.commit_rows(1, std::string(60'000, 'v'));
  cluster.change_shards({{"", "abc", "d"}});
  ASSERT_TRUE(cluster.scheduler.run_until([&] { return cluster.get_server('d').status.copied_bytes() > 0; }));
  cluster.network.set_partitioned("d:1", ScriptedLog::kAddress, true);
  cluster.run_commits(5s);
  cluster.change_shards({{"", "abd"}});
  cluster.run_commits(100ms);
  cluster.log.trim_through(cluster.log.get_point().index);
  cluster.network.heal_partitions();
  cluster.scheduler.run_for(10s);
  EXPECT_TRUE(cluster.is_durable('d'));
}

TEST(RepeatedCopyTest, CompletesWhileImportsOfOtherKeysArePublished) {
  ShardCluster cluster({{"", "abc"}, {"x", "abc"}, {"y", "abc"}});
  cluster.commit_rows(10, "value");
  cluster.get_server('d').inject_error = [](RowStoreOperation operation) {
    if (operation == RowStoreOperation::read) block_running_loop(100ms);
    return Result<void>();
  };
  cluster.change_shards({{"", "abc", "d"}, {"x", "abc"}, {"y", "abc"}});
  for (std::uint64_t job_id = 1; job_id <= 200; ++job_id) {
    proto::Topology topology = cluster.log.get_topology();
    topology.clear_imports();
    proto::ImportJob& job = *topology.add_imports();
    job.set_id(job_id);
    job.set_name("job");
    job.set_begin("x");
    job.set_end("y");
    job.set_part_count(1);
    job.set_state(proto::ImportJob::PUBLISHED);
    job.set_version(cluster.log.get_point().version + 1);
    job.set_publication_index(cluster.log.get_point().index + 1);
    job.set_shard_totals(encode_shard_totals(std::vector<RowTotals>(1)));
    std::string mutations;
    append_mutation(mutations, {MutationType::clear_range, "x", "y"});
    cluster.log.append_record(mutations, topology);
    cluster.scheduler.run_for(20ms);
  }
  EXPECT_EQ(cluster.scan_server('d', "", "x"), 10);
}

// The parameter tells whether the three shards are merged after their copies.
class ReadAcrossCopiesTest : public testing::TestWithParam<bool> {};

TEST_P(ReadAcrossCopiesTest, ServesVersionThatEachReplicaLacksForOtherKeys) {
  ShardCluster cluster({{"", "bcd"}, {"k010", "acd"}, {"k020", "abd"}});
  const Version version = cluster.commit_rows(30, "first");
  cluster.commit_rows(30, "second");
  // Each server can copy only from "d", which has no history.
  cluster.discard_history('d');
  for (const auto& [left, right] : {std::pair("a:1", "b:1"), {"a:1", "c:1"}, {"b:1", "c:1"}}) {
    cluster.network.set_partitioned(left, right, true);
  }
  cluster.change_shards({{"", "bcd", "a"}, {"k010", "acd", "b"}, {"k020", "abd", "c"}});
  for (const char name : {'a', 'b', 'c'}) ASSERT_TRUE(cluster.wait_until_durable(name));
  cluster.change_shards({{"", "abc"}, {"k010", "abc"}, {"k020", "abc"}});
  if (GetParam()) cluster.change_shards({{"", "abc"}});
  const proto::ReadRequest request = request_keys({"k025", "k005", "k010", "k009", "k020"}, version);
  for (const char name : {'a', 'b', 'c'}) {
    ASSERT_TRUE(cluster.wait_until_durable(name));
    ASSERT_EQ(get_error_code(cluster.read_direct(name, request)), ErrorCode::unavailable);
  }

  EXPECT_EQ(cluster.read_routed(request).error().message(), "");
  for (const bool is_reverse : {false, true}) {
    proto::ReadRequest scan = request_range("", "x", version);
    proto::RangeRequest& range = *scan.mutable_ranges(0);
    range.set_is_reverse(is_reverse);
    std::uint32_t row_count = 0;
    while (true) {
      const proto::ReadReply reply = cluster.read_routed(scan);
      ASSERT_EQ(reply.error().message(), "");
      row_count += reply.ranges(0).row_count();
      if (!reply.ranges(0).has_resume_key()) break;
      *(is_reverse ? range.mutable_end() : range.mutable_begin()) = reply.ranges(0).resume_key();
    }
    EXPECT_EQ(row_count, 30);
  }
}

INSTANTIATE_TEST_SUITE_P(Merges, ReadAcrossCopiesTest, testing::Bool());

TEST(SnapshotRebuildTest, CopiesNewestRowsBeforePinnedHistory) {
  constexpr std::size_t kValueBytes = 1000;
  ShardOptions options = get_test_options();
  options.pin_duration = 60s;
  ShardCluster cluster({{"", "abc"}}, options);
  const Version version = cluster.commit_rows(1, "pinned");
  cluster.run_commits(500ms);
  cluster.node.loop.post([&] { cluster.node.router.pin_version(version); });
  for (int count = 0; count < 500; ++count) cluster.commit_rows(1, std::string(kValueBytes, 'v'));
  cluster.run_commits(3 * options.version_retention);
  cluster.stop_server('c');
  cluster.change_shards({{"", "abc", "d"}});
  ASSERT_TRUE(cluster.wait_until_durable('d'));
  EXPECT_LT(cluster.get_server('d').status.copied_bytes(), 2 * kValueBytes);
  EXPECT_TRUE(cluster.read_direct('d', request_keys({"k000"}, version)).lacks_version());
  EXPECT_FALSE(cluster.read_routed(request_keys({"k000"}, version)).has_error());
}

// On a nearly full disk a server gives up every expired version, also one that a copy holds.
TEST(NearlyFullDiskTest, MoveStartsAtVersionThatOutlastsItsTransfer) {
  ShardOptions options = get_test_options();
  options.version_retention = 6s;
  options.copy_rows_per_second = 600;
  options.min_copy_file_bytes = 1;
  ShardCluster cluster({{"", "abc"}}, options);
  for (const char name : {'a', 'b', 'c', 'd'}) cluster.get_server(name).pin_usage = {.min_version = ~Version{0}};
  cluster.commit_rows(300, "value");
  cluster.run_commits(3 * options.version_retention);
  cluster.change_shards({{"", "abc", "d"}});
  cluster.run_commits(3s);
  ASSERT_TRUE(cluster.is_durable('d'));
  EXPECT_TRUE(cluster.get_server('d').status.shards(0).has_full_history());
}

}  // namespace
}  // namespace tillerkv
