#include "common/range_index.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

namespace tillerkv {
namespace {

class RangeIndexTest : public testing::TestWithParam<std::vector<std::string>> {};

// The index grows to three levels and shrinks again, twice.
void compare_with_linear_scan(const std::vector<std::string>& prefixes, bool uses_bulk_removal) {
  std::mt19937 random(1);
  const auto draw_range = [&] {
    const std::string& prefix = prefixes[random() % prefixes.size()];
    const int number = static_cast<int>(10'000 + random() % 2000);
    const std::string begin = prefix + std::to_string(number);
    if (random() % 200 == 0) return KeyRange{prefix, std::string(kSystemKeyBegin)};
    if (random() % 4 == 0) return KeyRange{begin, get_successor_key(begin)};
    return KeyRange{begin, prefix + std::to_string(number + 1 + random() % (1 << random() % 9))};
  };
  std::map<std::uint64_t, IndexedRange> ranges;
  RangeIndex index;
  for (std::uint64_t step = 0; step < 20'000; ++step) {
    if ((step / 5000 % 2 == 0) == (random() % 5 != 0)) {
      index.add_range(ranges[step] = {draw_range(), step});
    } else if (!ranges.empty()) {
      const auto removed = ranges.lower_bound(random() % (ranges.rbegin()->first + 1));
      index.remove_range(removed->second);
      ranges.erase(removed);
    }
    ASSERT_EQ(index.is_empty(), ranges.empty());
    if (step % 5 != 0) continue;
    const KeyRange written = draw_range();
    const bool is_single_key = step % 2 == 0;
    const std::string end = is_single_key ? get_successor_key(written.begin) : written.end;
    std::vector<IndexedRange*> expected;
    for (auto& [id, range] : ranges) {
      if (range.bounds.begin < end && written.begin < range.bounds.end) expected.push_back(&range);
    }
    std::vector<IndexedRange*> found;
    index.find_ranges(written.begin, is_single_key ? "" : end, found);
    std::ranges::sort(found, {}, &IndexedRange::tiebreaker);
    ASSERT_EQ(found, expected) << "step " << step;
    if (!uses_bulk_removal || step % 100 > 5) continue;
    const auto should_remove = [divisor = 1 + random() % 3](IndexedRange& range) {
      return range.tiebreaker % divisor == 0;
    };
    index.remove_ranges(written.begin, is_single_key ? "" : end, should_remove);
    for (IndexedRange* range : expected) {
      if (should_remove(*range)) ranges.erase(ranges.find(range->tiebreaker));
    }
  }
}

TEST_P(RangeIndexTest, FindsTheSameRangesAsALinearScan) { compare_with_linear_scan(GetParam(), false); }
TEST_P(RangeIndexTest, BulkRemovalKeepsTheOtherRanges) { compare_with_linear_scan(GetParam(), true); }

INSTANTIATE_TEST_SUITE_P(
    KeyPrefixes, RangeIndexTest,
    testing::Values(std::vector<std::string>{""}, std::vector<std::string>{"actor/shared-prefix/", "actor/", "guild/"},
                    std::vector<std::string>{"", std::string(12, '\0'), "a" + std::string(12, '\xff')}));

}  // namespace
}  // namespace tillerkv
