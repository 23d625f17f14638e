#pragma once

#include <map>
#include <string_view>

#include "protocol/log_record.h"
#include "shard.pb.h"

namespace tillerkv {

// The newest status of each connected table server, by name.
using ShardStatuses = std::map<std::string_view, const proto::ShardStatus*>;

// Returns the GcState for the next log records, whose watermark is at least `min_watermark`.
// The watermark follows the most cautious server, and passes a pin only if most replicas of a shard have revoked it.
GcState plan_gc_state(const proto::Topology& topology, const ShardStatuses& statuses, Version min_watermark);

}  // namespace tillerkv
