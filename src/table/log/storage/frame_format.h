// The content of a segment file. One append writes one frame of whole blocks.
// Every block starts with a header, so that the bytes of a record are never interpreted as a header.
//
// A block has 4,096 bytes: a little-endian BlockHeader, and the payload.
//
// The payloads of a frame, concatenated, hold each record as a 4-byte length and its bytes. A zero length and the
// replica's commit point (version, epoch and index, 8 bytes each) may follow; the rest is zeros. Because every block
// starts with a header, no user value can be taken for one. Blocks from an earlier use of the file have a lower
// generation.
//
// A frame whose first index is not above the last stored one replaces the records from that index on. A frame that
// leaves a gap replaces all records.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/log_record.h"
#include "table/log/storage/block_buffer.h"

namespace tillerkv {

struct BlockHeader {
  std::uint64_t checksum = 0;    // Of the rest of the block, seeded with the block's index in the file.
  std::uint64_t generation = 0;  // Of the manifest that was current during the write.
  std::uint64_t write_count = 0;
  std::uint32_t index_in_frame = 0;
  std::uint32_t frame_block_count = 0;
};

inline constexpr std::size_t kBlockPayloadBytes = kBlockBytes - sizeof(BlockHeader);

// The position of a record in the concatenated payloads of all blocks of its segment.
struct RecordLocation {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;

  std::uint64_t get_first_block() const { return offset / kBlockPayloadBytes; }
  std::uint64_t get_end_block() const { return (offset + size + kBlockPayloadBytes - 1) / kBlockPayloadBytes; }
};

struct EncodedFrame {
  BlockBuffer blocks;
  std::vector<RecordLocation> locations;
};

struct DecodedFrame {
  BlockHeader header;
  std::vector<LogRecordPtr> records;
  std::vector<RecordLocation> locations;
  CommitPoint commit_point;  // Its index is 0 if the frame has none.
};

std::size_t count_frame_blocks(std::span<const LogRecordPtr> records, const CommitPoint& commit_point);
// Returns the frame that stores `records`, and `commit_point` unless its index is 0, from `first_block` of a segment.
EncodedFrame encode_frame(std::span<const LogRecordPtr> records, const CommitPoint& commit_point,
                          std::uint64_t first_block, std::uint64_t generation, std::uint64_t write_count);

// Returns the header of `block`, which was read from `block_index`, if its checksum is valid.
std::optional<BlockHeader> decode_block(std::string_view block, std::uint64_t block_index);
// Returns the frame at `first_block` of the whole file `segment`, if it is complete and has at least one record.
std::optional<DecodedFrame> decode_frame(const BlockBuffer& segment, std::uint64_t first_block);
// Returns the record at `location`. `blocks` were read from `first_block`. Checks only the record's own checksum.
Result<LogRecordPtr> decode_record(const BlockBuffer& blocks, std::uint64_t first_block, RecordLocation location);

}  // namespace tillerkv
