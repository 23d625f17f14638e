// Reads the commits after a restored version: from the archive as far as it goes, and then from the live log.
#pragma once

#include <span>

#include "archive/archive_reader.h"
#include "archive/history.h"

namespace tillerkv {

struct CommitSources {
  // Reads all commits of the interval from the archive.
  std::function<Result<void>(const LogInterval&)> read_archive;
  // Reads the first commits of the interval from the live log, and returns the version that it has reached.
  std::function<Result<Version>(const LogInterval&)> read_live_log;
};

// Returns how the backup relates to the present history of the cluster of `client`.
Result<HistoryRelation> compare_backup(const client::RawClient& client, const ArchiveSummary& summary);

// Reads `versions` in ascending order, and returns the intervals that neither source holds. Requires
// HistoryRelation::own.
Result<std::vector<LogInterval>> read_later_commits(const client::RawClient& client, const ArchiveReader& archive,
                                                    LogInterval versions, const CommitSources& sources);

// Calls `read_archive` again if it has failed at a missing log file that no writer has marked. The live log may hold
// those commits.
Result<void> retry_without_missing_files(const ArchiveReader& archive,
                                         const std::function<Result<void>()>& read_archive);

// Returns text such as "versions 8 to 20, 31 to 31".
std::string describe_versions(std::span<const LogInterval> intervals);

}  // namespace tillerkv
