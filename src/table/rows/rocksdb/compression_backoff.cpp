// RocksDB runs LZ4 on every block, and discards the result unless it saves an eighth. For encrypted or already
// compressed values that is a seventh of the CPU time of flushes and compactions. The linker routes the call through
// this file, which skips most blocks during a sequence of such failures. See journal/row-compression.md.
#include <lz4.h>

#include <cstdint>

namespace tillerkv {
namespace {

// After this many consecutive failures, only one block in this many is tried, until one succeeds.
constexpr std::uint64_t kRetryInterval = 16;

// One thread writes a whole table. Skipped blocks count too.
thread_local std::uint64_t failure_count = 0;

}  // namespace

// NOLINTBEGIN(misc-use-internal-linkage)
decltype(LZ4_compress_fast_continue) compress_block asm("__real_" LZ4_COMPRESS_BLOCK);
decltype(LZ4_compress_fast_continue) intercept_compress_block asm("__wrap_" LZ4_COMPRESS_BLOCK);
// NOLINTEND(misc-use-internal-linkage)

// After a result of 0, RocksDB stores the block uncompressed.
int intercept_compress_block(LZ4_stream_t* stream, const char* input, char* output, int input_bytes,
                             int output_capacity, int acceleration) {
  const bool should_try = failure_count < kRetryInterval || failure_count % kRetryInterval == 0;
  const int bytes = should_try ? compress_block(stream, input, output, input_bytes, output_capacity, acceleration) : 0;
  failure_count = bytes > 0 && bytes < input_bytes - input_bytes / 8 ? 0 : failure_count + 1;
  return bytes;
}

}  // namespace tillerkv
