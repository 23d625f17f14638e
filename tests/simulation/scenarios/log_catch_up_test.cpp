// A log member that returns under load, and lacks records that the leader no longer has in memory.
#include <gtest/gtest-spi.h>

#include "common/test_hooks.h"
#include "protocol/topology.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

class LogLoadTest : public Scenario {
 protected:
  static constexpr int kLoadBytesPerSecond = 2'000'000;

  void start_tables(int table_count) {
    ClusterOptions options = get_default_options();
    options.table_count = table_count;
    options.table.log.storage.segment_bytes = 4 << 20;
    options.node.store.retained_log_bytes = 1 << 20;
    start_cluster(options, /*has_workload=*/false);
    database_ = connect_client(get_follower());
  }

  // Commits incompressible values at kLoadBytesPerSecond, and returns the highest latency in milliseconds.
  std::int64_t run_load(Duration duration) {
    Duration max_latency{};
    int pending_count = 0;
    std::string value(kLoadBytesPerSecond / 100, '\0');
    SimulatedRandom& random = get_network().get_scheduler().get_random();
    for (const Duration end_time = get_time() + duration; get_time() < end_time; run_for(10ms)) {
      std::ranges::generate(value, [&] { return static_cast<char>(random.draw_integer(0, 255)); });
      ++pending_count;
      set_value(*database_, "row", value).then([&, start_time = get_time()](const Result<Version>& result) {
        EXPECT_TRUE(is_success(result));
        max_latency = std::max(max_latency, get_time() - start_time);
        --pending_count;
      });
    }
    wait_until([&] { return pending_count == 0; }, 20s);
    return to_milliseconds(max_latency);
  }

 private:
  std::optional<Database> database_;
};

class LogCatchUpTest : public LogLoadTest {
 protected:
  static constexpr Duration kAbsenceDuration = 3s;

  void SetUp() override {
    start_tables(3);
    get_cluster().kill_process(get_table(0));
    run_load(kAbsenceDuration);
    get_cluster().start_process(get_table(0));
  }
};

// Table 3 is a spare.
class SlowLogMemberTest : public LogLoadTest {
 protected:
  void SetUp() override { start_tables(4); }

  void limit_input(const Machine& table, double load_fraction) {
    for (const Machine* machine : get_cluster().get_machines()) {
      if (machine == &table) continue;
      get_network().set_bandwidth(machine->address, table.address, load_fraction * kLoadBytesPerSecond);
    }
  }
};

TEST_F(SlowLogMemberTest, IsReplacedBeforeSecondFault) {
  limit_input(get_table(0), 0.4);
  EXPECT_LT(run_load(9s), 100);
  get_cluster().kill_process(get_table(1));
  EXPECT_LT(run_load(1s), 100);
  limit_input(get_table(0), 0);
}

TEST_F(SlowLogMemberTest, StaysIfItCatchesUpAfterPause) {
  limit_input(get_table(0), 1.5);
  run_load(500ms);
  get_table(0).host->set_paused(true);
  run_load(5s);
  get_table(0).host->set_paused(false);
  run_load(5s);
  EXPECT_EQ(probe_counts["log_member_replaced_when_slow"], 0);
  limit_input(get_table(0), 0);
}

TEST_F(SlowLogMemberTest, SpareThatSeemsSlowAtFirstStillReplacesIt) {
  for (const int index : {0, 3}) limit_input(get_table(index), 0.4);
  EXPECT_LT(run_load(10s), 100);
  limit_input(get_table(3), 0);
  const auto get_members = [this] { return get_monitor().get_log_status(get_table(1)).topology().log_members(); };
  wait_until([&] { return !contains_name(get_members(), "table0"); }, 30s);
  EXPECT_THAT(get_members(), testing::UnorderedElementsAre("table1", "table2", "table3"));
  for (const int index : {0, 3}) limit_input(get_table(index), 0);
}

TEST_F(LogCatchUpTest, SecondFaultOneSecondAfterReturnStallsNoCommit) {
  EXPECT_LT(run_load(1s), 100);
  EXPECT_GT(probe_counts["log_catch_up_started"], 0);
  get_cluster().kill_process(get_table(1));
  EXPECT_LT(run_load(1s), 100);
}

TEST_F(LogCatchUpTest, SecondFaultStallsCommitsOnlyForTransferOfBacklog) {
  for (const Machine& node : get_cluster().get_nodes()) {
    get_network().set_bandwidth(node.address, get_table(0).address, 1.25 * kLoadBytesPerSecond);
  }
  EXPECT_LT(run_load(1s), 100);
  get_cluster().kill_process(get_table(1));
  EXPECT_LT(run_load(1s), to_milliseconds(kAbsenceDuration + 1s));
}

// Expected to fail: a log has no gaps, so the returned member acknowledges no record before it has the backlog.
TEST_F(LogCatchUpTest, ExpectedFailureSecondFaultDuringCatchUpStallsNoCommit) {
  for (const Machine& node : get_cluster().get_nodes()) {
    get_network().set_bandwidth(node.address, get_table(0).address, 2 * kLoadBytesPerSecond);
  }
  run_load(500ms);
  get_cluster().kill_process(get_table(1));
  const std::int64_t max_latency_ms = run_load(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_latency_ms, 100), "max_latency_ms");
}

// Expected to fail: the leader slows no commit for a member that has less than half of the quorum's rate.
TEST_F(LogCatchUpTest, ExpectedFailureLagOfSlowMemberStaysBounded) {
  for (const Machine& node : get_cluster().get_nodes()) {
    get_network().set_bandwidth(node.address, get_table(0).address, 0.4 * kLoadBytesPerSecond);
  }
  const auto count_missing_records = [this] {
    return get_monitor().get_log_status(get_table(1)).last_index() -
           get_monitor().get_log_status(get_table(0)).last_index();
  };
  run_load(1s);
  const std::uint64_t earlier_count = count_missing_records();
  run_load(3s);
  const std::uint64_t missing_count = count_missing_records();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(missing_count, earlier_count), "missing_count");
}

using ShortLeaseCatchUpTest = Scenario;

TEST_F(ShortLeaseCatchUpTest, MemberBehindTrimmedLogCatchesUpDespiteSilentSeed) {
  ClusterOptions options = get_default_options();
  options.spare_table_count = 1;
  options.table.log.cache_bytes = 1;
  start_cluster(options, /*has_workload=*/false);
  for (Machine& node : get_cluster().get_nodes()) {
    get_cluster().kill_process(node);
    node.table_addresses.push_back(get_table(3).address);
    get_cluster().start_process(node);
  }
  const Version version = expect_commit();
  const auto get_status = [this](int index) { return get_monitor().get_log_status(get_table(index)); };
  wait_until([&] { return get_status(1).base_index() > 0 && get_status(2).base_index() > 0; });
  get_cluster().kill_process(get_table(0));
  get_table(0).disk.restore_image({});
  get_cluster().start_process(get_table(0));
  for (int count = 0; count < 10; ++count) {
    run_for(500ms);
    Machine& leader = get_leader();
    get_cluster().kill_process(leader);
    get_cluster().start_process(leader);
  }
  EXPECT_GE(get_status(0).last_version(), version);
  EXPECT_TRUE(get_status(0).is_verified());
}

}  // namespace
}  // namespace tillerkv::simulation
