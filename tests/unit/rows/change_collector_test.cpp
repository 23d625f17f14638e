#include "table/rows/history/change_collector.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <ctime>
#include <deque>

#include "table/rows/buffer/write_buffer.h"

namespace tillerkv {
namespace {

// Returns the lowest CPU time for the first reply of a fixed set of writes that interleave in `layer_count` layers.
std::clock_t measure_first_reply(std::size_t layer_count) {
  constexpr std::size_t kWriteCount = 40'000;
  MappingPool pool(0);
  std::deque<WriteBuffer> buffers;
  RowLayers layers;
  for (std::size_t layer = 0; layer < layer_count; ++layer) {
    WriteBuffer& buffer = buffers.emplace_back(pool, std::size_t{1} << 16);
    for (std::size_t index = layer; index < kWriteCount; index += layer_count) {
      buffer.write_row(HashedKey(fmt::format("key/{:06}", index)), {layer + 1, "value"});
    }
    buffer.update_index();
    layers.insert(layers.begin(), &buffer);
  }
  std::clock_t min_time = std::numeric_limits<std::clock_t>::max();
  for (int count = 0; count < 3; ++count) {
    const std::clock_t start_time = std::clock();
    const Result<RowChanges> changes = collect_changes(layers, {"a", "z", 0, layer_count}, /*max_bytes=*/200'000);
    min_time = std::min(min_time, std::clock() - start_time);
    EXPECT_EQ(changes.value().end, "key/006452");
  }
  return min_time;
}

TEST(ChangeCollectorTest, CostDoesNotGrowWithFlushCount) {
  EXPECT_LT(measure_first_reply(/*layer_count=*/400), 8 * measure_first_reply(/*layer_count=*/4));
}

}  // namespace
}  // namespace tillerkv
