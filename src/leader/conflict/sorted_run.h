#pragma once

#include <array>
#include <limits>
#include <optional>
#include <vector>

#include "leader/conflict/key_words.h"
#include "leader/conflict/memory.h"
#include "leader/conflict/work.h"
#include "protocol/operations.h"
#include "tillerkv/error.h"

namespace tillerkv::conflict {

// Keys are prefix-compressed and merged in units of this many bytes.
inline constexpr std::size_t kColumnBytes = 4;
// The maximum difference between two versions in one run.
inline constexpr Version kMaxRunSpan = std::numeric_limits<std::uint32_t>::max();

// A key of a sorted sequence, and the version of its last write.
struct RunEntry {
  // The length of the prefix shared with the previous key, rounded down to whole columns.
  std::size_t shared_size;
  // The rest of the key, in a padded buffer.
  std::string_view suffix;
  Version version;
};

// Distinct keys in ascending order, in pages of blocks. Each block starts with a whole key, and each block and page
// knows its maximum version, so that a search costs the same for any range.
class SortedRun {
  struct Page;

 public:
  // Reads the entries in order.
  class Cursor {
   public:
    Cursor(const SortedRun& run, std::size_t page_index, std::size_t block_index);
    // Returns false at the end of the run.
    bool read_entry(RunEntry& entry);

   private:
    const SortedRun* run_;
    std::size_t page_index_;
    std::size_t entry_index_;
    std::size_t entry_count_;
    const char* next_;
  };

  // Fills an empty run.
  class Writer {
   public:
    explicit Writer(SortedRun& run) : run_(run) {}
    void append_entry(const RunEntry& entry);

   private:
    void start_block(std::size_t key_size);

    SortedRun& run_;
    Page* page_ = nullptr;
    char* next_ = nullptr;
    std::array<char, kMaxIndexedKeyBytes + kKeyPaddingBytes> key_;
  };

  // The run holds every key that was written from `min_version` through `max_version`, except that it may share the
  // writes of these two versions with its neighbors.
  SortedRun(std::shared_ptr<PagePool> pool, Version min_version, Version max_version);
  SortedRun(const SortedRun&) = delete;
  ~SortedRun();

  // Returns a version above `snapshot_version` at which a key of `range` was written, or 0.
  Version find_write(const ReadRange& range, Version snapshot_version) const;
  // What find_write may cost beyond one search. It walks the pages of a range only if it can skip old ones.
  Work estimate_range_scan(const ReadRange& range, Version snapshot_version) const {
    if (range.end.empty()) return 0;
    return estimate_search(range) + (min_version_ <= snapshot_version ? std::ssize(pages_) : 0);
  }

  Version get_min_version() const { return min_version_; }
  Version get_max_version() const { return max_version_; }
  std::size_t get_memory_bytes() const { return pages_.size() * kPageBytes; }

 private:
  static constexpr std::size_t kBlockEntryCount = 32;
  static constexpr std::size_t kMaxBlockCount = 96;
  // An entry is a 4-byte version offset, `shared_size` and the key's size in one byte each, and the suffix (at the
  // start of a block, the key). If the size byte is kLongKeyMarker, the two sizes follow it in two bytes each.
  static constexpr std::size_t kLongKeyMarker = 255;
  static constexpr std::size_t kShortHeaderBytes = 6;
  static constexpr std::size_t kLongHeaderBytes = 10;

  struct Page {
    std::size_t get_block_count() const { return (entry_count + kBlockEntryCount - 1) / kBlockEntryCount; }

    std::uint32_t entry_count;
    std::array<std::uint16_t, kMaxBlockCount> block_offsets;
    std::array<std::uint32_t, kMaxBlockCount> block_max_version_offsets;
    std::array<char, kPageBytes - 4 - 6 * kMaxBlockCount> data;
  };
  static_assert(sizeof(Page) == kPageBytes);
  static_assert(sizeof(Page::data) >= kLongHeaderBytes + kMaxIndexedKeyBytes + kKeyPaddingBytes);

