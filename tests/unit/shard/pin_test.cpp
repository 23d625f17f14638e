#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "protocol/pins.h"
#include "tests/unit/shard/shard_cluster.h"

namespace tillerkv {
namespace {

class PinTest : public testing::Test {
 protected:
  PinTest() {
    cluster.commit_rows(300, "first");
    renewal_timer_ = cluster.node.loop.create_timer([this] { renew_pins(); });
  }

  // Changes the rows, pins the result, and changes them again.
  Version open_snapshot() {
    const std::string suffix = std::to_string(snapshots.size());
    cluster.commit_rows(20, "before" + suffix);
    const Version version = cluster.commit_mutations({{MutationType::set, "k150+" + suffix, "temporary"}});
    snapshots.push_back(version);
    cluster.node.loop.post([this] { renew_pins(); });
    cluster.commit_mutations({{MutationType::clear, "k150+" + suffix, ""},
                              {MutationType::clear_range, "k2" + suffix, "k2" + suffix + "9"},
                              {MutationType::set, "k100+" + suffix, "added"}});
    cluster.run_commits(100ms);
    return version;
  }

  // The cluster compares each reply with its model.
  void expect_snapshots(char name) {
    for (const Version version : snapshots) {
      const proto::ReadReply values = cluster.read_direct(name, request_keys({"k001", "k150+0", "k200"}, version));
      ASSERT_FALSE(values.has_error()) << name << ": " << values.error().message();
      for (std::string begin;;) {
        const proto::ReadReply reply = cluster.read_direct(name, request_range(begin, "z", version));
        ASSERT_FALSE(reply.has_error()) << name << ": " << reply.error().message();
        if (!reply.ranges(0).has_resume_key()) break;
        begin = reply.ranges(0).resume_key();
      }
    }
  }

  void wait_for_copy(char name) {
    ASSERT_TRUE(cluster.scheduler.run_until(
        [&] { return cluster.get_server(name).status.copied_bytes() > 0 && cluster.is_durable(name); }));
  }

  ShardCluster cluster{{{"", "abc"}}};
  std::vector<Version> snapshots;

 private:
  void renew_pins() {
    for (const Version version : snapshots) cluster.node.router.pin_version(version);
    renewal_timer_->start(kPinRenewalInterval);
  }

