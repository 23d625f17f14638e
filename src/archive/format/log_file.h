// A log file is a sorted file with three sections: the mutations by key and version, the commits by version, and the
// versions by time. The keys of the last two are above the key space.
#pragma once

#include "archive/format/sorted_file.h"
#include "protocol/operations.h"

namespace tillerkv {

inline constexpr std::string_view kCommitSectionPrefix = "\xff\xff/c";
inline constexpr std::string_view kTimeSectionPrefix = "\xff\xff/t";
inline constexpr std::string_view kLogFileKeyEnd = "\xff\xff\xff";

inline std::string make_section_key(std::string_view prefix, std::uint64_t number) {
  std::string key(prefix);
  append_fixed64(key, std::byteswap(number));
  return key;
}

// Returns the keys of a section from `number` on.
inline KeyRange make_section_range(std::string_view prefix, std::uint64_t number) {
  return {make_section_key(prefix, number), get_successor_key(make_section_key(prefix, UINT64_MAX))};
}

// Orders all mutations as the cluster applied them.
struct MutationPosition {
  Version version = 0;
  std::uint64_t index = 0;

  auto operator<=>(const MutationPosition&) const = default;
};

struct LoggedMutation {
  MutationPosition position;
  Mutation mutation{};

  // The operand of a clear_range is the `end` of its entry instead.
  void append_value(std::string& output) const;
  static std::optional<LoggedMutation> decode_entry(const SortedEntry& entry);
};

struct LoggedCommit {
  Version version = 0;
  Version batch_first_version = 0;
  std::uint64_t time_ms = 0;
  bool is_import = false;
  bool ends_batch = false;
  std::string_view client_id;
  std::string_view annotation;
  std::string_view write_keys;  // WriteList::keys.

  void append_value(std::string& output) const;
  static std::optional<LoggedCommit> decode_entry(const SortedEntry& entry);
};

}  // namespace tillerkv
