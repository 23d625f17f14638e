// The progress of a copy whose sources are saturated, or whose target's other shards change.
#include <gtest/gtest.h>

#include "table/placement/server_monitor.h"
#include "tests/unit/shard/shard_cluster.h"

namespace tillerkv {
namespace {

constexpr int kRowCount = 200;
constexpr std::size_t kSnapshotCount = 16;

ShardOptions get_long_pin_options() {
  ShardOptions options = get_test_options();
  options.pin_duration = 60s;
  return options;
}

class CopyProgressTest : public testing::Test {
 protected:
  CopyProgressTest() {
    cluster.commit_rows(kRowCount, "first");
    for (std::size_t index = 0; index < kSnapshotCount; ++index) {
      // Some snapshots equal their neighbor, and some equal only a more distant one.
      const Version version = snapshot_versions.emplace_back(cluster.commit_rows(1, std::to_string(index / 2 % 3)));
      cluster.node.loop.post([=, this] { cluster.node.router.pin_version(version); });
    }
    cluster.run_commits(500ms);
  }

  void set_read_duration(Duration duration) {
    for (const char name : {'a', 'b', 'c'}) {
      cluster.get_server(name).inject_error = [duration](RowStoreOperation operation) {
        if (operation == RowStoreOperation::read) block_running_loop(duration);
        return Result<void>();
      };
    }
  }

  void repeat_client_read() {
    cluster.start_read(request_keys({"k001"}), [this](proto::ReadReply& reply) {
      client_read_count += reply.has_error() ? 0 : 1;
      repeat_client_read();
    });
  }

  // The cluster compares each reply with its model.
  void expect_copied_snapshots() {
    for (const Version version : snapshot_versions) {
      EXPECT_FALSE(cluster.read_direct('d', request_range("", "x", version)).has_error()) << version;
    }
  }

  std::vector<Version> snapshot_versions;
  int client_read_count = 0;
  ShardCluster cluster{{{"", "abc"}, {"x", "abc"}}, get_long_pin_options()};
};

TEST_F(CopyProgressTest, CopyDoesNotWaitBehindClientReads) {
  set_read_duration(2ms);
  for (int count = 0; count < 1500; ++count) repeat_client_read();
  cluster.scheduler.run_for(3s);
  cluster.change_shards({{"", "abc", "d"}, {"x", "abc"}});
  cluster.scheduler.run_for(10s);
  EXPECT_TRUE(cluster.is_durable('d'));
  expect_copied_snapshots();
}

TEST_F(CopyProgressTest, CopyContinuesWhileOtherShardsOfTargetChange) {
  set_read_duration(30ms);
  for (int count = 0; count < 100; ++count) {
    cluster.change_shards({{"", "abc", "d"}, {"x", "abc", count % 2 == 0 ? "d" : ""}});
    cluster.commit_rows(kRowCount, std::to_string(count));
    cluster.run_commits(200ms);
  }
  ASSERT_TRUE(cluster.is_durable('d'));
  EXPECT_EQ(cluster.scan_server('d', "", "x"), kRowCount);
}

// Concurrent reads queue for longer than their timeout.
TEST_F(CopyProgressTest, HoldsSnapshotsOfSourceThatServesOnlySingleReadsInTime) {
  for (const char name : {'b', 'c'}) cluster.stop_server(name);
  set_read_duration(500ms);
  cluster.change_shards({{"", "abc", "d"}, {"k002", "abc"}});
  ASSERT_TRUE(cluster.wait_until_durable('d'));
  for (const Version version : snapshot_versions) {
    EXPECT_FALSE(cluster.read_direct('d', request_keys({"k000"}, version)).has_error()) << version;
  }
}

// The newest rows and the newest snapshot are empty, so they do not predict the size of the other snapshots.
TEST(CopyTrafficTest, SendsClearedRowsOnceForAllSnapshots) {
  constexpr std::size_t kValueBytes = 90'000;
  ShardCluster cluster{{{"", "abc"}, {"x", "abc"}}, get_long_pin_options()};
  cluster.commit_rows(3, std::string(kValueBytes, 'v'));
  std::vector<Version> versions;
  for (std::size_t count = 1; count <= kSnapshotCount; ++count) {
    const Mutation mutation{MutationType::clear_range, count < kSnapshotCount ? "l" : "k", "m"};
    const Version version = versions.emplace_back(cluster.commit_mutations({mutation}));
    cluster.node.loop.post([&cluster, version] { cluster.node.router.pin_version(version); });
  }
  cluster.run_commits(500ms);
  std::size_t reply_bytes = 0;
  cluster.network.set_filter([&](const SimulatedFrame& frame) {
    if (frame.get_type() == proto::Message::kCopyReply) reply_bytes += frame.payload.size();
    return FrameAction::deliver;
  });
  cluster.change_shards({{"", "abc", "d"}, {"x", "abc"}});
  EXPECT_TRUE(cluster.wait_until_durable('d'));
  cluster.network.set_filter(nullptr);
  EXPECT_LT(reply_bytes, 6 * kValueBytes);
  for (const Version version : versions) {
    EXPECT_FALSE(cluster.read_direct('d', request_range("", "x", version)).has_error()) << version;
  }
}

// The leader replaces a target whose copied_bytes does not change.
TEST(CopyTrafficTest, ReportsProgressAtLowRowRate) {
  ShardOptions options = get_long_pin_options();
  options.copy_rows_per_second = 1;
  ShardCluster cluster{{{"", "abc"}, {"x", "abc"}}, options};
  cluster.commit_rows(30, "value");
  cluster.expire_history();
  cluster.change_shards({{"", "abc", "d"}, {"x", "abc"}});
  std::uint64_t copied_bytes = 0;
  for (int count = 0; count < 5; ++count) {
    cluster.scheduler.run_for(3s);
    const std::uint64_t previous_bytes = std::exchange(copied_bytes, cluster.get_server('d').status.copied_bytes());
    EXPECT_GT(copied_bytes, previous_bytes);
  }
  cluster.scheduler.run_for(20s);
  ASSERT_TRUE(cluster.wait_until_durable('d'));
  EXPECT_EQ(cluster.scan_server('d', "", "x"), 30);
}

// "d" copies four shards of two chunks. A chunk differs in every snapshot, and each version of it costs about 1 s.
class CopyRateLimitTest : public testing::Test {
 protected:
  static constexpr std::size_t kValueBytes = 1000;

