// A summary lists the records of a closed segment without their entries, so that recovery need not read the segment.
// It is only a cache: recovery scans a segment whose summary is absent or invalid.
//
// A segment gets a summary once all its records are committed and 128 MiB of newer records follow it. A restart reads
// the summary, about 45 bytes for each record, instead of the segment. A summary is named after the segment's first
// generation. It holds a checksum of the rest (8 bytes), then:
//
//   Field                                       Encoding
//   -----                                       --------
//   Format version: 1                           Varint
//   The checksum in the segment's last block    Varint
//   The highest commit point in the segment:    Varints
//   version, epoch and index
//   For each record: its offset in the          Two varints and a string
//   payloads, its size, and the record without
//   its entries, or whole if it changes the
//   topology
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "table/log/storage/frame_format.h"

namespace tillerkv {

struct SegmentSummary {
  // The checksum in the segment's last block. It covers that block's index, generation and write count, and so ties the
  // summary to one use of the file.
  std::uint64_t last_block_checksum = 0;
  CommitPoint commit_point;  // The highest in the segment's frames.
  // In the order of writing. Only those that change the topology have entries.
  std::vector<LogRecordPtr> records;
  std::vector<RecordLocation> locations;
};

class SummaryBuilder {
 public:
  // `blocks` are those of the frame, which stores `records` at `locations`.
  void add_frame(std::string_view blocks, std::span<const LogRecordPtr> records,
                 std::span<const RecordLocation> locations, const CommitPoint& commit_point);
  // 0 before the first frame.
  std::uint64_t get_highest_index() const { return highest_index_; }
  std::string encode_summary() const;

 private:
  std::uint64_t last_block_checksum_ = 0;
  CommitPoint commit_point_;
  std::uint64_t highest_index_ = 0;
  std::string encoded_records_;
};

// Returns nothing unless `bytes` are a complete summary with at least one record.
std::optional<SegmentSummary> decode_summary(std::string_view bytes);

}  // namespace tillerkv
