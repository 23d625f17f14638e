// The steps of an import, as changes of the topology. They perform no I/O.
#pragma once

#include <optional>

#include "import.pb.h"
#include "table/placement/cluster_view.h"

namespace tillerkv {

// Returns the topology after the valid `request`, or nothing if it is unchanged. A job that it publishes lacks its
// version and publication_index.
Result<std::optional<proto::Topology>> plan_import_step(const ClusterView& view, const proto::ImportRequest& request);

// Returns the state of the job that `request` names.
proto::ImportReply describe_import(const ClusterView& view, const proto::ImportRequest& request);

// Sets the restore state. The end of a restore, a change of its version, and a promotion abort every active job. Fails
// if a restore would end with the rows of another version, or change its version before cluster version 5.
Result<void> apply_restore_state(proto::RestoreState state, proto::Topology& next);

// Drops what only the record of a publication needs.
void drop_shard_totals(proto::Topology& next);

}  // namespace tillerkv
