#include "table/shard/past_ranges.h"

#include <ranges>

#include "common/bytes.h"

namespace tillerkv {
namespace {

constexpr std::size_t kMaxSplitKeyCount = 32;

KeyRange find_enclosing_range(const proto::ReadRequest& request) {
  KeyRange enclosing{std::string(kKeySpaceEnd), ""};
  for (ByteReader keys(request.keys()); !keys.is_at_end();) {
    const std::string_view key = keys.read_string();
    if (key < enclosing.begin) enclosing.begin = key;
    if (key >= enclosing.end) enclosing.end = get_successor_key(key);
  }
  for (const proto::RangeRequest& range : request.ranges()) {
    if (range.begin() >= range.end()) continue;
    if (range.begin() < enclosing.begin) enclosing.begin = range.begin();
    if (range.end() > enclosing.end) enclosing.end = range.end();
  }
  return enclosing;
}

}  // namespace

std::optional<PastRanges> PastRanges::decode_ranges(std::string_view bytes) {
  ByteReader reader(bytes);
  PastRanges past(reader.read_varint());
  while (!reader.is_at_end()) {
    const std::pair<Version, Version> versions{reader.read_varint(), reader.read_varint()};
    std::optional<AvailableRanges> ranges = AvailableRanges::decode_ranges(reader.read_string());
    if (!ranges) return std::nullopt;
    past.ranges_[versions] = std::move(*ranges);
  }
  if (!reader.is_valid()) return std::nullopt;
  return past;
}

std::string PastRanges::encode_ranges() const {
  std::string bytes;
  append_varint(bytes, min_copy_version_);
  for (const auto& [versions, ranges] : ranges_) {
    append_varint(bytes, versions.first);
    append_varint(bytes, versions.second);
    append_string(bytes, ranges.encode_ranges());
  }
  return bytes;
}

void PastRanges::add_range(const KeyRange& range, Version first_version, Version end_version) {
  ranges_[{first_version, end_version}].fill_range(range);
}

void PastRanges::remove_range(const KeyRange& range) {
  for (auto& [versions, ranges] : ranges_) ranges.remove_range(range);
}

Version PastRanges::complete_range(const KeyRange& range, Version version) {
  for (auto& [versions, ranges] : std::views::reverse(ranges_)) {
    if (versions.first == versions.second) {
      ranges.remove_range(range);
    } else if (versions.second >= version && ranges.find_range(range.begin, range.end)) {
      version = std::min(version, versions.first);
    }
  }
  std::erase_if(ranges_,
                [](const auto& entry) { return !entry.second.overlaps_range({"", std::string(kKeySpaceEnd)}); });
  return version;
}

bool PastRanges::remove_versions_below(Version gc_watermark) {
  const std::size_t removed_count =
      std::erase_if(ranges_, [=](const auto& entry) { return entry.first.second <= gc_watermark; });
  // The GC watermark may be lower after a restart.
  if (removed_count > 0) min_copy_version_ = std::max(min_copy_version_, gc_watermark);
  return removed_count > 0;
}

Version PastRanges::get_min_copy_version(const KeyRange& range) const {
  Version version = min_copy_version_;
  for (const auto& [versions, ranges] : ranges_) {
    if (ranges.overlaps_range(range)) version = std::max(version, versions.second);
  }
  return version;
}

KeyRange PastRanges::find_uniform_prefix(KeyRange range) const {
  for (const auto& [versions, ranges] : ranges_) {
    if (const std::optional<KeyRange> missing = ranges.find_missing(range.begin, range.end)) {
      range.end = missing->begin == range.begin ? missing->end : missing->begin;
    }
  }
  return range;
}

bool PastRanges::contains_request(const AvailableRanges& available, const proto::ReadRequest& request,
                                  Version version) const {
  for (ByteReader keys(request.keys()); !keys.is_at_end();) {
    const std::string_view key = keys.read_string();
    if (!contains_range(available, key, get_successor_key(key), version)) return false;
  }
  return std::ranges::all_of(request.ranges(), [&](const proto::RangeRequest& range) {
    return contains_range(available, range.begin(), range.end(), version);
  });
}

std::vector<std::string_view> PastRanges::find_split_keys(const AvailableRanges& available,
                                                          const proto::ReadRequest& request, Version version) const {
  const KeyRange requested = find_enclosing_range(request);
  std::vector<std::string_view> bounds;
  available.append_readable_bounds(version, bounds);
  for (const auto& [versions, ranges] : ranges_) {
    if (versions.first <= version && version < versions.second) ranges.append_readable_bounds(version, bounds);
  }
  std::erase_if(bounds, [&](std::string_view key) { return key <= requested.begin || key >= requested.end; });
  std::ranges::sort(bounds);
  std::vector<std::string_view> split_keys;
  bool is_held = find_readable_end(available, requested.begin, version).has_value();
  for (const std::string_view key : bounds) {
    if (find_readable_end(available, key, version).has_value() == is_held) continue;
    is_held = !is_held;
    split_keys.push_back(key);
    if (split_keys.size() == kMaxSplitKeyCount) break;
  }
  return split_keys;
}

std::optional<std::string_view> PastRanges::find_readable_end(const AvailableRanges& available, std::string_view key,
                                                              Version version) const {
  std::optional<std::string_view> end = available.find_readable_end(key, version);
  for (auto entry = ranges_.begin(); !end && entry != ranges_.end() && entry->first.first <= version; ++entry) {
    if (version < entry->first.second) end = entry->second.find_readable_end(key, version);
  }
  return end;
}

bool PastRanges::contains_range(const AvailableRanges& available, std::string_view begin, std::string_view end,
                                Version version) const {
  while (begin < end) {
    const std::optional<std::string_view> next = find_readable_end(available, begin, version);
    if (!next) return false;
    begin = *next;
  }
  return true;
}

}  // namespace tillerkv
