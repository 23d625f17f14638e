#pragma once

#include <rocksdb/db.h>

namespace tillerkv {

// Calls DB::IngestExternalFile. The last of `paths` goes to level 0. The others are disjoint and older than it, and
// each goes to the deepest level that has room for it above all entries in its key range.
rocksdb::Status ingest_at_levels(rocksdb::DB& database, const std::vector<std::string>& paths,
                                 const rocksdb::IngestExternalFileOptions& options);

}  // namespace tillerkv
