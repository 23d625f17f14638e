// RocksDB puts all files of an atomic ingestion in level 0 if any two overlap, and otherwise puts each as deep as
// possible. The linker routes its three overlap tests through this file. See journal/file-ingestion.md.
#include "table/rows/ingest/level_assignment.h"

#include "table/rows/rocksdb/rocks_defects.h"
#include "table/rows/rocksdb/rocks_support.h"

namespace tillerkv {
namespace {

// IngestExternalFile works in the calling thread.
thread_local std::size_t ingested_file_count = 0;

bool is_last_file(const rocksdb::Slice& last_key) {
  return ingested_file_count == 1 || (ingested_file_count > 1 && last_key == kReservedKey);
}

// An internal key ends with the entry's type and a 7-byte sequence number.
bool is_range_tombstone_bound(const std::string& internal_key) {
  constexpr char kRangeDeletionType = 0xf;
  return internal_key[internal_key.size() - sizeof(std::uint64_t)] == kRangeDeletionType;
}

}  // namespace

rocksdb::Status ingest_at_levels(rocksdb::DB& database, const std::vector<std::string>& paths,
                                 const rocksdb::IngestExternalFileOptions& options) {
  ingested_file_count = paths.size();
  rocksdb::Status status = database.IngestExternalFile(paths, options);
  ingested_file_count = 0;
  return status;
}

// NOLINTBEGIN(misc-use-internal-linkage)
using BoundComparison = int(const void* comparator, const std::string* left_key, const std::string* right_key);
BoundComparison compare_file_bounds asm("__real_" ROCKSDB_COMPARE_FILE_BOUNDS);
BoundComparison intercept_compare_file_bounds asm("__wrap_" ROCKSDB_COMPARE_FILE_BOUNDS);
using CompactionTest = bool(const void* family, const rocksdb::Slice& first_key, const rocksdb::Slice& last_key,
                            int level);
CompactionTest overlaps_compaction asm("__real_" ROCKSDB_OVERLAPS_COMPACTION);
CompactionTest intercept_overlaps_compaction asm("__wrap_" ROCKSDB_OVERLAPS_COMPACTION);
using LevelTest = rocksdb::Status(void* version, const void* read_options, const void* file_options,
                                  const rocksdb::Slice& first_key, const rocksdb::Slice& last_key, int level,
                                  bool* has_overlap);
LevelTest find_level_overlap asm("__real_" ROCKSDB_OVERLAPS_LEVEL);
LevelTest intercept_find_level_overlap asm("__wrap_" ROCKSDB_OVERLAPS_LEVEL);
// NOLINTEND(misc-use-internal-linkage)

// An ingestion sorts its files by their first keys, and then compares each last key with the next first key. Both keys
// are members of the file's descriptor, so in the order of their addresses no two files overlap.
// Before that, it extends these keys by the bounds of range tombstones, which here always lie between two point keys.
int intercept_compare_file_bounds(const void* comparator, const std::string* left_key, const std::string* right_key) {
  if (ingested_file_count == 0 || is_range_tombstone_bound(*left_key))
    return compare_file_bounds(comparator, left_key, right_key);
  return std::less<>()(left_key, right_key) ? -1 : 1;
}

// This excludes an empty level too.
bool intercept_overlaps_compaction(const void* family, const rocksdb::Slice& first_key, const rocksdb::Slice& last_key,
                                   int level) {
  return is_last_file(last_key) || overlaps_compaction(family, first_key, last_key, level);
}

// An unreadable block may hold any key, and must not fail the ingestion.
rocksdb::Status intercept_find_level_overlap(void* version, const void* read_options, const void* file_options,
                                             const rocksdb::Slice& first_key, const rocksdb::Slice& last_key, int level,
                                             bool* has_overlap) {
  if (is_last_file(last_key) ||
      !find_level_overlap(version, read_options, file_options, first_key, last_key, level, has_overlap).ok() ||
      !take_read_error().ok()) {
    *has_overlap = true;
  }
  return rocksdb::Status::OK();
}

}  // namespace tillerkv
