#include "tests/support/simulated_file_system.h"

#include <algorithm>

#include "common/logging.h"
#include "tests/support/simulated_loop.h"

namespace tillerkv {
namespace {

constexpr std::size_t kSectorBytes = 512;

bool is_volatile(std::string_view path) { return path.starts_with(kVolatileDirectory); }

std::string get_parent_path(const std::string& path) {
  const std::size_t separator = path.rfind('/');
  return separator == std::string::npos ? "" : path.substr(0, separator);
}

void overwrite_bytes(std::string& content, std::uint64_t offset, std::string_view bytes) {
  if (offset > content.size()) content.resize(offset);
  content.replace(offset, bytes.size(), bytes);
}

bool consume_error(int& error_count) { return std::exchange(error_count, std::max(error_count - 1, 0)) > 0; }

}  // namespace

struct SimulatedFileSystem::Inode {
  struct Write {
    std::uint64_t offset;
    std::string bytes;
  };

  std::string content;
  std::string durable_content;
  std::vector<Write> unsynced_writes;
};

class SimulatedFileSystem::SimulatedFile : public File {
 public:
  SimulatedFile(SimulatedFileSystem& disk, std::string path, std::shared_ptr<Inode> inode, bool is_direct)
      : disk_(disk), path_(std::move(path)), inode_(std::move(inode)), is_direct_(is_direct) {}

  Result<std::size_t> read_at(std::uint64_t offset, std::span<char> buffer) override {
    check_alignment(offset, buffer.data(), buffer.size());
    RETURN_IF_ERROR(disk_.begin_operation(path_, /*is_modifying=*/false));
    if (!is_volatile(path_) && consume_error(disk_.faults_.read_error_count)) return make_io_error("read");
    if (disk_.faults_.should_fail_read && disk_.faults_.should_fail_read()) return make_io_error("read");
    if (const auto& sector = disk_.faults_.unreadable_sector;
        sector && sector->first == path_ && sector->second >= offset && sector->second < offset + buffer.size()) {
      return make_io_error("read");
    }
    return offset < inode_->content.size() ? inode_->content.copy(buffer.data(), buffer.size(), offset) : 0;
  }

  Result<void> write_at(std::uint64_t offset, std::string_view bytes) override {
    check_alignment(offset, bytes.data(), bytes.size());
    RETURN_IF_ERROR(disk_.begin_operation(path_, /*is_modifying=*/true));
    if (is_volatile(path_)) {
      overwrite_bytes(inode_->content, offset, bytes);
      return {};
    }
    if (disk_.faults_.is_full && offset + bytes.size() > inode_->content.size()) {
      if (offset < inode_->content.size()) store_bytes(offset, bytes.substr(0, inode_->content.size() - offset));
      return make_error(ErrorCode::out_of_space, "write {}: no space left on device", path_);
    }
    if (consume_error(disk_.faults_.write_error_count)) {
      store_bytes(offset, bytes.substr(0, disk_.random_.draw_index(bytes.size() / kSectorBytes + 1) * kSectorBytes));
      return make_io_error("write");
    }
    store_bytes(offset, bytes);
    return {};
  }

  Result<void> sync_data() override {
    if (is_volatile(path_)) return {};
    disk_.wait_for_disk(disk_.faults_.sync_latency);
    RETURN_IF_ERROR(disk_.begin_operation(path_, /*is_modifying=*/true));
    if (consume_error(disk_.faults_.sync_error_count)) {
      disk_.persist_writes(*inode_, PowerLossMode::random);
      return make_io_error("sync");
    }
    disk_.persist_writes(*inode_, PowerLossMode::keep_all);
    inode_->durable_content.resize(inode_->content.size());
    // The caller may crash after the data is durable and before it learns so.
    block_running_loop(10us);
    return {};
  }

  Result<std::uint64_t> get_size() override { return inode_->content.size(); }

  // The discarded bytes are lost at once, which is the worst case for the caller.
  Result<void> set_size(std::uint64_t size) override {
    RETURN_IF_ERROR(disk_.begin_operation(path_, /*is_modifying=*/true));
    inode_->content.resize(size);
    inode_->durable_content.resize(std::min<std::size_t>(size, inode_->durable_content.size()));
    return {};
  }

 private:
  void check_alignment(std::uint64_t offset, const char* buffer, std::size_t size) const {
    CHECK(!is_direct_ || (offset | size | reinterpret_cast<std::uintptr_t>(buffer)) % kBlockBytes == 0);
  }

