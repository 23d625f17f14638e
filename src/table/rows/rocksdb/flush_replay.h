// Recovery from the state records in the tables, which order the flushes without a manifest. See docs/row-format.md.
#pragma once

#include <rocksdb/options.h>

#include "table/rows/rocksdb/rows_directory.h"

namespace tillerkv {

// Replaces the closed database in `directory` with an earlier state of it, plus the tables of all later flushes.
// Changes no file of the database unless the result holds every durable flush, and all its checksums are valid.
Result<void> replay_flushes(const rocksdb::Options& options, const RowsDirectory& directory);

// Deletes the sequence file of the closed database in `path` if it has an unreadable sector, the database opens without
// it, and no table belongs to a flush that the manifest lacks.
Result<void> discard_unreadable_sequence_file(const rocksdb::Options& options, const std::filesystem::path& path);

}  // namespace tillerkv
