#pragma once

#include <string>

#include "common/result.h"

namespace tillerkv {

// Returns the content of a file of at most 1 MiB. Any failure is invalid_argument, because the user named the file.
Result<std::string> read_small_file(const std::string& path);
// Atomically and durably sets the content of the file `name` in `directory`.
Result<void> replace_file(const std::string& directory, const std::string& name, std::string_view content);

}  // namespace tillerkv
