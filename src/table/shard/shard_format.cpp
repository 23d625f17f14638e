#include "table/shard/shard_format.h"

#include "protocol/cluster_version.h"
#include "protocol/operations.h"
#include "protocol/rows.h"

namespace tillerkv {
namespace {

// Covers the position and the rows.
constexpr std::uint64_t kFormatVersion = 1;
constexpr std::string_view kTopologyKey = "\xff\xff/topology";
constexpr std::string_view kAvailableKey = "\xff\xff/available";
constexpr std::string_view kPastKey = "\xff\xff/past";
constexpr std::string_view kDistrustedKey = "\xff\xff/distrusted";
static_assert(kTopologyKey > kKeySpaceEnd && kAvailableKey > kKeySpaceEnd && kPastKey > kKeySpaceEnd);

Result<std::optional<std::string>> find_row(RowStore& store, std::string_view key, Version version) {
  proto::ReadRequest request;
  append_string(*request.mutable_keys(), key);
  proto::ReadReply reply;
  // After a restart the GC watermark may be above the durable position, and no row is newer than that position.
  RETURN_IF_ERROR(store.read_rows(request, std::max(version, store.get_gc_watermark()), reply));
  ByteReader values(reply.values());
  return std::optional<std::string>(read_optional_value(values));
}

Result<std::string> read_row(RowStore& store, std::string_view key, Version version) {
  Result<std::optional<std::string>> row = find_row(store, key, version);
  RETURN_IF_ERROR(row);
  std::optional<std::string>& value = *row;
  if (!value) return make_error(ErrorCode::corruption, "row {} is absent at version {}", quote_key(key), version);
  return std::move(*value);
}

}  // namespace

std::string encode_position(const ShardPosition& position) {
  std::string metadata;
  for (const std::uint64_t field : {kFormatVersion, position.point.version, position.point.epoch, position.point.index,
                                    position.history_time_ms, position.copy_sequence}) {
    append_varint(metadata, field);
  }
  if (position.needs_scrub && !position.refill_replay) {
    if (position.gc_watermark) append_varint(metadata, *position.gc_watermark);
    return metadata;
  }
  append_varint(metadata, position.gc_watermark.value_or(0));
  append_varint(metadata, position.needs_scrub ? 0 : 1);
  if (position.needs_scrub && position.refill_replay) {
    append_string(metadata, position.refill_replay->range.begin);
    append_string(metadata, position.refill_replay->range.end);
    append_varint(metadata, position.refill_replay->index);
  }
  return metadata;
}

Result<ShardPosition> decode_position(std::string_view metadata) {
  if (metadata.empty()) return ShardPosition{};
  ByteReader reader(metadata);
  if (const std::uint64_t format_version = reader.read_varint(); format_version != kFormatVersion) {
    return make_error(ErrorCode::invalid_argument, "shard metadata has format version {}, expected {}", format_version,
                      kFormatVersion);
  }
  ShardPosition position{
      {reader.read_varint(), reader.read_varint(), reader.read_varint()}, reader.read_varint(), reader.read_varint()};
  if (!reader.is_at_end()) position.gc_watermark = reader.read_varint();
  position.needs_scrub = reader.is_at_end() || reader.read_varint() == 0;
  if (position.needs_scrub && !reader.is_at_end()) {
    position.refill_replay = {{std::string(reader.read_string()), std::string(reader.read_string())},
                              reader.read_varint()};
  }
  if (!reader.is_valid()) return make_error(ErrorCode::corruption, "shard metadata is truncated");
  return position;
}

void append_topology_row(std::string& mutations, const proto::Topology& topology) {
  append_mutation(mutations, {MutationType::set, kTopologyKey, topology.SerializeAsString()});
}

void append_range_rows(std::string& mutations, const ShardLayout& layout) {
  append_mutation(mutations, {MutationType::set, kAvailableKey, layout.available.encode_ranges()});
  append_mutation(mutations, {MutationType::set, kPastKey, layout.past.encode_ranges()});
  append_mutation(mutations, {MutationType::set, kDistrustedKey, layout.distrusted.encode_ranges()});
}

Result<ShardLayout> read_layout(RowStore& store, const ShardPosition& position) {
  if (position.point.index == 0) return ShardLayout{};
  Result<std::string> topology_bytes = read_row(store, kTopologyKey, position.point.version);
  RETURN_IF_ERROR(topology_bytes);
  auto topology = std::make_shared<proto::Topology>();
  const bool is_topology_parsed = topology->ParseFromString(*topology_bytes);
  // An error would pass for damage, and the rows would be erased.
  if (is_topology_parsed) require_cluster_version(*topology, "the row store");
  Result<std::string> available_bytes = read_row(store, kAvailableKey, position.point.version);
  RETURN_IF_ERROR(available_bytes);
  const Result<std::optional<std::string>> past_row = find_row(store, kPastKey, position.point.version);
  RETURN_IF_ERROR(past_row);
  const std::optional<std::string>& past_bytes = *past_row;
  std::optional<PastRanges> past =
      past_bytes ? PastRanges::decode_ranges(*past_bytes) : PastRanges(position.point.version);
  std::optional<AvailableRanges> available = AvailableRanges::decode_ranges(*available_bytes);
  const Result<std::optional<std::string>> distrusted_row = find_row(store, kDistrustedKey, position.point.version);
  RETURN_IF_ERROR(distrusted_row);
  std::optional<AvailableRanges> distrusted = AvailableRanges::decode_ranges(distrusted_row->value_or(""));
  if (!available || !distrusted || !past || !is_topology_parsed || !validate_topology(*topology)) {
    return make_error(ErrorCode::corruption, "the stored topology or a list of ranges is malformed");
  }
  return ShardLayout{std::move(topology), std::move(*available), std::move(*past), std::move(*distrusted)};
}

}  // namespace tillerkv
