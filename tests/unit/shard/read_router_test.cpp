#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/pins.h"
#include "tests/unit/shard/shard_cluster.h"

namespace tillerkv {
namespace {

using testing::Each;

class ReadRouterTest : public testing::Test {
 protected:
  ReadRouterTest() {
    cluster.commit_rows(30, "v");
    cluster.scheduler.run_for(500ms);
  }

  // Starts a read of each new version, once a millisecond, and returns the highest simulated latency.
  Duration run_reads(int read_count) {
    Duration highest_latency{};
    int reply_count = 0;
    for (int index = 0; index < read_count; ++index) {
      cluster.commit_rows(1, std::to_string(index));
      cluster.start_read(request_keys({"k000"}),
                         [&, start_time = cluster.scheduler.get_time()](proto::ReadReply& reply) {
                           EXPECT_FALSE(reply.has_error()) << reply.error().message();
                           highest_latency = std::max(highest_latency, cluster.scheduler.get_time() - start_time);
                           ++reply_count;
                         });
      cluster.scheduler.run_for(1ms);
    }
    EXPECT_TRUE(cluster.scheduler.run_until([&] { return reply_count == read_count; }));
    return highest_latency;
  }

  std::vector<int> take_read_counts() {
    std::vector<int> counts;
    for (const char name : {'a', 'b', 'c'}) counts.push_back(std::exchange(cluster.get_server(name).read_count, 0));
    return counts;
  }

  void slow_down_reads(char name, Duration delay) {
    cluster.get_server(name).inject_error = [this, delay](RowStoreOperation operation) {
      if (operation == RowStoreOperation::read) {
        ++slow_read_count;
        block_running_loop(delay);
      }
      return Result<void>();
    };
  }

  // Copies the shard to "d" and assigns it to `replicas`. Returns a retained version from before the copy.
  Version copy_shard_without_history(const std::string& replicas) {
    const Version version = cluster.commit_rows(1, "new") - 1;
    cluster.change_shards({{"", "abc", "d"}});
    cluster.commit_rows(1, "newer");
    EXPECT_TRUE(cluster.wait_until_durable('d'));
    cluster.discard_history('d');
    cluster.change_shards({{"", replicas}});
    cluster.scheduler.run_for(200ms);
    EXPECT_EQ(get_error_code(cluster.read_direct('d', request_keys({"k000"}, version))), ErrorCode::unavailable);
    return version;
  }

  // Returns a retained version that only "a" lacks.
  Version discard_history_of_one_replica() {
    const Version version = cluster.commit_rows(1, "old");
    cluster.run_commits(100ms);
    cluster.discard_history('a');
    EXPECT_TRUE(cluster.read_direct('a', request_keys({"k000"}, version)).lacks_version());
    return version;
  }

  // Returns a version that is below the GC watermarks of "a" and "b", and pauses "c", which holds it.
  Version discard_history_of_two_replicas() {
    const Version version = cluster.commit_rows(1, "old");
    cluster.run_commits(100ms);
    cluster.network.set_partitioned("c:1", ScriptedLog::kAddress, true);
    cluster.run_commits(5s);
    cluster.get_server('c').host->set_paused(true);
    return version;
  }

  void renew_pin(Version version, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 500ms) {
      cluster.node.loop.post([=, this] { cluster.node.router.pin_version(version); });
      cluster.run_commits(500ms);
    }
  }

  // Returns the version of an open snapshot that "a" and "b" are about to revoke, and stops "c".
  Version revoke_pin_with_one_replica_down() {
    cluster.run_commits(1s);
    const Version version = cluster.commit_rows(1, "revoked");
    renew_pin(version, 3s);
    EXPECT_FALSE(cluster.read_routed(request_keys({"k000"}, version)).has_error());
    cluster.stop_server('c');
    for (const char name : {'a', 'b'}) {
      cluster.get_server(name).pin_usage = {.bytes = 2000, .max_bytes = 1000, .min_version = version + 1};
    }
    return version;
  }

  void restart_and_renew_pin(char name, Version version) {
    cluster.stop_server(name);
    cluster.get_server(name).pin_usage = {};
    cluster.start_server(name);
    renew_pin(version, 5s);
  }

