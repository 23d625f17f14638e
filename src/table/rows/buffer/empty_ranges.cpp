#include "table/rows/buffer/empty_ranges.h"

#include <algorithm>
#include <mutex>
#include <vector>

namespace tillerkv {
namespace {

constexpr std::size_t kMaxMemoryBytes = std::size_t{16} << 20;
constexpr std::size_t kBytesPerFragment = 160;
// Adjacent fragments keep their own versions, so that a slightly older read can still skip the older ones.
constexpr std::ptrdiff_t kMaxAdjacentFragments = 16;
constexpr std::ptrdiff_t kMaxExaminedFragments = 64;
// After this many splits a fragment only shrinks. Otherwise refilling a range would leave one fragment for each row.
constexpr int kMaxSplitCount = 3;

// Returns the first fragment that ends above `key`.
auto find_first_above(auto& fragments, std::string_view key) {
  const auto next = fragments.upper_bound(key);
  return next != fragments.begin() && std::prev(next)->second.end > key ? std::prev(next) : next;
}

// `first` and `last` iterate in scan order.
std::optional<KeyRange> join_fragments(auto first, const auto& last, const Scan& scan) {
  std::optional<std::pair<std::string_view, std::string_view>> joined;
  for (std::ptrdiff_t count = 0; first != last && count < kMaxExaminedFragments; ++first, ++count) {
    const std::string_view begin = std::max<std::string_view>(first->first, scan.begin);
    const std::string_view end = std::min<std::string_view>(first->second.end, scan.end);
    if (begin >= end) break;
    if (!first->second.version || *first->second.version > scan.version) continue;
    if (joined && begin != joined->second && end != joined->first) break;
    joined = joined ? std::pair(std::min(begin, joined->first), std::max(end, joined->second)) : std::pair(begin, end);
  }
  if (!joined) return std::nullopt;
  return KeyRange{std::string(joined->first), std::string(joined->second)};
}

}  // namespace

std::optional<KeyRange> EmptyRanges::find_first_range(const Scan& scan) const {
  if (!has_fragments_.load(std::memory_order_relaxed)) return std::nullopt;
  const std::lock_guard lock(mutex_);
  if (!scan.is_reverse) return join_fragments(find_first_above(fragments_, scan.begin), fragments_.end(), scan);
  return join_fragments(std::reverse_iterator(fragments_.lower_bound(scan.end)), fragments_.rend(), scan);
}

void EmptyRanges::split_fragment(std::string_view key) {
  const std::lock_guard lock(mutex_);
  const auto entry = find_first_above(fragments_, key);
  if (entry == fragments_.end() || entry->first > key) return;
  std::string begin = entry->first;
  Fragment fragment = entry->second;
  erase_fragment(entry);
  const bool keeps_both_parts = fragment.split_count < kMaxSplitCount && memory_bytes_ < kMaxMemoryBytes;
  fragment.split_count = std::min(fragment.split_count + 1, kMaxSplitCount);
  if (keeps_both_parts || fragment.is_reverse) insert_fragment(get_successor_key(key), fragment);
  fragment.end = key;
  if (keeps_both_parts || !fragment.is_reverse) insert_fragment(std::move(begin), std::move(fragment));
}

void EmptyRanges::remove_range(const KeyRange& range) {
  const std::lock_guard lock(mutex_);
  for (auto entry = find_first_above(fragments_, range.begin); entry != fragments_.end() && entry->first < range.end;) {
    entry = erase_fragment(entry);
  }
}

void EmptyRanges::add_candidate(const KeyRange& candidate, bool is_reverse) {
  const std::lock_guard lock(mutex_);
  if (memory_bytes_ >= kMaxMemoryBytes) {
    fragments_.clear();
    memory_bytes_ = 0;
  }
  std::string begin = candidate.begin;
  for (auto next = find_first_above(fragments_, begin); next != fragments_.end() && next->first < candidate.end;
       ++next) {
    insert_fragment(std::exchange(begin, next->second.end), {.end = next->first, .is_reverse = is_reverse});
  }
  insert_fragment(std::move(begin), {.end = candidate.end, .is_reverse = is_reverse});
}

void EmptyRanges::confirm_candidate(const KeyRange& candidate, const KeyRange& empty_range, Version version) {
  const std::lock_guard lock(mutex_);
  for (auto entry = fragments_.lower_bound(candidate.begin);
       entry != fragments_.end() && entry->first < candidate.end;) {
    if (entry->second.version) {
      (entry++)->second.split_count = 0;
      continue;
    }
    std::string begin = std::max(entry->first, empty_range.begin);
    Fragment fragment{std::min(entry->second.end, empty_range.end), version, entry->second.is_reverse};
    entry = erase_fragment(entry);
    insert_fragment(std::move(begin), std::move(fragment));
  }
  merge_fragments(empty_range);
  has_fragments_ = !fragments_.empty();
}

// Merges the oldest adjacent pairs.
void EmptyRanges::merge_fragments(const KeyRange& range) {
  if (range.begin >= range.end) return;
  std::vector<std::pair<Version, std::string>> boundaries;
  const auto last = fragments_.lower_bound(range.end);
  for (auto entry = find_first_above(fragments_, range.begin); entry != last && std::next(entry) != last; ++entry) {
    const auto& [next_begin, next] = *std::next(entry);
    if (entry->second.end != next_begin) continue;
    boundaries.emplace_back(std::max(entry->second.version, next.version).value_or(kNewestVersion), next_begin);
  }
  std::ranges::sort(boundaries);
  for (std::ptrdiff_t index = 0; index + kMaxAdjacentFragments <= std::ssize(boundaries); ++index) {
    const auto upper = fragments_.find(boundaries[index].second);
    std::string begin = std::prev(upper)->first;
    Fragment merged = upper->second;
    merged.version = std::max(merged.version, std::prev(upper)->second.version);
    erase_fragment(erase_fragment(std::prev(upper)));
    insert_fragment(std::move(begin), std::move(merged));
  }
}

void EmptyRanges::insert_fragment(std::string begin, Fragment fragment) {
  if (begin >= fragment.end) return;
  memory_bytes_ += kBytesPerFragment + begin.size() + fragment.end.size();
  fragments_.emplace(std::move(begin), std::move(fragment));
  has_fragments_ = true;
}

EmptyRanges::Fragments::iterator EmptyRanges::erase_fragment(Fragments::iterator entry) {
  memory_bytes_ -= kBytesPerFragment + entry->first.size() + entry->second.end.size();
  return fragments_.erase(entry);
}

}  // namespace tillerkv
