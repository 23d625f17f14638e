#include "table/placement/table_manager.h"

#include <gmock/gmock.h>

#include <deque>

#include "protocol/channel_server.h"
#include "tests/support/simulated_host.h"

namespace tillerkv {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kRecordBytes = 1000;

class FakeLog : public LogControl {
 public:
  const TopologyPtr& get_topology() const override { return topology; }
  bool can_change_topology() const override { return true; }
  void append_publication(proto::Topology next, std::uint64_t /*job_id*/, const PublicationBatch& /*batch*/) override {
    append_topology(std::move(next));
  }
  void append_topology(proto::Topology next) override {
    next.set_index(++commit_index);
    topology = std::make_shared<proto::Topology>(std::move(next));
  }
  bool is_replica_current(std::string_view /*name*/) const override { return true; }
  std::optional<std::uint64_t> find_durable_index(std::string_view /*name*/) const override { return commit_index; }
  std::optional<Error> find_write_error() const override { return std::nullopt; }
  std::uint64_t estimate_median_time_ms() const override { return 1; }
  CommitPoint get_commit_point() const override { return {.index = commit_index}; }
  std::uint64_t get_committed_bytes() const override { return (commit_index - first_index) * kRecordBytes; }
  void set_trim_index(std::uint64_t index) override { trim_index = index; }
  void set_gc_state(const GcState& /*state*/) override {}

  TopologyPtr topology;
  std::uint64_t first_index = 10'000;  // Of the lease.
  std::uint64_t commit_index = first_index;
  std::uint64_t trim_index = 0;
};

// Applies and flushes up to `records_per_step` records in each step, and reports one shard.
class FakeShardServer {
 public:
  FakeShardServer(SimulatedNetwork& network, const std::string& name)
      : host(network, name + ":1"),
        server_(host, host.create_loop("status"), Service::shard, {"cluster", name}, 2s, Role::server,
                {.handle_message = [this](ChannelId, Channel&, proto::Message& message) {
                  if (message.shard_status_request().flush_index() > flushed_index) flushed_index = applied_index;
                  return Result<void>();
                }}) {}

  void run_step(const FakeLog& log) {
    host.get_loops()[0]->post([this, &log] {
      applied_index = std::min(log.commit_index, applied_index + records_per_step);
      proto::Message message;
      proto::ShardStatus& status = *message.mutable_shard_status();
      status.mutable_applied_point()->set_index(applied_index);
      if (has_log_source) status.mutable_announced_point()->set_index(log.commit_index);
      if (!flushes_only_on_request) flushed_index = applied_index;
      status.set_flushed_index(flushed_index);
      status.set_topology_index(stale_topology_index.value_or(log.topology->index()));
      status.set_has_shards(true);
      status.add_shards()->set_end(std::string(kKeySpaceEnd));
      status.mutable_shards(0)->set_is_durable(true);
      status.mutable_shards(0)->set_has_full_history(has_full_history);
      if (error) encode_error(*error, *status.mutable_error());
      server_.broadcast_message(message);
    });
  }

  SimulatedHost host;
  std::uint64_t applied_index = 10'000;
  std::uint64_t flushed_index = applied_index;
  bool flushes_only_on_request = false;
  bool has_log_source = false;
  bool has_full_history = true;
  std::uint64_t records_per_step = 1000;
  std::optional<Error> error;
  std::optional<std::uint64_t> stale_topology_index;

 private:
  ChannelServer server_;
};

class TableManagerTest : public testing::Test {
 protected:
  TableManagerTest() {
    std::vector<proto::Server> members(3);
    for (proto::Server& member : members) {
      member.set_name("t" + std::to_string(servers_.size()));
      member.set_address(member.name() + ":1");
      servers_.emplace_back(network_, member.name());
    }
    log_.topology = std::make_shared<proto::Topology>(create_initial_topology(members, 3));
  }

  // Offers 10 records in each step of 10 ms. Returns the number that were committed.
  std::uint64_t run_steps(int step_count) {
    std::uint64_t committed_count = 0;
    for (int step = 0; step < step_count; ++step) {
      for (int count = 0; count < 10 && manager_.get_throttle_reason().empty(); ++count) {
        ++log_.commit_index;
        manager_.handle_commit();
        ++committed_count;
      }
      for (FakeShardServer& server : servers_) {
        if (server.host.is_running()) server.run_step(log_);
      }
      scheduler_.run_for(10ms);
    }
    return committed_count;
  }

