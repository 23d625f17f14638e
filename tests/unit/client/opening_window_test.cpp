#include "client/session/opening_window.h"

#include <gtest/gtest.h>

namespace tillerkv::client {
namespace {

constexpr std::size_t kNodeCount = 128;

void finish_round(OpeningWindow& window, Duration latency) {
  for (std::size_t count = window.get_size(kNodeCount); count > 0; --count) window.record_opening(latency, kNodeCount);
}

TEST(OpeningWindowTest, DoublesUpToLimitAtAnyConstantLatency) {
  for (const Duration latency : {Duration::zero(), Duration(2ms), Duration(200ms)}) {
    OpeningWindow window;
    for (const std::size_t expected_size : {32, 64, 128, 256, 512, 1024, 2048, 2048}) {
      EXPECT_NEAR(window.get_size(kNodeCount), expected_size, 1);
      finish_round(window, latency);
    }
  }
}

TEST(OpeningWindowTest, FollowsCapacityOfServers) {
  OpeningWindow window;
  for (const Duration service_time : {50us, 200us, 20us}) {
    const auto compute_latency = [&] { return std::max<Duration>(10ms, service_time * window.get_size(kNodeCount)); };

    for (int round = 0; round < 10; ++round) finish_round(window, compute_latency());

    EXPECT_NEAR(to_seconds(compute_latency()), 0.020, 0.001);
  }
}

TEST(OpeningWindowTest, KeepsInitialSizeUnderOverload) {
  OpeningWindow window;
  finish_round(window, 1ms);

  for (int round = 0; round < 10; ++round) finish_round(window, 1s);

  EXPECT_EQ(window.get_size(kNodeCount), OpeningWindow().get_size(kNodeCount));
}

}  // namespace
}  // namespace tillerkv::client
