// Delays that load causes, and that no other leader would avoid.
#include "common/test_hooks.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

class LoadedLeaderTest : public Scenario {
 protected:
  void SetUp() override {
    ClusterOptions options = get_default_options();
    // The capacity is below 1,000 commits/s.
    options.node.leader.max_batches_in_flight = options.node.leader.max_batch_bytes = 1;
    options.sync_latency = {.minimum = 2ms, .maximum = 2ms};
    start_cluster(options, /*has_workload=*/false);
    database_ = connect_client(get_follower());
    run_load(1s);
    epoch_ = get_monitor().get_leader_epoch();
  }

  // Starts `count` commits every 5 ms.
  void run_load(Duration duration, int count = 1) {
    for (const Duration end_time = get_time() + duration; get_time() < end_time; run_for(5ms)) {
      for (int index = 0; index < count; ++index) {
        set_value(*database_, "row", std::string(300, 'v')).then([](const Result<Version>&) {});
      }
    }
  }

  void pause_leader(Duration duration) {
    Machine& leader = get_leader();
    leader.host->set_paused(true);
    run_load(duration);
    leader.host->set_paused(false);
  }

  bool has_leader_changed() {
    expect_commit();
    return get_monitor().get_leader_epoch() != epoch_;
  }

  std::optional<Database> database_;
  std::uint64_t epoch_ = 0;
};

// As when TCP waits for the retransmission of an append.
TEST_F(LoadedLeaderTest, StalledAppendConnectionsDoNotEndLease) {
  intercept_frames(FrameAction::hold, has_records);
  run_load(500ms);
  release_frames();
  EXPECT_FALSE(has_leader_changed());
}

TEST_F(LoadedLeaderTest, LeaderWhoseAppendsStayStalledIsReplaced) {
  intercept_frames(FrameAction::hold, [address = get_leader().address](const SimulatedFrame& frame) {
    return frame.source_address == address && has_records(frame);
  });
  const Duration start_time = get_time();
  require_value(wait_for(set_value(*database_, "item", "value")));
  EXPECT_LT(to_milliseconds(get_time() - start_time), 1500);
}

TEST_F(LoadedLeaderTest, QueuesOnLinksOfReplicasCauseNoSuspicion) {
  for (int count = 0; count < 5; ++count) {
    intercept_frames(FrameAction::hold, [](const SimulatedFrame& frame) {
      return frame.target_address.starts_with("table") && frame.source_address != frame.target_address;
    });
    run_load(150ms);
    release_frames();
    run_load(500ms);
  }
  EXPECT_FALSE(has_leader_changed());
}

TEST_F(LoadedLeaderTest, OnlyOverloadedLeaderOutlastsShortPause) {
  run_load(500ms, 20);
  pause_leader(150ms);
  EXPECT_FALSE(has_leader_changed());
  run_load(5s);
  pause_leader(150ms);
  EXPECT_TRUE(has_leader_changed());
}

}  // namespace
}  // namespace tillerkv::simulation
