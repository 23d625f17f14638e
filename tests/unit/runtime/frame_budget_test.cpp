#include "runtime/frame_budget.h"

#include <gtest/gtest.h>

#include <deque>

#include "runtime/posix_host.h"
#include "runtime/socket_connection.h"

namespace tillerkv {
namespace {

TEST(FrameBudgetTest, EvictsOldestFrameBeyondProtectedHalf) {
  constexpr std::size_t kFrameCount = 8;
  constexpr std::size_t kFrameBytes = FrameBudget::kMaxBufferedBytes / kFrameCount;
  const std::unique_ptr<PosixHost> host = PosixHost::create({}).value();
  auto& loop = dynamic_cast<EpollLoop&>(host->create_loop("test"));
  std::deque<SocketConnection> connections;
  FrameBudget budget;
  std::vector<FrameBudget::Handle> frames;
  for (std::size_t index = 0; index < 3 * kFrameCount; ++index) {
    frames.push_back(budget.add_frame(connections.emplace_back(loop), kFrameBytes));
    // Bytes that are announced but not buffered do not count.
    ASSERT_EQ(budget.find_connection_to_evict(), nullptr);
    budget.set_buffered_bytes(frames.back(), kFrameBytes / 2);
    budget.set_buffered_bytes(frames.back(), kFrameBytes - 1);
    if (index >= kFrameCount) {
      const std::size_t expected_index = index - kFrameCount / 2;
      ASSERT_EQ(budget.find_connection_to_evict(), &connections[expected_index]);
      budget.remove_frame(frames[expected_index]);
    }
    ASSERT_EQ(budget.find_connection_to_evict(), nullptr);
  }
}

TEST(FrameBudgetTest, NewerStalledFramesDoNotEvictArrivingFrame) {
  constexpr std::size_t kFrameBytes = FrameBudget::kMaxBufferedBytes / 8;
  const std::unique_ptr<PosixHost> host = PosixHost::create({}).value();
  auto& loop = dynamic_cast<EpollLoop&>(host->create_loop("test"));
  std::deque<SocketConnection> connections;
  FrameBudget budget;
  std::map<SocketConnection*, FrameBudget::Handle> stalled_frames;
  const auto add_stalled_frame = [&] {
    SocketConnection& connection = connections.emplace_back(loop);
    budget.set_buffered_bytes(stalled_frames[&connection] = budget.add_frame(connection, kFrameBytes), kFrameBytes - 1);
  };
  for (int count = 0; count < 7; ++count) add_stalled_frame();
  const auto arriving_frame = budget.add_frame(connections.emplace_back(loop), kFrameBytes);
  for (std::size_t count = 1; count <= 20; ++count) {
    budget.set_buffered_bytes(arriving_frame, count << 20);
    add_stalled_frame();
    const auto evicted = stalled_frames.extract(budget.find_connection_to_evict());
    ASSERT_FALSE(evicted.empty()) << count;
    budget.remove_frame(evicted.mapped());
  }
}

}  // namespace
}  // namespace tillerkv
