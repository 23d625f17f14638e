#include "table/shard/watch_index.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

namespace tillerkv {
namespace {

TEST(WatchIndexTest, FindsTheSameWatchesAsALinearScan) {
  std::mt19937 random(1);
  const auto draw_range = [&] {
    const int begin = static_cast<int>(1000 + random() % 500);
    return KeyRange{std::to_string(begin), std::to_string(begin + 1 + random() % (1 << random() % 9))};
  };
  std::map<std::uint64_t, RegisteredWatch> watches;
  WatchIndex index;
  for (int step = 0; step < 20'000; ++step) {
    const std::uint64_t id = random() % 300;
    if (const auto removed = watches.extract(id)) {
      index.remove_watch(removed.mapped());
    } else {
      index.add_watch(watches[id] = {.id = {1, id}, .range = draw_range()});
    }
    const KeyRange written = draw_range();
    const bool is_single_key = step % 2 == 0;
    const std::string end = is_single_key ? get_successor_key(written.begin) : written.end;
    std::vector<const RegisteredWatch*> expected;
    for (const auto& [watch_id, watch] : watches) {
      if (watch.range.begin < end && written.begin < watch.range.end) expected.push_back(&watch);
    }
    std::vector<const RegisteredWatch*> found;
    index.find_watches(written.begin, is_single_key ? "" : end, found);
    std::ranges::sort(found, {}, &RegisteredWatch::id);
    ASSERT_EQ(found, expected) << "step " << step;
  }
}

}  // namespace
}  // namespace tillerkv