  // "a" and "b" miss the renewals of `version` and lose their history, and then "c" pauses for less than
  // pin_duration.
  void expect_read_from_paused_replica(Version version) {
    for (const char* address : {"a:1", "b:1"}) cluster.network.set_partitioned("node:1", address, true);
    renew_pin(version, 7s);
    cluster.network.heal_partitions();
    renew_pin(version, 3s);
    proto::ReadRequest request = request_keys({"k000"}, version);
    for (const char name : {'a', 'b'}) {
      ASSERT_EQ(cluster.read_direct(name, request).error().message(), "");
      cluster.discard_history(name);
      ASSERT_EQ(get_error_code(cluster.read_direct(name, request)), ErrorCode::unavailable);
    }
    cluster.get_server('c').host->set_paused(true);
    cluster.scheduler.schedule_task(3s, [this] { cluster.get_server('c').host->set_paused(false); });
    request.set_timeout_ms(20'000);
    const proto::ReadReply reply = cluster.read_routed(request);
    EXPECT_FALSE(reply.has_error()) << reply.error().message();
  }

  int slow_read_count = 0;
  // The only node has rank 0, so it prefers "a".
  ShardCluster cluster{{{"", "abc"}}};
};

TEST_F(ReadRouterTest, SpreadsPreferredReplicasAcrossNodes) {
  TestNode second(cluster.network, "node:2");
  TestNode third(cluster.network, "node:3");
  cluster.scheduler.run_for(500ms);
  for (int index = 0; index < 50; ++index) {
    for (TestNode* node : {&cluster.node, &second, &third})
      cluster.start_read(request_keys({"k001"}), [](auto&) {}, node);
    cluster.scheduler.run_for(2ms);
  }
  EXPECT_THAT(take_read_counts(), Each(50));
}

TEST_F(ReadRouterTest, AvoidsPausedReplicaUntilItRecovers) {
  cluster.get_server('a').host->set_paused(true);
  EXPECT_LT(run_reads(500), 20ms);
  cluster.get_server('a').host->set_paused(false);
  EXPECT_LT(take_read_counts()[0], 15);

  run_reads(1000);
  take_read_counts();
  run_reads(100);
  EXPECT_THAT(take_read_counts(), testing::ElementsAre(100, 0, 0));
}

TEST_F(ReadRouterTest, HedgesAroundLaggingReplica) {
  cluster.network.set_partitioned("a:1", ScriptedLog::kAddress, true);
  EXPECT_LT(run_reads(2000), 20ms);
  EXPECT_LT(take_read_counts()[0], 15);
}

TEST_F(ReadRouterTest, HedgesAroundReplicaWithSlowDisk) {
  slow_down_reads('a', 50ms);
  EXPECT_LT(run_reads(2000), 20ms);
  EXPECT_LT(take_read_counts()[0], 100);
}

TEST_F(ReadRouterTest, SurvivesOneResetAndOneSilentCrash) {
  cluster.scheduler.schedule_task(50ms, [&] { cluster.stop_server('a', CrashMode::silent); });
  cluster.scheduler.schedule_task(100ms, [&] { cluster.stop_server('b'); });
  EXPECT_LT(run_reads(300), 20ms);
}

TEST_F(ReadRouterTest, LimitsHedgesWhenAllReplicasAreOverloaded) {
  for (const char name : {'a', 'b', 'c'}) slow_down_reads(name, 1ms);
  constexpr int kReadCount = 40'000;
  int started_count = 0;
  int reply_count = 0;
  const std::function<void()> start_next = [&] {
    if (started_count++ >= kReadCount) return;
    cluster.start_read(request_keys({"k001"}), [&](proto::ReadReply& reply) {
      reply_count += reply.has_error() ? 0 : 1;
      start_next();
    });
  };
  const Duration start_time = cluster.scheduler.get_time();
  for (int index = 0; index < 500; ++index) start_next();
  ASSERT_TRUE(cluster.scheduler.run_until([&] { return reply_count == kReadCount; }));
  // Six reader threads serve at most 6,000 reads per simulated second.
  EXPECT_LT(cluster.scheduler.get_time() - start_time, kReadCount * 1ms / 4);
  const std::vector<int> counts = take_read_counts();
  EXPECT_LT(counts[0] + counts[1] + counts[2], kReadCount * 1.2);
  EXPECT_THAT(counts, Each(testing::Gt(kReadCount / 5)));
}

TEST_F(ReadRouterTest, ReturnsFutureVersionPromptlyWithOnePausedReplica) {
  cluster.get_server('b').host->set_paused(true);
  const Duration start_time = cluster.scheduler.get_time();
  EXPECT_EQ(get_error_code(cluster.read_routed(request_keys({"k000"}, 1000))), ErrorCode::future_version);
  EXPECT_LT(cluster.scheduler.get_time() - start_time, 200ms);
}

TEST_F(ReadRouterTest, ReadsExactVersionThatTheRequestDoesNotProve) {
  proto::ReadRequest request = request_keys({"k000"}, cluster.commit_rows(1, "new"));
  request.mutable_known_point();
  EXPECT_FALSE(cluster.read_routed(request).has_error());
}

TEST_F(ReadRouterTest, TakesTransactionTooOldFromOneReplica) {
  cluster.run_commits(3s);
  EXPECT_EQ(get_error_code(cluster.read_routed(request_keys({"k000"}, 2))), ErrorCode::transaction_too_old);
  EXPECT_THAT(take_read_counts(), testing::UnorderedElementsAre(1, 0, 0));
}

TEST_F(ReadRouterTest, ReturnsTransactionTooOldWithOneReplicaDown) {
  cluster.run_commits(3s);
  cluster.stop_server('b');
  EXPECT_EQ(get_error_code(cluster.read_routed(request_keys({"k000"}, 2))), ErrorCode::transaction_too_old);
}

TEST_F(ReadRouterTest, WaitsForPausedReplicasWhenOneLacksVersion) {
  proto::ReadRequest request = request_keys({"k000"}, discard_history_of_one_replica());
  request.set_timeout_ms(20'000);
  for (const char name : {'b', 'c'}) cluster.get_server(name).host->set_paused(true);
  cluster.scheduler.schedule_task(8s, [&] { cluster.get_server('c').host->set_paused(false); });
  EXPECT_FALSE(cluster.read_routed(request).has_error());
}

TEST_F(ReadRouterTest, WaitsForPausedReplicaWhenOpenSnapshotIsBelowTwoGcWatermarks) {
  cluster.run_commits(1s);
  expect_read_from_paused_replica(cluster.commit_rows(1, "pinned"));
}

TEST_F(ReadRouterTest, WaitsForPausedReplicaWhenPastSnapshotIsBelowTwoGcWatermarks) {
  const Version version = cluster.commit_rows(1, "pinned");
  cluster.run_commits(1500ms);
  renew_pin(version, 500ms);
  ASSERT_FALSE(cluster.read_routed(request_keys({"k000"}, version)).has_error());
  expect_read_from_paused_replica(version);
}

TEST_F(ReadRouterTest, WaitsForPausedReplicaBeforeFirstReadOfPastSnapshot) {
  const Version version = cluster.commit_rows(1, "pinned");
  cluster.run_commits(1500ms);
  expect_read_from_paused_replica(version);
}

TEST_F(ReadRouterTest, ReturnsTransactionTooOldWithOneReplicaDownBeyondPinLimitOfNode) {
  const auto pin_version = [&](Version version) {
    cluster.node.loop.post([=, this] { cluster.node.router.pin_version(version); });
  };
  for (std::size_t count = 0; count < kMaxPinsPerNode; ++count) pin_version(cluster.commit_rows(1, "other"));
  cluster.run_commits(1s);
  pin_version(cluster.commit_rows(1, "pinned"));
  const Version version = cluster.commit_rows(1, "expired");
  pin_version(cluster.commit_rows(1, "pinned"));
  cluster.run_commits(10s);
  cluster.stop_server('c');
  EXPECT_EQ(get_error_code(cluster.read_routed(request_keys({"k000"}, version))), ErrorCode::transaction_too_old);
}

TEST_F(ReadRouterTest, WaitsForPausedReplicaBeyondPinLimitOfNode) {
  for (std::size_t count = 0; count < kMaxPinsPerNode; ++count) {
    cluster.node.loop.post(
        [this, version = cluster.commit_rows(1, "other")] { cluster.node.router.pin_version(version); });
  }
  cluster.run_commits(1s);
  expect_read_from_paused_replica(cluster.commit_rows(1, "pinned"));
}

TEST_F(ReadRouterTest, ReturnsTransactionTooOldForSnapshotOfExpiredVersionWithOneReplicaDown) {
  const Version version = cluster.commit_rows(1, "expired");
  cluster.run_commits(5s);
  cluster.stop_server('c');
  renew_pin(version, 3s);
  EXPECT_EQ(get_error_code(cluster.read_routed(request_keys({"k000"}, version))), ErrorCode::transaction_too_old);
}

TEST_F(ReadRouterTest, ReturnsRevocationReasonWithOneReplicaDown) {
  const Version version = revoke_pin_with_one_replica_down();
  renew_pin(version, 2s);
  for (const std::string_view restarted_names : {"", "a", "b", "ab"}) {
    SCOPED_TRACE(restarted_names);
    for (const char name : restarted_names) restart_and_renew_pin(name, version);
    const proto::ReadReply reply = cluster.read_routed(request_keys({"k000"}, version));
    EXPECT_EQ(get_error_code(reply), ErrorCode::transaction_too_old);
    EXPECT_THAT(reply.error().message(),
                testing::HasSubstr(restarted_names.empty() ? "the free disk space allows 1000" : "revoked"));
  }
}

TEST_F(ReadRouterTest, ReportsRevocationAfterRestartsBeforeFlush) {
  const Version version = revoke_pin_with_one_replica_down();
  for (const char name : {'a', 'b'}) {
    cluster.get_server(name).inject_error = [](RowStoreOperation operation) -> Result<void> {
      if (operation == RowStoreOperation::flush) return make_error(ErrorCode::out_of_space, "injected");
      return {};
    };
  }
  renew_pin(version, 500ms);
  for (const char name : {'a', 'b'}) {
    cluster.stop_server(name);
    cluster.get_server(name).pin_usage = {};
  }
  for (const char name : {'a', 'b'}) cluster.start_server(name);
  renew_pin(version, 5s);
  const ErrorCode code = get_error_code(cluster.read_routed(request_keys({"k000"}, version)));
  EXPECT_EQ(code, ErrorCode::transaction_too_old);
}

TEST(RestartReadTest, ReturnsTransactionTooOldForExpiredVersionAfterRestartInAnotherShard) {
  ShardOptions options = get_test_options();
  options.pin_duration = 60s;
  ShardCluster cluster({{"", "a"}, {"k", "bcd"}}, options);
  cluster.run_commits(3s);
  cluster.stop_server('a');
  cluster.start_server('a');
  const Version version = cluster.commit_rows(1, "expired");
  cluster.run_commits(5s);
  EXPECT_EQ(get_error_code(cluster.read_direct('a', request_keys({"a"}, version))), ErrorCode::transaction_too_old);
  cluster.stop_server('b');
  cluster.node.loop.post([&] { cluster.node.router.pin_version(version); });
  cluster.run_commits(1s);
  EXPECT_EQ(get_error_code(cluster.read_routed(request_keys({"k000"}, version))), ErrorCode::transaction_too_old);
}

ErrorCode read_expired_version_after_restart_and_copy(bool should_pin) {
  ShardOptions options = get_test_options();
  options.pin_duration = 60s;
  ShardCluster cluster({{"", "abc"}}, options);
  cluster.run_commits(3s);
  cluster.stop_server('d');
  cluster.start_server('d');
  const proto::ReadRequest request = request_keys({"k000"}, cluster.commit_rows(1, "expired"));
  cluster.run_commits(5s);
  cluster.change_shards({{"", "abc", "d"}});
  EXPECT_TRUE(cluster.wait_until_durable('d'));
  cluster.change_shards({{"", "bcd"}});
  cluster.run_commits(200ms);
  EXPECT_EQ(get_error_code(cluster.read_direct('d', request)), ErrorCode::transaction_too_old);
  cluster.stop_server('b');
  if (should_pin) {
    cluster.node.loop.post([&] { cluster.node.router.pin_version(request.version()); });
    cluster.run_commits(1s);
  }
  return get_error_code(cluster.read_routed(request));
}

TEST(RestartReadTest, ReturnsTransactionTooOldForExpiredVersionAfterRestartAndCopy) {
  EXPECT_EQ(read_expired_version_after_restart_and_copy(/*should_pin=*/false), ErrorCode::transaction_too_old);
}

TEST(RestartReadTest, ReportsExpiredVersionPinnedAfterRestart) {
  const ErrorCode code = read_expired_version_after_restart_and_copy(/*should_pin=*/true);
  EXPECT_EQ(code, ErrorCode::transaction_too_old);
}

// As above for "c", "d" and the node, but the snapshot is open: its client's previous node has pinned it on "b".
TEST(RestartReadTest, WaitsForOnlyHolderOfVersionPinnedAfterRestart) {
  ShardOptions options = get_test_options();
  options.pin_duration = 60s;
  ShardCluster cluster({{"", "abc"}}, options);
  TestNode previous_node(cluster.network, "node:2");
  for (const char* address : {"a:1", "c:1", "d:1"}) cluster.network.set_partitioned("node:2", address, true);
  cluster.run_commits(3s);
  cluster.stop_server('d');
  cluster.start_server('d');
  proto::ReadRequest request = request_keys({"k000"}, cluster.commit_rows(1, "pinned"));
  previous_node.loop.post([&] { previous_node.router.pin_version(request.version()); });
  cluster.run_commits(5s);
  cluster.change_shards({{"", "abc", "d"}});
  cluster.stop_server('b');
  ASSERT_TRUE(cluster.wait_until_durable('d'));
  cluster.change_shards({{"", "bcd"}});
  cluster.run_commits(200ms);
  for (const char name : {'c', 'd'}) cluster.discard_history(name);
  ASSERT_TRUE(cluster.read_direct('d', request).lacks_version());
  cluster.node.loop.post([&] { cluster.node.router.pin_version(request.version()); });
  cluster.run_commits(1s);
  cluster.scheduler.schedule_task(3s, [&] { cluster.start_server('b'); });
  request.set_timeout_ms(10'000);
  const proto::ReadReply reply = cluster.read_routed(request);
  EXPECT_FALSE(reply.has_error()) << reply.error().message();
}

TEST_F(ReadRouterTest, ReturnsTransactionTooOldBelowTwoGcWatermarksWithNewPin) {
  const proto::ReadRequest request = request_keys({"k000"}, discard_history_of_two_replicas());
  cluster.node.loop.post([&] { cluster.node.router.pin_version(request.version()); });
  EXPECT_EQ(get_error_code(cluster.read_routed(request)), ErrorCode::transaction_too_old);
  cluster.scheduler.run_for(3s);
  EXPECT_EQ(get_error_code(cluster.read_routed(request)), ErrorCode::transaction_too_old);
}

TEST_F(ReadRouterTest, TimesOutWithoutOtherReplicasWhenOneLacksVersion) {
  const Version version = discard_history_of_one_replica();
  for (const char name : {'b', 'c'}) cluster.stop_server(name);
  EXPECT_EQ(get_error_code(cluster.read_routed(request_keys({"k000"}, version))), ErrorCode::timeout);
}

TEST_F(ReadRouterTest, WaitsForSlowReplicaWhenAnotherLacksTheHistory) {
  const Version version = copy_shard_without_history("abd");
  for (const char name : {'a', 'b'}) slow_down_reads(name, 250ms);

  const proto::ReadReply reply = cluster.read_routed(request_keys({"k000"}, version));

  EXPECT_FALSE(reply.has_error()) << reply.error().message();
}

TEST_F(ReadRouterTest, WaitsForUnreachableReplicasWhenAnotherLacksTheHistory) {
  const Version version = copy_shard_without_history("abd");
  for (const char* address : {"a:1", "b:1"}) cluster.network.set_partitioned("node:1", address, true);
  cluster.scheduler.schedule_task(5s, [&] { cluster.network.heal_partitions(); });
  proto::ReadRequest request = request_keys({"k000"}, version);
  request.set_timeout_ms(10'000);

  const proto::ReadReply reply = cluster.read_routed(request);

  EXPECT_FALSE(reply.has_error()) << reply.error().message();
}

TEST_F(ReadRouterTest, ReturnsTransactionTooOldWhenEveryReplicaLacksTheHistory) {
  const proto::ReadReply reply = cluster.read_routed(request_keys({"k000"}, copy_shard_without_history("d")));
  EXPECT_EQ(get_error_code(reply), ErrorCode::transaction_too_old);
  EXPECT_THAT(reply.error().message(), testing::HasSubstr("has discarded version"));
}

TEST_F(ReadRouterTest, WaitsForLaggingReplicaWhenAnotherLacksTheHistory) {
  cluster.network.set_partitioned("a:1", ScriptedLog::kAddress, true);
  const Version version = cluster.commit_rows(1, "new");
  cluster.commit_rows(1, "newer");
  cluster.change_shards({{"", "abc", "d"}});
  ASSERT_TRUE(cluster.wait_until_durable('d'));
  cluster.change_shards({{"", "ad"}});
  cluster.scheduler.run_for(100ms);
  cluster.scheduler.schedule_task(800ms, [&] { cluster.network.heal_partitions(); });

  const proto::ReadReply reply = cluster.read_routed(request_keys({"k000"}, version));

  EXPECT_FALSE(reply.has_error()) << reply.error().message();
}

TEST_F(ReadRouterTest, TimesOutWithoutReplicasAndBoundsPendingReads) {
  TestNode node(cluster.network, "node:2", {.max_pending_count = 2});
  for (const char name : {'a', 'b', 'c'}) cluster.stop_server(name);
  std::vector<ErrorCode> codes;
  for (int index = 0; index < 3; ++index) {
    cluster.start_read(request_keys({"k000"}), [&](auto& reply) { codes.push_back(get_error_code(reply)); }, &node);
  }
  cluster.scheduler.run_for(2100ms);
  EXPECT_THAT(codes, testing::ElementsAre(ErrorCode::overloaded, ErrorCode::timeout, ErrorCode::timeout));
}

// Every replica has 20 s of work, as after a restart with cold caches.
TEST_F(ReadRouterTest, ServesSnapshotsAndKeepsGoodputBehindBacklogOfSlowReads) {
  constexpr int kReadCount = 20'000;
  for (const char name : {'a', 'b', 'c'}) slow_down_reads(name, 3ms);
  proto::ReadRequest first_read = request_keys({"k000"});
  first_read.set_starts_transaction(true);
  first_read.set_timeout_ms(2000);
  int success_count = 0;
  for (int index = 0; index < kReadCount; ++index) {
    cluster.start_read(first_read, [&](proto::ReadReply& reply) { success_count += !reply.has_error(); });
  }
  cluster.scheduler.run_for(100ms);

  const Duration start_time = cluster.scheduler.get_time();
  EXPECT_FALSE(cluster.read_routed(request_keys({"k001"})).has_error());
  EXPECT_LT(cluster.scheduler.get_time() - start_time, 50ms);

  cluster.scheduler.run_for(30s);
  EXPECT_GT(success_count, 1000);
  // Six reader threads execute 4,000 reads within the timeout, and later only probes. The other reads expire.
  EXPECT_LT(slow_read_count, kReadCount / 4);
}

TEST_F(ReadRouterTest, ReadsFromIncomingServerWhenReplicasAreDown) {
  cluster.change_shards({{"", "abc", "d"}});
  ASSERT_TRUE(cluster.wait_until_durable('d'));
  for (const char name : {'a', 'b', 'c'}) cluster.stop_server(name);
  EXPECT_FALSE(cluster.read_routed(request_keys({"k001"})).has_error());
}

// No replica serves a version above its last flush until it has replayed the log, which here takes 6 s.
TEST(RestartReadTest, ExpectedFailureReadsCommittedVersionWhileAllReplicasReplayLog) {
  ShardCluster cluster({{"", "abc"}});
  proto::ReadRequest request = request_keys({"k000"}, cluster.commit_rows(1, "unflushed"));
  request.set_timeout_ms(5000);
  ASSERT_FALSE(cluster.read_routed(request).has_error());
  for (const char name : {'a', 'b', 'c'}) {
    cluster.stop_server(name);
    cluster.get_server(name).inject_error = [](RowStoreOperation operation) {
      if (operation == RowStoreOperation::write) block_running_loop(6s);
      return Result<void>();
    };
    cluster.start_server(name);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(cluster.read_routed(request).has_error()), "has_error");
  EXPECT_FALSE(cluster.read_routed(request).has_error());
}

TEST(SplitReadTest, MergesKeysAndCutsRangesAtServerBoundaries) {
  ShardCluster cluster({{"", "ab"}, {"k005", "ab"}, {"k010", "cd"}, {"k020", "e"}});
  cluster.commit_rows(30, "v");
  proto::ReadRequest request = request_keys({"k025", "k001", "absent", "k015"});
  const proto::RangeRequest range = request_range("k003", "k022").ranges(0);
  for (int index = 0; index < 3; ++index) *request.add_ranges() = range;
  request.mutable_ranges(1)->set_is_reverse(true);
  request.mutable_ranges(2)->set_limit(7);

  const proto::ReadReply reply = cluster.read_routed(request);

  EXPECT_EQ(reply.values(), std::string("\2v\2v\0\2v", 7));
  ASSERT_EQ(reply.ranges_size(), 3);
  EXPECT_EQ(reply.ranges(0).resume_key(), "k010");
  EXPECT_EQ(reply.ranges(1).resume_key(), "k020");
  EXPECT_FALSE(reply.ranges(2).has_resume_key());
}

}  // namespace
}  // namespace tillerkv
