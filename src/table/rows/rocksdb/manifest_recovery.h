#pragma once

#include <rocksdb/options.h>

#include "table/rows/rocksdb/rows_directory.h"

namespace tillerkv {

// Replaces the manifest and CURRENT of the closed database in `directory` with the newest manifest, mirror or prefix of
// one that holds every durable flush, and whose tables all exist. Changes no file of the database if there is none.
Result<void> recover_manifest(const rocksdb::Options& options, const RowsDirectory& directory);

}  // namespace tillerkv
