// The budgets of protocol/message_intervals.h, in clusters whose messages would exceed them at the shortest intervals.
#include "common/test_hooks.h"
#include "protocol/message_intervals.h"
#include "protocol/topology.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

using Message = proto::Message;

class MessageBudgetTest : public Scenario {
 protected:
  // Counts the messages of one class at each process.
  class MessageRates {
   public:
    void add_frame(const SimulatedFrame& frame) {
      if (frame.source_address == frame.target_address) return;
      const Message::BodyCase type = frame.payload.empty() ? Message::BODY_NOT_SET : frame.get_type();
      ++counts_[{frame.service, type}][frame.source_address];
      ++counts_[{frame.service, type}][frame.target_address];
    }
    // Returns the messages that the busiest process has sent and received. BODY_NOT_SET stands for keepalives.
    int get_max_count(Service service, Message::BodyCase type) {
      int max_count = 0;
      for (const auto& [address, count] : counts_[{service, type}]) max_count = std::max(max_count, count);
      return max_count;
    }

   private:
    std::map<std::pair<Service, Message::BodyCase>, std::map<std::string, int>> counts_;
  };

  void start_large_cluster(int node_count, int table_count) {
    ClusterOptions options = get_default_options();
    options.node_count = node_count;
    options.spare_table_count = table_count - options.table_count;
    options.zone_count = 3;
    start_cluster(options, /*has_workload=*/false);
    for (Machine& table : get_cluster().get_tables()) get_cluster().start_process(table);
    run_for(2s);
  }

  // Returns the counts of one second, with a commit in each `commit_interval`.
  MessageRates count_messages(std::optional<Duration> commit_interval) {
    const Database database = connect_client(get_follower());
    MessageRates rates;
    intercept_frames(FrameAction::drop, [&](const SimulatedFrame& frame) {
      rates.add_frame(frame);
      return false;
    });
    std::vector<Future<Version>> commits;
    for (const Duration end_time = get_time() + 1s; get_time() < end_time; run_for(commit_interval.value_or(1s))) {
      if (commit_interval) commits.push_back(set_value(database, fmt::format("key{}", commits.size()), "value"));
    }
    release_frames();
    for (Future<Version>& commit : commits) EXPECT_TRUE(is_success(wait_for(std::move(commit))));
    return rates;
  }
};

TEST_F(MessageBudgetTest, ManyTableServersStayWithinBudgets) {
  start_large_cluster(/*node_count=*/3, /*table_count=*/150);
  MessageRates rates = count_messages(2ms);
  EXPECT_THAT(rates.get_max_count(Service::follower, Message::kFollowBatch),
              testing::AllOf(testing::Gt(2000), testing::Le(3100)));
  EXPECT_THAT(rates.get_max_count(Service::shard, Message::kShardStatus),
              testing::AllOf(testing::Gt(500), testing::Le(1100)));
  EXPECT_LE(rates.get_max_count(Service::log, Message::kLogNotice), 1100);
  EXPECT_LE(rates.get_max_count(Service::log, Message::BODY_NOT_SET), 400);
}

TEST_F(MessageBudgetTest, ManyNodesStayWithinBudgetsAndGetNoNoticesWhileIdle) {
  start_large_cluster(/*node_count=*/100, /*table_count=*/6);
  EXPECT_THAT(count_messages(10ms).get_max_count(Service::log, Message::kLogNotice),
              testing::AllOf(testing::Gt(500), testing::Le(1200)));
  run_for(1s);
  MessageRates rates = count_messages(std::nullopt);
  EXPECT_LE(rates.get_max_count(Service::log, Message::kLogNotice), 150);
  EXPECT_LE(rates.get_max_count(Service::log, Message::BODY_NOT_SET), 850);
  EXPECT_LE(rates.get_max_count(Service::shard, Message::BODY_NOT_SET), 130);

  get_cluster().kill_process(get_leader(), CrashMode::silent);
  const Duration start_time = get_time();
  expect_commit();
  EXPECT_LT(get_time() - start_time, 200ms);
}

