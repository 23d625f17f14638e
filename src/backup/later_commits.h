// Reads the commits after a restored version: from the archive as far as it goes, and then from the live log.
#pragma once

#include <span>

#include "archive/archive_reader.h"
#include "client/raw_client.h"

namespace tillerkv {

struct CommitSources {
  // Reads all commits of the interval from the archive.
  std::function<Result<void>(const LogInterval&)> read_archive;
  // Reads the first commits of the interval from the live log, and returns the version that it has reached.
  std::function<Result<Version>(const LogInterval&)> read_live_log;
};

// Whether the backup is known to be of the cluster of `client`, which must have received a reply.
bool is_own_backup(const client::RawClient& client, const ArchiveSummary& summary);

// Reads `versions` in ascending order, and returns the intervals that neither source holds. Requires is_own_backup.
Result<std::vector<LogInterval>> read_later_commits(const client::RawClient& client, const ArchiveReader& archive,
                                                    LogInterval versions, const CommitSources& sources);

// Returns text such as "versions 8 to 20, 31 to 31".
std::string describe_versions(std::span<const LogInterval> intervals);

}  // namespace tillerkv
