// Recreates the shards of a live cluster that have no replica left.
#pragma once

#include "archive/history.h"
#include "restore/restore.h"

namespace tillerkv {

struct RestoredRange {
  KeyRange range;
  RestoreResult result;  // The live log or the archive's has supplied the commits after its backup_version.
  std::vector<LogInterval> missing_versions;  // Their writes to the range are lost.
};

// The ranges are imported in turn, each under one of these names. An exact refill has no missing versions, so its rows
// equal those at the loss. Release 0.3.0 used the other name for every refill.
std::string get_lost_shard_job_name(bool is_exact);
// Returns the name of the newest such job.
Result<std::string> find_lost_shard_job_name(const client::RawClient& client);

// Imports each lost range as it was when it was lost. Unless `allows_gaps`, it changes nothing if versions are missing
// for any range. Missing versions of system rows always fail. It fails with range_lost after the other imports if the
// backup lacks a range.
Result<std::vector<RestoredRange>> restore_lost_shards(const Database& database, const ArchiveReader& archive,
                                                       bool allows_gaps, const TransferOptions& options);

}  // namespace tillerkv
