#include "table/rows/rocksdb/key_parity.h"

#include <bit>
#include <deque>

#include "common/bytes.h"

namespace tillerkv {
namespace {

constexpr const char* kPropertyName = "tillerkv.key_parity.1";
// A power of two, like each smaller parity. Only the longest keys need it.
constexpr std::size_t kMaxParityBytes = std::size_t{128} << 10;
// The parity covers the consecutive blocks that one sector can span, and at least this many.
constexpr std::uint64_t kSectorBytes = 4096;
constexpr std::size_t kMinCoveredBlockCount = 3;
// An iterator cannot return the keys beside a damaged block, and the next one is encoded relative to them.
constexpr std::size_t kNeighborKeyCount = 3;
// The part of the key stream on each side of the damage that RecoveredKeys includes.
constexpr std::size_t kMarginBytes = std::size_t{64} << 10;

void append_stream_key(std::string& stream, std::string_view previous_key, std::string_view key) {
  const std::size_t shared_size = std::ranges::mismatch(previous_key, key).in2 - key.begin();
  append_bytes(stream, 2 * kMaxVarintBytes + key.size(),
               [&](char* target) { return write_string(write_varint(target, shared_size), key.substr(shared_size)); });
}

// `stream` starts at a multiple of the size of `parity`.
void add_to_parity(std::string& parity, std::string_view stream) {
  for (; !stream.empty(); stream.remove_prefix(std::min(stream.size(), parity.size()))) {
    std::ranges::transform(parity, stream, parity.begin(), std::bit_xor<char>());
  }
}

// `stream` starts at a multiple of kMaxParityBytes.
std::uint64_t extend_checksum(std::uint64_t checksum, std::string_view stream) {
  for (; !stream.empty(); stream.remove_prefix(std::min(stream.size(), kMaxParityBytes))) {
    checksum = XXH3_64bits_withSeed(stream.data(), std::min(stream.size(), kMaxParityBytes), checksum);
  }
  return checksum;
}

class KeyParityCollector final : public rocksdb::TablePropertiesCollector {
 public:
  const char* Name() const override { return kPropertyName; }
  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

  // `file_size` changes at the start of each block.
  rocksdb::Status AddUserKey(const rocksdb::Slice& user_key, const rocksdb::Slice& /*value*/, rocksdb::EntryType type,
                             rocksdb::SequenceNumber /*sequence*/, std::uint64_t file_size) override {
    const std::string_view key = user_key.ToStringView();
    if (type == rocksdb::kEntryRangeDeletion || key >= kRowKeyLimit || key == deleted_key_) return {};
    if (stream_bytes_ != 0 && key == previous_key_) return {};
    if (type != rocksdb::kEntryPut && type != rocksdb::kEntryMerge) {
      deleted_key_ = key;
      return {};
    }
    if (file_size != covered_blocks_.back().file_offset) start_block(file_size);
    const std::size_t old_size = pending_.size();
    append_stream_key(pending_, previous_key_, key);
    previous_key_ = key;
    stream_bytes_ += pending_.size() - old_size;
    max_key_bytes_ = std::max(max_key_bytes_, pending_.size() - old_size);
    max_covered_bytes_ = std::max(max_covered_bytes_, stream_bytes_ - covered_blocks_.front().stream_offset);
    if (pending_.size() >= kMaxParityBytes) consume_bytes(pending_.size() / kMaxParityBytes * kMaxParityBytes);
    return {};
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    consume_bytes(pending_.size());
    const std::size_t needed_bytes = std::min(stream_bytes_, max_covered_bytes_ + kNeighborKeyCount * max_key_bytes_);
    std::string folded_parity(std::min(kMaxParityBytes, std::bit_ceil(needed_bytes)), '\0');
    add_to_parity(folded_parity, parity_);
    std::string& property = (*properties)[kPropertyName];
    append_varint(property, stream_bytes_);
    append_fixed64(property, checksum_);
    property += folded_parity;
    return {};
  }

 private:
  struct BlockStart {
    std::uint64_t file_offset = 0;
    std::size_t stream_offset = 0;
  };

  void start_block(std::uint64_t file_offset) {
    covered_blocks_.push_back({file_offset, stream_bytes_});
    while (covered_blocks_.size() > kMinCoveredBlockCount &&
           covered_blocks_[1].file_offset + kSectorBytes <= file_offset) {
      covered_blocks_.pop_front();
    }
  }

  void consume_bytes(std::size_t byte_count) {
    const std::string_view bytes = std::string_view(pending_).substr(0, byte_count);
    add_to_parity(parity_, bytes);
    checksum_ = extend_checksum(checksum_, bytes);
    pending_.erase(0, byte_count);
  }

