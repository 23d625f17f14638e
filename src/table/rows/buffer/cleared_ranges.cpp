#include "table/rows/buffer/cleared_ranges.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "common/bytes.h"

namespace tillerkv {

std::optional<ClearedRanges> ClearedRanges::decode_ranges(std::string_view bytes) {
  ClearedRanges ranges;
  ByteReader reader(bytes);
  while (!reader.is_at_end()) {
    const std::string_view begin = reader.read_string();
    const std::string_view end = reader.read_string();
    ranges.add_range(begin, end, reader.read_varint());
  }
  if (!reader.is_valid()) return std::nullopt;
  return ranges;
}

std::string ClearedRanges::encode_ranges() const {
  std::string bytes;
  for (const auto& [begin, fragment] : fragments_) {
    append_string(bytes, begin);
    append_string(bytes, fragment.end);
    append_varint(bytes, fragment.version);
  }
  return bytes;
}

std::vector<KeyRange> ClearedRanges::add_range(std::string_view begin, std::string_view end, Version version) {
  std::vector<KeyRange> gaps;
  if (begin >= end) return gaps;
  auto next = union_.upper_bound(begin);
  const bool extends_previous = next != union_.begin() && std::prev(next)->second >= begin;
  std::string& merged_end = (extends_previous ? std::prev(next) : union_.emplace_hint(next, begin, begin))->second;
  for (; next != union_.end() && next->first <= end; next = union_.erase(next)) {
    gaps.push_back({std::exchange(merged_end, std::move(next->second)), next->first});
  }
  if (merged_end < end) gaps.push_back({std::exchange(merged_end, end), std::string(end)});
  for (const KeyRange& gap : gaps) fragments_.emplace(gap.begin, Fragment{gap.end, version});
  return gaps;
}

bool ClearedRanges::contains_key(std::string_view key) const {
  const auto next = union_.upper_bound(key);
  return next != union_.begin() && key < std::prev(next)->second;
}

bool ClearedRanges::overlaps_range(std::string_view begin, std::string_view end) const {
  const auto next = union_.lower_bound(end);
  return next != union_.begin() && begin < std::prev(next)->second;
}

std::optional<KeyRange> ClearedRanges::find_range(std::string_view key, Version version) const {
  const auto next = fragments_.upper_bound(key);
  if (next == fragments_.begin()) return std::nullopt;
  const auto& [begin, fragment] = *std::prev(next);
  if (key >= fragment.end || fragment.version > version) return std::nullopt;
  return KeyRange{begin, fragment.end};
}

void ClearedRanges::visit_ranges(std::string_view begin, std::string_view end, ClearVisitor visit) const {
  auto fragment = fragments_.upper_bound(begin);
  if (fragment != fragments_.begin() && std::prev(fragment)->second.end > begin) --fragment;
  for (; fragment != fragments_.end() && fragment->first < end; ++fragment) {
    visit(fragment->first, fragment->second.end, fragment->second.version);
  }
}

std::vector<KeyRange> ClearedRanges::list_ranges() const {
  std::vector<KeyRange> ranges;
  ranges.reserve(union_.size());
  for (const auto& [begin, end] : union_) ranges.push_back({begin, end});
  return ranges;
}

Version ClearedRanges::find_min_version() const {
  Version version = std::numeric_limits<Version>::max();
  for (const auto& [begin, fragment] : fragments_) version = std::min(version, fragment.version);
  return version;
}

}  // namespace tillerkv
