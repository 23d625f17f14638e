// The packed lists of a read. Keys are consecutive strings (append_string); a row is two strings, key then value.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/bytes.h"

namespace tillerkv {

inline constexpr std::size_t kMaxKeysPerRead = 1024;
inline constexpr std::size_t kMaxRangesPerRead = 64;
// A reply ends with the first value or row that takes it past this size.
inline constexpr std::size_t kReadReplyBytes = std::size_t{1} << 20;

// Appends varint 0 for an absent value, otherwise varint (size + 1) and the bytes.
inline void append_optional_value(std::string& output, std::optional<std::string_view> value) {
  append_varint(output, value ? value->size() + 1 : 0);
  if (value) output += *value;
}

inline std::optional<std::string_view> read_optional_value(ByteReader& reader) {
  const std::uint64_t tag = reader.read_varint();
  if (tag == 0) return std::nullopt;
  return reader.read_bytes(tag - 1);
}

inline void append_row(std::string& output, std::string_view key, std::string_view value) {
  append_string(output, key);
  append_string(output, value);
}

}  // namespace tillerkv
