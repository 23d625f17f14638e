#include <gmock/gmock.h>

#include <mutex>

#include "protocol/channel_server.h"
#include "protocol/link.h"
#include "tests/support/simulated_host.h"

namespace tillerkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SimulatedNetworkTest : public testing::Test {
 protected:
  void send_pin(Version version) {
    proto::Message message;
    message.mutable_pin_request()->add_versions(version);
    link.send_message(message);
  }

  void SetUp() override {
    ASSERT_TRUE(scheduler.run_until([&] { return link.is_open(); }));
  }

  SimulatedScheduler scheduler;
  SimulatedNetwork network{scheduler};
  SimulatedHost server_host{network, "server:1"};
  SimulatedHost client_host{network, "client:1"};
  std::vector<Version> versions;
  std::vector<ErrorCode> errors;
  ChannelServer server{server_host,
                       server_host.create_loop("server"),
                       Service::log,
                       {},
                       1s,
                       Role::server,
                       {.handle_message = [this](ChannelId, Channel&, proto::Message& message) -> Result<void> {
                         versions.push_back(message.pin_request().versions(0));
                         return {};
                       }}};
  Link link{
      client_host.create_loop("client"), {}, "server:1", Service::log, 1s, {.handle_close = [this](const Error& error) {
        errors.push_back(error.code);
      }}};
};

TEST_F(SimulatedNetworkTest, DeliversFramesInOrderAfterPartition) {
  network.set_blocked("client:1", "server:1", true);
  send_pin(1);
  send_pin(2);
  scheduler.run_for(100ms);
  EXPECT_THAT(versions, IsEmpty());
  network.heal_partitions();
  scheduler.run_for(10ms);
  EXPECT_THAT(versions, ElementsAre(1, 2));
}

TEST_F(SimulatedNetworkTest, ReportsProcessCrashAtOnce) {
  server_host.crash();
  scheduler.run_for(1ms);
  EXPECT_THAT(errors, ElementsAre(ErrorCode::closed));
}

TEST_F(SimulatedNetworkTest, ReportsSilentCrashOnlyByTimeout) {
  server_host.crash(CrashMode::silent);
  scheduler.run_for(1500ms);
  EXPECT_THAT(errors, ElementsAre(ErrorCode::timeout));
}

TEST_F(SimulatedNetworkTest, LetsLaterFramesPassPostponedFrame) {
  network.set_filter([](const SimulatedFrame& frame) {
    return frame.decode_message().pin_request().versions(0) == 1 ? FrameAction::postpone : FrameAction::deliver;
  });
  send_pin(1);
  send_pin(2);
  scheduler.run_for(10ms);
  network.set_filter(nullptr);
  scheduler.run_for(10ms);
  EXPECT_THAT(versions, ElementsAre(2, 1));
}

class SimulatedHostTest : public testing::Test {
 protected:
  SimulatedScheduler scheduler;
  SimulatedNetwork network{scheduler};
  SimulatedFileSystem disk{scheduler};
  SimulatedHost host{network, "server:1", &disk};
};

TEST_F(SimulatedHostTest, ExpiresTimerAfterClockJump) {
  bool has_expired = false;
  const auto timer = host.create_loop("main").create_timer([&] { has_expired = true; });
  timer->start(1h);
  scheduler.run_for(1s);
  EXPECT_FALSE(has_expired);
  host.advance_clock(1h);
  scheduler.run_for(1ms);
  EXPECT_TRUE(has_expired);
}

TEST_F(SimulatedHostTest, WaitsForMutexOfBlockedLoop) {
  std::mutex mutex;
  int finished_count = 0;
  for (const char* name : {"first", "second"}) {
    host.create_loop(name).post([&] {
      const std::lock_guard lock(mutex);
      block_running_loop(1s);
      ++finished_count;
    });
  }
  scheduler.run_for(1500ms);
  EXPECT_EQ(finished_count, 1);
  scheduler.run_for(1s);
  EXPECT_EQ(finished_count, 2);
}

TEST_F(SimulatedHostTest, LosesWriteWhenPowerFailsDuringSync) {
  const auto file = *disk.open_file("/file", /*is_direct=*/false);
  ASSERT_TRUE(disk.sync_directory("") && file->write_at(0, "old") && file->sync_data() && file->write_at(0, "new"));
  disk.get_faults().is_stalled = true;
  host.create_loop("disk").post([&] { ADD_FAILURE() << file->sync_data().has_value(); });
  scheduler.run_for(1s);
  host.crash(CrashMode::silent);
  disk.lose_power(PowerLossMode::drop_all);
  EXPECT_EQ(disk.copy_image().at("/file"), "old");
}

TEST_F(SimulatedHostTest, KeepsVolatileFileUntilPowerLoss) {
  ASSERT_TRUE(disk.open_file("/dev/shm/marker", /*is_direct=*/false));
  disk.erase_disk();
  EXPECT_THAT(*disk.list_directory("/dev/shm"), ElementsAre("marker"));
  disk.lose_power();
  EXPECT_THAT(*disk.list_directory("/dev/shm"), IsEmpty());
}

}  // namespace
}  // namespace tillerkv
