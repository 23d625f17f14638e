#include "table/rows/history/backdated_ranges.h"

#include <algorithm>

namespace tillerkv {
namespace {

// Both bound the memory of one flush, by widening its ranges.
constexpr std::size_t kMaxRangeCount = 256;
constexpr std::size_t kMaxPrefixBytes = 128;

std::string_view truncate_key(std::string_view key) { return key.substr(0, kMaxPrefixBytes); }

Version find_min_version(const WriteBuffer::KeyNode& node) {
  Version version = kNewestVersion;
  for (const auto* write = node.get_newest(); write != nullptr; write = write->older) {
    version = std::min(version, write->version);
  }
  return version;
}

}  // namespace

BackdatedRanges::BackdatedRanges(const WriteBuffer& buffer, KeyNodes nodes, Version flushed_version)
    : end_version_(std::min(flushed_version, buffer.get_cleared_ranges().find_min_version())) {
  if (buffer.get_min_version() >= end_version_) return;
  // At most this many other keys lie between two backdated keys of one range.
  const std::size_t max_gap_count = nodes.size() / kMaxRangeCount;
  std::size_t gap_count = 0;
  visit_key_nodes(nodes, [&](const WriteBuffer::KeyNode& node) {
    const Version version = find_min_version(node);
    if (version >= end_version_) {
      ++gap_count;
      return;
    }
    const std::string_view prefix = truncate_key(node.get_key());
    if (ranges_.empty() || gap_count > max_gap_count) ranges_.push_back({.first_prefix = std::string(prefix)});
    ranges_.back().last_prefix = prefix;
    ranges_.back().min_version = std::min(ranges_.back().min_version, version);
    gap_count = 0;
  });
}

bool BackdatedRanges::may_affect_scan(const Scan& scan) const {
  if (scan.version >= end_version_) return true;
  auto range = std::ranges::lower_bound(ranges_, truncate_key(scan.begin), std::less<>(), &Range::last_prefix);
  for (; range != ranges_.end() && range->first_prefix < scan.end; ++range) {
    if (range->min_version <= scan.version) return true;
  }
  return false;
}

}  // namespace tillerkv
