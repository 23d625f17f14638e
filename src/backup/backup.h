#pragma once

#include <span>

#include "backup/backup_directory.h"
#include "common.pb.h"
#include "common/keys.h"
#include "import/transfer.h"
#include "tillerkv/database.h"

namespace tillerkv {

// Writes every user row and system row, at one version that includes all commits acknowledged before the call.
// `topology` decides how the work is divided, and which ranges are left out as lost. It may be stale or empty: a lost
// range that it lacks fails the backup. The shards are divided among `databases`, which should use different nodes.
// Needs the admin role.
Result<proto::BackupManifest> write_backup(std::span<const Database> databases, const std::string& cluster_id,
                                           const proto::Topology& topology, const BackupDirectory& directory,
                                           const TransferOptions& options);

// Returns the first of the ranges that the backup lacks which overlaps `range`.
std::optional<KeyRange> find_lost_range(const proto::BackupManifest& manifest, const KeyRange& range);
TransferTotals get_manifest_totals(const proto::BackupManifest& manifest);

}  // namespace tillerkv
