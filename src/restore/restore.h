// Loads a backup into an empty cluster. See docs/restore.md.
#pragma once

#include "client.pb.h"
#include "common/restore_state.h"
#include "restore/row_import.h"

namespace tillerkv {

struct RestoreResult {
  Version backup_version = 0;  // The rows are those of the backup's cluster at this version.
  TransferTotals totals;
  Version version = 0;  // From which the cluster holds the rows; 0 until the last part ends.
  // Those that a full restore has left empty. The writer may have copied an import since.
  std::optional<std::vector<ArchivePartition>> skipped_partitions;
};

struct ClusterRestoreOptions {
  // By default the newest when the restore first began. It is rounded down to the end of a batch, and replaces the
  // version of an incomplete restore, unless that has several parts.
  std::optional<Version> version;
  RestorePart part;
  bool is_standby = false;                         // The cluster then refuses commits until its promotion.
  LostRanges lost_user_ranges = LostRanges::fail;  // Lost outcomes and sessions always fail.
};

// Fails if no version is restorable.
// See ArchiveSummary::partial_intervals.
Result<Version> find_newest_version(const ArchiveSummary& summary, bool allows_partial);

proto::CommitRequest create_restore_request(proto::AdminRequest::Restore::Step step, std::uint64_t backup_id = 0,
                                            Version backup_version = 0);
// Needs the admin role.
Result<RestoreState> read_restore_state(const client::RawClient& client);

// Makes an empty cluster refuse reads and commits until some restore has completed. Needs the admin role.
Result<void> reserve_cluster(const Database& database, std::uint64_t backup_id, Duration timeout);

// Loads the backup into a cluster that is empty, or holds an incomplete restore of the same backup. It checks the rows
// before it writes anything. The cluster refuses reads and commits from before the first row until after the last.
// Needs the admin role.
Result<RestoreResult> restore_cluster(const Database& database, const ArchiveReader& archive,
                                      const ClusterRestoreOptions& restore, const TransferOptions& options);

}  // namespace tillerkv
