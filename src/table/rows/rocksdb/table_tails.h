// The store cannot open without the state record and the owner's rows, which are the last entries of their tables. So
// each such table has a copy of its tail: those entries, its filter, index and other metadata. See rows_directory.h.
#pragma once

#include <set>

#include "table/rows/rocksdb/rocks_support.h"

namespace tillerkv {

// Precedes the table number in the name of a copy.
inline constexpr std::string_view kTailPrefix = "TAIL-";
// Precedes the number of a table that is kept although the manifest does not list it.
inline constexpr std::string_view kUnlistedPrefix = "UNLISTED-";

// Not thread-safe.
class TailWriter {
 public:
  // Copies the tails of the new tables of `database`, and deletes the copies for tables that it no longer has. A copy
  // is redundant and has a checksum, so it needs no sync, and a failure is harmless. The next open repeats the attempt.
  void update_copies(rocksdb::DB& database);

 private:
  std::optional<std::set<std::filesystem::path>> copy_paths_;
};

// Restores the tail of each table of the closed database in `directory` that needs it, and creates an empty file for
// any other missing table. Blocks that are still missing fail their reads. Returns out_of_space if a tail does not fit.
Result<void> restore_table_tails(rocksdb::Options options, const std::filesystem::path& directory);
// Restores the tail of `table` if it differs from its copy. Fails if the table has local rows and no valid copy.
Result<void> restore_damaged_tail(const rocksdb::LiveFileMetaData& table);
// Reads each restored table of `database` that has not yet proved intact. Returns the first error.
Result<void> verify_restored_tables(rocksdb::DB& database);

// Reads the rows from kKeySpaceEnd on, and returns their size.
Result<std::uint64_t> read_local_rows(RocksLayer::IteratorFactory create_iterator);

}  // namespace tillerkv
