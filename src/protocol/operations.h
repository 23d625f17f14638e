// The packed lists of a transaction: its mutations and its read ranges.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>

#include "common/bytes.h"

namespace tillerkv {

// The numbers are part of the wire and log formats.
enum class MutationType : std::uint8_t {
  set = 0,          // `operand` is the value.
  clear = 1,        // `operand` is empty.
  clear_range = 2,  // Clears [key, operand).
  add = 3,          // `operand` is a little-endian int64.
  // The last 4 bytes of `key` are a little-endian offset into the rest of it. The leader removes them, overwrites
  // 8 bytes at that offset with the big-endian commit version, and logs a `set`.
  set_versionstamped_key = 4,
  // The `add` of log record format 1, which drops the bytes after the eighth. No client may send it.
  truncating_add = 5,
  set_max = 6,  // `operand` is a little-endian int64.
  set_min = 7,
};
inline constexpr MutationType kLastMutationType = MutationType::set_min;

struct Mutation {
  MutationType type;
  std::string_view key;
  std::string_view operand;
};

inline void append_mutation(std::string& output, const Mutation& mutation) {
  append_bytes(output, 1 + count_string_bytes(mutation.key) + count_string_bytes(mutation.operand), [&](char* target) {
    *target = static_cast<char>(mutation.type);
    return write_string(write_string(target + 1, mutation.key), mutation.operand);
  });
}

// Calls `visit(const Mutation&)` in order of application. Returns false at the first malformed entry.
template <typename Visitor>
bool visit_mutations(std::string_view mutations, Visitor&& visit) {
  ByteReader reader(mutations);
  while (!reader.is_at_end()) {
    const std::uint64_t type = reader.read_varint();
    const std::string_view key = reader.read_string();
    const std::string_view operand = reader.read_string();
    if (!reader.is_valid() || type > static_cast<std::uint64_t>(kLastMutationType)) return false;
    visit(Mutation{static_cast<MutationType>(type), key, operand});
  }
  return true;
}

// Whether the new value is computed from the old one and an integer operand.
inline bool is_atomic(MutationType type) {
  return type == MutationType::add || type == MutationType::truncating_add || type == MutationType::set_max ||
         type == MutationType::set_min;
}

// Returns the value after an atomic mutation of its first 8 bytes. An absent `value` takes the operand, a shorter one
// is padded with zeros, and a sum wraps.
inline std::string apply_atomic(std::optional<std::string_view> value, MutationType type, std::string_view operand) {
  std::string result(operand);
  result.resize(sizeof(std::int64_t));
  if (!value) return result;
  std::int64_t old_number = 0;
  value->remove_prefix(value->copy(reinterpret_cast<char*>(&old_number), sizeof(old_number)));
  const auto number = static_cast<std::int64_t>(ByteReader(result).read_fixed64());
  result.clear();
  append_fixed64(result, type == MutationType::set_max   ? std::max(old_number, number)
                         : type == MutationType::set_min ? std::min(old_number, number)
                                                         : static_cast<std::uint64_t>(old_number) + number);
  if (type != MutationType::truncating_add) result += *value;
  return result;
}

inline std::string apply_add(std::string_view value, std::string_view operand) {
  return apply_atomic(value, MutationType::add, operand);
}

// The keys in [begin, end), or the single key `begin` if `end` is empty.
struct ReadRange {
  std::string_view begin;
  std::string_view end;
};

inline void append_read_range(std::string& output, const ReadRange& range) {
  append_bytes(output, count_string_bytes(range.begin) + count_string_bytes(range.end),
               [&](char* target) { return write_string(write_string(target, range.begin), range.end); });
}

// Calls `visit(const ReadRange&)` for each range. Returns false at the first malformed entry.
template <typename Visitor>
bool visit_read_ranges(std::string_view ranges, Visitor&& visit) {
  ByteReader reader(ranges);
  while (!reader.is_at_end()) {
    const std::string_view begin = reader.read_string();
    const std::string_view end = reader.read_string();
    if (!reader.is_valid()) return false;
    visit(ReadRange{begin, end});
  }
  return true;
}

}  // namespace tillerkv
