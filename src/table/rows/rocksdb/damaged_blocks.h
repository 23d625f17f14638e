// Confines a failed checksum to the keys of its block. RocksDB can neither skip a block nor compact a table with a
// damaged one, so the block is overwritten in place with a valid empty one. See journal/range-repair.md.
#pragma once

#include "table/rows/rocksdb/rocks_support.h"
#include "table/rows/row_store.h"

namespace tillerkv {

// The functions read the files, and use no cache. They are thread-safe.
std::vector<RowFile> list_table_files(rocksdb::DB& database, const KeyRange& range);
// Returns the name of the table that is a link to the file with the block that the message of `damage` names.
std::optional<std::string> find_linked_table(rocksdb::DB& database, const Error& damage);
// Verifies all checksums of table `name`, unless `database` no longer has it.
Result<void> verify_table_file(rocksdb::DB& database, const std::string& name);

// Examines the table that the message of `damage` names, after restoring its tail if that is damaged.
// Returns ranges that cover the keys of its damaged blocks, or an error if the table has other damage.
// The result is empty if the table is gone: a compaction succeeds in spite of a damaged filter.
Result<FileDamage> locate_damaged_blocks(rocksdb::DB& database, const Error& damage);
// Empties the damaged blocks of the table. Fails at one whose keys are outside the ranges of `damage`.
Result<void> empty_damaged_blocks(rocksdb::DB& database, const FileDamage& damage);

}  // namespace tillerkv
