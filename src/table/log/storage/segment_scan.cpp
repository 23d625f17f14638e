#include "table/log/storage/segment_scan.h"

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// An append starts only after the previous one is durable. A block of a later append therefore proves that the frame
// at `frame_block` had been synced.
bool has_later_append(const BlockBuffer& content, std::uint64_t frame_block, std::uint64_t generation) {
  for (std::uint64_t block = frame_block; block < content.get_block_count(); ++block) {
    const auto header = decode_block(content.get_blocks(block, 1), block);
    if (!header || header->generation < generation) continue;
    if (header->generation > generation || block - header->index_in_frame != frame_block) return true;
    count_probe("log_torn_frame_block");
  }
  return false;
}

// A synced frame with an unreadable block must not pass for a torn one.
bool may_be_unreadable_frame(const BlockBuffer& content, std::uint64_t frame_block, std::uint64_t generation) {
  const std::span unreadable_blocks = content.get_unreadable_blocks();
  const auto block = std::ranges::lower_bound(unreadable_blocks, frame_block);
  if (block == unreadable_blocks.end()) return false;
  if (*block == frame_block) return true;
  const auto header = decode_block(content.get_blocks(frame_block, 1), frame_block);
  return header && header->generation == generation && *block < frame_block + header->frame_block_count;
}

}  // namespace

SegmentScan scan_segment(const BlockBuffer& content, const SegmentInfo& info,
                         std::optional<std::uint64_t> tail_generation,
                         const std::function<void(DecodedFrame&)>& visit_frame) {
  SegmentScan scan;
  std::uint64_t previous_generation = info.first_generation;
  while (scan.end_block < info.end_block || tail_generation) {
    auto frame = decode_frame(content, scan.end_block);
    if (!frame || frame->header.generation < previous_generation) break;
    if (scan.end_block >= info.end_block && frame->header.generation != tail_generation) break;
    previous_generation = frame->header.generation;
    scan.last_frame_block = scan.end_block;
    scan.end_block += frame->header.frame_block_count;
    visit_frame(*frame);
  }
  scan.is_damaged = scan.end_block < info.end_block ||
                    (tail_generation && (content.get_block_count() < info.allocated_blocks ||
                                         has_later_append(content, scan.end_block, *tail_generation) ||
                                         may_be_unreadable_frame(content, scan.end_block, *tail_generation)));
  return scan;
}

}  // namespace tillerkv
