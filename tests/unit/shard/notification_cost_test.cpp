// The work of the watch loop must grow with the sum of the registrations and the writes, and not with their product.
#include <gmock/gmock.h>

#include <ctime>

#include "table/client/subscription_router.h"
#include "table/shard/resume_checker.h"
#include "tests/unit/shard/shard_cluster.h"

namespace tillerkv {
namespace {

struct SubscriptionCounter : SubscriptionSource::Listener {
  void handle_routes(std::uint64_t client_id, SubscriptionRoutes& routes) override {
    for (const SubscriptionRoutes::Route& route : routes.routes) {
      refusal_counts[client_id] += route.stream_id == 0;
      last_stream_id = route.stream_id;
    }
  }
  bool handle_update(std::uint64_t /*client_id*/, StreamUpdate& update) override {
    visit_ids(update.resumed_ids + update.started_ids, [&](auto) { ++confirmed_count; });
    visit_ids(update.ended_ids, [&](auto) { ++ended_count; });
    return true;
  }
  void handle_stream_end(std::uint64_t /*client_id*/, std::uint64_t /*stream_id*/) override { ++ended_stream_count; }

  std::map<std::uint64_t, int> refusal_counts;  // By client ID.
  std::uint64_t last_stream_id = 0;
  int confirmed_count = 0;
  int ended_count = 0;
  int ended_stream_count = 0;
};

constexpr int kRangeCount = 30'000;
constexpr int kWriteCount = 100'000;
// Of the CPU time with and without overlap, which is independent of the build type and of the machine's load.
constexpr int kMaxCostRatio = 30;

std::clock_t measure_cpu_time(absl::FunctionRef<void()> run_workload) {
  const std::clock_t start_time = std::clock();
  run_workload();
  return std::clock() - start_time;
}

// Writes `key` at versions [10, 10 + kWriteCount), and checks the range ["b", "c"). Returns the count of changes.
int run_resume_checks(std::string_view key, Version version, Version last_version) {
  SimulatedScheduler scheduler;
  SimulatedNetwork network(scheduler);
  SimulatedHost host(network, "table:1");
  WriteHistory history(std::size_t{16} << 20);
  for (int index = 0; index < kWriteCount; ++index) history.add_write(10 + index, key, "");
  int result_count = 0;
  int change_count = 0;
  ResumeChecker checker(host.create_loop("watch"), history, [&](const ResumeChecker::Check& check) {
    ++result_count;
    change_count += check.may_have_changed;
  });
  // This check makes the pass scan the whole history.
  checker.add_check({{{"y", "z"}}, 1, 10 + kWriteCount, 0, 0, 0});
  for (int index = 0; index < kRangeCount; ++index) checker.add_check({{{"b", "c"}}, version, last_version, 0, 0, 0});
  EXPECT_TRUE(scheduler.run_until([&] { return result_count == kRangeCount + 1; }));
  return change_count;
}

void expect_linear_resume_cost(Version version, Version last_version, int expected_change_count) {
  const auto base_time = measure_cpu_time([&] { EXPECT_EQ(run_resume_checks("a", version, last_version), 0); });
  EXPECT_LT(measure_cpu_time([&] { EXPECT_EQ(run_resume_checks("b", version, last_version), expected_change_count); }),
            kMaxCostRatio * base_time);
}

TEST(NotificationCostTest, ResumeChecksOfWrittenRange) { expect_linear_resume_cost(1, kWriteCount, kRangeCount); }
TEST(NotificationCostTest, ResumeChecksThatEndBeforeTheWrites) { expect_linear_resume_cost(1, 9, 0); }
TEST(NotificationCostTest, ResumeChecksThatStartAfterTheWrites) {
  expect_linear_resume_cost(9 + kWriteCount, 20 + kWriteCount, 0);
}

// Subscribes to ["b", "c") at `version`, and writes `key` in one record. Returns the count of ended subscriptions.
int run_write_burst(std::string_view key, Version version) {
  ShardCluster cluster({ShardSpec{"", "abc", ""}});
  cluster.run_commits(100ms);
  SubscriptionCounter counter;
  SubscriptionRouter router(cluster.node.loop, cluster.node.directory, counter);
  std::string subscriptions;
  for (std::uint64_t id = 1; id <= kRangeCount; ++id) {
    append_subscription(subscriptions, {id, version, "b", "c"});
  }
  router.add_subscriptions(1, subscriptions);
  EXPECT_TRUE(cluster.scheduler.run_until([&] { return counter.confirmed_count == kRangeCount; }));
  cluster.commit_mutations(std::vector<Mutation>(kWriteCount, {MutationType::set, key, "value"}));
  cluster.scheduler.run_for(500ms);
  return counter.ended_count;
}

void expect_linear_write_cost(Version version) {
  const auto base_time = measure_cpu_time([&] { EXPECT_EQ(run_write_burst("a", version), 0); });
  EXPECT_LT(measure_cpu_time([&] { EXPECT_EQ(run_write_burst("b", version), kRangeCount); }),
            kMaxCostRatio * base_time);
}

TEST(NotificationCostTest, WriteBurstToSharedRange) { expect_linear_write_cost(0); }
TEST(NotificationCostTest, WriteBurstToSubscriptionsAtFutureVersion) { expect_linear_write_cost(Version{1} << 60); }

TEST(NotificationCostTest, RouterLimitsSubscriptionRateOfEachClient) {
  ShardCluster cluster({ShardSpec{"", "abc", ""}});
  SubscriptionCounter counter;
  SubscriptionRouter router(cluster.node.loop, cluster.node.directory, counter);
  // Each request ends the earlier subscriptions, so the client stays below its quota.
  std::string subscriptions;
  for (std::uint64_t id = 1; id <= 100; ++id) {
    append_subscription(subscriptions, {id, 0, std::string(4'000, 'b'), std::string(4'000, 'c')});
  }
  for (int count = 0; count < 200; ++count) {
    router.end_stream(1, /*stream_id=*/0);
    router.add_subscriptions(1, subscriptions);
    cluster.scheduler.run_for(1ms);
  }
  router.add_subscriptions(2, subscriptions);
  EXPECT_GT(std::exchange(counter.refusal_counts[1], 0), 0);
  EXPECT_EQ(counter.refusal_counts[2], 0);
  cluster.scheduler.run_for(1s);
  router.add_subscriptions(1, subscriptions);
  EXPECT_EQ(counter.refusal_counts[1], 0);
}

TEST(NotificationCostTest, RouterEndsStreamWithMoreCancellationsThanSubscriptions) {
  ShardCluster cluster({ShardSpec{"", "abc", ""}});
  SubscriptionCounter counter;
  SubscriptionRouter router(cluster.node.loop, cluster.node.directory, counter);
  std::string subscriptions;
  append_subscription(subscriptions, {1, 0, "b", "c"});
  router.add_subscriptions(1, subscriptions);
  std::string ids;
  append_varint(ids, 1);
  router.cancel_subscriptions(1, counter.last_stream_id, ids);
  EXPECT_EQ(counter.ended_stream_count, 0);
  router.cancel_subscriptions(1, counter.last_stream_id, ids);
  EXPECT_EQ(counter.ended_stream_count, 1);
}

}  // namespace
}  // namespace tillerkv
