// The cost of matching written keys against the cached ranges of actors. See journal/subscriptions.md.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <array>
#include <random>

#include "common/range_index.h"

namespace tillerkv {
namespace {

constexpr std::size_t kActorCount = 2'000'000;

// Returns the ranges of state.range(0) actors, in random order.
std::vector<IndexedRange> create_ranges(const benchmark::State& state) {
  std::vector<IndexedRange> ranges;
  ranges.reserve(kActorCount);
  for (std::size_t actor = 0; actor < kActorCount; ++actor) {
    ranges.push_back({{fmt::format("actor/{:08x}/b", actor), fmt::format("actor/{:08x}0", actor)}, actor});
  }
  std::ranges::shuffle(ranges, std::mt19937(1));
  ranges.resize(state.range(0));
  return ranges;
}

// Each key is of another actor, drawn uniformly, which is the worst case for the processor's caches.
void find_ranges(benchmark::State& state) {
  std::vector<IndexedRange> ranges = create_ranges(state);
  RangeIndex index;
  for (IndexedRange& range : ranges) index.add_range(range);
  std::mt19937 random(2);
  std::vector<std::string> keys(1 << 20);
  for (std::string& key : keys) key = fmt::format("actor/{:08x}/state/07", random() % kActorCount);
  std::vector<IndexedRange*> matches;
  std::size_t key_count = 0;
  std::size_t match_count = 0;
  std::array<std::string_view, RangeIndex::kPrefetchKeyCount> group;
  while (state.KeepRunningBatch(group.size())) {
    for (std::string_view& key : group) key = keys[key_count++ % keys.size()];
    if (state.range(1) != 0) index.prefetch_paths(group);
    for (const std::string_view key : group) {
      matches.clear();
      index.find_ranges(key, "", matches);
      for (const IndexedRange* match : matches) match_count += match->tiebreaker < kActorCount;
    }
  }
  state.counters["matches_per_key"] = static_cast<double>(match_count) / static_cast<double>(key_count);
}

// One iteration is one addition and one removal.
void add_and_remove_ranges(benchmark::State& state) {
  std::vector<IndexedRange> ranges = create_ranges(state);
  RangeIndex index;
  while (state.KeepRunningBatch(state.range(0))) {
    for (IndexedRange& range : ranges) index.add_range(range);
    for (const IndexedRange& range : ranges) index.remove_range(range);
  }
}

BENCHMARK(find_ranges)
    ->ArgNames({"ranges", "prefetches"})
    ->ArgsProduct({{50'000, kActorCount / 3, kActorCount}, {0, 1}})
    ->Iterations(4 << 20);
BENCHMARK(add_and_remove_ranges)->Arg(kActorCount / 3)->Arg(kActorCount);

}  // namespace
}  // namespace tillerkv

BENCHMARK_MAIN();
