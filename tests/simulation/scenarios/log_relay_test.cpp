#include <map>
#include <set>

#include "common/test_hooks.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

constexpr Duration kCommitInterval = 1ms;
constexpr Duration kOneWayDelay = 1ms;

class LogRelayTest : public Scenario {
 protected:
  void start_load(int member_count = 3) {
    ClusterOptions options = get_default_options();
    options.table_count = options.log_member_count = member_count;
    options.network_latency = {.minimum = kOneWayDelay, .maximum = kOneWayDelay};
    options.node.store.min_relay_bytes_per_second = 500'000;
    start_cluster(options, /*has_workload=*/false);
    database_ = connect_client(get_follower());
    intercept_frames(FrameAction::hold, [this](const SimulatedFrame& frame) {
      if (has_records(frame)) receivers_[frame.source_address].insert(frame.target_address);
      return false;
    });
  }

  // Commits `value_bytes` in each kCommitInterval, and returns the highest latency.
  Duration run_load(Duration duration, std::size_t value_bytes = 1000) {
    Duration max_latency{};
    int pending_count = 0;
    receivers_.clear();
    for (const Duration end_time = get_time() + duration; get_time() < end_time; run_for(kCommitInterval)) {
      const Transaction transaction = database_->begin(10s);
      require_value(transaction.set("row", std::string(value_bytes, 'x')));
      ++pending_count;
      transaction.commit().then([&, start_time = get_time()](const Result<Version>& result) {
        EXPECT_TRUE(is_success(result));
        max_latency = std::max(max_latency, get_time() - start_time);
        --pending_count;
      });
    }
    wait_until([&] { return pending_count == 0; }, 20s);
    return max_latency;
  }

  // Returns the number of log members to which the leader sends records.
  std::size_t count_direct_members(std::size_t value_bytes = 1000) {
    run_load(700ms, value_bytes);
    run_load(50ms, value_bytes);
    return receivers_[get_leader().address].size();
  }

  std::optional<Database> database_;
  std::map<std::string, std::set<std::string>> receivers_;  // Of records, by sender.
};

TEST_F(LogRelayTest, LeaderSendsOnlyToQuorumWhileLoadIsHigh) {
  start_load();
  EXPECT_EQ(count_direct_members(10), 3);
  EXPECT_EQ(count_direct_members(), 2);
  EXPECT_EQ(receivers_.size(), 3);
  EXPECT_EQ(count_direct_members(10), 3);
  EXPECT_EQ(receivers_.size(), 1);
  EXPECT_EQ(probe_counts["log_relay_lagged"], 0);
  EXPECT_EQ(probe_counts["append_refused"], 0);
}

TEST_F(LogRelayTest, LeaderSendsToThreeOfFiveMembers) {
  start_load(5);
  EXPECT_EQ(count_direct_members(), 3);
}

TEST_F(LogRelayTest, PauseOfAnyMemberCostsAtMostOneDelay) {
  start_load();
  for (const Machine& table : get_cluster().get_tables()) {
    run_load(1s);
    ASSERT_EQ(count_direct_members(), 2);
    const Duration usual_latency = run_load(200ms);
    table.host->set_paused(true);
    EXPECT_LT(run_load(600ms), usual_latency + 1.5 * kOneWayDelay);
    table.host->set_paused(false);
  }
}

TEST_F(LogRelayTest, MembersThatCannotReachEachOtherAreSentToDirectly) {
  start_load();
  ASSERT_EQ(count_direct_members(), 2);
  const Duration usual_latency = run_load(200ms);
  for (const int index : {0, 1, 2}) {
    get_network().set_partitioned(get_table(index).address, get_table((index + 1) % 3).address, true);
  }
  EXPECT_LT(run_load(300ms), usual_latency + 1.5 * kOneWayDelay);
  EXPECT_EQ(count_direct_members(), 3);
  for (const int index : {0, 1, 2}) EXPECT_EQ(get_monitor().get_log_status(get_table(index)).lag_ms(), 0);
}

TEST_F(LogRelayTest, RelayStartsAlthoughItOvertakesLeadersOwnAppends) {
  start_load();
  get_network().set_bandwidth(get_leader().address, get_table(2).address, 1'150'000);
  EXPECT_EQ(count_direct_members(), 2);
  EXPECT_EQ(probe_counts["log_relay_lagged"], 0);
}

}  // namespace
}  // namespace tillerkv::simulation
