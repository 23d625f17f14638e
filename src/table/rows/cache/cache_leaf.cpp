#include "table/rows/cache/cache_leaf.h"

#include <forward_list>

#include "common/cache_line.h"
#include "table/rows/key_prefix.h"

namespace tillerkv {
namespace {

constexpr int kMaxUseCount = 3;

// Allocators round a size up to one of four classes for each power of two.
std::size_t estimate_memory(std::size_t size) {
  const std::size_t step = std::max<std::size_t>(16, std::bit_floor(size) / 4);
  return (size + step - 1) & ~(step - 1);
}

// Returns `content` after `writes`. The result refers to `rows` and `sums`.
SegmentContent merge_writes(SegmentContent content, std::span<const CacheLeaf::Write> writes,
                            std::vector<SegmentRow>& rows, std::forward_list<std::string>& sums) {
  rows.clear();
  auto old_row = content.rows.begin();
  for (const auto& [key, row] : writes) {
    const std::string_view key_suffix = key.substr(content.prefix_size);
    std::optional<std::string_view> value = row.value;
    for (; old_row != content.rows.end(); ++old_row) {
      const int order = old_row->key_suffix.compare(key_suffix);
      if (order > 0) break;
      if (order < 0) rows.push_back(*old_row);
      if (order == 0 && row.needs_base()) value = old_row->value;
    }
    // A longer value is too large either way.
    if (row.delta)
      value = sums.emplace_front(add_to_value(value.value_or("").substr(0, SegmentRow::kMaxBytes + 1), row.delta->sum));
    if (value) rows.push_back({key_suffix, *value, row.version});
    content.version = std::max(content.version, row.version);
  }
  rows.insert(rows.end(), old_row, content.rows.end());
  content.rows = rows;
  return content;
}

}  // namespace

CacheLeaf::CacheLeaf(std::string begin, std::string end) : begin_(std::move(begin)) { set_end(std::move(end)); }

void CacheLeaf::prefetch_segment(std::string_view key) const {
  const auto above = std::ranges::upper_bound(slots_, load_key_word(key), {}, &Slot::key_word);
  if (above != slots_.begin()) prefetch_bytes(above[-1].segment.get_address(), above[-1].segment_size);
}

RowSegment CacheLeaf::find_segment(std::string_view key, bool is_below_key, bool counts_as_use) {
  const std::size_t count = count_segments_below(key, /*is_inclusive=*/!is_below_key);
  if (count == 0) return {};
  Slot& slot = slots_[count - 1];
  prefetch_bytes(slot.segment.get_address(), slot.segment_size);
  if (is_below_key ? key > slot.segment.get_end() : key >= slot.segment.get_end()) return {};
  if (counts_as_use && slot.use_count < kMaxUseCount) ++slot.use_count;
  return slot.segment.copy_segment();
}

void CacheLeaf::apply_writes(std::span<const Write> writes) {
  // The writes from `write_index` on are at or above the first key of the segment.
  struct Group {
    std::size_t slot_index;
    std::size_t write_index;
  };
  absl::InlinedVector<Group, 64> groups;
  for (std::size_t index = 0; index < writes.size(); ++index) {
    const std::size_t count = count_segments_below(writes[index].key, /*is_inclusive=*/true);
    if (count == 0 || (!groups.empty() && groups.back().slot_index == count - 1)) continue;
    groups.push_back({count - 1, index});
    prefetch_bytes(slots_[count - 1].segment.get_address(), slots_[count - 1].segment_size);
  }
  std::vector<SegmentRow> old_rows;
  std::vector<SegmentRow> new_rows;
  std::forward_list<std::string> sums;
  std::vector<RowSegment> segments;
  // Descending, so that a split does not move the remaining slots.
  for (; !groups.empty(); groups.pop_back()) {
    const auto [slot_index, write_index] = groups.back();
    const Slot& slot = slots_[slot_index];
    std::span<const Write> group_writes = writes.subspan(write_index);
    writes = writes.first(write_index);
    while (!group_writes.empty() && group_writes.back().key >= slot.segment.get_end()) {
      group_writes = group_writes.first(group_writes.size() - 1);
    }
    if (group_writes.empty()) continue;
    const SegmentContent content = slot.segment.decode_content(old_rows);
    new_rows.reserve(old_rows.capacity());
    RowSegment::split_content(merge_writes(content, group_writes, new_rows, sums), segments);
    replace_slots(slot_index, slot_index + 1, segments, slot.use_count);
  }
}

void CacheLeaf::replace_range(const SegmentContent& content, int use_count) {
  std::vector<SegmentRow> rows;
  std::vector<RowSegment> segments;
  for (const std::string_view bound : {content.begin, content.end}) {
    const std::size_t count = count_segments_below(bound, /*is_inclusive=*/false);
    if (count == 0 || slots_[count - 1].segment.get_end() <= bound) continue;
    const SegmentContent crossing = slots_[count - 1].segment.decode_content(rows);
    segments.emplace_back(crossing.clip_range(crossing.begin, bound));
    segments.emplace_back(crossing.clip_range(bound, crossing.end));
    replace_slots(count - 1, count, segments, slots_[count - 1].use_count);
  }
  RowSegment::split_content(content, segments);
  replace_slots(count_segments_below(content.begin, /*is_inclusive=*/false),
                count_segments_below(content.end, /*is_inclusive=*/false), segments, use_count);
}

void CacheLeaf::remove_range(std::string_view begin, std::string_view end) {
  std::size_t first_index = count_segments_below(begin, /*is_inclusive=*/false);
  if (first_index > 0 && slots_[first_index - 1].segment.get_end() > begin) --first_index;
  std::vector<RowSegment> no_segments;
  replace_slots(first_index, end < end_ ? count_segments_below(end, /*is_inclusive=*/false) : slots_.size(),
                no_segments, /*use_count=*/0);
}

void CacheLeaf::evict_unused_segments() {
  for (const Slot& slot : slots_) {
    if (slot.use_count == 0) charged_bytes_ -= estimate_memory(slot.segment_size);
  }
  slots_.erase(std::ranges::remove(slots_, 0, &Slot::use_count).begin(), slots_.end());
  for (Slot& slot : slots_) --slot.use_count;
}

std::unique_ptr<CacheLeaf> CacheLeaf::split_segments(std::size_t segment_count) {
  const auto first = slots_.end() - static_cast<std::ptrdiff_t>(segment_count);
  auto next = std::make_unique<CacheLeaf>(std::string(first->segment.get_begin()), end_);
  next->slots_.assign(std::move_iterator(first), std::move_iterator(slots_.end()));
  next->set_end(end_);
  slots_.erase(first, slots_.end());
  slots_.shrink_to_fit();
  set_end(next->begin_);
  return next;
}

void CacheLeaf::merge_segments(CacheLeaf& next) {
  std::ranges::move(next.slots_, std::back_inserter(slots_));
  next.slots_.clear();
  set_end(next.end_);
}

std::uint64_t CacheLeaf::load_key_word(std::string_view key) const {
  return load_key_words<1>(key.substr(prefix_size_))[0];
}

std::size_t CacheLeaf::count_segments_below(std::string_view key, bool is_inclusive) const {
  const std::uint64_t key_word = load_key_word(key);
  // Only segments with an equal word are loaded, all at once.
  const auto first = std::ranges::lower_bound(slots_, key_word, {}, &Slot::key_word);
  auto last = first;
  for (; last != slots_.end() && last->key_word == key_word; ++last) __builtin_prefetch(last->segment.get_address());
  const auto is_below = [&](const Slot& slot) {
    return is_inclusive ? slot.segment.get_begin() <= key : slot.segment.get_begin() < key;
  };
  return std::partition_point(first, last, is_below) - slots_.begin();
}

void CacheLeaf::replace_slots(std::size_t first_index, std::size_t end_index, std::vector<RowSegment>& segments,
                              int use_count) {
  std::size_t index = first_index;
  for (std::size_t old_index = first_index; old_index < end_index; ++old_index) {
    charged_bytes_ -= estimate_memory(slots_[old_index].segment_size);
  }
  for (RowSegment& segment : segments) {
    const auto size = static_cast<std::uint32_t>(segment.get_size());
    Slot slot{load_key_word(segment.get_begin()), std::move(segment), size, static_cast<std::uint8_t>(use_count)};
    charged_bytes_ += estimate_memory(size);
    if (index < end_index) {
      slots_[index] = std::move(slot);
    } else {
      slots_.insert(slots_.begin() + static_cast<std::ptrdiff_t>(index), std::move(slot));
    }
    ++index;
  }
  if (index < end_index) {
    slots_.erase(slots_.begin() + static_cast<std::ptrdiff_t>(index),
                 slots_.begin() + static_cast<std::ptrdiff_t>(end_index));
  }
  segments.clear();
}

// Also recomputes what depends on the range and on the set of slots.
void CacheLeaf::set_end(std::string end) {
  end_ = std::move(end);
  prefix_size_ = get_common_prefix_size(begin_, end_);
  charged_bytes_ = estimate_memory(sizeof(CacheLeaf)) + begin_.size() + end_.size();
  for (const Slot& slot : slots_) __builtin_prefetch(slot.segment.get_address());
  for (Slot& slot : slots_) {
    slot.key_word = load_key_word(slot.segment.get_begin());
    charged_bytes_ += estimate_memory(slot.segment_size);
  }
}

}  // namespace tillerkv
