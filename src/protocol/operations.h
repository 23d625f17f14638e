// The packed lists of a transaction: its mutations and its read ranges.
#pragma once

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
};

struct Mutation {
  MutationType type;
  std::string_view key;
  std::string_view operand;
};

inline void append_mutation(std::string& output, const Mutation& mutation) {
  output += static_cast<char>(mutation.type);
  append_string(output, mutation.key);
  append_string(output, mutation.operand);
}

// Calls `visit(const Mutation&)` in order of application. Returns false at the first malformed entry.
template <typename Visitor>
bool visit_mutations(std::string_view mutations, Visitor&& visit) {
  ByteReader reader(mutations);
  while (!reader.is_at_end()) {
    const std::uint64_t type = reader.read_varint();
    const std::string_view key = reader.read_string();
    const std::string_view operand = reader.read_string();
    if (!reader.is_valid() || type > static_cast<std::uint64_t>(MutationType::truncating_add)) return false;
    visit(Mutation{static_cast<MutationType>(type), key, operand});
  }
  return true;
}

inline bool is_add(MutationType type) { return type == MutationType::add || type == MutationType::truncating_add; }

// Returns the value after an `add` to its first 8 bytes. A shorter `value` is padded with zeros, and overflow wraps.
inline std::string apply_add(std::string_view value, std::string_view operand, MutationType type = MutationType::add) {
  std::uint64_t sum = 0;
  value.remove_prefix(value.copy(reinterpret_cast<char*>(&sum), sizeof(sum)));
  std::string result;
  append_fixed64(result, sum + ByteReader(operand).read_fixed64());
  if (type == MutationType::add) result += value;
  return result;
}

// The keys in [begin, end), or the single key `begin` if `end` is empty.
struct ReadRange {
  std::string_view begin;
  std::string_view end;
};

inline void append_read_range(std::string& output, const ReadRange& range) {
  append_string(output, range.begin);
  append_string(output, range.end);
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
