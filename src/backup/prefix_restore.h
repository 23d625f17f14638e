// Replaces the user keys that start with a prefix by those of a backup, in a live cluster.
#pragma once

#include <string>
#include <vector>

#include "backup/restore.h"

namespace tillerkv {

struct KeySummary {
  std::uint64_t key_count = 0;
  std::vector<std::string> first_keys;  // At most 10.
};

// The difference between the backup and the cluster. Concurrent commits can outdate it.
struct PrefixRestorePlan {
  std::string prefix;
  KeySummary overwritten;
  KeySummary deleted;
  KeySummary created;
  KeySummary unchanged;
  TransferTotals totals;  // Of the backup's rows.
  bool has_lost_range = false;

  // Otherwise nothing is written, because a write could undo a concurrent trade.
  bool has_changes() const {
    return has_lost_range || overwritten.key_count + deleted.key_count + created.key_count > 0;
  }
};

// Checks the files that overlap `prefix`, and reads the cluster's rows. Changes nothing.
Result<PrefixRestorePlan> plan_prefix_restore(const Database& database, const std::string& prefix,
                                              const BackupDirectory& directory, const proto::BackupManifest& manifest,
                                              const TransferOptions& options);

// Moves the cluster's version above the backup's, then replaces the rows in one commit.
Result<RestoreResult> restore_prefix(const Database& database, const PrefixRestorePlan& plan,
                                     const BackupDirectory& directory, const proto::BackupManifest& manifest,
                                     const TransferOptions& options);

}  // namespace tillerkv
