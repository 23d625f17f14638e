// The key ranges of the shards with Shard.is_lost.
#pragma once

#include <vector>

#include "client.pb.h"
#include "common/blocked_ranges.h"
#include "protocol/topology.h"

namespace tillerkv {

// Ascending, with adjacent ones merged.
std::vector<KeyRange> list_lost_ranges(const proto::Topology& topology);

// Returns the `range_lost` error for a read or a write in `range`.
Error make_lost_range_error(const KeyRange& range);

// Fails with transaction_too_old if `request` reads a refilled range at a version before its refill.
Result<void> check_refilled_ranges(const proto::Topology& topology, const proto::ReadRequest& request);

// Returns the lost ranges, and those that imports have reserved.
BlockedRangesPtr create_blocked_ranges(const proto::Topology& topology);

}  // namespace tillerkv
