#include "table/rows/buffer/cleared_ranges.h"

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

std::size_t ClearedRanges::add_range(std::string_view begin, std::string_view end, Version version) {
  auto next = fragments_.upper_bound(begin);
  if (next != fragments_.begin()) begin = std::max<std::string_view>(begin, std::prev(next)->second.end);
  std::size_t overlap_count = 0;
  for (; next != fragments_.end() && next->first < end; ++next, ++overlap_count) {
    if (begin < next->first) fragments_.emplace_hint(next, begin, Fragment{next->first, version});
    begin = next->second.end;
  }
  if (begin < end) fragments_.emplace_hint(next, begin, Fragment{std::string(end), version});
  return overlap_count;
}

std::optional<KeyRange> ClearedRanges::find_range(std::string_view key, Version version) const {
  const auto next = fragments_.upper_bound(key);
  if (next == fragments_.begin()) return std::nullopt;
  const auto& [begin, fragment] = *std::prev(next);
  if (key >= fragment.end || fragment.version > version) return std::nullopt;
  return KeyRange{begin, fragment.end};
}

std::vector<KeyRange> ClearedRanges::list_ranges() const {
  std::vector<KeyRange> ranges;
  for (const auto& [begin, fragment] : fragments_) {
    if (!ranges.empty() && ranges.back().end == begin) {
      ranges.back().end = fragment.end;
    } else {
      ranges.push_back({begin, fragment.end});
    }
  }
  return ranges;
}

}  // namespace tillerkv
