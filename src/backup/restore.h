// Each function checks all the files that it needs before it writes anything.
#pragma once

#include "backup/backup_directory.h"
#include "client.pb.h"
#include "import/import.h"
#include "tillerkv/database.h"

namespace tillerkv {

struct RestoreResult {
  TransferTotals totals;
  Version version = 0;                  // The cluster holds the restored rows from this version on.
  std::uint64_t transaction_count = 0;  // Of a prefix restore.
};

proto::CommitRequest create_restore_request(proto::AdminRequest::Restore::Step step,
                                            const proto::BackupManifest& manifest);

// `visit_row`, if any, is called from several threads.
Result<void> verify_backup(const BackupDirectory& directory, const proto::BackupManifest& manifest,
                           const TransferOptions& options, const BackupDirectory::RowVisitor& visit_row = {});

// Replaces the rows of `range` by those of the backup, in one import.
Result<Version> import_backup_range(const Database& database, const KeyRange& range, const BackupDirectory& directory,
                                    const proto::BackupManifest& manifest, const TransferOptions& options);

// Loads the backup into a cluster that is empty, or holds an incomplete restore of the same backup. The cluster refuses
// reads and commits from before the first row until after the last. Needs the admin role.
Result<RestoreResult> restore_cluster(const Database& database, const BackupDirectory& directory,
                                      const proto::BackupManifest& manifest, const TransferOptions& options);

}  // namespace tillerkv
