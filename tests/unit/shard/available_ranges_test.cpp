#include "table/shard/available_ranges.h"

#include <gtest/gtest.h>

namespace tillerkv {
namespace {

// The shards begin at "a" and "m", and the copy of the second one pauses until the GC watermark has passed it.
TEST(AvailableRangesTest, ResumedCopyKeepsHistoryOfPrecedingShard) {
  AvailableRanges ranges;
  ranges.add_range({"a", "m"}, {.readable_from = 10, .copy_sequence = 1}, "a");
  ranges.add_range({"m", "p"}, {.readable_from = 20, .copy_sequence = 2}, "m");
  EXPECT_EQ(ranges.find_range("a", "m").value().readable_from, 10);
  ASSERT_TRUE(ranges.merge_ranges({.readable_from = 30, .copy_sequence = 2}));

  ranges.add_range({"p", "s"}, {.readable_from = 100, .copy_sequence = 3}, "m");
  ranges.add_range({"s", "z"}, {.readable_from = 110, .copy_sequence = 4}, "m");
  EXPECT_EQ(ranges.find_range("a", "m").value().readable_from, 20);
  EXPECT_EQ(ranges.find_range("a", "m").value().copy_sequence, 2);
  EXPECT_EQ(ranges.find_range("m", "n").value().readable_from, 110);
  EXPECT_FALSE(ranges.find_missing("a", "z"));
}

}  // namespace
}  // namespace tillerkv
