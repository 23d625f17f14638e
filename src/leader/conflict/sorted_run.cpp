#include "leader/conflict/sorted_run.h"

#include "common/logging.h"

namespace tillerkv::conflict {
namespace {

// Returns the highest index below `count` that satisfies `predicate`, which holds for a prefix of them, or 0.
template <typename Predicate>
std::size_t find_last_index(std::size_t count, Predicate predicate) {
  std::size_t low = 0;
  while (count > 1) {
    const std::size_t half = count / 2;
    low += predicate(low + half) ? half : 0;
    count -= half;
  }
  return low;
}

}  // namespace

SortedRun::Cursor::Cursor(const SortedRun& run, std::size_t page_index, std::size_t block_index)
    : run_(&run), page_index_(page_index), entry_index_(block_index * kBlockEntryCount) {
  const Page& page = *run.pages_[page_index].page;
  entry_count_ = page.entry_count;
  next_ = page.data.data() + page.block_offsets[block_index];
}

void SortedRun::Writer::start_block(std::size_t key_size) {
  if (page_ == nullptr || page_->entry_count == kMaxBlockCount * kBlockEntryCount ||
      kLongHeaderBytes + key_size + kKeyPaddingBytes > static_cast<std::size_t>(page_->data.end() - next_)) {
    page_ = new (run_.pool_->acquire_page()) Page;
    page_->entry_count = 0;
    next_ = page_->data.data();
    PageSummary& summary = run_.pages_.emplace_back(page_, 0, static_cast<std::uint32_t>(key_size));
    std::string_view(key_.data(), key_size).copy(summary.first_key_prefix.data(), summary.first_key_prefix.size());
  }
  page_->block_offsets[page_->get_block_count()] = next_ - page_->data.data();
  page_->block_max_version_offsets[page_->get_block_count()] = 0;
}

SortedRun::SortedRun(std::shared_ptr<PagePool> pool, Version min_version, Version max_version)
    : pool_(std::move(pool)), min_version_(min_version), max_version_(max_version) {
  CHECK_LE(max_version - min_version, kMaxRunSpan);
}

SortedRun::~SortedRun() {
  for (const PageSummary& summary : pages_) pool_->release_page(reinterpret_cast<char*>(summary.page));
}

Version SortedRun::find_write(const ReadRange& range, Version snapshot_version) const {
  const SearchResult first = search_key(range.begin);
  if (first.entry) {
    const auto [shared_size, suffix, version] = *first.entry;
    if (range.end.empty()) return version > snapshot_version && range.begin.substr(shared_size) == suffix ? version : 0;
    // Most narrow ranges hold no key of the run, and need no second search.
    if (range.end.starts_with(range.begin.substr(0, shared_size)) && suffix >= range.end.substr(shared_size)) return 0;
  } else if (range.end.empty()) {
    return 0;
  }
  const Position begin = first.position;
  const Position end = search_key(range.end).position;
  for (std::size_t index = begin.page_index; index <= end.page_index; ++index) {
    if (min_version_ + pages_[index].max_version_offset <= snapshot_version) continue;
    const Version version =
        find_in_page(index, index == begin.page_index ? begin.entry_index : 0,
                     index == end.page_index ? end.entry_index : pages_[index].page->entry_count, snapshot_version);
    if (version != 0) return version;
  }
  return 0;
}

std::string_view SortedRun::get_first_key(const Page& page, std::size_t block_index) const {
  RunEntry entry{};
  decode_entry(page.data.data() + page.block_offsets[block_index], /*is_block_start=*/true, entry);
  return {entry.suffix.begin() - entry.shared_size, entry.suffix.end()};
}

SortedRun::SearchResult SortedRun::search_key(std::string_view key) const {
  const std::size_t page_index = find_last_index(pages_.size(), [&](std::size_t index) {
    const PageSummary& summary = pages_[index];
    if (summary.first_key_size > summary.first_key_prefix.size()) return get_first_key(*summary.page, 0) <= key;
    return std::string_view(summary.first_key_prefix.data(), summary.first_key_size) <= key;
  });
  const Page& page = *pages_[page_index].page;
  const std::size_t block_index =
      find_last_index(page.get_block_count(), [&](std::size_t index) { return get_first_key(page, index) <= key; });

  Cursor cursor(*this, page_index, block_index);
  Position position{page_index, block_index * kBlockEntryCount};
  RunEntry entry{};
  cursor.read_entry(entry);
  entry.shared_size = 0;
  entry.suffix = get_first_key(page, block_index);
  // The whole columns that `key` shares with the previous entry, which is less than `key`. An entry that shares more
  // with the previous one is less than `key` too.
  std::size_t matched_size = 0;
  while (true) {
    if (entry.shared_size <= matched_size) {
      const std::string_view rest = key.substr(entry.shared_size);
      if (entry.suffix >= rest) return {position, entry};
      const std::size_t common_size = std::ranges::mismatch(rest, entry.suffix).in1 - rest.begin();
      matched_size = entry.shared_size + common_size / kColumnBytes * kColumnBytes;
    }
    if (++position.entry_index == page.entry_count) return {position, std::nullopt};
    cursor.read_entry(entry);
  }
}

Version SortedRun::find_in_page(std::size_t page_index, std::size_t begin, std::size_t end,
                                Version snapshot_version) const {
  const Page& page = *pages_[page_index].page;
  for (std::size_t block = begin / kBlockEntryCount; block * kBlockEntryCount < end; ++block) {
    if (min_version_ + page.block_max_version_offsets[block] <= snapshot_version) continue;
    Cursor cursor(*this, page_index, block);
    RunEntry entry{};
    for (std::size_t index = block * kBlockEntryCount; index < std::min(end, (block + 1) * kBlockEntryCount); ++index) {
      cursor.read_entry(entry);
      if (index >= begin && entry.version > snapshot_version) return entry.version;
    }
  }
  return 0;
}

}  // namespace tillerkv::conflict
