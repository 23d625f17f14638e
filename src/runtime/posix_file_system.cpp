#include "runtime/posix_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "runtime/descriptor.h"

namespace tillerkv {
namespace {

std::unexpected<Error> make_file_error(std::string_view operation, const std::string& path, int error_number = errno) {
  const bool is_full = std::ranges::count(kOutOfSpaceErrorNumbers, error_number) != 0;
  return make_error(is_full ? ErrorCode::out_of_space : ErrorCode::io_error, "cannot {} {}: {}", operation, path,
                    describe_errno(error_number));
}

class PosixFile final : public File {
 public:
  PosixFile(Descriptor descriptor, std::string path, bool is_direct)
      : descriptor_(std::move(descriptor)), path_(std::move(path)), is_direct_(is_direct) {}

  Result<std::size_t> read_at(std::uint64_t offset, std::span<char> buffer) override {
    std::size_t total_bytes = 0;
    while (total_bytes < buffer.size()) {
      const ssize_t read_bytes = retry_interrupted([&] {
        return ::pread(descriptor_.get_number(), buffer.data() + total_bytes, buffer.size() - total_bytes,
                       static_cast<off_t>(offset + total_bytes));
      });
      if (read_bytes < 0) return make_file_error("read", path_);
      total_bytes += read_bytes;
      // A direct read is unaligned only at the end of the file, where another one could fail with EINVAL.
      if (read_bytes == 0 || (is_direct_ && total_bytes % kBlockBytes != 0)) break;
    }
    return total_bytes;
  }

  Result<void> write_at(std::uint64_t offset, std::string_view bytes) override {
    while (!bytes.empty()) {
      const ssize_t written_bytes = retry_interrupted(
          [&] { return ::pwrite(descriptor_.get_number(), bytes.data(), bytes.size(), static_cast<off_t>(offset)); });
      if (written_bytes < 0) return make_file_error("write", path_);
      bytes.remove_prefix(written_bytes);
      offset += written_bytes;
    }
    return {};
  }

  Result<void> sync_data() override {
    if (::fdatasync(descriptor_.get_number()) != 0) return make_file_error("sync", path_);
    return {};
  }

  Result<std::uint64_t> get_size() override {
    struct stat status{};
    if (::fstat(descriptor_.get_number(), &status) != 0) return make_file_error("get the size of", path_);
    return status.st_size;
  }

  Result<void> set_size(std::uint64_t size) override {
    if (retry_interrupted([&] { return ::ftruncate(descriptor_.get_number(), static_cast<off_t>(size)); }) != 0)
      return make_file_error("truncate", path_);
    return {};
  }

 private:
  Descriptor descriptor_;
  std::string path_;
  bool is_direct_;
};

}  // namespace

Result<std::unique_ptr<File>> PosixFileSystem::open_file(const std::string& path, bool is_direct) {
  Descriptor descriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | (is_direct ? O_DIRECT : 0), 0600));
  if (!descriptor.is_open()) return make_file_error(is_direct ? "open with O_DIRECT" : "open", path);
  return std::make_unique<PosixFile>(std::move(descriptor), path, is_direct);
}

Result<std::unique_ptr<File>> PosixFileSystem::open_for_reading(const std::string& path) {
  Descriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_open()) return make_file_error("open", path);
  return std::make_unique<PosixFile>(std::move(descriptor), path, /*is_direct=*/false);
}

Result<void> PosixFileSystem::create_directories(const std::string& path) {
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : std::filesystem::path(path)) {
    const std::string parent = prefix.empty() ? "." : prefix.string();
    prefix /= component;
    if (::mkdir(prefix.c_str(), 0700) == 0) {
      RETURN_IF_ERROR(sync_directory(parent));
    } else if (errno != EEXIST) {
      return make_file_error("create directory", prefix);
    } else {
      // A process that was killed may have created the entry without syncing it. An ancestor that cannot be synced,
      // such as a read-only or unreadable one, was not written by this program.
      std::ignore = sync_directory(parent);
    }
  }
  std::error_code error;
  if (!std::filesystem::is_directory(path, error)) return make_file_error("create directory", path, ENOTDIR);
  return {};
}

Result<std::vector<std::string>> PosixFileSystem::list_directory(const std::string& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end; entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return make_file_error("list", path, error.value());
  std::ranges::sort(names);
  return names;
}

Result<void> PosixFileSystem::rename_file(const std::string& source_path, const std::string& target_path) {
  if (::rename(source_path.c_str(), target_path.c_str()) != 0) return make_file_error("rename", source_path);
  return {};
}

Result<void> PosixFileSystem::remove_file(const std::string& path) {
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) return make_file_error("remove", path);
  return {};
}

Result<void> PosixFileSystem::sync_directory(const std::string& path) {
  const Descriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // EINVAL: the file system has no such operation, as on an SMB share, whose server applies each change of a directory.
  if (!directory.is_open() || (::fsync(directory.get_number()) != 0 && errno != EINVAL)) {
    return make_file_error("sync directory", path);
  }
  return {};
}

}  // namespace tillerkv
