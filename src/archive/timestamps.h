// Unix times in milliseconds.
#pragma once

#include <string>

#include "common/result.h"

namespace tillerkv {

// Accepts RFC 3339, such as 2027-01-09T14:02:00Z or 2027-01-09T15:02:00.25+01:00, from 1970 on. Rounds down.
Result<std::uint64_t> parse_time(const std::string& text);
// Returns RFC 3339 in UTC.
std::string format_time(std::uint64_t time_ms);

}  // namespace tillerkv
