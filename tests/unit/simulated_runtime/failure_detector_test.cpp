#include "runtime/failure_detector.h"

#include <gmock/gmock.h>

#include "tests/support/simulated_host.h"

namespace tillerkv {
namespace {

// The peer answers each probe after `round_trip`, but not before `resume_time`.
class FailureDetectorTest : public testing::Test {
 protected:
  static constexpr Duration kMinTimeout = 10ms;
  static constexpr Duration kMaxTimeout = 300ms;

  void SetUp() override {
    host.set_loop_delay({});
    loop.post([this] { detector.start_monitoring(); });
    scheduler.run_for(2s);
  }

  void answer_probe(std::uint64_t id) {
    ++probe_count;
    scheduler.schedule_task(std::max(round_trip, resume_time - scheduler.get_time()),
                            [this, id] { loop.post([this, id] { detector.record_probe_reply(id); }); });
  }

  void pause_peer(Duration duration) {
    resume_time = scheduler.get_time() + duration;
    scheduler.run_for(duration + 10ms);
  }

  // Reports a message from the peer in each millisecond.
  void receive_messages(Duration duration) {
    for (const Duration end = scheduler.get_time() + duration; scheduler.get_time() < end; scheduler.run_for(1ms)) {
      loop.post([this] { detector.record_arrival(); });
    }
  }

  SimulatedScheduler scheduler;
  SimulatedNetwork network{scheduler};
  SimulatedHost host{network, "monitor:1"};
  EventLoop& loop = host.create_loop("monitor");
  Duration round_trip = 1ms;
  Duration resume_time{};
  int probe_count = 0;
  int suspicion_count = 0;
  FailureDetector detector{loop,
                           {kMinTimeout, kMaxTimeout},
                           {.send_probe = [this](std::uint64_t id) { answer_probe(id); },
                            .handle_change = [this] { suspicion_count += detector.is_suspected(); }}};
};

TEST_F(FailureDetectorTest, SuspectsSilentPeerWithinTimeout) {
  resume_time = scheduler.get_time() + 1h;
  scheduler.run_for(kMinTimeout / 2);
  EXPECT_FALSE(detector.is_suspected());
  scheduler.run_for(kMinTimeout / 2 + 2 * round_trip);
  EXPECT_TRUE(detector.is_suspected());
}

TEST_F(FailureDetectorTest, TimeoutFollowsRoundTrip) {
  round_trip = 20ms;
  scheduler.run_for(60s);
  EXPECT_THAT(detector.get_timeout(), testing::AllOf(testing::Ge(80ms), testing::Lt(81ms)));
  round_trip = 1ms;
  scheduler.run_for(60s);
  EXPECT_EQ(detector.get_timeout(), kMinTimeout);
}

TEST_F(FailureDetectorTest, RepeatedPausesStopCausingSuspicions) {
  for (int count = 0; count < 30; ++count, scheduler.run_for(500ms)) pause_peer(60ms);
  EXPECT_EQ(suspicion_count, 4);
  EXPECT_FALSE(detector.is_suspected());
  scheduler.run_for(60s);
  EXPECT_EQ(detector.get_timeout(), kMinTimeout);
}

TEST_F(FailureDetectorTest, RealFailureCausesNoBackoff) {
  pause_peer(2 * kMaxTimeout);
  EXPECT_EQ(suspicion_count, 1);
  EXPECT_EQ(detector.get_timeout(), kMinTimeout);
}

TEST_F(FailureDetectorTest, OwnPauseCausesNoSuspicion) {
  host.set_paused(true);
  pause_peer(100ms);
  resume_time = scheduler.get_time() + 50ms;
  host.set_paused(false);
  scheduler.run_for(1s);
  EXPECT_EQ(suspicion_count, 0);
}

TEST_F(FailureDetectorTest, BusyPeerIsRarelyProbedAndOneQueuedProbeKeepsTimeout) {
  probe_count = 0;
  resume_time = scheduler.get_time() + 250ms;
  receive_messages(1s);
  EXPECT_LE(probe_count, 11);
  EXPECT_EQ(suspicion_count, 0);
  EXPECT_EQ(detector.get_timeout(), kMinTimeout);
}

}  // namespace
}  // namespace tillerkv