// Each table server stands for 60, so that it reports its progress every 360 ms.
TEST_F(MessageBudgetTest, RareStatusesDoNotLimitCommitRate) {
  constexpr int kCommitCount = 2000;
  ClusterOptions options = get_default_options();
  options.table_count = 6;
  options.size_factor = 60;
  options.node.store.management.max_apply_lag_bytes = 200'000;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_leader());
  std::vector<Future<Version>> commits;
  for (; commits.size() < kCommitCount; run_for(2ms))
    commits.push_back(set_value(database, "key", std::string(2000, 'v')));

  // The log of one status interval is now nearly twice max_apply_lag_bytes.
  int request_count = 0;
  intercept_frames(FrameAction::drop, [&](const SimulatedFrame& frame) {
    request_count += frame.get_type() == Message::kShardStatusRequest;
    return false;
  });
  for (int count = 0; count < kCommitCount / 4; ++count, run_for(2ms)) {
    commits.push_back(set_value(database, "key", std::string(2000, 'v')));
    EXPECT_TRUE(commits[commits.size() - 5].await_ready());
  }
  release_frames();
  EXPECT_EQ(request_count, 0);
  for (Future<Version>& commit : commits) EXPECT_TRUE(is_success(wait_for(std::move(commit))));
}

// Each node stands for 70, so that it writes to a slow replica every 21 ms.
TEST_F(MessageBudgetTest, ReadsShareWritesOnlyWhileReplicasAreSlow) {
  constexpr int kReadCount = 1000;
  ClusterOptions options = get_default_options();
  options.size_factor = 70;
  options.zone_count = 3;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower(), /*has_one_address=*/true);
  const auto count_writes = [&] {
    std::set<std::pair<std::string, Duration>> writes;  // The frames of one write arrive at the same time.
    intercept_frames(FrameAction::drop, [&](const SimulatedFrame& frame) {
      if (frame.service == Service::shard && frame.get_type() == Message::kReadRequest) {
        writes.emplace(frame.target_address, get_time());
      }
      return false;
    });
    std::vector<Future<std::optional<std::string>>> reads;
    for (; reads.size() < kReadCount; run_for(1ms)) {
      reads.push_back(database.begin({.allow_stale = true}).get("key"));
    }
    release_frames();
    for (auto& read : reads) EXPECT_TRUE(is_success(wait_for(std::move(read))));
    return writes.size();
  };
  EXPECT_GE(count_writes(), kReadCount);

  for (const Machine& table : get_cluster().get_tables()) {
    table.host->set_loop_delay({.minimum = 30ms, .maximum = 30ms});
  }
  count_writes();
  // Each of three replicas gets a write in every 15 to 21 ms, and its probes.
  EXPECT_LT(count_writes(), kReadCount / 3);
  for (const Machine& table : get_cluster().get_tables()) table.host->set_loop_delay(options.loop_delay);
}

TEST_F(MessageBudgetTest, ReadEndsLongIdleTimeoutOfSilentReplica) {
  ClusterOptions options = get_default_options();
  options.size_factor = 100;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower(), /*has_one_address=*/true);
  require_value(wait_for(set_value(database, "key", "value")));
  run_for(10s);
  ASSERT_GT(probe_counts["idle_timeout_changed"], 0);
  Machine& node = get_follower();
  for (const Machine& table : get_cluster().get_tables())
    get_network().set_partitioned(node.address, table.address, true);

  Message request;
  request.mutable_read_request()->set_keys("\x03key");
  const Future<Message> reply = send_request(node, request);
  run_for(9s);

  EXPECT_EQ(get_node_status(node).unreached_tables_size(), 3);
}

TEST_F(MessageBudgetTest, HistoryHoldsWhileSpareReplacesLogOnlyMember) {
  ClusterOptions options = get_default_options();
  options.table_count = 9;
  options.log_only_count = 6;
  options.zone_count = 3;
  options.size_factor = 20;
  options.node.store.management.dead_server_timeout = 1s;
  start_cluster(options);
  get_cluster().kill_process(get_table(1), CrashMode::silent);
  wait_until([&] { return !contains_name(get_monitor().get_topology().log_members(), get_table(1).name); });
  EXPECT_THAT(get_monitor().get_topology().log_members(), testing::UnorderedElementsAre("table0", "table2", "table4"));
  for (const proto::Shard& shard : get_monitor().get_topology().shards()) {
    EXPECT_THAT(shard.replicas(), testing::UnorderedElementsAre("table6", "table7", "table8"));
  }
}

}  // namespace
}  // namespace tillerkv::simulation
