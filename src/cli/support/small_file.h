#pragma once

#include <string>

#include "common/result.h"

namespace tillerkv::cli {

// Returns the content of a file of at most 1 MiB. Any failure is invalid_argument, because the user named the file.
Result<std::string> read_small_file(const std::string& path);

}  // namespace tillerkv::cli
