#include "protocol/log_record.h"

#include <xxhash.h>

#include <algorithm>

#include "protocol/operations.h"
#include "protocol/record_compression.h"
#include "protocol/topology.h"

namespace tillerkv {
namespace {

constexpr std::uint64_t kFormatVersion = 2;
constexpr std::uint64_t kTruncatingAddFormatVersion = 1;
constexpr std::size_t kChecksumBytes = 8;

std::uint64_t compute_checksum(std::string_view record_bytes) {
  return XXH3_64bits(record_bytes.data() + kChecksumBytes, record_bytes.size() - kChecksumBytes);
}

void store_checksum(std::string& record_bytes) {
  const std::uint64_t checksum = compute_checksum(record_bytes);
  std::memcpy(record_bytes.data(), &checksum, kChecksumBytes);
}

// Converts a record of format 1 to the current format, without changing its size or its meaning.
void upgrade_record(std::string& record_bytes, std::size_t entries_offset) {
  record_bytes[kChecksumBytes] = kFormatVersion;
  for (ByteReader entries(std::string_view(record_bytes).substr(entries_offset)); !entries.is_at_end();) {
    entries.read_varint();
    for (ByteReader mutations(entries.read_string()); !mutations.is_at_end();) {
      char& type = record_bytes[mutations.get_remaining().data() - record_bytes.data()];
      if (type == static_cast<char>(MutationType::add)) {
        type = static_cast<char>(MutationType::truncating_add);
      }
      mutations.read_varint();
      mutations.read_string();
      mutations.read_string();
    }
  }
  store_checksum(record_bytes);
}

void append_if_inside(std::string& output, const Mutation& mutation, std::span<const KeyRange> ranges) {
  const auto range = std::ranges::upper_bound(ranges, mutation.key, std::less<>(), &KeyRange::end);
  if (range == ranges.end()) return;
  if (mutation.type == MutationType::clear_range ? range->begin < mutation.operand : range->begin <= mutation.key) {
    append_mutation(output, mutation);
  }
}

}  // namespace

LogRecordPtr LogRecord::create(const RecordHeader& header, std::string_view entries, const proto::Topology* topology) {
  auto record = std::make_shared<LogRecord>();
  record->header_ = header;
  std::string& bytes = record->bytes_;
  bytes.reserve(entries.size() + 64);
  bytes.resize(kChecksumBytes);
  for (const auto field : {kFormatVersion, header.epoch, header.index, header.last_version, header.history_time_ms}) {
    append_varint(bytes, field);
  }
  append_string(bytes, topology ? topology->SerializeAsString() : "");
  if (topology) record->topology_ = std::make_shared<proto::Topology>(*topology);
  record->entries_offset_ = bytes.size();
  bytes += entries;
  store_checksum(bytes);
  return record;
}

Result<LogRecordPtr> LogRecord::parse(std::string bytes) {
  if (is_record_compressed(bytes)) bytes = expand_record(bytes);
  ByteReader reader(bytes);
  const std::uint64_t checksum = reader.read_fixed64();
  if (!reader.is_valid() || checksum != compute_checksum(bytes)) {
    return make_error(ErrorCode::corruption, "log record of {} bytes has an invalid checksum", bytes.size());
  }
  const std::uint64_t format_version = ByteReader(reader.read_bytes(1)).read_varint();
  if (format_version != kFormatVersion && format_version != kTruncatingAddFormatVersion) {
    return make_error(ErrorCode::corruption, "log record has format version {}, expected {} or {}", format_version,
                      kTruncatingAddFormatVersion, kFormatVersion);
  }
  auto record = std::make_shared<LogRecord>();
  record->header_ = {reader.read_varint(), reader.read_varint(), reader.read_varint(), reader.read_varint()};
  if (const std::string_view topology_bytes = reader.read_string(); !topology_bytes.empty()) {
    auto topology = std::make_shared<proto::Topology>();
    if (!topology->ParseFromArray(topology_bytes.data(), static_cast<int>(topology_bytes.size())) ||
        !validate_topology(*topology)) {
      reader.invalidate();
    }
    record->topology_ = std::move(topology);
  }
  if (!reader.is_valid()) return make_error(ErrorCode::corruption, "log record has a malformed header");
  record->entries_offset_ = bytes.size() - reader.get_remaining().size();
  if (format_version == kTruncatingAddFormatVersion) upgrade_record(bytes, record->entries_offset_);
  record->bytes_ = std::move(bytes);
  return record;
}

std::string LogRecord::compress_bytes() const { return compress_record(bytes_, entries_offset_); }

LogRecordPtr LogRecord::filter_mutations(std::span<const KeyRange> ranges) const {
  return transform_mutations(
      [&](std::string& output, const Mutation& mutation) { append_if_inside(output, mutation, ranges); });
}

LogRecordPtr LogRecord::omit_user_values() const {
  return transform_mutations([](std::string& output, const Mutation& mutation) {
    const bool is_needed = mutation.type == MutationType::clear_range || mutation.key.starts_with(kSystemRowPrefix);
    append_mutation(output, {mutation.type, mutation.key, is_needed ? mutation.operand : ""});
  });
}

template <typename Appender>
LogRecordPtr LogRecord::transform_mutations(Appender&& append) const {
  // The header and the topology are unchanged, so they are neither serialized nor parsed again.
  auto record = std::make_shared<LogRecord>();
  record->header_ = header_;
  record->topology_ = topology_;
  record->entries_offset_ = entries_offset_;
  std::string& bytes = record->bytes_.assign(bytes_, 0, entries_offset_);
  std::string selected;
  visit_entries([&](Version version, std::string_view mutations) {
    selected.clear();
    visit_mutations(mutations, [&](const Mutation& mutation) { append(selected, mutation); });
    if (!selected.empty()) append_entry(bytes, version, selected);
  });
  store_checksum(bytes);
  return record;
}

}  // namespace tillerkv