  CopyRateLimitTest() {
    for (std::size_t index = 0; index <= kSnapshotCount; ++index) {
      versions.push_back(cluster.commit_rows(8, std::string(kValueBytes, static_cast<char>('a' + index))));
    }
    cluster.node.loop.post([this] { monitor.update_address({}, ShardCluster::get_address('d')); });
    measure_max_stall(1s);
    cluster.change_shards({{"", "abc", "d"}, {"k002", "abc", "d"}, {"k004", "abc", "d"}, {"k006", "abc", "d"}});
  }

  static ShardOptions get_low_rate_options() {
    ShardOptions options = get_test_options();
    options.copy_bytes_per_second = kValueBytes;
    return options;
  }

  // Renews the pins for `duration`, and returns the highest copy_stall_duration of "d".
  Duration measure_max_stall(Duration duration) {
    Duration max_stall{};
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      for (const Version version : versions) {
        cluster.node.loop.post([=, this] { cluster.node.router.pin_version(version); });
      }
      cluster.scheduler.run_for(1s);
      max_stall = std::max(max_stall, monitor.create_view().copy_stall_duration);
    }
    return max_stall;
  }

  std::vector<Version> versions;
  ShardCluster cluster{{{"", "abc"}}, get_low_rate_options()};
  ServerMonitor monitor{cluster.node.loop, {}, "d", 2s, [](const ServerMonitor&) {}};
};

TEST_F(CopyRateLimitTest, WaitForRateLimitIsNotStall) {
  EXPECT_LT(to_milliseconds(measure_max_stall(60s)), 3000);
  EXPECT_FALSE(cluster.is_durable('d'));
  measure_max_stall(120s);
  EXPECT_TRUE(cluster.is_durable('d'));
}

// Each failed request waits for the rate limit too.
TEST_F(CopyRateLimitTest, ReportsStallWithoutSources) {
  measure_max_stall(2s);
  ASSERT_GT(cluster.get_server('d').status.copied_bytes(), 0);
  for (const char* address : {"a:1", "b:1", "c:1"}) cluster.network.set_partitioned("d:1", address, true);
  EXPECT_GT(to_milliseconds(measure_max_stall(140s)), 60'000);
}

// The target does not receive the commit between the two assignments.
TEST_F(CopyProgressTest, DiscardsChunkOfRangeThatWasBrieflyUnassigned) {
  set_read_duration(30ms);
  cluster.change_shards({{"", "abc", "d"}, {"x", "abc"}});
  cluster.scheduler.run_for(200ms);
  cluster.change_shards({{"", "abc", "d"}, {"k002", "abc"}});
  cluster.commit_rows(kRowCount, "second");
  cluster.change_shards({{"", "abc", "d"}, {"x", "abc"}});
  ASSERT_TRUE(cluster.wait_until_durable('d'));
  EXPECT_EQ(cluster.scan_server('d', "", "x"), kRowCount);
}

}  // namespace
}  // namespace tillerkv