  // Keeps a search among the pages out of the pages themselves, unless the first key is long.
  struct PageSummary {
    Page* page;
    std::uint32_t max_version_offset;
    std::uint32_t first_key_size;
    std::array<char, 48> first_key_prefix;
  };

  struct Position {
    std::size_t page_index;
    std::size_t entry_index;
  };

  struct SearchResult {
    // Of the first key that is not less than the searched one; it may be one past the last entry of a page.
    Position position;
    // That key is the first `entry.shared_size` bytes of the searched key, then `entry.suffix`. Unset at a page's end.
    std::optional<RunEntry> entry;
  };

  // Returns the address of the next entry.
  const char* decode_entry(const char* address, bool is_block_start, RunEntry& entry) const;
  std::string_view get_first_key(const Page& page, std::size_t block_index) const;
  SearchResult search_key(std::string_view key) const;
  Version find_in_page(std::size_t page_index, std::size_t begin, std::size_t end, Version snapshot_version) const;

  std::shared_ptr<PagePool> pool_;
  Version min_version_;
  Version max_version_;
  std::vector<PageSummary> pages_;
};

using RunPointer = std::shared_ptr<const SortedRun>;

// The functions below run once for each entry of each merge.

inline const char* SortedRun::decode_entry(const char* address, bool is_block_start, RunEntry& entry) const {
  entry.version = min_version_ + load_integer<std::uint32_t>(address);
  entry.shared_size = load_integer<std::uint8_t>(address + 4);
  std::size_t key_size = load_integer<std::uint8_t>(address + 5);
  address += kShortHeaderBytes;
  if (key_size == kLongKeyMarker) [[unlikely]] {
    entry.shared_size = load_integer<std::uint16_t>(address);
    key_size = load_integer<std::uint16_t>(address + 2);
    address += kLongHeaderBytes - kShortHeaderBytes;
  }
  entry.suffix = {address + (is_block_start ? entry.shared_size : 0), key_size - entry.shared_size};
  return entry.suffix.end();
}

inline bool SortedRun::Cursor::read_entry(RunEntry& entry) {
  if (entry_index_ == entry_count_) [[unlikely]] {
    if (page_index_ + 1 == run_->pages_.size()) return false;
    *this = Cursor(*run_, page_index_ + 1, 0);
  }
  next_ = run_->decode_entry(next_, entry_index_++ % kBlockEntryCount == 0, entry);
  __builtin_prefetch(next_ + 128);
  return true;
}

inline void SortedRun::Writer::append_entry(const RunEntry& entry) {
  const std::size_t key_size = entry.shared_size + entry.suffix.size();
  copy_padded(key_.data() + entry.shared_size, entry.suffix.data(), entry.suffix.size());
  std::string_view stored = entry.suffix;
  if (page_ == nullptr || page_->entry_count % kBlockEntryCount == 0 ||
      kLongHeaderBytes + key_size + kKeyPaddingBytes > static_cast<std::size_t>(page_->data.end() - next_)) {
    start_block(key_size);
    stored = {key_.data(), key_size};
  }
  const auto version_offset = static_cast<std::uint32_t>(entry.version - run_.min_version_);
  std::uint32_t& block_maximum = page_->block_max_version_offsets[page_->entry_count++ / kBlockEntryCount];
  block_maximum = std::max(block_maximum, version_offset);
  std::uint32_t& page_maximum = run_.pages_.back().max_version_offset;
  page_maximum = std::max(page_maximum, version_offset);

  char* next = next_;
  const std::uint64_t header =
      version_offset | ((entry.shared_size & 0xff) << 32) | (std::min(key_size, kLongKeyMarker) << 40);
  std::memcpy(next, &header, sizeof(header));
  next += kShortHeaderBytes;
  if (key_size >= kLongKeyMarker) [[unlikely]] {
    const auto sizes = static_cast<std::uint32_t>(entry.shared_size | (key_size << 16));
    std::memcpy(next, &sizes, sizeof(sizes));
    next += sizeof(sizes);
  }
  copy_padded(next, stored.data(), stored.size());
  next_ = next + stored.size();
}

}  // namespace tillerkv::conflict
