#include "table/log/storage/frame_format.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>

namespace tillerkv {
namespace {

using RecordSize = std::uint32_t;

static_assert(sizeof(BlockHeader) == 32);
static_assert(sizeof(CommitPoint) == 24);

std::uint64_t compute_checksum(std::string_view block, std::uint64_t block_index) {
  block.remove_prefix(sizeof(BlockHeader::checksum));
  return XXH3_64bits_withSeed(block.data(), block.size(), block_index);
}

// Calls `visit(offset in the blocks, offset in the range, size)` for each contiguous part of a payload range.
template <typename Visitor>
void visit_payload_parts(std::uint64_t offset, std::uint64_t size, Visitor&& visit) {
  for (std::uint64_t visited_bytes = 0; visited_bytes < size;) {
    const std::uint64_t block_index = (offset + visited_bytes) / kBlockPayloadBytes;
    const std::uint64_t offset_in_payload = (offset + visited_bytes) % kBlockPayloadBytes;
    const std::uint64_t part_bytes = std::min(size - visited_bytes, kBlockPayloadBytes - offset_in_payload);
    visit(block_index * kBlockBytes + sizeof(BlockHeader) + offset_in_payload, visited_bytes, part_bytes);
    visited_bytes += part_bytes;
  }
}

void write_payload(BlockBuffer& blocks, std::uint64_t offset, const void* source, std::size_t size) {
  visit_payload_parts(offset, size, [&](std::uint64_t target_offset, std::uint64_t source_offset, std::size_t bytes) {
    std::memcpy(&blocks.get_span()[target_offset], static_cast<const char*>(source) + source_offset, bytes);
  });
}

void read_payload(const BlockBuffer& blocks, std::uint64_t offset, void* target, std::size_t size) {
  visit_payload_parts(offset, size, [&](std::uint64_t source_offset, std::uint64_t target_offset, std::size_t bytes) {
    std::memcpy(static_cast<char*>(target) + target_offset, &blocks.get_bytes()[source_offset], bytes);
  });
}

// Returns the header of the first block if all blocks of its frame are valid.
std::optional<BlockHeader> validate_frame(const BlockBuffer& segment, std::uint64_t first_block) {
  if (first_block >= segment.get_block_count()) return std::nullopt;
  const auto first = decode_block(segment.get_blocks(first_block, 1), first_block);
  if (!first || first->index_in_frame != 0 || first->frame_block_count > segment.get_block_count() - first_block) {
    return std::nullopt;
  }
  for (std::uint32_t index = 1; index < first->frame_block_count; ++index) {
    const auto header = decode_block(segment.get_blocks(first_block + index, 1), first_block + index);
    if (!header || header->generation != first->generation || header->index_in_frame != index) return std::nullopt;
  }
  return first;
}

}  // namespace

std::size_t count_frame_blocks(std::span<const LogRecordPtr> records, const CommitPoint& commit_point) {
  std::size_t payload_bytes = commit_point.index == 0 ? 0 : sizeof(RecordSize) + sizeof(commit_point);
  for (const LogRecordPtr& record : records) payload_bytes += sizeof(RecordSize) + record->get_bytes().size();
  return RecordLocation{.size = payload_bytes}.get_end_block();
}

EncodedFrame encode_frame(std::span<const LogRecordPtr> records, const CommitPoint& commit_point,
                          std::uint64_t first_block, std::uint64_t generation, std::uint64_t write_count) {
  const auto block_count = static_cast<std::uint32_t>(count_frame_blocks(records, commit_point));
  EncodedFrame frame{BlockBuffer(block_count)};
  std::ranges::fill(frame.blocks.get_span().last(kBlockBytes), '\0');
  frame.locations.reserve(records.size());
  std::uint64_t offset = 0;
  for (const LogRecordPtr& record : records) {
    const auto size = static_cast<RecordSize>(record->get_bytes().size());
    write_payload(frame.blocks, offset, &size, sizeof(size));
    offset += sizeof(size);
    write_payload(frame.blocks, offset, record->get_bytes().data(), size);
    frame.locations.push_back({first_block * kBlockPayloadBytes + offset, size});
    offset += size;
  }
  if (commit_point.index != 0) {
    const RecordSize terminator = 0;
    write_payload(frame.blocks, offset, &terminator, sizeof(terminator));
    write_payload(frame.blocks, offset + sizeof(terminator), &commit_point, sizeof(commit_point));
  }
  for (std::uint32_t index = 0; index < block_count; ++index) {
    char* const block = &frame.blocks.get_span()[index * kBlockBytes];
    const BlockHeader header{0, generation, write_count, index, block_count};
    std::memcpy(block, &header, sizeof(header));
    const std::uint64_t checksum = compute_checksum({block, kBlockBytes}, first_block + index);
    std::memcpy(block, &checksum, sizeof(checksum));
  }
  return frame;
}

std::optional<BlockHeader> decode_block(std::string_view block, std::uint64_t block_index) {
  BlockHeader header;
  std::memcpy(&header, block.data(), sizeof(header));
  if (header.index_in_frame >= header.frame_block_count || header.index_in_frame > block_index ||
      header.checksum != compute_checksum(block, block_index)) {
    return std::nullopt;
  }
  return header;
}

std::optional<DecodedFrame> decode_frame(const BlockBuffer& segment, std::uint64_t first_block) {
  const auto header = validate_frame(segment, first_block);
  if (!header) return std::nullopt;
  DecodedFrame frame{*header};
  const std::uint64_t end_offset = (first_block + header->frame_block_count) * kBlockPayloadBytes;
  for (std::uint64_t offset = first_block * kBlockPayloadBytes; offset + sizeof(RecordSize) <= end_offset;) {
    RecordSize size = 0;
    read_payload(segment, offset, &size, sizeof(size));
    offset += sizeof(size);
    if (size == 0) {
      if (offset + sizeof(CommitPoint) <= end_offset) {
        read_payload(segment, offset, &frame.commit_point, sizeof(CommitPoint));
      }
      break;
    }
    if (size > end_offset - offset) return std::nullopt;
    auto record = decode_record(segment, 0, {offset, size});
    if (!record) return std::nullopt;
    frame.records.push_back(std::move(*record));
    frame.locations.push_back({offset, size});
    offset += size;
  }
  if (frame.records.empty()) return std::nullopt;
  return frame;
}

Result<LogRecordPtr> decode_record(const BlockBuffer& blocks, std::uint64_t first_block, RecordLocation location) {
  if (location.get_end_block() - first_block > blocks.get_block_count()) {
    return make_error(ErrorCode::corruption, "the file ends before block {}", location.get_end_block());
  }
  std::string bytes(location.size, '\0');
  read_payload(blocks, location.offset - first_block * kBlockPayloadBytes, bytes.data(), bytes.size());
  return LogRecord::parse(std::move(bytes));
}

}  // namespace tillerkv
