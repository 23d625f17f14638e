// The JSON form of a tuple key; see docs/cli.md.
#pragma once

#include <string>
#include <string_view>

#include "cli/support/output.h"

namespace tillerkv::cli {

// Returns the packed key.
Result<std::string> parse_tuple_json(std::string_view text);
// Returns null unless parse_tuple_json of the result yields `key`.
Json format_tuple_json(std::string_view key);

}  // namespace tillerkv::cli
