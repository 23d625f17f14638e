#include "table/log/storage/block_buffer.h"

#include "common/logging.h"

namespace tillerkv {
namespace {

// One read of a whole segment would fill the device's queue, and delay the syncs of every process that shares it.
constexpr std::size_t kMaxReadBlocks = count_blocks(1 << 20);
// With more failed blocks than this, the disk has failed, and not some of its sectors.
constexpr std::size_t kMaxUnreadableBlocks = 64;
constexpr int kRetryCount = 3;
// Independent errors of any rate pass one round with a probability of at most 1/4.
constexpr int kConfirmationRoundCount = 20;

}  // namespace

Result<BlockBuffer> BlockBuffer::read_blocks(File& file, std::uint64_t first_block, std::size_t block_count) {
  BlockBuffer buffer(block_count);
  const auto get_part = [&](std::size_t block, std::size_t count) {
    return buffer.get_span().subspan(block * kBlockBytes, count * kBlockBytes);
  };
  Error last_error;
  const auto read_part = [&](std::size_t block, std::size_t count) {
    const auto read_bytes = file.read_at((first_block + block) * kBlockBytes, get_part(block, count));
    if (!read_bytes) last_error = read_bytes.error();
    if (read_bytes && *read_bytes < count * kBlockBytes) buffer.block_count_ = block + *read_bytes / kBlockBytes;
    return read_bytes.has_value();
  };

  std::vector<std::size_t>& failed_blocks = buffer.unreadable_blocks_;
  for (std::size_t first = 0; first < buffer.block_count_; first += kMaxReadBlocks) {
    const std::size_t count = std::min(kMaxReadBlocks, buffer.block_count_ - first);
    if (read_part(first, count)) continue;
    for (std::size_t block = first; block < std::min(first + count, buffer.block_count_); ++block) {
      if (!read_part(block, 1)) failed_blocks.push_back(block);
      if (failed_blocks.size() > kMaxUnreadableBlocks) return std::unexpected(last_error);
    }
  }
  for (int retry = 0; retry < kRetryCount; ++retry) {
    std::erase_if(failed_blocks,
                  [&](std::size_t block) { return block >= buffer.block_count_ || read_part(block, 1); });
  }
  if (failed_blocks.empty()) return buffer;

  // The errors are those of sectors only if the first failed block, at which the valid content ends, keeps failing
  // between successful reads of another block. Their number varies, so that periodic errors do not pass either.
  std::size_t readable_block = 0;
  while (std::ranges::binary_search(failed_blocks, readable_block)) ++readable_block;
  // A read of one block has no other, and may cover its whole file.
  const bool has_one_block = buffer.block_count_ == 1;
  if (readable_block >= buffer.block_count_ && !has_one_block) return std::unexpected(last_error);
  for (int round = 0; round < kConfirmationRoundCount; ++round) {
    if (read_part(failed_blocks.front(), 1)) return std::unexpected(last_error);
    for (int count = 0; count <= round && !has_one_block; ++count) {
      if (!read_part(readable_block, 1)) return std::unexpected(last_error);
    }
  }
  LOG_ERROR("{} blocks are unreadable, the first at offset {}: {}", failed_blocks.size(),
            (first_block + failed_blocks.front()) * kBlockBytes, last_error.message);
  for (const std::size_t block : failed_blocks) {
    if (block < buffer.block_count_) std::ranges::fill(get_part(block, 1), '\0');
  }
  return buffer;
}

}  // namespace tillerkv
