#include "table/rows/rocksdb/descriptor_pool.h"

#include <sys/resource.h>

#include <list>
#include <mutex>

#include "table/rows/adaptive_mutex.h"

namespace tillerkv {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;
using FilePtr = std::shared_ptr<rocksdb::FSRandomAccessFile>;

// Connections may take half of the limit. The rest is for the log and for files that are being written.
constexpr rlim_t kLimitDivisor = 4;

std::size_t get_max_open_count() {
  rlimit limit{.rlim_cur = RLIM_INFINITY};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur / kLimitDivisor;
}

// The open files, with CLOCK eviction. A read keeps its file open until it ends. Thread-safe.
class OpenFiles {
 public:
  class Slot {
   public:
    // Returns null while the file is closed.
    FilePtr acquire_file() {
      const std::lock_guard lock(mutex_);
      is_recently_used_ = true;
      return file_;
    }

   private:
    friend class OpenFiles;

    // Changes of `file_` hold both this mutex and that of OpenFiles, which alone guards `position_`.
    AdaptiveMutex mutex_;
    FilePtr file_;
    bool is_recently_used_ = false;
    std::list<Slot*>::iterator position_;
  };

  void add_file(Slot& slot, FilePtr file) {
    const std::size_t max_count = get_max_open_count();
    std::vector<FilePtr> evicted_files;  // Closed after the mutex is released.
    const std::lock_guard lock(mutex_);
    // Another read has opened it too.
    if (slot.file_) return;
    for (std::size_t spared_count = 0; !slots_.empty() && slots_.size() >= max_count;) {
      Slot& oldest = *slots_.front();
      const std::lock_guard slot_lock(oldest.mutex_);
      if (std::exchange(oldest.is_recently_used_, false) && spared_count++ < slots_.size()) {
        slots_.splice(slots_.end(), slots_, slots_.begin());
      } else {
        evicted_files.push_back(std::move(oldest.file_));
        slots_.pop_front();
      }
    }
    slot.position_ = slots_.insert(slots_.end(), &slot);
    const std::lock_guard slot_lock(slot.mutex_);
    slot.file_ = std::move(file);
  }

  // Requires: no other thread reads the file.
  void remove_slot(Slot& slot) {
    const std::lock_guard lock(mutex_);
    if (slot.file_) slots_.erase(slot.position_);
  }

 private:
  std::mutex mutex_;
  std::list<Slot*> slots_;
};

class PooledFile final : public rocksdb::FSRandomAccessFile {
 public:
  PooledFile(rocksdb::FileSystem& base, OpenFiles& open_files, std::string path, const rocksdb::FileOptions& options)
      : base_(base), open_files_(open_files), path_(std::move(path)), options_(options) {}
  ~PooledFile() override { open_files_.remove_slot(slot_); }

  // Returns the result of `operation` on the open file, or the error of opening it.
  IOStatus use_file(const auto& operation) const {
    FilePtr file = slot_.acquire_file();
    if (!file) {
      std::unique_ptr<FSRandomAccessFile> opened;
      if (IOStatus status = base_.NewRandomAccessFile(path_, options_, &opened, nullptr); !status.ok()) return status;
      file = std::move(opened);
      open_files_.add_file(slot_, file);
    }
    return operation(*file);
  }

  IOStatus Read(std::uint64_t offset, std::size_t size, const IOOptions& options, rocksdb::Slice* result, char* scratch,
                IODebugContext* context) const override {
    *result = {};
    return use_file(
        [&](FSRandomAccessFile& file) { return file.Read(offset, size, options, result, scratch, context); });
  }
  IOStatus Prefetch(std::uint64_t offset, std::size_t size, const IOOptions& options,
                    IODebugContext* context) override {
    return use_file([&](FSRandomAccessFile& file) { return file.Prefetch(offset, size, options, context); });
  }
  void Hint(AccessPattern pattern) override {
    if (const FilePtr file = slot_.acquire_file()) file->Hint(pattern);
  }

 private:
  rocksdb::FileSystem& base_;
  OpenFiles& open_files_;
  const std::string path_;
  const rocksdb::FileOptions options_;
  mutable OpenFiles::Slot slot_;
};

class DescriptorPool final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  const char* Name() const override { return "tillerkv.DescriptorPool"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               IODebugContext* /*context*/) override {
    auto pooled_file = std::make_unique<PooledFile>(*target(), open_files_, path, options);
    IOStatus status = pooled_file->use_file([](const rocksdb::FSRandomAccessFile& /*file*/) { return IOStatus::OK(); });
    if (status.ok()) *file = std::move(pooled_file);
    return status;
  }

 private:
  OpenFiles open_files_;
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> create_descriptor_pool(const std::shared_ptr<rocksdb::FileSystem>& base) {
  return std::make_shared<DescriptorPool>(base);
}

}  // namespace tillerkv