  SimulatedScheduler scheduler_;
  SimulatedNetwork network_{scheduler_};
  FakeLog log_;
  std::deque<FakeShardServer> servers_;
  SimulatedHost host_{network_, "node:1"};
  EventLoop& loop_ = host_.create_loop("leader");
  ReplicaDiscovery directory_{loop_, {"cluster", "node"}, /*is_node=*/true, {}, {}};
  PlacementThreads threads_{host_};
  TableManager manager_{loop_,
                        threads_,
                        directory_,
                        log_,
                        {.max_apply_lag_bytes = 100 * kRecordBytes, .max_retained_log_bytes = 2000 * kRecordBytes}};
};

TEST_F(TableManagerTest, NeverTrimsPastWorkingServerThatHasNoReasonToFlush) {
  servers_[2].flushes_only_on_request = true;
  for (int step = 0; step < 1000; ++step) {
    run_steps(1);
    ASSERT_LE(log_.trim_index, servers_[2].flushed_index);
    // More than half of the retained log is left for a restart.
    ASSERT_LT(log_.commit_index - servers_[2].flushed_index, 1000);
  }
  EXPECT_GT(log_.trim_index, log_.commit_index - 2000);
}

// A drain of the third replica starts only after that, and an idle cluster has no other source of history time.
TEST_F(TableManagerTest, NeedsHistoryTimeUntilRebuiltReplicasHaveFullHistory) {
  servers_[0].has_full_history = servers_[1].has_full_history = false;
  run_steps(50);
  EXPECT_TRUE(manager_.get_summary()->needs_history_time);
  servers_[0].has_full_history = servers_[1].has_full_history = true;
  run_steps(50);
  EXPECT_FALSE(manager_.get_summary()->needs_history_time);
}

TEST_F(TableManagerTest, ServerWithRecordedOutageIsDownUnlessItConnects) {
  proto::Topology topology = *log_.topology;
  for (const int index : {1, 2}) topology.mutable_servers(index)->set_outage_ms(8000);
  log_.append_topology(topology);
  servers_[2].host.crash();
  run_steps(30);
  EXPECT_FALSE(manager_.get_summary()->view.is_down("t1"));
  EXPECT_TRUE(manager_.get_summary()->view.is_down("t2"));
  EXPECT_FALSE(manager_.get_summary()->view.is_dead("t2"));
}

TEST_F(TableManagerTest, ReportsLiftThrottleWithoutLeaseThread) {
  run_steps(50);
  host_.get_loops().front()->stall_for(2s);
  EXPECT_EQ(run_steps(100), 1000);
}

TEST_F(TableManagerTest, NeitherThrottlesNorTrimsBeforeFirstReport) {
  network_.set_isolated("node:1", true);
  EXPECT_EQ(run_steps(500), 5000);
  EXPECT_EQ(log_.trim_index, 0);
}

TEST_F(TableManagerTest, DoesNotCountBacklogOfEarlierLease) {
  for (FakeShardServer& server : servers_) server.applied_index = server.records_per_step = 0;
  EXPECT_EQ(run_steps(10), 100);
}

TEST_F(TableManagerTest, IgnoresSlowestReplicaAndBoundsItsLog) {
  servers_[2].records_per_step = 0;
  EXPECT_EQ(run_steps(150), 1500);
  EXPECT_EQ(log_.trim_index, log_.first_index);
  EXPECT_EQ(run_steps(350), 3500);
  EXPECT_THAT(log_.commit_index - log_.trim_index, testing::AllOf(testing::Ge(2000), testing::Le(2300)));
}

TEST_F(TableManagerTest, FollowsRateOfSecondBestReplica) {
  servers_[1].records_per_step = 4;
  servers_[2].records_per_step = 1;
  run_steps(100);
  for (int step = 0; step < 20; ++step) EXPECT_NEAR(run_steps(5), 20, 4);
  EXPECT_LE(log_.commit_index - servers_[1].applied_index, 110);
}

TEST_F(TableManagerTest, ThrottlesOnFailingStoresAndNamesTheError) {
  for (const int index : {0, 1, 2}) {
    servers_[index].records_per_step = 0;
    servers_[index].error = Error{ErrorCode::out_of_space, "no space left"};
  }
  EXPECT_LE(run_steps(100), 110);
  EXPECT_THAT(manager_.get_throttle_reason(), HasSubstr("no space left"));
  servers_[1].records_per_step = 1000;
  EXPECT_GE(run_steps(100), 980);
}

TEST_F(TableManagerTest, StalledTargetOfMoveHoldsNoImportStep) {
  servers_[2].has_log_source = true;
  servers_[2].records_per_step = 0;
  servers_[2].stale_topology_index = log_.topology->index();
  proto::Topology topology = *log_.topology;
  topology.mutable_shards(0)->mutable_replicas()->RemoveLast();
  topology.mutable_shards(0)->add_incoming("t2");
  log_.append_topology(topology);
  const auto is_step_held_after = [this](Duration duration) {
    for (; duration > 0s; duration -= 10ms) {
      manager_.handle_commit();
      for (FakeShardServer& server : servers_) server.run_step(log_);
      scheduler_.run_for(10ms);
    }
    proto::ImportRequest request;
    request.set_step(proto::ImportRequest::ABORT);
    proto::ImportReply reply;
    const Result<void> result = manager_.execute_import_step(request, {}, reply);
    return !result && result.error().code == ErrorCode::overloaded;
  };
  ASSERT_TRUE(is_step_held_after(1s));
  EXPECT_FALSE(is_step_held_after(2s));
  EXPECT_THAT(log_.topology->shards(0).incoming(), testing::ElementsAre("t2"));
}

TEST_F(TableManagerTest, BoundsLogWhileTwoStoresFail) {
  for (const int index : {0, 1}) {
    servers_[index].records_per_step = 0;
    servers_[index].error = Error{ErrorCode::io_error, "the disk has failed"};
  }
  EXPECT_GE(run_steps(600), 5000);
  run_steps(600);
  EXPECT_LE(log_.commit_index - log_.trim_index, 6500);
  EXPECT_THAT(manager_.get_throttle_reason(), HasSubstr("the disk has failed"));
  servers_[1].records_per_step = 1000;
  EXPECT_GE(run_steps(100), 900);
}

TEST_F(TableManagerTest, BoundsLogWhileTwoReplicasAreDisconnected) {
  EXPECT_GE(run_steps(30), 290);
  ASSERT_GE(log_.trim_index, log_.first_index);
  for (const int index : {0, 1}) servers_[index].host.crash();
  EXPECT_GE(run_steps(1200), 5000);
  const std::uint64_t retained_count = log_.commit_index - log_.trim_index;
  EXPECT_LE(retained_count, 6500);
}

TEST_F(TableManagerTest, RaisesStoredClusterVersion3) {
  ASSERT_EQ(log_.topology->cluster_version(), 0);
  run_steps(30);
  EXPECT_EQ(log_.topology->cluster_version(), kClusterVersion4);
}

TEST(CommitThrottleTest, ElectionKeepsBoundOfLog) {
  constexpr std::int64_t kMaxLagBytes = 1000;
  proto::Topology topology;
  proto::Shard& shard = *topology.add_shards();
  for (const char* name : {"first_down", "second_down", "working"}) {
    shard.add_replicas(name);
    topology.add_servers()->set_name(name);
  }
  // A lease that starts at `first_index` offers 100 records of kMaxLagBytes. Returns the number that are permitted.
  const auto count_permitted_records = [&](std::uint64_t first_index) {
    LogSizeHistory history({first_index, 0}, 1, 1000 * kMaxLagBytes);
    CommitThrottle throttle(history, kMaxLagBytes);
    throttle.set_topology(topology);
    int record_count = 0;
    for (; record_count < 100; ++record_count) {
      const std::int64_t offset = record_count * kMaxLagBytes;
      if (record_count > 0) history.add_sample({first_index + record_count, offset});
      throttle.record_progress("working", first_index + record_count, offset, Instant());
      if (offset > throttle.compute_limit().value_or(CommitThrottle::Limit{}).offset) break;
    }
    auto unapplied_bytes = throttle.compute_unapplied_bytes(record_count * kMaxLagBytes);
    for (proto::Server& server : *topology.mutable_servers())
      server.set_unapplied_log_bytes(unapplied_bytes[server.name()]);
    return record_count;
  };
  const int first_count = count_permitted_records(1);
  ASSERT_EQ(first_count, 65);

  const int second_count = count_permitted_records(1 + first_count);

  EXPECT_LE(second_count, 1);
}

TEST_F(TableManagerTest, RecordsUnappliedLogOnlyWhileTwoStoresFail) {
  proto::Topology topology = *log_.topology;
  topology.set_cluster_version(kClusterVersion4);
  log_.append_topology(topology);
  const auto stop_store = [this](int index) {
    servers_[index].records_per_step = 0;
    servers_[index].error = Error{ErrorCode::io_error, "the disk has failed"};
  };
  stop_store(0);
  run_steps(200);
  EXPECT_EQ(log_.topology->servers(0).unapplied_log_bytes(), 0);

  stop_store(1);
  run_steps(1200);
  for (const int index : {0, 1}) EXPECT_EQ(log_.topology->servers(index).unapplied_log_bytes(), 6400 * kRecordBytes);
  EXPECT_EQ(log_.topology->servers(2).unapplied_log_bytes(), 0);

  servers_[1].records_per_step = 1000;
  run_steps(100);
  for (const proto::Server& server : log_.topology->servers()) EXPECT_EQ(server.unapplied_log_bytes(), 0);
}

TEST(CommitThrottleTest, IgnoresFullReplicaWhileAnotherIsDown) {
  constexpr std::int64_t kMaxLagBytes = 32 << 20;
  const LogSizeHistory history({1, 0}, 1, kMaxLagBytes);
  proto::Topology topology;
  proto::Shard& shard = *topology.add_shards();
  for (const char* name : {"down", "full", "working"}) shard.add_replicas(name);
  CommitThrottle throttle(history, kMaxLagBytes);
  throttle.set_topology(topology);
  throttle.record_progress("full", 1, 0, Instant(), 0);
  throttle.record_progress("working", 1, 0, Instant(), 1 << 30);
  const std::int64_t limit_offset = throttle.compute_limit().value_or(CommitThrottle::Limit{}).offset;
  EXPECT_GT(limit_offset, 0);
  EXPECT_EQ(limit_offset, kMaxLagBytes);
}

TEST(CommitThrottleTest, LimitsLagToSpaceCreditOfSecondBestReplica) {
  constexpr std::int64_t kMaxLagBytes = 32 << 20;
  const LogSizeHistory history({1, 0}, 1, kMaxLagBytes);
  proto::Topology topology;
  proto::Shard& shard = *topology.add_shards();
  for (const char* name : {"full", "limiting", "unknown"}) shard.add_replicas(name);
  CommitThrottle throttle(history, kMaxLagBytes);
  throttle.set_topology(topology);
  throttle.record_progress("full", 1, 0, Instant(), 0);
  throttle.record_progress("unknown", 1, 0, Instant());
  for (const auto& [credit, expected_offset] : {std::pair(1 << 30, 32 << 20), {8 << 20, 2 << 20}, {0, 256 << 10}}) {
    throttle.record_progress("limiting", 1, 0, Instant(), credit);
    EXPECT_EQ(throttle.compute_limit().value_or(CommitThrottle::Limit{}).offset, expected_offset);
  }
}

TEST_F(TableManagerTest, StalledReplicaThrottlesNothingWhileAnotherApplies) {
  servers_[2].host.crash();
  servers_[1].has_log_source = true;
  servers_[1].records_per_step = 0;
  run_steps(60);
  EXPECT_EQ(run_steps(300), 3000);
  servers_[1].records_per_step = 12;
  EXPECT_NEAR(run_steps(100), 600, 30);
}

TEST_F(TableManagerTest, KeepsCommittingWhileSecondBestReplicaCatchesUp) {
  servers_[2].records_per_step = 0;
  run_steps(500);
  servers_[1].host.crash();
  servers_[2].records_per_step = 12;
  run_steps(50);
  EXPECT_NEAR(run_steps(100), 600, 20);
}

TEST_F(TableManagerTest, ReplicaBehindTrimmedLogThrottlesNothing) {
  servers_[2].has_log_source = true;
  servers_[2].records_per_step = 0;
  run_steps(500);
  SimulatedHost log_host(network_, "log:1");
  const ChannelServer log_server(log_host, log_host.create_loop("log"), Service::log, {"cluster", "log"}, 2s,
                                 Role::server,
                                 {.handle_message = [&](ChannelId, Channel& channel, proto::Message& request) {
                                   proto::Message reply;
                                   reply.mutable_log_notice()->set_base_index(log_.trim_index);
                                   *reply.mutable_log_notice()->mutable_topology() = *log_.topology;
                                   if (request.has_notice_request()) channel.send_message(reply);
                                   return Result<void>();
                                 }});
  proto::Server log_member;
  log_member.set_name("log");
  log_member.set_address("log:1");
  loop_.post([&] { directory_.connect_members(create_initial_topology(std::vector{log_member}, 1)); });
  run_steps(100);
  ASSERT_GT(directory_.get_highest_base_index(), servers_[2].applied_index);
  for (const int index : {0, 1}) {
    servers_[index].host.crash();
    EXPECT_EQ(run_steps(500), 5000);
    EXPECT_LE(log_.trim_index, servers_[0].flushed_index);
  }
}

TEST_F(TableManagerTest, StopsTrimmingWithOneConnectedReplica) {
  run_steps(100);
  servers_[1].host.crash();
  servers_[2].host.crash();
  run_steps(1);
  const std::uint64_t trim_index = log_.trim_index;
  EXPECT_GT(trim_index, log_.first_index);
  EXPECT_EQ(run_steps(500), 5000);
  EXPECT_EQ(log_.trim_index, trim_index);
}

}  // namespace
}  // namespace tillerkv
