// The changes from one topology to the next. Their size does not depend on the number of unchanged shards and servers.
#pragma once

#include "log.pb.h"
#include "protocol/topology.h"

namespace tillerkv {

// A new cluster version travels in a whole topology, so that a server that is too old for it can tell that from damage.
inline bool can_use_difference(const proto::Topology& base, const proto::Topology& next) {
  return base.cluster_version() == next.cluster_version();
}

proto::TopologyDifference compute_difference(const proto::Topology& base, const proto::Topology& next);

// Fails with `corruption` unless `difference` refers to `base`, which may be null, and yields a valid topology.
Result<TopologyPtr> apply_difference(const TopologyPtr& base, const proto::TopologyDifference& difference);

// The same without a copy, and without validating the result. After an error, `topology` is unspecified.
Result<void> apply_difference_in_place(proto::Topology& topology, const proto::TopologyDifference& difference);

}  // namespace tillerkv
