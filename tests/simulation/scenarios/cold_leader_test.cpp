// A leader that has cached no client row, because its predecessor failed together with both standbys.
#include "common/test_hooks.h"
#include "tests/simulation/scenarios/owner_lease_fixture.h"

namespace tillerkv::simulation {
namespace {

class ColdLeaderTest : public OwnerLeaseFixture {
 protected:
  void open_sessions_and_fail_over(int session_count, Duration preload_delay) {
    ClusterOptions options = get_default_options();
    options.node_count = 4;
    options.network_latency = {.minimum = 1ms, .maximum = 1200us};
    options.node.leader.replay_tail_bytes = 1024;
    options.node.leader.client_preload_delay = preload_delay;
    start_cluster(options, /*has_workload=*/false);
    for (SessionResult& result :
         read_elements(start_claims(start_engine(get_follower()), make_client_ids(session_count)))) {
      sessions.push_back(require_value(std::move(result.session)));
    }
    // These move the openings out of the log's replayed tail.
    for (int index = 0; index < 50; ++index) expect_commit();
    std::vector<Machine*> warm_nodes;
    for (Machine& node : get_cluster().get_nodes()) {
      if (count_cached_clients(node) > 0) warm_nodes.push_back(&node);
    }
    ASSERT_EQ(warm_nodes.size(), 3);
    probe_counts.clear();
    for (Machine* node : warm_nodes) get_cluster().kill_process(*node);
    expect_commit();
  }

  std::uint64_t count_cached_clients(const Machine& node) {
    return (*get_node_status(node).mutable_counters())["cached_clients"];
  }

  void TearDown() override {
    sessions.clear();
    OwnerLeaseFixture::TearDown();
  }

