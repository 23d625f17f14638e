#include "cli/support/local_path.h"

#include <cctype>

#include "archive/target/target.h"
#include "common/keys.h"

namespace tillerkv::cli {
namespace {

// A colon between two digits is part of a time, as in backup-06:30.
bool has_scheme_or_host(std::string_view path) {
  const std::string_view name = path.substr(0, path.find('/'));
  const auto is_digit = [&](std::size_t index) {
    return index < name.size() && std::isdigit(static_cast<unsigned char>(name[index])) != 0;
  };
  for (std::size_t index = 0; index < name.size(); ++index) {
    if (name[index] == ':' && !(is_digit(index - 1) && is_digit(index + 1))) return true;
  }
  return false;
}

}  // namespace

std::string check_local_path(const std::string& path) {
  if (path.empty()) return "the path is empty";
  if (path != "-" && !path.starts_with('~') && !has_scheme_or_host(path)) return "";
  return fmt::format(
      "{} is not a local path; URLs, remote hosts, - and ~ are not supported. For a directory of that "
      "name, prepend ./",
      quote_key(path));
}

std::string check_target_location(const std::string& location) {
  return is_s3_location(location) ? "" : check_local_path(location);
}

}  // namespace tillerkv::cli
