// Splits and places a reserved range before it receives its rows.
#pragma once

#include "import.pb.h"
#include "table/placement/cluster_view.h"

namespace tillerkv {

// Makes a shard begin at each of the ascending `keys`.
void split_shards(std::span<const std::string_view> keys, proto::Topology& next);

// Spreads the keys of `request.part` that no part of `job` spans over the servers, by starting moves.
Result<void> place_part(const ClusterView& view, const proto::ImportJob& job, const proto::ImportRequest& request,
                        proto::Topology& next);

// Whether a lost shard in `range` lacks refill servers, or has one that is leaving.
bool needs_refill_servers(const ClusterView& view, const KeyRange& range);
Result<void> assign_refill_servers(const ClusterView& view, const KeyRange& range, proto::Topology& next);

// Returns the servers that must hold the staged files of `shard`: its replicas after its moves, except one of three
// that has been down for several seconds, or else is among the slow servers of its job. That one copies the shard from
// the others when it applies the publication.
std::vector<std::string> list_staging_servers(const ClusterView& view, const proto::Shard& shard);

}  // namespace tillerkv
