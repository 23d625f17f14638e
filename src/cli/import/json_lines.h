// Parses the rows that `tillerkv scan --json` prints.
#pragma once

#include <string>
#include <vector>

#include "common/keys.h"
#include "common/result.h"

namespace tillerkv::cli {

// What a backslash means in a key or a value, after JSON's own escapes are decoded.
enum class StringFormat : std::uint8_t {
  by_line,  // `escaped` in a line with snapshot_version, which `scan` has written. In another it is an error.
  literal,
  escaped,  // See decode_text.
};

// Consecutive whole lines of one file.
struct LineBlock {
  std::string_view path;
  std::uint64_t first_line_number = 1;
  std::string text;
};

struct ParsedRun {
  std::string rows;  // Packed, in key order.
  Version max_snapshot_version = 0;
  Version max_estimated_version = 0;  // A bound of the versions in the keys of the lines without that field.
};

// Fails with invalid_argument, and names the file and the line,
// if a line is malformed, exceeds a limit, repeats a key or has one outside `range`.
Result<ParsedRun> parse_sorted_run(std::vector<LineBlock> blocks, const KeyRange& range, StringFormat format);

}  // namespace tillerkv::cli