  std::unique_ptr<Timer> renewal_timer_;
};

TEST_F(PinTest, SnapshotsSurviveRebuildOfEveryReplica) {
  for (int index = 0; index < 16; ++index) open_snapshot();
  for (const char name : {'a', 'b', 'c'}) {
    cluster.stop_server(name);
    cluster.get_server(name).disk = {};
    cluster.run_commits(3s);
    cluster.log.trim_through(cluster.log.get_point().index);
    cluster.start_server(name);
    wait_for_copy(name);
    cluster.run_commits(5s);
    // Only the first rebuild has found two replicas with the history.
    EXPECT_TRUE(cluster.read_direct('a', request_keys({"k001"}, snapshots.back())).lacks_version());
    for (const char holder : {'b', 'c'}) expect_snapshots(holder);
  }
}

// Known issue: nothing adds the history to a replica that was rebuilt without it.
TEST_F(PinTest, ExpectedFailureRebuildRestoresThirdCopyOfSnapshot) {
  const Version version = open_snapshot();
  cluster.stop_server('a');
  cluster.get_server('a').disk = {};
  cluster.run_commits(3s);
  cluster.log.trim_through(cluster.log.get_point().index);
  cluster.start_server('a');
  wait_for_copy('a');
  cluster.run_commits(10s);
  const bool lacks_version = cluster.read_direct('a', request_keys({"k001"}, version)).lacks_version();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(lacks_version), "lacks_version");
}

TEST(UnpinnedVersionTest, SurvivesRebuildOfEveryReplica) {
  ShardCluster cluster({{"", "abc"}}, {.read_thread_count = 1, .flush_interval = 100ms});
  const Version version = cluster.commit_rows(300, "first");
  for (const char name : {'a', 'b', 'c'}) {
    cluster.stop_server(name);
    cluster.get_server(name).disk = {};
    cluster.commit_rows(300, {name});
    cluster.scheduler.run_for(1s);
    cluster.log.trim_through(cluster.log.get_point().index);
    cluster.start_server(name);
    ASSERT_TRUE(cluster.wait_until_durable(name));
  }
  EXPECT_TRUE(cluster.read_direct('a', request_keys({"k000", "k299"}, version)).lacks_version());
  for (const char name : {'b', 'c'}) {
    EXPECT_FALSE(cluster.read_direct(name, request_keys({"k000", "k299"}, version)).has_error());
  }
}

TEST(UnrenewedPinTest, IsReportedUntilItExpires) {
  ShardOptions options = get_test_options();
  options.pin_duration = 20s;
  ShardCluster cluster({{"", "abc"}}, options);
  const Version version = cluster.commit_rows(1, "first");
  cluster.node.loop.post([&] { cluster.node.router.pin_version(version); });
  const auto is_reported = [&](char name) {
    const proto::ShardStatus& status = cluster.get_server(name).status;
    return std::ranges::count(status.unrenewed_pin_versions(), version) == 1 && status.pins().empty();
  };
  cluster.run_commits(6s);
  EXPECT_TRUE(std::ranges::any_of(std::string_view("abcde"), is_reported));
  cluster.run_commits(20s);
  EXPECT_TRUE(std::ranges::none_of(std::string_view("abcde"), is_reported));
}

// Only some servers receive a pin from the node, and each of those can restart.
TEST(UnrenewedPinTest, IsReportedByServersThatOnlyFindItInLog) {
  ShardOptions options = get_test_options();
  options.pin_duration = 20s;
  ShardCluster cluster({{"", "abc"}}, options);
  const Version version = cluster.commit_rows(1, "first");
  cluster.node.loop.post([&] { cluster.node.router.pin_version(version); });
  cluster.run_commits(6s);
  for (const char name : {'a', 'b', 'c', 'd', 'e'}) {
    EXPECT_THAT(cluster.get_server(name).status.unrenewed_pin_versions(), testing::ElementsAre(version)) << name;
  }
}

TEST_F(PinTest, CopyHoldsVersionBetweenSnapshots) {
  const Version version = open_snapshot();
  open_snapshot();
  cluster.change_shards({{"", "abc", "d"}});
  wait_for_copy('d');
  EXPECT_FALSE(cluster.read_direct('d', request_keys({"k001"}, version + 1)).has_error());
}

TEST_F(PinTest, SnapshotsBeforeAndInsideLogGapSurviveRecopy) {
  open_snapshot();
  cluster.run_commits(1s);
  cluster.stop_server('a');
  open_snapshot();
  cluster.run_commits(3s);
  cluster.discard_history('b');
  cluster.log.trim_through(cluster.log.get_point().index);
  cluster.start_server('a');
  wait_for_copy('a');
  expect_snapshots('a');
}

TEST_F(PinTest, SnapshotsSurviveMoveAwayAndBackAndRestart) {
  open_snapshot();
  cluster.change_shards({{"", "abc"}, {"k100", "bc"}});
  open_snapshot();
  cluster.run_commits(3s);
  cluster.discard_history('b');
  cluster.change_shards({{"", "abc"}, {"k100", "bc", "a"}});
  wait_for_copy('a');
  cluster.stop_server('a');
  cluster.start_server('a');
  cluster.run_commits(5s);
  expect_snapshots('a');
}

TEST_F(PinTest, SnapshotNeitherDelaysMoveNorExpiresOnServerWithoutShards) {
  open_snapshot();
  cluster.run_commits(5s);
  cluster.change_shards({{"", "abc", "d"}});
  wait_for_copy('d');
  cluster.run_commits(3s);
  EXPECT_TRUE(cluster.get_server('d').status.shards(0).has_full_history());
  expect_snapshots('d');
}

TEST_F(PinTest, UnreadableSnapshotDoesNotBlockCopy) {
  open_snapshot();
  for (const char name : {'a', 'b', 'c'}) cluster.discard_history(name);
  cluster.change_shards({{"", "abc", "d"}});
  wait_for_copy('d');
  EXPECT_GT(cluster.scan_server('d'), 0);
}

TEST_F(PinTest, HistoryThatNoSourceDeliversDoesNotBlockCopy) {
  const Version version = open_snapshot();
  cluster.network.set_filter([=](const SimulatedFrame& frame) {
    if (frame.get_type() != proto::Message::kCopyRequest) return FrameAction::deliver;
    const proto::CopyRequest request = frame.decode_message().copy_request();
    return request.kind() != proto::CopyRequest::VERSION && request.version() <= version ? FrameAction::drop
                                                                                         : FrameAction::deliver;
  });
  cluster.change_shards({{"", "ab", "d"}});
  wait_for_copy('d');
  EXPECT_GT(cluster.scan_server('d'), 0);
}

TEST_F(PinTest, CopyPrefersSourceWithHistory) {
  open_snapshot();
  for (const char name : {'a', 'b'}) cluster.discard_history(name);
  cluster.change_shards({{"", "abc", "d"}, {"k100", "abc", "d"}, {"k200", "abc", "d"}});
  wait_for_copy('d');
  expect_snapshots('d');
}

TEST_F(PinTest, PinReachesServerThatWasUnreachableWhenItArrived) {
  const Version version = cluster.commit_rows(1, "pinned");
  TestNode node(cluster.network, "node2:1");
  node.loop.post([&] { node.router.pin_version(version); });
  cluster.run_commits(3500ms);
  EXPECT_FALSE(cluster.read_direct('a', request_keys({"k000"}, version)).has_error());
  node.host.crash(CrashMode::reset);
}

TEST_F(PinTest, RevokesOnlyOldestPinBeyondDiskLimit) {
  const Version older_version = open_snapshot();
  const Version newer_version = open_snapshot();
  cluster.run_commits(3s);
  const proto::ShardStatus& status = cluster.get_server('a').status;
  ASSERT_EQ(status.pins_size(), 2);
  EXPECT_EQ(status.pins(0).version(), older_version);
  EXPECT_EQ(status.pins(0).node_address(), "node:1");
  EXPECT_GT(status.pins(0).age_ms(), 2000);

  const PinUsage usage{.bytes = 2000, .max_bytes = 1000, .min_version = older_version + 1};
  cluster.get_server('a').pin_usage = usage;
  cluster.run_commits(3s);
  EXPECT_EQ(status.gc_watermark(), older_version);
  EXPECT_GT(status.shards(0).readable_from(), older_version);
  EXPECT_EQ(status.pins_size(), 1);
  EXPECT_EQ(status.revoked_pin_count(), 1);
  EXPECT_FALSE(cluster.read_routed(request_keys({"k001"}, older_version)).has_error());

  for (const char name : {'b', 'c'}) cluster.get_server(name).pin_usage = usage;
  cluster.run_commits(1s);
  const proto::ReadReply reply = cluster.read_routed(request_keys({"k001"}, older_version));
  EXPECT_EQ(get_error_code(reply), ErrorCode::transaction_too_old);
  EXPECT_THAT(reply.error().message(), testing::HasSubstr("took 2000 bytes, and the free disk space allows 1000"));
  EXPECT_FALSE(cluster.read_routed(request_keys({"k001"}, newer_version)).has_error());
}

TEST_F(PinTest, ForgetsClosedSnapshot) {
  open_snapshot();
  cluster.run_commits(1s);
  snapshots.clear();
  cluster.run_commits(5s);
  EXPECT_EQ(cluster.get_server('a').status.pins_size(), 0);
}

TEST_F(PinTest, PinOutlastsRestartWhileItsClientIsPaused) {
  const Version version = open_snapshot();
  cluster.run_commits(3s);
  snapshots.clear();
  cluster.run_commits(1200ms);
  cluster.stop_server('a');
  cluster.start_server('a');
  cluster.run_commits(2500ms);
  snapshots = {version};
  for (const char name : {'b', 'a'}) expect_snapshots(name);

  snapshots.clear();
  cluster.run_commits(6s);
  EXPECT_GT(cluster.get_server('a').status.gc_watermark(), version);
}

TEST_F(PinTest, PinOutlastsRestartLongBeforeLogIsReachable) {
  const Version version = open_snapshot();
  cluster.run_commits(1s);
  cluster.stop_server('a');
  cluster.network.set_partitioned("a:1", "node:1", true);
  cluster.network.set_partitioned("a:1", ScriptedLog::kAddress, true);
  cluster.start_server('a');
  cluster.run_commits(10s);
  snapshots.clear();
  cluster.network.heal_partitions();
  ASSERT_TRUE(cluster.scheduler.run_until(
      [&] { return cluster.get_server('a').status.applied_point().index() == cluster.log.get_point().index; }));
  cluster.run_commits(2s);
  snapshots = {version};
  cluster.run_commits(6s);
  expect_snapshots('a');
}

TEST_F(PinTest, ExpiredPinsDisplaceNoOpenSnapshot) {
  constexpr Version kExpiredCount = 17'000;
  while (cluster.commit_rows(1, "expired") <= kExpiredCount) {
  }
  cluster.run_commits(6s);
  ASSERT_GT(cluster.get_server('a').status.gc_watermark(), kExpiredCount);
  const Version open_version = cluster.commit_rows(1, "pinned");
  for (int renewal = 0; renewal < 8; ++renewal) {
    cluster.node.loop.post([&] {
      for (Version version = 1; version <= kExpiredCount; ++version) cluster.node.router.pin_version(version);
      cluster.node.router.pin_version(open_version);
    });
    cluster.run_commits(500ms);
  }
  EXPECT_EQ(cluster.get_server('a').status.gc_watermark(), open_version);
}

class RandomPinTest : public PinTest, public testing::WithParamInterface<int> {};

TEST_P(RandomPinTest, SnapshotsSurviveMovesCrashesAndLogGaps) {
  std::mt19937 random(GetParam());
  std::vector<ShardSpec> shards{{"", "abc"}, {"k100", "abc"}, {"k200", "abc"}};
  const auto draw_server = [&] { return static_cast<char>('a' + random() % 5); };
  const auto wait_for_servers = [&] {
    cluster.run_commits(1s);
    for (char name = 'a'; name <= 'e'; ++name) ASSERT_TRUE(cluster.wait_until_durable(name));
  };
  for (int step = 0; step < 12 && !HasFailure(); ++step) {
    if (snapshots.size() < 9 && random() % 2 == 0) open_snapshot();
    ShardSpec& shard = shards[random() % shards.size()];
    if (const char target = draw_server(); !shard.replicas.contains(target)) shard.incoming = {target};
    cluster.change_shards(shards);
    cluster.scheduler.run_for(std::chrono::microseconds(random() % 20'000));

    const char crashed = draw_server();
    cluster.stop_server(crashed);
    if (random() % 3 == 0) cluster.get_server(crashed).disk = {};
    if (random() % 2 == 0) {
      if (snapshots.size() < 9 && shard.incoming.empty()) open_snapshot();
      cluster.run_commits(1500ms);
      cluster.log.trim_through(cluster.log.get_point().index);
    }
    cluster.start_server(crashed);
    wait_for_servers();
    if (!shard.incoming.empty()) shard.replicas[random() % 3] = std::exchange(shard.incoming, "").front();
    cluster.change_shards(shards);
    wait_for_servers();

    for (const Version version : snapshots) {
      const std::string begin = fmt::format("k{:03}", random() % 300);
      EXPECT_FALSE(cluster.read_routed(request_range(begin, "z", version)).has_error()) << step << " " << version;
      // A replica may refuse any of these, and the cluster checks every other reply.
      for (const Version near_version : {version - 1, version, version + 1}) {
        cluster.read_direct(draw_server(), request_range(begin, begin + "z", near_version));
        cluster.read_direct(draw_server(), request_keys({"k150+0", "k100+1"}, near_version));
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomPinTest, testing::Range(0, 8));

}  // namespace
}  // namespace tillerkv
