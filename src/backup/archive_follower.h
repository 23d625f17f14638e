// Keeps a standby cluster equal to the newest version of a continuous archive.
#pragma once

#include "backup/standby_cluster.h"

namespace tillerkv {

// Replays `archive` into a standby cluster that was restored from it, and returns the final cursor once that cluster is
// promoted. It outlasts outages of the cluster and of the archive's target, keeps no state of its own, and may run in
// several processes at once. Needs the admin role.
Result<proto::StandbyCursor> follow_archive(const Database& database, const ArchiveReader& archive,
                                            const TransferOptions& options);

}  // namespace tillerkv
