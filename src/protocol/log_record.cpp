#include "protocol/log_record.h"

#include <algorithm>

#include "protocol/record_splitter.h"
#include "protocol/topology_difference.h"

namespace tillerkv {
namespace {

constexpr std::uint64_t kPackedFormatVersion = 2;
constexpr std::uint64_t kTruncatingAddFormatVersion = 1;
constexpr std::size_t kChecksumBytes = 8;
// Precedes a TopologyDifference. No encoded Topology starts with it.
constexpr char kDifferenceMarker = '\0';

std::uint64_t compute_checksum(std::string_view record_bytes) {
  record_bytes.remove_prefix(kChecksumBytes);
  return compute_record_checksum(ByteReader(record_bytes).read_byte(), record_bytes);
}

void store_checksum(std::string& record_bytes) {
  const std::uint64_t checksum = compute_checksum(record_bytes);
  std::memcpy(record_bytes.data(), &checksum, kChecksumBytes);
}

// Converts a record of format 1 to format 2, without changing its size or its meaning.
void upgrade_record(std::string& record_bytes, std::size_t entries_offset) {
  record_bytes[kChecksumBytes] = kPackedFormatVersion;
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

// Returns the bytes that precede the topology, with capacity for `payload_bytes` more.
std::string encode_header(const RecordHeader& header, std::size_t payload_bytes) {
  std::string bytes;
  bytes.reserve(payload_bytes + 64);
  bytes.resize(kChecksumBytes);
  bytes += static_cast<char>(header.cluster_version);
  for (const auto field : {header.epoch, header.index, header.last_version, header.history_time_ms,
                           header.commit_time_ms, header.gc_state.watermark, header.gc_state.pinned_version}) {
    append_varint(bytes, field);
  }
  return bytes;
}

bool are_entries_well_formed(std::string_view entries) {
  WriteListDecoder decoder;
  bool are_writes_well_formed = true;
  const auto skip_mutation = [](const Mutation& /*mutation*/) {};
  const auto check_commit = [&](const CommitEntry& commit) {
    are_writes_well_formed &= decoder.visit_writes(commit.writes, skip_mutation);
  };
  return decode_entries(entries, check_commit, skip_mutation) && are_writes_well_formed;
}

std::string pack_entries(std::string_view entries, Version last_version) {
  constexpr std::size_t kMaxReservedBytes = 8192;
  std::string packed;
  packed.reserve(entries.size() + std::min(entries.size(), kMaxReservedBytes));
  WriteListDecoder decoder;
  std::string mutations;
  std::string system_mutations;
  for (std::string* list : {&mutations, &system_mutations}) list->reserve(std::min(entries.size(), kMaxReservedBytes));
  decode_entries(
      entries,
      [&](const CommitEntry& commit) {
        mutations.clear();
        decoder.visit_writes(commit.writes, [&](const Mutation& mutation) { append_mutation(mutations, mutation); });
        append_varint(packed, commit.version);
        append_string(packed, mutations);
      },
      [&](const Mutation& mutation) { append_mutation(system_mutations, mutation); });
  if (!system_mutations.empty()) {
    append_varint(packed, last_version);
    append_string(packed, system_mutations);
  }
  return packed;
}

std::string unpack_entries(std::string_view packed) {
  EntryWriter writer;
  for (ByteReader reader(packed); !reader.is_at_end();) {
    const Version version = reader.read_varint();
    std::string user_mutations;
    visit_mutations(reader.read_string(), [&](const Mutation& mutation) {
      if (mutation.key.starts_with(kSystemRowPrefix)) return writer.add_system_mutation(mutation);
      append_mutation(user_mutations, mutation);
    });
    if (!user_mutations.empty()) writer.add_commit({.version = version}, user_mutations);
  }
  return writer.get_bytes();
}

}  // namespace

LogRecordPtr LogRecord::create(const RecordHeader& header, std::string_view entries, const proto::Topology* topology) {
  const auto record = encode_record(header, topology ? topology->SerializeAsString() : "", entries);
  if (topology) record->topology_ = std::make_shared<proto::Topology>(*topology);
  return record;
}

LogRecordPtr LogRecord::create_difference(const RecordHeader& header, const proto::Topology& previous,
                                          const proto::Topology& next, std::string_view entries) {
  auto difference = std::make_unique<proto::TopologyDifference>(compute_difference(previous, next));
  const auto record = encode_record(header, kDifferenceMarker + difference->SerializeAsString(), entries);
  record->topology_difference_ = std::move(difference);
  return record;
}

std::shared_ptr<LogRecord> LogRecord::encode_record(const RecordHeader& header, std::string_view topology_bytes,
                                                    std::string_view entries) {
  auto record = std::make_shared<LogRecord>();
  record->header_ = header;
  std::string& bytes = record->bytes_;
  bytes = encode_header(header, entries.size());
  record->topology_offset_ = bytes.size();
  append_string(bytes, topology_bytes);
  record->entries_offset_ = bytes.size();
  bytes += entries;
  store_checksum(bytes);
  return record;
}

Result<LogRecordPtr> LogRecord::parse(std::string bytes) {
  ByteReader reader(bytes);
  const std::uint64_t checksum = reader.read_fixed64();
  if (!reader.is_valid() || checksum != compute_checksum(bytes)) {
    return make_error(ErrorCode::corruption, "log record of {} bytes has an invalid checksum", bytes.size());
  }
  const ClusterVersion format_version = reader.read_byte();
  if (format_version < kTruncatingAddFormatVersion || format_version > get_max_cluster_version()) {
    return make_error(ErrorCode::corruption, "log record has format version {}, expected {} to {}", format_version,
                      kTruncatingAddFormatVersion, get_max_cluster_version());
  }
  auto record = std::make_shared<LogRecord>();
  record->header_ = {reader.read_varint(), reader.read_varint(), reader.read_varint(), reader.read_varint()};
  record->has_packed_entries_ = format_version <= kPackedFormatVersion;
  if (!record->has_packed_entries_) {
    record->header_.commit_time_ms = reader.read_varint();
    record->header_.gc_state = {reader.read_varint(), reader.read_varint()};
    record->header_.cluster_version = format_version;
  }
  record->topology_offset_ = bytes.size() - reader.get_remaining().size();
  if (!record->parse_topology(reader.read_string())) reader.invalidate();
  if (!reader.is_valid()) return make_error(ErrorCode::corruption, "log record has a malformed header");
  if (!record->has_packed_entries_ && !are_entries_well_formed(reader.get_remaining())) {
    return make_error(ErrorCode::corruption, "log record {} has malformed entries", record->header_.index);
  }
  record->entries_offset_ = bytes.size() - reader.get_remaining().size();
  if (format_version == kTruncatingAddFormatVersion) upgrade_record(bytes, record->entries_offset_);
  record->bytes_ = std::move(bytes);
  return record;
}

bool LogRecord::parse_topology(std::string_view bytes) {
  if (bytes.empty()) return true;
  if (bytes.front() == kDifferenceMarker) {
    topology_difference_ = std::make_unique<proto::TopologyDifference>();
    return topology_difference_->ParseFromArray(bytes.data() + 1, static_cast<int>(bytes.size()) - 1);
  }
  const auto topology = std::make_shared<proto::Topology>();
  topology_ = topology;
  return topology->ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) && validate_topology(*topology);
}

Result<TopologyPtr> LogRecord::apply_topology(const TopologyPtr& previous) const {
  if (topology_difference_) return apply_difference(previous, *topology_difference_);
  return topology_ ? topology_ : previous;
}

const proto::ImportJob* LogRecord::find_publication() const {
  if (!changes_topology()) return nullptr;
  const auto& jobs = topology_ ? topology_->imports() : topology_difference_->changes().imports();
  const auto job = std::ranges::find(jobs, header_.index, &proto::ImportJob::publication_index);
  return job == jobs.end() ? nullptr : &*job;
}

std::string_view LogRecord::convert_entries() const {
  const std::lock_guard lock(conversion_mutex_);
  if (!converted_entries_) {
    converted_entries_ = has_packed_entries_ ? unpack_entries(get_stored_entries())
                                             : pack_entries(get_stored_entries(), header_.last_version);
  }
  return *converted_entries_;
}

std::string LogRecord::encode_with_entries(std::string_view entries) const {
  const std::size_t topology_bytes = entries_offset_ - topology_offset_;
  std::string bytes = encode_header(header_, topology_bytes + entries.size());
  bytes.append(bytes_, topology_offset_, topology_bytes).append(entries);
  store_checksum(bytes);
  return bytes;
}

LogRecordPtr LogRecord::filter_mutations(std::span<const KeyRange> ranges) const {
  const RecordFilter filter{.ranges = std::vector(ranges.begin(), ranges.end())};
  RecordSplitter splitter({&filter});
  const std::vector<RecordSplitter::Part>& parts = splitter.split_entries(get_entries(), /*is_selected=*/{true});
  return parse(encode_with_entries(parts.empty() ? "" : parts.front().entries)).value();
}

}  // namespace tillerkv
