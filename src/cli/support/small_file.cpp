#include "cli/support/small_file.h"

#include <fstream>

#include "runtime/descriptor.h"

namespace tillerkv::cli {

Result<std::string> read_small_file(const std::string& path) {
  constexpr std::size_t kMaxFileBytes = std::size_t{1} << 20;
  std::string content(kMaxFileBytes + 1, '\0');
  std::ifstream file(path, std::ios::binary);
  if (!file || file.read(content.data(), std::ssize(content)).bad()) {
    return make_error(ErrorCode::invalid_argument, "cannot read {}: {}", path, describe_errno());
  }
  if (!file.eof()) return make_error(ErrorCode::invalid_argument, "{} is larger than {} bytes", path, kMaxFileBytes);
  return content.substr(0, file.gcount());
}

}  // namespace tillerkv::cli
