#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client.pb.h"
#include "protocol/topology.h"

namespace tillerkv {

// The shard map reduced to routing: shards with the same servers form a group, and adjacent ones a segment.
class RouteTable {
 public:
  struct Group {
    std::vector<std::string> replicas;  // Sorted.
    std::vector<std::string> incoming;
    int lost_shard_index = -1;  // Each lost shard is a group without servers.

    auto operator<=>(const Group&) const = default;
  };

  struct RangeRoute {
    std::size_t group_index = 0;
    // Present if the range leaves the segment in which its scan starts: the key at which it does.
    std::optional<std::string_view> boundary;
  };

  explicit RouteTable(const proto::Topology& topology);
  // One group without servers for each range that the ascending `split_keys` delimit.
  explicit RouteTable(const google::protobuf::RepeatedPtrField<std::string>& split_keys);

  const std::vector<Group>& get_groups() const { return groups_; }
  std::size_t route_key(std::string_view key) const { return segments_[find_segment_index(key)].group_index; }
  RangeRoute route_range(const proto::RangeRequest& range) const;
  // Returns the index of the group that holds all of `request`, if there is one.
  std::optional<std::size_t> find_single_group(const proto::ReadRequest& request) const;

 private:
  struct Segment {
    std::string begin;
    std::size_t group_index;
  };

  std::size_t find_segment_index(std::string_view key) const;

  std::vector<Group> groups_;
  std::vector<Segment> segments_;
  std::size_t default_group_index_ = 0;  // For a request without keys.
};

}  // namespace tillerkv
