// A snapshot that opens during a copy is missing from it, so concurrent copies of a shard leave it fewer replicas.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/unit/management/model_cluster.h"

namespace tillerkv {
namespace {

class ConcurrentCopyTest : public testing::Test {
 protected:
  ConcurrentCopyTest() {
    for (auto& [name, server] : cluster.servers) server.has_durable_copies = server.has_full_history = false;
  }

  int count_started_copies() {
    cluster.run_until_stable();
    return cluster.topology.shards(0).incoming_size();
  }

  ModelCluster cluster{7, /*log_member_count=*/5};
};

TEST_F(ConcurrentCopyTest, DrainsCopyOneShardInTurn) {
  for (const char* name : {"t0", "t1"}) ASSERT_TRUE(cluster.drain_server(name));
  ASSERT_EQ(count_started_copies(), 1);
  cluster.servers[cluster.topology.shards(0).incoming(0)].has_durable_copies = true;
  EXPECT_EQ(count_started_copies(), 2);
}

// Until then, only the old replicas can serve a snapshot that opens at a version before the copies.
TEST_F(ConcurrentCopyTest, LastReplicaMovesAfterFirstTargetHasFullHistory) {
  ModelCluster model(6);
  for (auto& [name, server] : model.servers) server.has_full_history = false;
  for (const char* name : {"t0", "t1", "t2"}) ASSERT_TRUE(model.drain_server(name));
  model.run_until_stable();
  ASSERT_EQ(model.topology.shards(0).outgoing_size(), 2);
  const std::string first_target = model.topology.shards(0).incoming(0);
  model.servers[first_target].has_full_history = true;
  model.run_until_stable();
  EXPECT_THAT(model.topology.shards(0).replicas(), testing::Contains(first_target));
  EXPECT_EQ(model.topology.shards(0).outgoing_size(), 2);
}

TEST_F(ConcurrentCopyTest, LastReplicaMovesAfterRebuiltReplicaHasFullHistory) {
  for (const char* stopped_name : {"t0", "t1", "t2"}) {
    SCOPED_TRACE(stopped_name);
    ModelCluster model(6);
    for (const char* name : {"t3", "t4", "t5"}) {
      model.servers[name].has_full_history = false;
      model.servers[name].is_recently_rebuilt = true;
    }
    for (const char* name : {"t0", "t1", "t2"}) ASSERT_TRUE(model.drain_server(name));
    model.servers[stopped_name].outage_duration = 60s;
    model.run_until_stable();
    ASSERT_THAT(model.topology.shards(0).replicas(), testing::Not(testing::Contains(stopped_name)));
    EXPECT_EQ(model.topology.shards(0).outgoing_size(), 1);
    for (auto& [name, server] : model.servers) server.is_recently_rebuilt = false;
    model.run_until_stable();
    EXPECT_EQ(model.topology.shards(0).outgoing_size(), 2);
  }
}

TEST_F(ConcurrentCopyTest, LastReplicaWithOpenSnapshotStaysIfCopyOmitsThatVersion) {
  for (const bool is_copied : {false, true}) {
    ModelCluster model(4);
    for (const char* name : {"t1", "t2", "t3"}) model.servers[name].oldest_version = 9;
    model.servers["t2"].pinned_version = 5;
    ASSERT_TRUE(model.drain_server("t0"));
    model.run_until_stable();
    EXPECT_THAT(model.topology.shards(0).replicas(), testing::Contains("t0"));
    if (is_copied) model.servers["t3"].oldest_version = 5;
    if (!is_copied) model.servers["t2"].pinned_version.reset();
    model.run_until_stable();
    EXPECT_THAT(model.topology.shards(0).replicas(), testing::Not(testing::Contains("t0")));
  }
}

TEST_F(ConcurrentCopyTest, SilentReplicaWithOpenSnapshotStaysUntilItIsDead) {
  ModelCluster model(4);
  for (const char* name : {"t1", "t2", "t3"}) model.servers[name].oldest_version = 9;
  model.servers["t2"].pinned_version = 5;
  ASSERT_TRUE(model.drain_server("t0"));
  model.servers["t0"].outage_duration = 22s;
  model.run_until_stable();
  EXPECT_THAT(model.topology.shards(0).replicas(), testing::Contains("t0"));
  model.servers["t0"].outage_duration = 60s;
  model.run_until_stable();
  EXPECT_THAT(model.topology.shards(0).replicas(), testing::Not(testing::Contains("t0")));
}

TEST_F(ConcurrentCopyTest, LastReplicaWithSnapshotOfSilentClientStaysUntilItsPinExpires) {
  ModelCluster model(4);
  for (const char* name : {"t1", "t2", "t3"}) model.servers[name].oldest_version = 9;
  model.servers["t2"].unrenewed_pin_version = 5;
  ASSERT_TRUE(model.drain_server("t0"));
  model.run_until_stable();
  EXPECT_THAT(model.topology.shards(0).replicas(), testing::Contains("t0"));
  model.servers["t2"].unrenewed_pin_version.reset();
  model.run_until_stable();
  EXPECT_THAT(model.topology.shards(0).replicas(), testing::Not(testing::Contains("t0")));
}

TEST_F(ConcurrentCopyTest, LastReplicaWithOldVersionsStaysUntilSomeServerKnowsAllPins) {
  ModelCluster model(4);
  for (const char* name : {"t1", "t2", "t3"}) model.servers[name].oldest_version = 9;
  for (auto& [name, server] : model.servers) server.knows_all_pins = false;
  ASSERT_TRUE(model.drain_server("t0"));
  model.run_until_stable();
  EXPECT_THAT(model.topology.shards(0).replicas(), testing::Contains("t0"));
  model.servers["t2"].knows_all_pins = true;
  model.run_until_stable();
  EXPECT_THAT(model.topology.shards(0).replicas(), testing::Not(testing::Contains("t0")));
}

TEST_F(ConcurrentCopyTest, UnknownPinsDoNotHoldMoveIfOtherReplicasHaveAllVersions) {
  for (const Duration outage_duration : {0s, 22s}) {
    ModelCluster model(4);
    for (auto& [name, server] : model.servers) server.knows_all_pins = false;
    ASSERT_TRUE(model.drain_server("t0"));
    model.servers["t0"].outage_duration = outage_duration;
    model.run_until_stable();
    EXPECT_THAT(model.topology.shards(0).replicas(), testing::Not(testing::Contains("t0")));
  }
}

TEST_F(ConcurrentCopyTest, OpenSnapshotDoesNotHoldMoveOfImportedShard) {
  ModelCluster model(4);
  for (const char* name : {"t1", "t2", "t3"}) model.servers[name].oldest_version = 9;
  model.servers["t2"].pinned_version = 5;
  ASSERT_TRUE(model.drain_server("t0"));
  model.run_until_stable();
  proto::ImportJob& job = *model.topology.add_imports();
  job.set_id(1);
  job.set_name("job");
  job.set_end(std::string(kKeySpaceEnd));
  job.set_part_count(1);
  model.run_until_stable();
  EXPECT_THAT(model.topology.shards(0).replicas(), testing::Not(testing::Contains("t0")));
}

TEST_F(ConcurrentCopyTest, StoppedReplicaDoesNotCountAsHolderOfHistory) {
  for (auto& [name, server] : cluster.servers) server.has_durable_copies = true;
  for (const char* name : {"t0", "t1"}) ASSERT_TRUE(cluster.drain_server(name));
  cluster.servers["t2"].outage_duration = 30s;
  EXPECT_EQ(count_started_copies(), 1);
}

TEST_F(ConcurrentCopyTest, DrainCopiesOnlyWorkingReplica) {
  ASSERT_TRUE(cluster.drain_server("t0"));
  for (const char* name : {"t1", "t2"}) cluster.servers[name].outage_duration = 30s;
  EXPECT_EQ(count_started_copies(), 1);
}

TEST_F(ConcurrentCopyTest, RebuildsCopyOneShardConcurrently) {
  for (const char* name : {"t0", "t1"}) cluster.servers[name].outage_duration = 60s;
  EXPECT_EQ(count_started_copies(), 2);
}

}  // namespace
}  // namespace tillerkv
