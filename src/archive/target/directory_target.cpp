#include "archive/target/directory_target.h"

#include <algorithm>
#include <filesystem>
#include <mutex>
#include <random>
#include <set>

#include "runtime/posix_file_system.h"

namespace tillerkv {
namespace {

// A write of a commit log on the same disk waits behind at most this much of each file. See journal/archive.md.
constexpr std::size_t kMaxUnsyncedBytes = std::size_t{2} << 20;
constexpr const char* kReserveName = "reserve";
constexpr std::size_t kReserveBytes = std::size_t{1} << 20;

bool is_absent(const std::string& path) {
  std::error_code error;
  return !std::filesystem::exists(path, error) && !error;
}

Result<void> write_file(const std::string& path, std::string_view bytes) {
  auto file = PosixFileSystem().open_file(path, /*is_direct=*/false);
  RETURN_IF_ERROR(file);
  for (std::size_t offset = 0; offset <= bytes.size(); offset += kMaxUnsyncedBytes) {
    RETURN_IF_ERROR((*file)->write_at(offset, bytes.substr(offset, kMaxUnsyncedBytes)));
    RETURN_IF_ERROR((*file)->sync_data());
  }
  return {};
}

// Unlike RENAME_NOREPLACE, a link also works on NFS.
Result<void> link_file(const std::string& source_path, const std::string& target_path) {
  std::error_code error;
  std::filesystem::create_hard_link(source_path, target_path, error);
  if (!error) return {};
  const ErrorCode code = error == std::errc::file_exists          ? ErrorCode::conflict
                         : error == std::errc::no_space_on_device ? ErrorCode::out_of_space
                                                                  : ErrorCode::io_error;
  return make_error(code, "cannot link {}: {}", target_path, error.message());
}

Result<void> rename_file(const std::string& source_path, const std::string& target_path) {
  if (std::error_code error; std::filesystem::exists(target_path, error)) {
    return make_error(ErrorCode::conflict, "another process has written {}", target_path);
  }
  return PosixFileSystem().rename_file(source_path, target_path);
}

class DirectoryTarget final : public Target {
 public:
  explicit DirectoryTarget(std::string path) : path_(std::move(path)) {}

  const std::string& get_location() const override { return path_; }

  Result<std::string> read_object(const std::string& name, std::uint64_t offset, std::uint64_t max_bytes) override {
    const std::string path = get_path(name);
    auto file = PosixFileSystem::open_for_reading(path);
    if (!file && is_absent(path)) file.error().code = ErrorCode::corruption;
    RETURN_IF_ERROR(file);
    Result<std::uint64_t> size = (*file)->get_size();
    RETURN_IF_ERROR(size);
    std::string bytes(std::min(max_bytes, *size - std::min(offset, *size)), '\0');
    RETURN_IF_ERROR((*file)->read_at(offset, bytes));
    return bytes;
  }

  Result<void> create_object(const std::string& name, std::string_view bytes) override {
    return store_file(get_path(name), bytes, link_file);
  }

  Result<void> write_object(const std::string& name, std::string_view bytes) override {
    return store_file(get_path(name), bytes, rename_file);
  }

  Result<std::vector<std::string>> list_objects(const std::string& directory, const std::string& after_name) override {
    if (is_absent(get_path(directory))) return {};
    auto names = PosixFileSystem().list_directory(get_path(directory));
    // The root of a new ext4 volume has lost+found.
    if (names)
      std::erase_if(*names, [&](const std::string& name) { return name <= after_name || name == "lost+found"; });
    return names;
  }

  Result<void> remove_object(const std::string& name) override { return PosixFileSystem().remove_file(get_path(name)); }

  Result<void> create_reserve() override {
    std::error_code error;
    if (!is_absent(get_path(kReserveName)) || std::filesystem::space(path_, error).available < 2 * kReserveBytes ||
        error) {
      return {};
    }
    // A file system may compress other content.
    std::string bytes(kReserveBytes, '\0');
    std::ranges::generate(bytes, std::mt19937(std::random_device()()));
    return write_object(kReserveName, bytes);
  }

  Result<void> release_reserve() override { return remove_object(kReserveName); }

 private:
  Result<void> create_directory(const std::string& path) {
    const std::lock_guard lock(mutex_);
    if (!created_directories_.contains(path)) RETURN_IF_ERROR(PosixFileSystem().create_directories(path));
    created_directories_.insert(path);
    return {};
  }

  Result<void> store_file(const std::string& path, std::string_view bytes, decltype(link_file) publish_file) {
    const std::string directory = path.substr(0, path.rfind('/'));
    RETURN_IF_ERROR(create_directory(directory));
    const std::string temporary_path = fmt::format("{}.{:08x}.tmp", path, std::random_device()());
    Result<void> result = write_file(temporary_path, bytes);
    if (result) result = publish_file(temporary_path, path);
    std::ignore = PosixFileSystem().remove_file(temporary_path);
    return result ? PosixFileSystem().sync_directory(directory) : result;
  }

  std::string path_;
  std::mutex mutex_;
  std::set<std::string> created_directories_;
};

}  // namespace

std::shared_ptr<Target> create_directory_target(std::string path) {
  return std::make_shared<DirectoryTarget>(std::move(path));
}

}  // namespace tillerkv
