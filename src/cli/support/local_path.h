#pragma once

#include <string>

namespace tillerkv::cli {

// A CLI11 validator for a directory that a command may create. Returns an error message if `path` is empty or has the
// syntax of something else than a local path (a URL, `host:path`, `-`, an unexpanded `~`), otherwise an empty string.
std::string check_local_path(const std::string& path);

}  // namespace tillerkv::cli
