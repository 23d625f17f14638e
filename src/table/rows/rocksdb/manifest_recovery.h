#pragma once

#include <rocksdb/options.h>

#include "table/rows/rocksdb/rows_directory.h"

namespace tillerkv {

// Replaces the manifest and CURRENT of the closed database in `directory` with the valid records of the newest manifest
// or mirror. Changes no file of the database unless they hold every durable flush, and their tables all exist.
Result<void> recover_manifest(const rocksdb::Options& options, const RowsDirectory& directory);
// Creates a database at the trial path of `directory` from those records, even if they are incomplete, and links to the
// tables. Returns its sequence number, or 0 if no record is valid.
Result<std::uint64_t> link_newest_manifest(const rocksdb::Options& options, const RowsDirectory& directory);

}  // namespace tillerkv
