// The two files of a flushed write buffer, and staged files.
//
// Row entries:
//
//   Key            Value
//   ---            -----
//   The row's key  varint version, then the row's value. An ingested row has version 0. A cleared key or range is a
//                  RocksDB deletion. A delta is a merge operand (tillerkv.Add.1): varint version, then the sum as 8
//                  little-endian bytes
//   ff ff ff       The state record: varints format version, generation, highest version, estimated deleted bytes,
//                  number of ingestions and their highest version, then the shard's metadata
//
// Version entries hold overwritten versions, tombstones and deltas. They are ordered by key, then by descending version
// (comparator `tillerkv.VersionGroup.1`):
//
//   Key                                         Value
//   ---                                         -----
//   The row's key, then the group's oldest      About 2 KiB of pairs (varint version, optional value), newest first. A
//   version as 8 little-endian bytes            delta has, in place of the value: varint 2^27, varint distance to the
//                                               version of its first add, and the sum of the adds since then as 8
//                                               little-endian bytes
//   ff ff ff, then 8 zero bytes                 Disjoint cleared ranges: string begin, string end, varint version of
//                                               the first clear_range
//
// Version 3 lacks ingestions and their two fields, and version 2 also deltas. The next flush makes either version 4. A
// store with another format version is refused with `invalid_argument` and left in place.
#pragma once

#include <rocksdb/sst_file_reader.h>

#include "table/rows/buffer/write_buffer.h"
#include "table/rows/rocksdb/range_deletions.h"
#include "table/rows/rocksdb/rocks_support.h"

namespace tillerkv {

// An empty table property of the rows file that starts a generation, even without a row. Releases before 0.4.0 omit it.
inline constexpr const char* kStartsGenerationProperty = "tillerkv.starts_generation";

// The value of kReservedKey.
struct StateRecord {
  bool operator==(const StateRecord&) const = default;

  std::uint64_t generation = 0;
  Version version = 0;
  std::uint64_t deleted_bytes = 0;
  std::string metadata;
  std::uint64_t ingestion_count = 0;
  Version ingested_version = 0;
};

std::string encode_state_record(const StateRecord& record);
// `path` is for the error message.
Result<StateRecord> decode_state_record(std::string_view bytes, const std::filesystem::path& path);
// Returns the default record for a new database.
Result<StateRecord> read_state_record(rocksdb::DB& database);

// Returns the value that a delta of `key` applies to, or nullopt if the rows file should hold the delta.
using BaseReader = std::function<std::optional<std::string>(std::string_view key)>;

// Writes and syncs the newest version of each key, for RocksDB to ingest above `older_rows`. Returns the file's size.
Result<std::uint64_t> write_rows_file(const rocksdb::Options& rows_options, const std::filesystem::path& path,
                                      KeyNodes nodes, const RangeDeletions& deletions, const RowLayer& older_rows,
                                      std::string_view state_record, bool starts_generation,
                                      const BaseReader& read_base = nullptr);

// Writes and syncs the rows file of an empty buffer. Returns the file's size.
Result<std::uint64_t> write_state_file(const rocksdb::Options& rows_options, const std::filesystem::path& path,
                                       std::string_view state_record);

// Writes and syncs what an iterator over the rows file does not return: overwritten versions, tombstones, deltas and
// cleared ranges. Returns the size of the file.
Result<std::uint64_t> write_versions_file(const rocksdb::Options& rows_options, const std::filesystem::path& path,
                                          KeyNodes nodes, const ClearedRanges& cleared_ranges);

// Writes and syncs `rows`, which `file` describes. The file hides all older rows between its first and last key.
Result<void> write_staged_file(const rocksdb::Options& rows_options, const std::filesystem::path& path,
                               const StagedFile& file, std::string_view rows);

Result<std::unique_ptr<RowLayer>> open_rows_file(const rocksdb::Options& rows_options,
                                                 const std::filesystem::path& path, Version ingested_version = 0);
Result<std::unique_ptr<RowLayer>> open_versions_file(const rocksdb::Options& rows_options,
                                                     const std::filesystem::path& path);

}  // namespace tillerkv
