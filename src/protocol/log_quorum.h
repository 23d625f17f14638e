#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>

#include "protocol/topology.h"

namespace tillerkv {

// Decides which log members form a quorum, for elections, commits, confirmations and recoveries alike. Each callback
// receives the name of a member. `topology` must have a log member, and must outlive this object.
class LogQuorum {
 public:
  explicit LogQuorum(const proto::Topology& topology) : topology_(topology) {}

  // Returns whether the members that satisfy `is_counted` form a quorum.
  template <typename Predicate>
  bool is_reached(const Predicate& is_counted) const {
    return count_spare_members(is_counted) >= 0;
  }

  // Returns how many of those members can fail, whichever they are. Negative without a quorum.
  template <typename Predicate>
  int count_spare_members(const Predicate& is_counted) const {
    return static_cast<int>(std::ranges::count_if(topology_.log_members(), is_counted)) - get_quorum_size(topology_);
  }

  // Returns the highest value that `get_value` reaches on a quorum.
  template <typename Function>
  std::uint64_t find_value(const Function& get_value) const {
    absl::InlinedVector<std::uint64_t, 8> values;
    for (const std::string& name : topology_.log_members()) values.push_back(get_value(name));
    std::ranges::sort(values, std::greater<>());
    return values[values.size() / 2];
  }

 private:
  const proto::Topology& topology_;
};

}  // namespace tillerkv
