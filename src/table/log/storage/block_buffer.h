#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "runtime/file_system.h"

namespace tillerkv {

// Returns the number of blocks that hold `bytes`.
constexpr std::uint64_t count_blocks(std::uint64_t bytes) { return (bytes + kBlockBytes - 1) / kBlockBytes; }

// Uninitialized memory that is aligned for direct I/O.
class BlockBuffer {
 public:
  explicit BlockBuffer(std::size_t block_count)
      : blocks_(std::make_unique_for_overwrite<Block[]>(block_count)), block_count_(block_count) {}

  // Returns up to `block_count` blocks from `first_block`: fewer only at the end of the file. Failed reads are
  // repeated. A few blocks that stay unreadable are filled with zeros, so that they are handled like other damage.
  static Result<BlockBuffer> read_blocks(File& file, std::uint64_t first_block, std::size_t block_count);

  static Result<BlockBuffer> read_file(File& file) {
    auto file_bytes = file.get_size();
    RETURN_IF_ERROR(file_bytes);
    return read_blocks(file, 0, *file_bytes / kBlockBytes);
  }

  std::size_t get_block_count() const { return block_count_; }
  // Ascending indexes in this buffer.
  std::span<const std::size_t> get_unreadable_blocks() const { return unreadable_blocks_; }
  std::span<char> get_span() { return {reinterpret_cast<char*>(blocks_.get()), block_count_ * kBlockBytes}; }
  std::string_view get_bytes() const { return get_blocks(0, block_count_); }
  std::string_view get_blocks(std::size_t first_block, std::size_t block_count) const {
    return {reinterpret_cast<const char*>(blocks_.get() + first_block), block_count * kBlockBytes};
  }

 private:
  struct alignas(kBlockBytes) Block {
    char bytes[kBlockBytes];
  };

  std::unique_ptr<Block[]> blocks_;
  std::size_t block_count_;
  std::vector<std::size_t> unreadable_blocks_;
};

}  // namespace tillerkv
