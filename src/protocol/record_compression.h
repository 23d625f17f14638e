// The encoding of a log record on the leader's link: each key without the prefix that it shares with the previous one,
// and each version as a difference. Values are copied. See docs/wire-format.md and journal/leader-link.md.
#pragma once

#include <string>
#include <string_view>

namespace tillerkv {

// Returns an empty string unless the result is shorter than `record` and expands to exactly its bytes.
std::string compress_record(std::string_view record, std::size_t entries_offset);
bool is_record_compressed(std::string_view bytes);
// Returns an empty string if `bytes` is malformed. The caller verifies the checksum of the result.
std::string expand_record(std::string_view bytes);

}  // namespace tillerkv
