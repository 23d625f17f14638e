#include "table/rows/cache/cache_preloader.h"

#include <future>

#include "table/rows/cache/row_loader.h"
#include "table/rows/rocksdb/table_sizes.h"

namespace tillerkv {
namespace {

// The key space is halved this many times, and each range gets a thread.
constexpr int kSplitDepth = 2;
// Bounds the time for which a fill holds the mutex of a cache leaf.
constexpr std::size_t kPartBytes = std::size_t{64} << 10;
// Bounds the delay of a flush.
constexpr int kPartsPerStep = 256;
// Each saved range costs a random read, so this many are in flight.
constexpr std::size_t kSavedRangeThreadCount = 16;
constexpr std::size_t kSavedRangesPerStep = 256;
// Adjacent segments are saved as one range up to this size, so that it fits in one part.
constexpr std::size_t kMaxSavedRangeBytes = kPartBytes / 8;

void append_split_ranges(const RowDatabase& database, const KeyRange& range, int depth, std::vector<KeyRange>& ranges) {
  const std::string split_key = depth > 0 ? database.find_split_key(range) : "";
  if (split_key.empty()) return ranges.push_back(range);
  append_split_ranges(database, {range.begin, split_key}, depth - 1, ranges);
  append_split_ranges(database, {split_key, range.end}, depth - 1, ranges);
}

// The database also holds overwritten rows.
bool may_cache_all_rows(RowDatabase& database) {
  const Result<TableContentSizes> sizes = estimate_content_sizes(database.get_tables());
  return sizes && sizes->row_bytes / 2 < database.get_cache().get_capacity_bytes();
}

}  // namespace

void save_cached_ranges(RowDatabase& database) {
  if (may_cache_all_rows(database)) return;
  std::string bytes;
  std::string last_key;
  const auto append_key = [&](std::string_view key) {
    const std::size_t prefix_size = get_common_prefix_size(last_key, key);
    append_varint(bytes, prefix_size);
    append_string(bytes, key.substr(prefix_size));
    last_key = key;
  };
  std::string range_end;
  std::size_t range_bytes = 0;
  database.get_cache().visit_segments([&](const RowSegment& segment) {
    if (range_bytes == 0 || segment.get_begin() != range_end || range_bytes >= kMaxSavedRangeBytes) {
      if (std::exchange(range_bytes, 0) > 0) append_key(range_end);
      append_key(segment.get_begin());
    }
    range_end = segment.get_end();
    range_bytes += segment.get_size();
  });
  if (range_bytes > 0) append_key(range_end);
  if (bytes.size() >= database.get_budget().get_credit()) return;
  std::string checksum;
  append_fixed64(checksum, XXH3_64bits(bytes.data(), bytes.size()));
  bytes.insert(0, checksum);
  const std::string path = database.get_directory().get_cached_ranges_path();
  rocksdb::Env* const environment = rocksdb::Env::Default();
  if (rocksdb::WriteStringToFile(environment, bytes, path + ".tmp").ok()) {
    std::ignore = environment->RenameFile(path + ".tmp", path);
  }
}

CachePreloader::CachePreloader(RowDatabase& database) : cache_(database.get_cache()) {
  if (may_cache_all_rows(database)) {
    append_split_ranges(database, {"", std::string(kRowKeyLimit)}, kSplitDepth, remaining_ranges_);
    return;
  }
  const std::string path = database.get_directory().get_cached_ranges_path();
  if (!rocksdb::ReadFileToString(rocksdb::Env::Default(), path, &saved_bytes_).ok()) return;
  ByteReader reader(saved_bytes_);
  const std::uint64_t checksum = reader.read_fixed64();
  if (checksum == XXH3_64bits(reader.get_remaining().data(), reader.get_remaining().size())) saved_ranges_ = reader;
}

bool CachePreloader::has_room() const { return cache_.get_used_bytes() < cache_.get_capacity_bytes() / 8 * 7; }

std::vector<KeyRange> CachePreloader::take_saved_ranges() {
  const auto read_key = [&] {
    last_saved_key_.resize(std::min(saved_ranges_.read_varint(), last_saved_key_.size()));
    return last_saved_key_ += saved_ranges_.read_string();
  };
  std::vector<KeyRange> ranges;
  for (std::size_t count = 0; count < kSavedRangesPerStep && !saved_ranges_.is_at_end(); ++count) {
    KeyRange range{read_key(), read_key()};
    if (range.begin < range.end && range.end <= kRowKeyLimit) ranges.push_back(std::move(range));
  }
  if (!saved_ranges_.is_valid() || !has_room()) saved_ranges_ = ByteReader("");
  return ranges;
}

void CachePreloader::load_rows(const FlushedState& state) {
  std::vector<std::future<void>> tasks;
  tasks.reserve(remaining_ranges_.size());
  for (KeyRange& range : remaining_ranges_) {
    tasks.push_back(std::async(std::launch::async, [&] { load_range(state, range, kPartsPerStep); }));
  }
  while (tasks.size() < kSavedRangeThreadCount && !saved_ranges_.is_at_end()) {
    tasks.push_back(std::async(std::launch::async, [&, ranges = take_saved_ranges()]() mutable {
      for (KeyRange& range : ranges) load_range(state, range, /*max_part_count=*/1);
    }));
  }
  for (std::future<void>& task : tasks) task.get();
  std::erase_if(remaining_ranges_, [](const KeyRange& range) { return range.begin == range.end; });
}

void CachePreloader::load_range(const FlushedState& state, KeyRange& range, int max_part_count) {
  pthread_setname_np(pthread_self(), "row-preload");
  const std::string begin = std::exchange(range.begin, range.end);
  RowLoader loader(state, begin, range.end);
  for (int count = 0; count < max_part_count; ++count) {
    // An error is left to the read or compaction that needs those rows.
    if (!loader.load_rows(kPartBytes)) return;
    const SegmentContent& content = loader.get_content();
    cache_.fill_segment(content, state.flush_count, /*counts_as_use=*/false);
    if (!has_room() || content.begin == content.end || loader.is_at_end()) return;
  }
  range.begin = loader.get_content().end;
}

}  // namespace tillerkv
