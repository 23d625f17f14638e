#include "table/rows/cache/cache_preloader.h"

#include <future>

#include "table/rows/cache/row_loader.h"

namespace tillerkv {
namespace {

// The key space is halved this many times, and each range gets a thread.
constexpr int kSplitDepth = 2;
// Bounds the time for which a fill holds the mutex of a cache leaf.
constexpr std::size_t kPartBytes = std::size_t{64} << 10;
// Bounds the delay of a flush.
constexpr int kPartsPerStep = 256;

void append_split_ranges(const RowDatabase& database, const KeyRange& range, int depth, std::vector<KeyRange>& ranges) {
  const std::string split_key = depth > 0 ? database.find_split_key(range) : "";
  if (split_key.empty()) return ranges.push_back(range);
  append_split_ranges(database, {range.begin, split_key}, depth - 1, ranges);
  append_split_ranges(database, {split_key, range.end}, depth - 1, ranges);
}

}  // namespace

CachePreloader::CachePreloader(RowDatabase& database) : cache_(database.get_cache()) {
  // The database also holds overwritten rows.
  if (database.estimate_size("", kRowKeyLimit) / 2 >= cache_.get_capacity_bytes()) return;
  append_split_ranges(database, {"", std::string(kRowKeyLimit)}, kSplitDepth, remaining_ranges_);
}

void CachePreloader::load_rows(const FlushedState& state) {
  std::vector<std::future<void>> tasks;
  tasks.reserve(remaining_ranges_.size());
  for (KeyRange& range : remaining_ranges_) {
    tasks.push_back(std::async(std::launch::async, [&] { load_range(state, range); }));
  }
  for (std::future<void>& task : tasks) task.get();
  std::erase_if(remaining_ranges_, [](const KeyRange& range) { return range.begin == range.end; });
}

void CachePreloader::load_range(const FlushedState& state, KeyRange& range) {
  pthread_setname_np(pthread_self(), "row-preload");
  const std::string begin = std::exchange(range.begin, range.end);
  RowLoader loader(state, begin, range.end);
  for (int count = 0; count < kPartsPerStep; ++count) {
    // An error is left to the read or compaction that needs those rows.
    if (!loader.load_rows(kPartBytes)) return;
    const SegmentContent& content = loader.get_content();
    cache_.fill_segment(content, state.flush_count, /*counts_as_use=*/false);
    const bool has_room = cache_.get_used_bytes() < cache_.get_capacity_bytes() / 8 * 7;
    if (!has_room || content.begin == content.end || loader.is_at_end()) return;
  }
  range.begin = loader.get_content().end;
}

}  // namespace tillerkv
