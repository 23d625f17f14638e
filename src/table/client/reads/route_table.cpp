#include "table/client/reads/route_table.h"

#include <map>
#include <utility>

#include "common/bytes.h"

namespace tillerkv {

RouteTable::RouteTable(const proto::Topology& topology) {
  std::map<Group, std::size_t> group_indexes;
  for (int index = 0; index < topology.shards_size(); ++index) {
    const proto::Shard& shard = topology.shards(index);
    Group group{{shard.replicas().begin(), shard.replicas().end()}, {shard.incoming().begin(), shard.incoming().end()}};
    if (shard.is_lost()) group.lost_shard_index = index;
    std::ranges::sort(group.replicas);
    const auto [entry, is_new] = group_indexes.emplace(group, groups_.size());
    if (is_new) groups_.push_back(std::move(group));
    if (segments_.empty() || segments_.back().group_index != entry->second) {
      segments_.push_back({shard.begin(), entry->second});
    }
  }
  default_group_index_ = (std::ranges::find(groups_, -1, &Group::lost_shard_index) - groups_.begin()) % groups_.size();
}

RouteTable::RouteTable(const google::protobuf::RepeatedPtrField<std::string>& split_keys)
    : groups_(split_keys.size() + 1), segments_{{"", 0}} {
  for (const std::string& key : split_keys) segments_.push_back({key, segments_.size()});
}

std::size_t RouteTable::find_segment_index(std::string_view key) const {
  return std::ranges::upper_bound(segments_, key, std::less<>(), &Segment::begin) - segments_.begin() - 1;
}

RouteTable::RangeRoute RouteTable::route_range(const proto::RangeRequest& range) const {
  const std::size_t first = find_segment_index(range.begin());
  const bool is_inside = first + 1 == segments_.size() || range.end() <= segments_[first + 1].begin;
  if (is_inside) return {segments_[first].group_index, std::nullopt};
  if (!range.is_reverse()) return {segments_[first].group_index, segments_[first + 1].begin};
  const Segment& last = *(std::ranges::lower_bound(segments_, range.end(), {}, &Segment::begin) - 1);
  return {last.group_index, last.begin};
}

std::optional<std::size_t> RouteTable::find_single_group(const proto::ReadRequest& request) const {
  if (segments_.size() == 1) return 0;
  std::optional<std::size_t> group_index;
  const auto is_same_group = [&](std::size_t index) {
    return std::exchange(group_index, index).value_or(index) == index;
  };
  for (ByteReader keys(request.keys()); !keys.is_at_end();) {
    if (!is_same_group(route_key(keys.read_string()))) return std::nullopt;
  }
  for (const proto::RangeRequest& range : request.ranges()) {
    const RangeRoute route = route_range(range);
    if (route.boundary || !is_same_group(route.group_index)) return std::nullopt;
  }
  return group_index.value_or(default_group_index_);
}

}  // namespace tillerkv
