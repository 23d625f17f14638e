// Keeps a standby cluster equal to the newest version of a continuous archive.
#pragma once

#include "restore/standby_cluster.h"

namespace tillerkv {

struct FollowOptions {
  std::shared_ptr<Target> target;  // Of the archive.
  RestorePart part;                // Of the first load.
  std::function<void(const ArchiveReader&, const RestoreResult&)> report_load;
};

// Loads the archive into an empty cluster, replays it, and returns the final cursor once that cluster is promoted. Of
// a load in several parts, only the last part does that, and the others return nothing. It outlasts outages of the
// cluster and of the archive's target, keeps no state of its own, and may run in several processes at once. Needs the
// admin role.
Result<std::optional<proto::StandbyCursor>> follow_archive(const Database& database, const FollowOptions& follow,
                                                           const TransferOptions& options);

}  // namespace tillerkv
