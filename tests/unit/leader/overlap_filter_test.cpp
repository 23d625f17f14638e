#include "leader/pipeline/overlap_filter.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "common/keys.h"

namespace tillerkv {
namespace {

TEST(OverlapFilterTest, ExcludesOtherPrefixesAndRemovedRanges) {
  OverlapFilter filter;
  const ReadRange items{"actor/00000001/item/", "actor/00000001/item0"};
  filter.add_range(items);

  EXPECT_TRUE(filter.may_overlap({"actor/00000001/item/00000007", ""}));
  EXPECT_FALSE(filter.may_overlap({"actor/00000002/item/00000007", ""}));
  filter.remove_range(items);
  EXPECT_FALSE(filter.may_overlap({"", "\xff"}));
}

TEST(OverlapFilterTest, MissesNoOverlap) {
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  SCOPED_TRACE(testing::Message() << "--gtest_random_seed=" << testing::UnitTest::GetInstance()->random_seed());
  const auto draw_key = [&] {
    const std::string prefix(random() % 34, 'b');
    return prefix + std::array{"", "a", "c", "cccccccccc"}[random() % 4];
  };
  const auto draw_range = [&] {
    const std::string first = draw_key();
    const std::string second = random() % 2 == 0 ? first : draw_key();
    return KeyRange{std::min(first, second), get_successor_key(std::max(first, second))};
  };
  OverlapFilter filter;
  std::deque<KeyRange> ranges;
  for (int step = 0; step < 20'000; ++step) {
    ranges.push_back(draw_range());
    filter.add_range({ranges.back().begin, ranges.back().end});
    if (ranges.size() > 2) {
      filter.remove_range({ranges.front().begin, ranges.front().end});
      ranges.pop_front();
    }
    const KeyRange query = draw_range();
    for (const KeyRange& range : ranges) {
      if (range.begin < query.end && query.begin < range.end) ASSERT_TRUE(filter.may_overlap({query.begin, query.end}));
      if (range.begin <= query.begin && query.begin < range.end) ASSERT_TRUE(filter.may_overlap({query.begin, ""}));
    }
  }
}

}  // namespace
}  // namespace tillerkv
