#include "runtime/small_file.h"

#include <fstream>

#include "runtime/descriptor.h"
#include "runtime/posix_file_system.h"

namespace tillerkv {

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

Result<void> replace_file(const std::string& directory, const std::string& name, std::string_view content) {
  PosixFileSystem file_system;
  const std::string path = directory + "/" + name;
  const std::string temporary_path = path + ".tmp";
  RETURN_IF_ERROR(file_system.remove_file(temporary_path));
  auto file = file_system.open_file(temporary_path, /*is_direct=*/false);
  RETURN_IF_ERROR(file);
  RETURN_IF_ERROR((*file)->write_at(0, content));
  RETURN_IF_ERROR((*file)->sync_data());
  RETURN_IF_ERROR(file_system.rename_file(temporary_path, path));
  return file_system.sync_directory(directory);
}

}  // namespace tillerkv
