// Replaces the user keys that start with a prefix by those of a backup, in a live cluster.
#pragma once

#include <string>
#include <vector>

#include "restore/crossing_commits.h"
#include "restore/restore.h"

namespace tillerkv {

struct KeySummary {
  std::uint64_t key_count = 0;
  std::vector<std::string> first_keys;  // At most 10.
};

// The difference between the backup and the cluster. Concurrent commits can outdate it.
struct PrefixRestorePlan {
  KeyRange range;  // Its begin is the prefix.
  Version backup_version = 0;
  KeySummary overwritten;
  KeySummary deleted;
  KeySummary created;
  KeySummary unchanged;
  RowLayout layout;                  // Of the backup's rows.
  CrossingCommits crossing_commits;  // After backup_version.
  bool has_lost_range = false;

  // Otherwise nothing is written, because a write could undo a concurrent trade.
  bool has_changes() const {
    return has_lost_range || overwritten.key_count + deleted.key_count + created.key_count > 0;
  }
};

// Checks the backup's rows in `range`, and reads the cluster's rows and later commits. Changes nothing.
Result<PrefixRestorePlan> plan_prefix_restore(const Database& database, const KeyRange& range,
                                              const ArchiveReader& archive, Version backup_version,
                                              const TransferOptions& options);

// Fails if the plan changes rows, and may undo a part of a commit.
Result<void> check_crossing_commits(const PrefixRestorePlan& plan);

// Returns the version of `archive` whose rows the published `job` imported, if it was a prefix restore from `archive`.
std::optional<Version> find_restored_version(const proto::ImportJob& job, const ArchiveReader& archive);

// Moves the cluster's version above the backup's, then replaces the rows in one commit. It first extends
// plan.crossing_commits through the reservation of the prefix, and repeats check_crossing_commits unless `is_forced`.
// A plan without changes fails with `conflict` if the rows differ by now.
Result<RestoreResult> restore_prefix(const Database& database, PrefixRestorePlan& plan, const ArchiveReader& archive,
                                     bool is_forced, const TransferOptions& options);

}  // namespace tillerkv
