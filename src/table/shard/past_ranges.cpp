#include "table/shard/past_ranges.h"

#include "common/bytes.h"

namespace tillerkv {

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
  AvailableRanges& ranges = ranges_[{first_version, end_version}];
  while (const std::optional<KeyRange> missing = ranges.find_missing(range.begin, range.end)) {
    ranges.add_range(*missing, {}, /*merge_begin=*/"");
  }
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

bool PastRanges::contains_range(const AvailableRanges& available, std::string_view begin, std::string_view end,
                                Version version) const {
  while (begin < end) {
    std::optional<std::string_view> next = available.find_readable_end(begin, version);
    for (auto entry = ranges_.begin(); !next && entry != ranges_.end() && entry->first.first <= version; ++entry) {
      if (version < entry->first.second) next = entry->second.find_readable_end(begin, version);
    }
    if (!next) return false;
    begin = *next;
  }
  return true;
}

}  // namespace tillerkv
