#include "protocol/lost_ranges.h"

namespace tillerkv {

std::vector<KeyRange> list_lost_ranges(const proto::Topology& topology) {
  std::vector<KeyRange> ranges;
  for (int index = 0; index < topology.shards_size(); ++index) {
    const proto::Shard& shard = topology.shards(index);
    if (!shard.is_lost()) continue;
    if (ranges.empty() || ranges.back().end != shard.begin()) ranges.push_back({shard.begin(), ""});
    ranges.back().end = get_shard_end(topology, index);
  }
  return ranges;
}

Error make_lost_range_error(const KeyRange& range) {
  return format_error(ErrorCode::range_lost, "the rows in {} are lost: `drain --force` has given up all their replicas",
                      quote_range(range));
}

BlockedRangesPtr create_blocked_ranges(const proto::Topology& topology) {
  const std::vector<KeyRange> lost_ranges = list_lost_ranges(topology);
  if (lost_ranges.empty()) return nullptr;
  auto blocked_ranges = std::make_shared<BlockedRanges>();
  for (const KeyRange& range : lost_ranges) blocked_ranges->add_range({range, make_lost_range_error(range)});
  return blocked_ranges;
}

}  // namespace tillerkv
