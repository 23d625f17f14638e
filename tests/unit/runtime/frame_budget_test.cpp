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

}  // namespace
}  // namespace tillerkv
