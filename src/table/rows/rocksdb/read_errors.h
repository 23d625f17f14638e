// A RocksDB 7.8.3 iterator can drop a read error and continue without the rest of that sorted run. The linker therefore
// routes the two functions that report such errors through this module. See journal/library-assumptions.md.
#pragma once

#include <rocksdb/status.h>

namespace tillerkv {

// Returns the first failure to open a table or to read a block on this thread since the previous call.
rocksdb::Status take_read_error();

}  // namespace tillerkv