  std::vector<Session> sessions;
};

TEST_F(ColdLeaderTest, CacheMissesDoNotWaitForApplyLag) {
  open_sessions_and_fail_over(/*session_count=*/200, /*preload_delay=*/1h);
  for (Machine& table : get_cluster().get_tables()) table.row_faults.is_write_stalled = true;

  for (const Session& session : sessions) ASSERT_TRUE(is_success(wait_for(start_increment(session))));

  EXPECT_GE(probe_counts["client_cache_missed"], sessions.size());
}

TEST_F(ColdLeaderTest, PreloadNeedsFewRoundTrips) {
  constexpr int kSessionCount = 16'000;
  open_sessions_and_fail_over(kSessionCount, /*preload_delay=*/1s);
  wait_until([] { return probe_counts["client_row_preloaded"] > 0; });

  run_for(10ms);

  EXPECT_GE(probe_counts["client_row_preloaded"], kSessionCount);
}

TEST_F(ColdLeaderTest, TakeoverIsPromptWhileCommitsSaturateLeader) {
  constexpr int kWriterCount = 800;
  open_sessions_and_fail_over(/*session_count=*/10, /*preload_delay=*/1s);
  for (Machine& node : get_cluster().get_nodes()) get_cluster().start_process(node);
  run_for(1s);
  const Engine& engine = start_engine(get_follower());
  for (const Machine& table : get_cluster().get_tables()) {
    for (const Machine& node : get_cluster().get_nodes()) get_network().set_bandwidth(node.address, table.address, 1e6);
  }
  const auto measure_takeover_ms = [&](std::string_view prefix) {
    std::vector<std::string> client_ids = make_client_ids(4000);
    for (std::string& client_id : client_ids) client_id.insert(0, prefix);
    const Duration start_time = get_time();
    for (SessionResult& result : read_elements(start_claims(engine, client_ids), 60s)) {
      sessions.push_back(require_value(std::move(result.session)));
    }
    return to_milliseconds(get_time() - start_time);
  };
  EXPECT_LT(measure_takeover_ms("idle-"), 3000);
  bool is_stopped = false;
  const auto repeat_commits = [&](std::string key) -> Future<void> {
    while (!is_stopped) std::ignore = co_await set_value(engine.database, key, std::string(4000, 'v'));
    co_return Result<void>();
  };
  std::vector<Future<void>> writers;
  writers.reserve(kWriterCount);
  for (int index = 0; index < kWriterCount; ++index) writers.push_back(repeat_commits(std::to_string(index)));
  run_for(1s);

  const std::int64_t takeover_ms = measure_takeover_ms("busy-");

  is_stopped = true;
  for (Future<void>& writer : writers) require_value(wait_for(std::move(writer)));
  EXPECT_LT(takeover_ms, 10'000);
}

// Each step of a takeover, such as a listing of the leases, waits for the appends in flight.
TEST_F(ColdLeaderTest, BacklogOfCommitsWaitsOutsideLog) {
  constexpr int kCommitCount = 1500;
  start_nodes();
  const Engine& engine = start_engine(get_follower());
  for (const Machine& table : get_cluster().get_tables()) {
    for (const Machine& node : get_cluster().get_nodes()) get_network().set_bandwidth(node.address, table.address, 1e6);
  }
  std::vector<Future<Version>> commits;
  commits.reserve(kCommitCount);
  for (int index = 0; index < kCommitCount; ++index) {
    commits.push_back(set_value(engine.database, std::to_string(index), std::string(4000, 'v')));
  }
  run_for(1s);
  const Duration start_time = get_time();

  EXPECT_EQ(count_live_leases(engine), 1);

  EXPECT_LT(to_milliseconds(get_time() - start_time), 1500);
  for (Future<Version>& commit : commits) require_value(wait_for(std::move(commit)));
}

TEST_F(ColdLeaderTest, BurstOfCommitsNeedsFewSlowSyncs) {
  constexpr int kCommitCount = 40;
  ClusterOptions options = get_default_options();
  options.table.log.storage.segment_bytes = 16 << 20;
  start_cluster(options, /*has_workload=*/false);
  const Database database = connect_client(get_follower());
  for (Machine& table : get_cluster().get_tables()) table.disk.get_faults().sync_latency = {1s, 1s};
  require_value(wait_for(set_value(database, "row", "value")));
  const Duration start_time = get_time();

  std::vector<Future<Version>> commits;
  commits.reserve(kCommitCount);
  for (int index = 0; index < kCommitCount; ++index) {
    commits.push_back(set_value(database, std::to_string(index), std::string(100'000, 'v')));
  }
  for (Future<Version>& commit : commits) require_value(wait_for(std::move(commit)));

  EXPECT_LT(to_milliseconds(get_time() - start_time), 8000);
}

TEST_F(ColdLeaderTest, NewsOfLeaseEndOvertakesDelayedTransactions) {
  ClusterOptions options = get_default_options();
  options.node.leader.total_credit_count = 64;
  start_cluster(options, /*has_workload=*/false);
  Machine& node = get_follower();
  const Engine& engine = start_engine(node);
  const Engine& revoked = start_engine(get_leader());
  const Stream<LeaseRecord> changes = engine.database.watch_leases();
  ASSERT_EQ(read_elements(changes).size(), 2U);
  intercept_frames(FrameAction::postpone, [&](const SimulatedFrame& frame) {
    return frame.source_address == node.address && frame.get_type() == proto::Message::kCommitRequest &&
           !frame.decode_message().commit_request().reads().empty();
  });
  std::vector<Future<void>> runs;
  std::generate_n(std::back_inserter(runs), 200, [&] {
    return engine.database.run([key = std::to_string(runs.size())](Transaction& transaction) -> Future<void> {
      if (const auto value = co_await transaction.get(key); !value) co_return std::unexpected(value.error());
      co_return transaction.set(key, "");
    });
  });
  run_for(200ms);
  ASSERT_GT(get_node_status(node).counters().at("delayed_transactions"), 0U);

  require_value(wait_for(revoked.lease.close()));

  EXPECT_EQ(read_elements(changes).size(), 1U);
  release_frames();
  for (Future<void>& run : runs) require_value(wait_for(std::move(run)));
}

}  // namespace
}  // namespace tillerkv::simulation
