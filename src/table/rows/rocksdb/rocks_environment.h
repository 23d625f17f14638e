// Debian builds RocksDB with assertions, and one of them aborts the process when RocksDB uses a file again after a
// failed write, which its table builder and its info log both do. These two objects keep such failures from it.
#pragma once

#include <rocksdb/env.h>

#include <memory>

namespace tillerkv {

// Its files report the first failed write from every later Sync and Close, and discard the writes in between.
// It refuses to delete a database's current manifest, which RocksDB 7.8.3 tries after a failure to replace that file.
rocksdb::Env* get_rocks_environment();
// Writes RocksDB's errors to the server's log, instead of a file in the database.
std::shared_ptr<rocksdb::Logger> create_rocks_logger();

// While it exists, the environment refuses this thread's deletions of table files. The next open deletes unused ones.
class TableDeletionGuard {
 public:
  TableDeletionGuard();
  TableDeletionGuard(const TableDeletionGuard&) = delete;
  TableDeletionGuard& operator=(const TableDeletionGuard&) = delete;
  ~TableDeletionGuard();
};

}  // namespace tillerkv
