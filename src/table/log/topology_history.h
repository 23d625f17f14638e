#pragma once

#include <map>

#include "protocol/log_record.h"
#include "protocol/topology.h"

namespace tillerkv {

// The topologies of a log. A long log has too many to hold each one whole, so most are computed from differences.
class TopologyHistory {
 public:
  // The topology in force at `index`, or null if there is none.
  TopologyPtr find_topology(std::uint64_t index) const;
  // Whether a record after `first_index`, through `last_index`, changes the topology.
  bool has_change(std::uint64_t first_index, std::uint64_t last_index) const {
    return entries_.upper_bound(first_index) != entries_.upper_bound(last_index);
  }

  // Adds the newest change. `topology` is its result. If that is null, resolve_changes must precede find_topology.
  void add_change(const LogRecordPtr& record, const TopologyPtr& topology);
  // Fails if a difference does not fit its predecessor.
  Result<void> resolve_changes();
  // Removes the changes from `index` on.
  void truncate_changes(std::uint64_t index);
  // Replaces the changes through `index` with `topology`, which may be null.
  void set_base(std::uint64_t index, TopologyPtr topology);

 private:
  struct Entry {
    LogRecordPtr record;   // Null for the base.
    TopologyPtr topology;  // Set in the newest entries and in checkpoints.
    bool is_checkpoint = false;
  };

  std::map<std::uint64_t, Entry> entries_;  // By the index from which each is in force.
  std::uint64_t change_count_ = 0;
  mutable TopologyPtr computed_topology_;  // The last result of find_topology that no entry holds.
};

}  // namespace tillerkv
