// All workarounds for defects of RocksDB 7.8.3, the version of Debian 12. See journal/storage-errors.md.
#pragma once

#include <rocksdb/db.h>
#include <rocksdb/utilities/debug.h>

#include <filesystem>
#include <memory>
#include <set>

#include "common/keys.h"
#include "common/result.h"

namespace tillerkv {

// The tables are unreadable without the manifest, which holds their order. So each manifest of a writable database has
// a mirror, with the same number and content.
inline constexpr std::string_view kManifestPrefix = "MANIFEST-";
inline constexpr std::string_view kMirrorPrefix = "MIRROR-";
// Whether the current manifest of the database in `directory` equals its mirror. False after an error.
bool is_manifest_mirrored(const std::filesystem::path& directory);

// Debian builds RocksDB with assertions, and one of them aborts the process when RocksDB uses a file again after a
// failed write. So the files of this environment report the first failed write from every later Sync and Close, and
// discard the writes in between. It also writes the mirrors, and refuses to delete a file that the stored manifest may
// need.
rocksdb::Env* get_rocks_environment();
// Writes RocksDB's errors to the server's log. RocksDB's own log file would trigger the same assertion.
std::shared_ptr<rocksdb::Logger> create_rocks_logger();

// Whether a change to the manifest of the open database in `directory` has failed, so that the next open may or may not
// find it. Until then no file of the database is deleted: RocksDB would delete the tables of that change.
bool is_manifest_uncertain(const std::filesystem::path& directory);

// Returns the first failure to open a table or to read a block on this thread since the previous call. An iterator can
// drop such an error and continue without the rest of that sorted run.
rocksdb::Status take_read_error();

// Returns the first entries of all tables from `range.begin` through `range.end`, point tombstones included.
// GetAllKeyVersions, which does that, accepts no `options` and ignores errors.
rocksdb::Status list_table_entries(rocksdb::DB& database, rocksdb::ReadOptions& options, const KeyRange& range,
                                   std::size_t max_count, std::vector<rocksdb::KeyVersion>& entries);

// Moves the table file at `path` into `database`, durably; `path` may remain as a second link. After an error the
// database is unchanged, unless is_manifest_uncertain.
// Requires: `database` has a snapshot. Without one, RocksDB can put the rows below older ones.
// The disjoint files at `older_paths` are moved in the same atomic change, below it.
rocksdb::Status ingest_file(rocksdb::DB& database, const std::filesystem::path& path,
                            std::vector<std::string> older_paths = {});

// Creates a checkpoint of the ingested rows of `database` in the new directory `path`.
rocksdb::Status create_checkpoint(rocksdb::DB& database, const std::filesystem::path& path);

// Deletes the tables that `database` no longer uses. RocksDB searches for them when a compaction ends. It then misses
// the inputs if a lookup or a size estimate is in progress, and the output of a failed compaction if another job is.
rocksdb::Status delete_obsolete_files(rocksdb::DB& database);

// Returns the keys whose entries may lie in two adjacent files of a level, as those of release 7d41fee can. DB::Get
// stops at the first file in which a range tombstone covers the key, even if the next holds a newer entry than that
// tombstone, and so returns a delta without its base. Iterators and compactions read both files.
std::set<std::string, std::less<>> list_split_keys(rocksdb::DB& database);

inline constexpr std::string_view kSequenceFileName = "SEQUENCE";
// Records and syncs the sequence number of `database`, and a hash of its encoded `state_record`. No state may be
// reported as durable before this has succeeded. Requires: the manifest is synced.
Result<void> write_sequence_file(const rocksdb::DB& database, std::string_view state_record);
// Whether the file holds exactly these values. False after an error, and for a file without the hash.
bool matches_sequence_file(const std::filesystem::path& directory, std::uint64_t sequence,
                           std::string_view state_record);
// Returns the sequence number, or 0 if the file is absent or damaged. An unreadable sector counts as damage only if
// is_manifest_mirrored, because the error may be transient.
Result<std::uint64_t> read_sequence_file(const std::filesystem::path& directory);
// Deletes the file if read_sequence_file returns 0. A partial overwrite of an unreadable sector would fail.
Result<void> delete_damaged_sequence_file(const std::filesystem::path& directory);
// RocksDB takes a truncated or damaged end of the manifest for an interrupted write: it opens an earlier state, and
// deletes the later tables. Returns Corruption if the closed database in `directory` ends before `expected_sequence`.
// Changes no file.
rocksdb::Status check_manifest_complete(const rocksdb::Options& options, const std::filesystem::path& directory,
                                        std::uint64_t expected_sequence);

}  // namespace tillerkv
