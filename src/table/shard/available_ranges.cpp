#include "table/shard/available_ranges.h"

#include <utility>

#include "common/bytes.h"

namespace tillerkv {
namespace {

void append_range(std::vector<KeyRange>& ranges, std::string_view begin, std::string_view end) {
  if (!ranges.empty() && ranges.back().end == begin) {
    ranges.back().end = end;
  } else if (begin < end) {
    ranges.push_back({std::string(begin), std::string(end)});
  }
}

}  // namespace

std::vector<KeyRange> get_assigned_ranges(const proto::Topology& topology, std::string_view server_name) {
  std::vector<KeyRange> ranges;
  for (int index = 0; index < topology.shards_size(); ++index) {
    const proto::Shard& shard = topology.shards(index);
    if (is_shard_assigned(shard, server_name)) append_range(ranges, shard.begin(), get_shard_end(topology, index));
  }
  return ranges;
}

bool is_whole_key_space(std::span<const KeyRange> ranges) {
  return ranges.size() == 1 && ranges.front().begin.empty() && ranges.front().end == kKeySpaceEnd;
}

AvailableRanges AvailableRanges::create_whole() {
  AvailableRanges ranges;
  ranges.entries_.push_back({"", std::string(kKeySpaceEnd), {}});
  return ranges;
}

std::optional<AvailableRanges> AvailableRanges::decode_ranges(std::string_view bytes) {
  AvailableRanges ranges;
  ByteReader reader(bytes);
  while (!reader.is_at_end()) {
    Entry entry{std::string(reader.read_string()),
                std::string(reader.read_string()),
                {reader.read_varint(), reader.read_varint()}};
    if (entry.begin >= entry.end || (!ranges.entries_.empty() && entry.begin < ranges.entries_.back().end))
      return std::nullopt;
    ranges.entries_.push_back(std::move(entry));
  }
  if (!reader.is_valid()) return std::nullopt;
  return ranges;
}

std::string AvailableRanges::encode_ranges() const {
  std::string bytes;
  for (const Entry& entry : entries_) {
    append_string(bytes, entry.begin);
    append_string(bytes, entry.end);
    append_varint(bytes, entry.availability.readable_from);
    append_varint(bytes, entry.availability.copy_sequence);
  }
  return bytes;
}

std::vector<AvailableRanges::Entry>::const_iterator AvailableRanges::find_entry(std::string_view key) const {
  return std::ranges::upper_bound(entries_, key, std::less<>(), &Entry::end);
}

std::optional<Availability> AvailableRanges::find_range(std::string_view begin, std::string_view end) const {
  Availability availability;
  for (auto entry = find_entry(begin); begin < end; ++entry) {
    if (entry == entries_.end() || entry->begin > begin) return std::nullopt;
    availability.merge_with(entry->availability);
    begin = entry->end;
  }
  return availability;
}

std::optional<Availability> AvailableRanges::find_request(const proto::ReadRequest& request) const {
  if (entries_.size() == 1 && entries_.front().begin.empty() && entries_.front().end == kKeySpaceEnd) {
    return entries_.front().availability;
  }
  Availability availability;
  for (ByteReader keys(request.keys()); !keys.is_at_end();) {
    const std::string_view key = keys.read_string();
    const auto entry = find_entry(key);
    if (entry == entries_.end() || entry->begin > key) return std::nullopt;
    availability.merge_with(entry->availability);
  }
  for (const proto::RangeRequest& range : request.ranges()) {
    const std::optional<Availability> found = find_range(range.begin(), range.end());
    if (!found) return std::nullopt;
    availability.merge_with(*found);
  }
  return availability;
}

std::optional<KeyRange> AvailableRanges::find_missing(std::string_view begin, std::string_view end) const {
  auto entry = find_entry(begin);
  for (; begin < end && entry != entries_.end() && entry->begin <= begin; ++entry) begin = entry->end;
  if (begin >= end) return std::nullopt;
  if (entry != entries_.end()) end = std::min<std::string_view>(end, entry->begin);
  return KeyRange{std::string(begin), std::string(end)};
}

std::optional<std::string_view> AvailableRanges::find_readable_end(std::string_view key, Version version) const {
  const auto entry = find_entry(key);
  if (entry == entries_.end() || entry->begin > key || entry->availability.readable_from > version) return std::nullopt;
  return entry->end;
}

void AvailableRanges::append_readable_bounds(Version version, std::vector<std::string_view>& bounds) const {
  for (const Entry& entry : entries_) {
    if (entry.availability.readable_from <= version) bounds.insert(bounds.end(), {entry.begin, entry.end});
  }
}

bool AvailableRanges::overlaps_range(const KeyRange& range) const {
  const auto entry = find_entry(range.begin);
  return entry != entries_.end() && entry->begin < range.end;
}

std::vector<KeyRange> AvailableRanges::get_ranges() const {
  std::vector<KeyRange> ranges;
  for (const Entry& entry : entries_) append_range(ranges, entry.begin, entry.end);
  return ranges;
}

std::vector<AvailableRanges::Entry> AvailableRanges::list_parts(const KeyRange& range) const {
  std::vector<Entry> parts;
  for (auto entry = find_entry(range.begin); entry != entries_.end() && entry->begin < range.end; ++entry) {
    parts.push_back({std::max(entry->begin, range.begin), std::min(entry->end, range.end), entry->availability});
  }
  return parts;
}

void AvailableRanges::add_range(const KeyRange& range, const Availability& availability, std::string_view merge_begin) {
  const auto next = entries_.begin() + (find_entry(range.begin) - entries_.cbegin());
  if (merge_begin >= range.begin || next == entries_.begin() || std::prev(next)->end != range.begin) {
    entries_.insert(next, {range.begin, range.end, availability});
    return;
  }
  auto merged = std::prev(next);
  if (merged->begin < merge_begin) {
    merged->end = merge_begin;
    merged = entries_.insert(next, {std::string(merge_begin), range.begin, merged->availability});
  }
  merged->end = range.end;
  merged->availability.merge_with(availability);
}

std::vector<KeyRange> AvailableRanges::retain_ranges(std::span<const KeyRange> kept) {
  std::vector<KeyRange> removed;
  for (const Entry& entry : std::exchange(entries_, {})) {
    std::string begin = entry.begin;
    auto range = std::ranges::upper_bound(kept, begin, {}, &KeyRange::end);
    for (; range != kept.end() && range->begin < entry.end; ++range) {
      append_range(removed, begin, std::max(begin, range->begin));
      entries_.push_back({std::max(begin, range->begin), std::min(entry.end, range->end), entry.availability});
      begin = entries_.back().end;
    }
    append_range(removed, begin, entry.end);
  }
  return removed;
}

void AvailableRanges::fill_range(const KeyRange& range) {
  while (const auto missing = find_missing(range.begin, range.end)) add_range(*missing, {}, /*merge_begin=*/"");
}

void AvailableRanges::remove_range(const KeyRange& range) {
  if (!overlaps_range(range)) return;
  const std::vector<KeyRange> kept{{"", range.begin}, {range.end, std::string(kKeySpaceEnd)}};
  retain_ranges(kept);
}

bool AvailableRanges::merge_ranges(const Availability& limit) {
  const auto is_below_limit = [&](const Entry& entry) {
    return entry.availability.readable_from <= limit.readable_from &&
           entry.availability.copy_sequence <= limit.copy_sequence;
  };
  const std::size_t old_count = entries_.size();
  for (Entry& entry : std::exchange(entries_, {})) {
    if (entries_.empty() || entries_.back().end != entry.begin || !is_below_limit(entries_.back()) ||
        !is_below_limit(entry)) {
      entries_.push_back(std::move(entry));
    } else {
      entries_.back().end = std::move(entry.end);
      entries_.back().availability.merge_with(entry.availability);
    }
  }
  return entries_.size() != old_count;
}

}  // namespace tillerkv