  std::string previous_key_;
  std::optional<std::string> deleted_key_;  // The last key whose newest entry is a deletion.
  std::string pending_;                     // The end of the stream, which parity_ and checksum_ lack.
  std::string parity_ = std::string(kMaxParityBytes, '\0');
  std::uint64_t checksum_ = 0;
  std::size_t stream_bytes_ = 0;
  std::deque<BlockStart> covered_blocks_ = {BlockStart{}};  // The newest blocks.
  std::size_t max_covered_bytes_ = 0;
  std::size_t max_key_bytes_ = 0;
};

class KeyParityCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  const char* Name() const override { return kPropertyName; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new KeyParityCollector();
  }
};

// Visits the keys from one end of the table up to its first damaged block.
Result<void> visit_readable_keys(const RowLayer& rows, bool is_reverse,
                                 absl::FunctionRef<void(std::string_view key)> visit_key) {
  const Scan scan{"", kRowKeyLimit, is_reverse, kNewestVersion};
  const auto cursor = rows.create_cursor(scan);
  Result<void> result = cursor->seek_key(is_reverse ? scan.end : scan.begin);
  for (const LayerCursor::Position& position = cursor->get_position(); result && !position.is_at_end;) {
    if (position.is_suspended) {
      result = cursor->seek_key(is_reverse ? get_successor_key(position.key) : std::string(position.key));
    } else {
      visit_key(position.key);
      result = cursor->advance_key();
    }
  }
  if (result) return make_error(ErrorCode::unavailable, "the table has no damaged block");
  return result.error().code == ErrorCode::corruption ? Result<void>() : result;
}

// Returns the keys that start between the offsets `begin` and `end` of the valid `stream`.
RecoveredKeys decode_keys(std::string_view stream, std::size_t begin, std::size_t end) {
  RecoveredKeys recovered{{"", std::string(kRowKeyLimit)}};
  std::string key;
  for (ByteReader reader(stream); !reader.is_at_end();) {
    const std::size_t offset = stream.size() - reader.get_remaining().size();
    key.resize(reader.read_varint());
    key += reader.read_string();
    if (offset >= end) {
      recovered.range.end = key;
      break;
    }
    offset < begin ? void(recovered.range.begin = get_successor_key(key)) : recovered.keys.push_back(key);
  }
  return recovered;
}

}  // namespace

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> create_key_parity_collector_factory() {
  return std::make_shared<KeyParityCollectorFactory>();
}

Result<RecoveredKeys> recover_table_keys(const RowLayer& rows, const rocksdb::TableProperties& properties) {
  const auto property = properties.user_collected_properties.find(kPropertyName);
  if (property == properties.user_collected_properties.end()) {
    return make_error(ErrorCode::corruption, "the table has no key parity");
  }
  ByteReader reader(property->second);
  const std::size_t stream_bytes = reader.read_varint();
  const std::uint64_t checksum = reader.read_fixed64();
  std::string parity(reader.get_remaining());

  std::string stream;
  std::string previous_key;
  RETURN_IF_ERROR(visit_readable_keys(rows, /*is_reverse=*/false, [&](std::string_view key) {
    append_stream_key(stream, previous_key, key);
    previous_key = key;
  }));
  const std::size_t gap_begin = std::min(stream.size(), stream_bytes);
  std::size_t gap_end = stream_bytes;
  stream.resize(stream_bytes);
  std::optional<std::string> next_key;
  std::string entry;
  RETURN_IF_ERROR(visit_readable_keys(rows, /*is_reverse=*/true, [&](std::string_view key) {
    entry.clear();
    if (next_key) append_stream_key(entry, key, *next_key);
    if (entry.size() <= gap_end - gap_begin) stream.replace(gap_end -= entry.size(), entry.size(), entry);
    next_key = key;
  }));
  if (parity.empty() || gap_end - gap_begin > parity.size()) {
    return make_error(ErrorCode::corruption, "the damage spans {} bytes of keys, and their parity has {}",
                      gap_end - gap_begin, parity.size());
  }
  add_to_parity(parity, stream);
  for (std::size_t offset = gap_begin; offset < gap_end; ++offset) stream[offset] = parity[offset % parity.size()];
  if (extend_checksum(0, stream) != checksum) {
    return make_error(ErrorCode::corruption, "the recovered keys do not match their checksum");
  }
  return decode_keys(stream, gap_begin - std::min(gap_begin, kMarginBytes), gap_end + kMarginBytes);
}

}  // namespace tillerkv
