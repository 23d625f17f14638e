#include "table/log/storage/segment_summary.h"

#include <xxhash.h>

#include "common/bytes.h"

namespace tillerkv {
namespace {

constexpr std::uint64_t kFormatVersion = 1;

}  // namespace

void SummaryBuilder::add_frame(std::string_view blocks, std::span<const LogRecordPtr> records,
                               std::span<const RecordLocation> locations, const CommitPoint& commit_point) {
  last_block_checksum_ = ByteReader(blocks.substr(blocks.size() - kBlockBytes)).read_fixed64();
  commit_point_.advance_to(commit_point);
  for (std::size_t index = 0; index < records.size(); ++index) {
    const LogRecord& record = *records[index];
    highest_index_ = std::max(highest_index_, record.get_header().index);
    append_varint(encoded_records_, locations[index].offset);
    append_varint(encoded_records_, locations[index].size);
    append_string(encoded_records_, record.changes_topology() ? record.get_bytes() : record.encode_with_entries(""));
  }
}

std::string SummaryBuilder::encode_summary() const {
  std::string body;
  for (const std::uint64_t field :
       {kFormatVersion, last_block_checksum_, commit_point_.version, commit_point_.epoch, commit_point_.index}) {
    append_varint(body, field);
  }
  body += encoded_records_;
  std::string bytes;
  append_fixed64(bytes, XXH3_64bits(body.data(), body.size()));
  return bytes + body;
}

std::optional<SegmentSummary> decode_summary(std::string_view bytes) {
  ByteReader reader(bytes);
  const std::uint64_t checksum = reader.read_fixed64();
  const std::string_view body = reader.get_remaining();
  if (checksum != XXH3_64bits(body.data(), body.size()) || reader.read_varint() != kFormatVersion) return std::nullopt;
  SegmentSummary summary{
      .last_block_checksum = reader.read_varint(),
      .commit_point = {.version = reader.read_varint(), .epoch = reader.read_varint(), .index = reader.read_varint()}};
  while (!reader.is_at_end()) {
    summary.locations.push_back({.offset = reader.read_varint(), .size = reader.read_varint()});
    Result<LogRecordPtr> record = LogRecord::parse(std::string(reader.read_string()));
    if (!record) return std::nullopt;
    summary.records.push_back(std::move(*record));
  }
  if (summary.records.empty()) return std::nullopt;
  return summary;
}

}  // namespace tillerkv
