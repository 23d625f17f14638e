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

 private:
  const proto::Topology& topology_;
};

}  // namespace tillerkv
