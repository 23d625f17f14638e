// Recovery from the state records in the tables, which order the flushes without a manifest.
//
// If `CURRENT` or the manifest is missing, damaged or torn by a power loss, the store opens from the newest manifest or
// mirror that reaches `SEQUENCE` and whose tables all exist, without its last records if they are invalid. Without a
// valid `SEQUENCE`, it uses a wholly valid copy of the manifest that `CURRENT` names.
//
// If there is none, or if the store would not open otherwise, it replays its flushes. It takes the valid records of a
// manifest, a checkpoint or an empty database, and ingests the tables of all later flushes from `newest/` and
// `history/`. The state record whose hash is in `SEQUENCE` replaces compacted flushes without rows. The result replaces
// `newest/` only if it reaches `SEQUENCE` and all its checksums are valid. This reads the whole database, and needs a
// valid `SEQUENCE` and a file system with `RENAME_EXCHANGE`. It cannot repeat an ingestion.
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
