// The key space. Keys compare as unsigned bytes.
#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

namespace tillerkv {

// User keys are below kSystemKeyBegin. System rows are in [kSystemKeyBegin, kKeySpaceEnd).
inline constexpr std::string_view kSystemKeyBegin = "\xff";
inline constexpr std::string_view kKeySpaceEnd = "\xff\xff";
// Every system row that the leader writes has this prefix.
inline constexpr std::string_view kSystemRowPrefix = "\xff/";

// The keys in [begin, end).
struct KeyRange {
  std::string begin;
  std::string end;

  bool operator==(const KeyRange&) const = default;
};

// Returns the lowest key that is greater than `key`.
inline std::string get_successor_key(std::string_view key) { return std::string(key) + '\0'; }

// Returns the user keys that start with `prefix`.
inline KeyRange get_prefix_range(const std::string& prefix) {
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  if (end.empty()) return {prefix, std::string(kSystemKeyBegin)};
  end.back() = static_cast<char>(static_cast<unsigned char>(end.back()) + 1);
  return {prefix, end};
}

// Returns printable ASCII: every other byte becomes \xNN.
inline std::string escape_bytes(std::string_view bytes) {
  std::string text;
  for (const char byte : bytes) {
    if (byte >= ' ' && byte <= '~') {
      text += byte;
    } else {
      text += fmt::format("\\x{:02x}", static_cast<unsigned char>(byte));
    }
  }
  return text;
}

// Returns `key` for an error message: escaped, quoted and abbreviated.
inline std::string quote_key(std::string_view key) {
  constexpr std::size_t kMaxBytes = 80;
  return fmt::format("\"{}\"{}", escape_bytes(key.substr(0, kMaxBytes)), key.size() > kMaxBytes ? "..." : "");
}

inline std::string quote_range(const KeyRange& range) {
  return fmt::format("[{}, {})", quote_key(range.begin), quote_key(range.end));
}

}  // namespace tillerkv