  void store_bytes(std::uint64_t offset, std::string_view bytes) {
    if (bytes.empty()) return;
    overwrite_bytes(inode_->content, offset, bytes);
    inode_->unsynced_writes.push_back({offset, std::string(bytes)});
  }

  std::unexpected<Error> make_io_error(std::string_view operation) const {
    return make_error(ErrorCode::io_error, "{} {}: input/output error", operation, path_);
  }

  SimulatedFileSystem& disk_;
  std::shared_ptr<int> token_ = disk_.open_file_token_;
  std::string path_;
  std::shared_ptr<Inode> inode_;
  bool is_direct_;
};

void SimulatedFileSystem::DirectoryOperation::apply_to(Entries& entries) const {
  if (!source_path.empty()) {
    const auto source = entries.find(source_path);
    if (source == entries.end() || source->second != inode) return;
    entries.erase(source);
  }
  if (!target_path.empty()) entries[target_path] = inode;
}

void SimulatedFileSystem::wait_for_disk(const DelayDistribution& latency) {
  if (SimulatedLoop::get_running_loop() == nullptr || std::uncaught_exceptions() > 0) return;
  block_running_loop(latency.draw_delay(random_));
  while (faults_.is_stalled) block_running_loop(20ms);
}

Result<void> SimulatedFileSystem::begin_operation(const std::string& path, bool is_modifying) {
  if (std::uncaught_exceptions() > 0) return make_error(ErrorCode::io_error, "{}: the process has crashed", path);
  if (!is_volatile(path)) {
    wait_for_disk(faults_.access_latency);
    std::optional<int>& remaining_count = faults_.operations_until_power_cut;
    if (is_modifying && remaining_count && (*remaining_count)-- == 0) is_power_cut_ = true;
  }
  if (is_power_cut_) return make_error(ErrorCode::io_error, "{}: the power has failed", path);
  return {};
}

Result<void> SimulatedFileSystem::require_directory(const std::string& path) const {
  if (path.empty() || path == kVolatileDirectory || directories_.contains(path)) return {};
  return make_error(ErrorCode::io_error, "{}: no such directory", path);
}

void SimulatedFileSystem::record_operation(DirectoryOperation operation) {
  operation.apply_to(entries_);
  if (is_volatile(operation.source_path) || is_volatile(operation.target_path)) return;
  unsynced_operations_.push_back(std::move(operation));
}

Result<std::unique_ptr<File>> SimulatedFileSystem::open_file(const std::string& path, bool is_direct) {
  RETURN_IF_ERROR(begin_operation(path, /*is_modifying=*/!entries_.contains(path)));
  if (!entries_.contains(path)) {
    RETURN_IF_ERROR(require_directory(get_parent_path(path)));
    if (faults_.is_full && !is_volatile(path)) {
      return make_error(ErrorCode::out_of_space, "create {}: no space left on device", path);
    }
    record_operation({.target_path = path, .inode = std::make_shared<Inode>()});
  }
  return std::make_unique<SimulatedFile>(*this, path, entries_.at(path), is_direct);
}

Result<void> SimulatedFileSystem::create_directories(const std::string& path) {
  RETURN_IF_ERROR(begin_operation(path, /*is_modifying=*/true));
  for (std::string directory = path; !directory.empty(); directory = get_parent_path(directory)) {
    directories_.insert(directory);
  }
  return {};
}

Result<std::vector<std::string>> SimulatedFileSystem::list_directory(const std::string& path) {
  RETURN_IF_ERROR(begin_operation(path, /*is_modifying=*/false));
  RETURN_IF_ERROR(require_directory(path));
  std::vector<std::string> names;
  const auto add_name = [&](const std::string& entry_path) {
    if (get_parent_path(entry_path) == path) names.push_back(entry_path.substr(entry_path.rfind('/') + 1));
  };
  for (const auto& [entry_path, inode] : entries_) add_name(entry_path);
  std::ranges::for_each(directories_, add_name);
  std::ranges::sort(names);
  return names;
}

Result<void> SimulatedFileSystem::rename_file(const std::string& source_path, const std::string& target_path) {
  RETURN_IF_ERROR(begin_operation(source_path, /*is_modifying=*/true));
  RETURN_IF_ERROR(require_directory(get_parent_path(target_path)));
  if (!entries_.contains(source_path)) return make_error(ErrorCode::io_error, "rename {}: no such file", source_path);
  record_operation({source_path, target_path, entries_.at(source_path)});
  return {};
}

Result<void> SimulatedFileSystem::remove_file(const std::string& path) {
  RETURN_IF_ERROR(begin_operation(path, /*is_modifying=*/true));
  if (entries_.contains(path)) record_operation({.source_path = path, .inode = entries_.at(path)});
  return {};
}

Result<void> SimulatedFileSystem::sync_directory(const std::string& path) {
  if (is_volatile(path)) return {};
  wait_for_disk(faults_.sync_latency);
  RETURN_IF_ERROR(begin_operation(path, /*is_modifying=*/true));
  RETURN_IF_ERROR(require_directory(path));
  if (consume_error(faults_.sync_error_count))
    return make_error(ErrorCode::io_error, "sync {}: input/output error", path);
  for (DirectoryOperation& operation : std::exchange(unsynced_operations_, {})) {
    if (get_parent_path(operation.target_path.empty() ? operation.source_path : operation.target_path) == path) {
      operation.apply_to(durable_entries_);
    } else {
      unsynced_operations_.push_back(std::move(operation));
    }
  }
  return {};
}

void SimulatedFileSystem::persist_writes(Inode& inode, PowerLossMode mode) {
  if (mode == PowerLossMode::random) mode = static_cast<PowerLossMode>(random_.draw_integer(1, 4));
  std::vector<Inode::Write> writes = std::exchange(inode.unsynced_writes, {});
  if (mode == PowerLossMode::drop_all || writes.empty()) return;
  if (mode == PowerLossMode::keep_prefix) {
    writes.resize(1 + random_.draw_index(writes.size()));
    auto& [offset, bytes] = writes.back();
    const std::uint64_t end = (offset + random_.draw_index(bytes.size() + 1)) / kSectorBytes * kSectorBytes;
    bytes.resize(std::max(end, offset) - offset);
  }
  for (const auto& [offset, bytes] : writes) {
    if (mode != PowerLossMode::keep_subset) {
      overwrite_bytes(inode.durable_content, offset, bytes);
      continue;
    }
    for (std::size_t begin = 0, size = 0; begin < bytes.size(); begin += size) {
      size = kSectorBytes - (offset + begin) % kSectorBytes;
      if (random_.draw_bool(0.5)) overwrite_bytes(inode.durable_content, offset + begin, bytes.substr(begin, size));
    }
  }
}

void SimulatedFileSystem::lose_power(PowerLossMode mode) {
  std::size_t kept_count = mode == PowerLossMode::drop_all ? 0 : unsynced_operations_.size();
  if (mode == PowerLossMode::keep_prefix || mode == PowerLossMode::random)
    kept_count = random_.draw_index(kept_count + 1);
  const bool is_subset =
      mode == PowerLossMode::keep_subset || (mode == PowerLossMode::random && random_.draw_bool(0.5));
  for (std::size_t index = 0; index < kept_count; ++index) {
    if (!is_subset || random_.draw_bool(0.5)) unsynced_operations_[index].apply_to(durable_entries_);
  }
  unsynced_operations_.clear();
  entries_ = durable_entries_;
  for (const auto& [path, inode] : entries_) {
    persist_writes(*inode, mode);
    inode->content = inode->durable_content;
  }
  std::erase_if(directories_, is_volatile);
  is_power_cut_ = false;
  faults_.operations_until_power_cut.reset();
}

SimulatedFileSystem::Image SimulatedFileSystem::copy_image() const {
  Image image;
  for (const auto& [path, inode] : durable_entries_) image[path] = inode->durable_content;
  return image;
}

void SimulatedFileSystem::restore_image(const Image& image) {
  erase_disk();
  for (const auto& [path, content] : image) {
    for (auto parent = get_parent_path(path); !parent.empty(); parent = get_parent_path(parent)) {
      directories_.insert(parent);
    }
    entries_[path] = durable_entries_[path] = std::make_shared<Inode>(content, content);
  }
}

void SimulatedFileSystem::erase_disk() {
  std::erase_if(entries_, [](const auto& entry) { return !is_volatile(entry.first); });
  std::erase_if(directories_, [](const std::string& path) { return !is_volatile(path); });
  durable_entries_.clear();
  unsynced_operations_.clear();
}

void SimulatedFileSystem::flip_bit(const std::string& path, std::uint64_t bit_index) {
  Inode& inode = *(entries_.contains(path) ? entries_ : durable_entries_).at(path);
  for (std::string* content : {&inode.content, &inode.durable_content}) {
    if (bit_index / 8 < content->size()) (*content)[bit_index / 8] ^= static_cast<char>(1 << (bit_index % 8));
  }
}

}  // namespace tillerkv
