#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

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

  // Returns up to `block_count` blocks from `first_block`: fewer only at the end of the file.
  static Result<BlockBuffer> read_blocks(File& file, std::uint64_t first_block, std::size_t block_count) {
    BlockBuffer buffer(block_count);
    // One read of a whole segment would fill the device's queue, and delay the syncs of every process that shares it.
    constexpr std::size_t kMaxReadBytes = std::size_t{1} << 20;
    std::size_t total_bytes = 0;
    for (std::span<char> rest = buffer.get_span(); !rest.empty();) {
      const std::span<char> part = rest.first(std::min(rest.size(), kMaxReadBytes));
      auto read_bytes = file.read_at(first_block * kBlockBytes + total_bytes, part);
      RETURN_IF_ERROR(read_bytes);
      total_bytes += *read_bytes;
      if (*read_bytes < part.size()) break;
      rest = rest.subspan(part.size());
    }
    buffer.block_count_ = total_bytes / kBlockBytes;
    return buffer;
  }

  static Result<BlockBuffer> read_file(File& file) {
    auto file_bytes = file.get_size();
    RETURN_IF_ERROR(file_bytes);
    return read_blocks(file, 0, *file_bytes / kBlockBytes);
  }

  std::size_t get_block_count() const { return block_count_; }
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
};

}  // namespace tillerkv
