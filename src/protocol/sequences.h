// The sequences of a client ID. Callers and sessions number their commits in disjoint ranges, so that one sequence
// never stands for two commits. See journal/sequences.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/result.h"

namespace tillerkv {

// Caller-owned sequences, and those of generated client IDs, are 1 to kMaxCallerSequence.
inline constexpr std::uint64_t kMaxCallerSequence = (std::uint64_t{1} << 63) - 1;
// Sessions assign kSessionSequenceBase + 1 to kMaxSessionSequence.
inline constexpr std::uint64_t kSessionSequenceBase = std::uint64_t{1} << 63;
inline constexpr std::uint64_t kMaxSessionSequence = kSessionSequenceBase + (std::uint64_t{1} << 62);
// A session stays less than this far above the highest of its sequences that it knows the leader has recorded.
inline constexpr std::uint64_t kSessionSequenceGap = 1'000'000;

// Followed by a client ID, the key of its client row, which holds its session and its newest outcomes.
inline constexpr std::string_view kClientRecordPrefix = "\xff/c/";
// Begins the client IDs of tombstones, which no request may name.
inline constexpr std::string_view kReservedClientIdPrefix = "\377\377deleted/";
// Followed by a client ID, the key of a row that holds its newest generation, and the owner lease of that session if it
// has one. Unlike the client row, it changes only with these, and any client may read and watch it.
inline constexpr std::string_view kGenerationRowPrefix = "\xff/g/";

inline std::string encode_generation_row(std::uint64_t generation, std::uint64_t lease_id = 0) {
  constexpr std::uint64_t kFormatVersion = 1;
  std::string row;
  append_varint(row, kFormatVersion);
  append_varint(row, generation);
  if (lease_id != 0) append_varint(row, lease_id);
  return row;
}

// Returns 0 if the session has no owner lease, or `generation_row` is empty.
inline std::uint64_t decode_owner_id(std::string_view generation_row) {
  ByteReader reader(generation_row);
  reader.read_varint();
  reader.read_varint();
  return reader.read_varint();
}

constexpr bool is_session_sequence(std::uint64_t sequence) { return sequence > kSessionSequenceBase; }

// Returns the end of the sequences that belong to a session whose highest recorded one is `recorded_sequence`. The next
// session starts after it. It is rounded up, so that the session and the leader nearly always compute the same value.
constexpr std::uint64_t compute_session_end(std::uint64_t recorded_sequence) {
  return kSessionSequenceBase +
         ((recorded_sequence - kSessionSequenceBase) / kSessionSequenceGap + 2) * kSessionSequenceGap;
}

// Accepts the sequences of both ranges.
inline Result<void> validate_sequence(std::uint64_t sequence) {
  if (is_session_sequence(sequence) ? sequence <= kMaxSessionSequence
                                    : sequence >= 1 && sequence <= kMaxCallerSequence) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument, "sequence {} is outside 1 to {}, and no session has assigned it",
                    sequence, kMaxCallerSequence);
}

}  // namespace tillerkv
