#pragma once

#include "cli/import/json_lines.h"
#include "import/import.h"

namespace tillerkv::cli {

// Checks every line of the files at `paths`, which may be compressed with gzip, and sets the fingerprint, the keys, the
// sample and the source version of `plan`. Returns a source that reads the files again.
Result<ImportSource> scan_input_files(const std::vector<std::string>& paths, StringFormat format,
                                      const TransferOptions& options, ImportPlan& plan);

}  // namespace tillerkv::cli
