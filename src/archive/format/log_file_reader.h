// Queries of one log file by version and time.
#pragma once

#include "archive/archive_reader.h"
#include "archive/format/log_file.h"

namespace tillerkv {

// Returns the first version with a commit time of at least `time_ms`, which must not exceed that of `file`.
Result<Version> find_first_version_since(Target& target, const proto::BackupFile& file, std::uint64_t time_ms);
// These three are as the methods of ArchiveReader. `version` must not exceed that of `file`.
Result<std::uint64_t> find_version_time_in_file(Target& target, const proto::BackupFile& file, Version version);
Result<Version> find_batch_end_in_file(Target& target, const proto::BackupFile& file, Version version);
Result<void> read_commits_of_file(Target& target, const proto::BackupFile& file, const KeyRange& range,
                                  const LogInterval& versions, OutsideMutations outside,
                                  const ArchiveReader::CommitVisitor& visit_commit);

}  // namespace tillerkv
