// JSON values as text for a terminal.
#pragma once

#include <initializer_list>
#include <string>

#include "cli/support/output.h"

namespace tillerkv::cli {

std::string format_cell(const Json& value);
// Returns aligned columns for `fields` of the objects in `rows`, below a heading. Empty if there are no rows.
std::string format_columns(const Json& rows, std::initializer_list<std::string> fields);

}  // namespace tillerkv::cli
