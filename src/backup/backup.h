#pragma once

#include "backup/backup_directory.h"
#include "backup/transfer.h"
#include "common.pb.h"
#include "tillerkv/database.h"

namespace tillerkv {

// Writes every user row and system row, at one version that includes all commits acknowledged before the call.
// `topology` decides only how the work is divided, so it may be stale or empty. Needs the admin role.
Result<proto::BackupManifest> write_backup(const Database& database, const std::string& cluster_id,
                                           const proto::Topology& topology, const BackupDirectory& directory,
                                           const TransferOptions& options);

TransferTotals get_manifest_totals(const proto::BackupManifest& manifest);

}  // namespace tillerkv
