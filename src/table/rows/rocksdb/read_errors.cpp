#include "table/rows/rocksdb/read_errors.h"

#include <rocksdb/io_status.h>

#include <cstdint>
#include <utility>

namespace tillerkv {
namespace {

thread_local rocksdb::Status first_read_error;

void record_status(const rocksdb::Status& status) {
  if (!status.ok() && first_read_error.ok()) first_read_error = status;
}

}  // namespace

rocksdb::Status take_read_error() { return std::exchange(first_read_error, {}); }

// CMakeLists.txt defines the symbol names. If RocksDB loses one, linking fails, or for the last one a unit test.
// NOLINTBEGIN(misc-use-internal-linkage)
rocksdb::IOStatus read_block(void* fetcher) asm("__real_" ROCKSDB_READ_BLOCK);
rocksdb::IOStatus intercept_read_block(void* fetcher) asm("__wrap_" ROCKSDB_READ_BLOCK);
void* create_error_iterator(const rocksdb::Status& status, void* arena) asm("__real_" ROCKSDB_ERROR_ITERATOR);
void* intercept_error_iterator(const rocksdb::Status& status, void* arena) asm("__wrap_" ROCKSDB_ERROR_ITERATOR);
void reject_hash_index(void* index, const char* data, std::uint16_t size,
                       std::uint16_t* map_offset) asm("__wrap_" ROCKSDB_HASH_INDEX);
// NOLINTEND(misc-use-internal-linkage)

rocksdb::IOStatus intercept_read_block(void* fetcher) {
  rocksdb::IOStatus status = read_block(fetcher);
  record_status(status);
  return status;
}

void* intercept_error_iterator(const rocksdb::Status& status, void* arena) {
  record_status(status);
  return create_error_iterator(status, arena);
}

// No row file has a hash index. RocksDB parses a properties block before it verifies the checksum, and aborts if damage
// makes the block claim one. With this offset, it reports the block as corrupt.
void reject_hash_index(void* /*index*/, const char* /*data*/, std::uint16_t /*size*/, std::uint16_t* map_offset) {
  *map_offset = 0;
}

}  // namespace tillerkv
