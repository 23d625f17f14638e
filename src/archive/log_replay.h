#pragma once

#include "archive/manifest.h"

namespace tillerkv {

// Visits the rows of the adjacent `slices` at `version`, in key order. `log_files` ascend, and hold all commits from
// the oldest slice through `version`. A slice gets only the mutations after its own version (I21).
Result<void> replay_log(Target& target, std::span<const FileSlice> slices, std::span<const BackupFilePtr> log_files,
                        Version version, std::span<const Version> ignored_versions,
                        const ArchiveReader::RowVisitor& visit_row);

}  // namespace tillerkv
