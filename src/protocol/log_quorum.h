#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <climits>
#include <cstdint>

#include "protocol/topology.h"

namespace tillerkv {

// Decides which log members form a quorum, for elections, commits, confirmations and recoveries alike. A quorum is a
// majority; in a joint topology, a majority of the old members together with a majority of the new ones.
// Each callback receives the name of a member, possibly twice. `topology` must outlive this object.
class LogQuorum {
 public:
  explicit LogQuorum(const proto::Topology& topology);

  // Returns whether the members that satisfy `is_counted` form a quorum.
  template <typename Predicate>
  bool is_reached(const Predicate& is_counted) const {
    return count_spare_members(is_counted) >= 0;
  }

  // The same for the members among `names`.
  template <typename Names>
  bool is_reached_by(const Names& names) const {
    return is_reached([&](const std::string& name) { return contains_name(names, name); });
  }

  // Returns how many of the members that satisfy `is_counted` can fail, whichever they are. Negative without a quorum.
  template <typename Predicate>
  int count_spare_members(const Predicate& is_counted) const {
    int spare_count = INT_MAX;
    for (const Members& members : configurations_) {
      const auto count = std::ranges::count_if(members, [&](const std::string* name) { return is_counted(*name); });
      spare_count = std::min(spare_count, static_cast<int>(count - std::ssize(members) / 2 - 1));
    }
    return spare_count;
  }

  // Returns the highest value that `get_value` reaches on a quorum. Requires a valid topology.
  template <typename Function>
  std::uint64_t find_value(const Function& get_value) const {
    std::uint64_t quorum_value = UINT64_MAX;
    for (const Members& members : configurations_) {
      absl::InlinedVector<std::uint64_t, kMaxLogReplicaCount> values;
      for (const std::string* name : members) values.push_back(get_value(*name));
      std::ranges::sort(values, std::greater<>());
      quorum_value = std::min(quorum_value, values[values.size() / 2]);
    }
    return quorum_value;
  }

  // The size of the largest majority that a quorum contains. It is for reports: that many members may be no quorum.
  int get_majority_size() const;
  // Returns whether both require a majority of the same members, so that their quorums intersect.
  bool shares_configuration_with(const LogQuorum& other) const;

 private:
  using Members = absl::InlinedVector<const std::string*, kMaxLogReplicaCount>;

  absl::InlinedVector<Members, 2> configurations_;
};

}  // namespace tillerkv
