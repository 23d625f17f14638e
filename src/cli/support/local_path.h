#pragma once

#include <string>

namespace tillerkv::cli {

// A CLI11 validator for a directory that a command may create. Returns an error message if `path` is empty or has the
// syntax of something else than a local path (a URL, `host:path`, `-`, an unexpanded `~`), otherwise an empty string.
std::string check_local_path(const std::string& path);
// The same for the location of a backup, which may also be s3://BUCKET/PREFIX.
std::string check_target_location(const std::string& location);

}  // namespace tillerkv::cli
