// Each function checks all the files that it needs before it writes anything.
#pragma once

#include "backup/backup_directory.h"
#include "client.pb.h"
#include "import/import.h"
#include "tillerkv/database.h"

namespace tillerkv {

struct RestoreResult {
  TransferTotals totals;
  Version version = 0;                  // From which the cluster holds the rows; 0 until the last part ends.
  std::uint64_t transaction_count = 0;  // Of a prefix restore.
};

// One of several processes that restore one backup. It takes every file whose index modulo `count` is `index`.
struct RestorePart {
  std::uint32_t index = 0;
  std::uint32_t count = 1;
};

proto::CommitRequest create_restore_request(proto::AdminRequest::Restore::Step step,
                                            const proto::BackupManifest& manifest);

Result<void> verify_backup(const BackupDirectory& directory, const proto::BackupManifest& manifest,
                           const TransferOptions& options);

// Replaces the rows of `range` by those of the backup, in one import. Returns ImportResult::version.
Result<Version> import_backup_range(const Database& database, const KeyRange& range, const BackupDirectory& directory,
                                    const proto::BackupManifest& manifest, const TransferOptions& options,
                                    const RestorePart& part = {});

// Loads the backup into a cluster that is empty, or holds an incomplete restore of the same backup. The cluster refuses
// reads and commits from before the first row until after the last. Needs the admin role.
Result<RestoreResult> restore_cluster(const Database& database, const BackupDirectory& directory,
                                      const proto::BackupManifest& manifest, const TransferOptions& options,
                                      const RestorePart& part);

}  // namespace tillerkv
