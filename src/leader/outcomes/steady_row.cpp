#include "leader/outcomes/steady_row.h"

#include "leader/outcomes/client_record.h"

namespace tillerkv {
namespace {

// Returns what `reader` has read since it had the remaining bytes `start`.
std::string_view get_read_bytes(std::string_view start, const ByteReader& reader) {
  return {start.data(), start.size() - reader.get_remaining().size()};
}

char* write_bytes(char* target, std::string_view bytes) { return target + bytes.copy(target, bytes.size()); }

}  // namespace

[[gnu::always_inline]] inline bool SteadyRow::read_session(ByteReader& reader, const RequestView& request) {
  const std::uint64_t generation = reader.read_varint();
  reader.read_fixed64();  // The token.
  base_ = kSessionSequenceBase;
  first_sequence_ = base_ + reader.read_varint();
  return generation == request.generation && first_sequence_ > base_ && request.sequence >= first_sequence_ &&
         request.sequence < kMaxSessionSequence;
}

[[gnu::always_inline]] inline bool SteadyRow::read_outcome_set(ByteReader& reader, const RequestView& request) {
  const std::uint64_t header = reader.read_varint();
  const std::string_view start = reader.get_remaining();
  watermark_ = base_ + reader.read_varint();
  std::uint64_t last_discarded = watermark_;
  if (header % 2 != 0) {
    const std::uint64_t last_overflow = base_ + std::max({reader.read_varint(), reader.read_varint()});
    for (std::uint64_t count = reader.read_varint(); count > 0 && reader.is_valid(); --count) {
      last_run_first_ = last_discarded + reader.read_varint();
      extension_ = get_read_bytes(start, reader);
      last_discarded = last_run_first_ + reader.read_varint();
    }
    if (last_run_first_ == 0 || last_overflow > last_discarded) return false;
  }
  const std::uint64_t outcome_count = header / 2;
  // In zigzag encoding, an even number is twice the distance of the last committed sequence above last_discarded.
  const std::uint64_t last_committed = reader.read_varint();
  if (outcome_count > 1 || (last_committed % 2 == 0 && last_committed / 2 > outcome_count)) return false;
  const std::uint64_t last_decided = last_discarded + outcome_count;
  if (outcome_count == 1) {
    if (watermark_ + reader.read_varint() != last_decided) return false;
    const std::uint64_t code = reader.read_varint();
    if (code != 0 && code != std::to_underlying(ErrorCode::conflict)) return false;
    reader.read_varint();                 // The version.
    if (code != 0) reader.read_varint();  // The hash of the conflicting range.
    reader.read_fixed64();                // The hash of the mutations.
  }
  const bool acknowledges_all = request.delivered_last == 0 ? outcome_count == 0
                                                            : request.delivered_last == last_decided &&
                                                                  request.delivered_first >= last_run_first_ &&
                                                                  request.delivered_first <= last_discarded + 1;
  return acknowledges_all && request.sequence == last_decided + 1;
}

bool SteadyRow::read_row(std::string_view row, const RequestView& request) {
  ByteReader reader(row);
  if (row.size() > kMaxBytes || reader.read_byte() != kClientRowFormatVersion) return false;
  const std::uint64_t flags = reader.read_byte();
  if (request.generation == 0) {
    if (flags != client_row::kCallerOutcomesFlag || request.sequence > kMaxCallerSequence) return false;
    head_ = get_read_bytes(row, reader);
  } else {
    if ((flags & ~client_row::kOwnerFlag) != client_row::kSessionFlag || !read_session(reader, request)) return false;
    head_ = get_read_bytes(row, reader);
    recorded_sequence_ = first_sequence_ + reader.read_varint();
    if (request.sequence > recorded_sequence_ + 1) return false;
  }
  if (!read_outcome_set(reader, request)) return false;
  owner_ = reader.get_remaining();
  if ((flags & client_row::kOwnerFlag) != 0) {
    lease_id_ = reader.read_varint();
    reader.read_varint();  // The version of the last change of owner.
  }
  return reader.is_valid() && reader.is_at_end();
}

std::string_view SteadyRow::encode_row(const RequestView& request, Version version, Buffer& buffer) const {
  const std::uint64_t last_discarded = request.sequence - 1;
  char* end = write_bytes(buffer.data(), head_);
  if (base_ != 0) end = write_varint(end, std::max(recorded_sequence_, request.sequence) - first_sequence_);
  // One outcome, after the extension if there is one.
  *end++ = last_run_first_ == 0 ? 2 : 3;
  end = last_run_first_ == 0 ? write_varint(end, last_discarded - base_)
                             : write_varint(write_bytes(end, extension_), last_discarded - last_run_first_);
  *end++ = 2;  // The last committed sequence directly follows last_discarded.
  end = write_varint(end, request.sequence - (last_run_first_ == 0 ? last_discarded : watermark_));
  *end++ = 0;  // No error code.
  end = write_varint(end, 2 * version);
  std::memcpy(end, &request.mutation_hash, sizeof(request.mutation_hash));
  return {buffer.data(), write_bytes(end + sizeof(request.mutation_hash), owner_)};
}

}  // namespace tillerkv
