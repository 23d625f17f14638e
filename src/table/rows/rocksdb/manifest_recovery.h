#pragma once

#include <rocksdb/options.h>

#include "table/rows/rocksdb/rows_directory.h"

namespace tillerkv {

// Replaces the manifest and CURRENT of the closed database in `directory` with the valid records of the newest manifest
// or mirror. Changes no file of the database unless they hold every durable flush, and their tables all exist.
Result<void> recover_manifest(const rocksdb::Options& options, const RowsDirectory& directory);

// Whether the closed database in `database_path` has a valid sequence file, and a manifest that equals its mirror.
// Otherwise an open cannot detect that the manifest has lost records. Fails if one of these files is unreadable.
Result<bool> is_manifest_confirmed(const std::filesystem::path& database_path);

}  // namespace tillerkv
